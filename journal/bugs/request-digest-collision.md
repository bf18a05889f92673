# A reused request ID could get another operation's result

**Found by** the model-run review of the known limits.

**How it showed.** Two puts that differ in nine bytes of their values have the same digest. With one request ID, the second was acknowledged and not applied,
instead of failing with `request_id_conflict`.

**Cause.** The digest was an XXH64, whose rounds can be inverted.

**Fix.** From entry version 4 on, a record also has 16 bytes of the operation's SHA-256, and so has a backup. The XXH64 stays, because an earlier release
that restores the backup can compare nothing else. Records from before that version have only the XXH64, since their operations are gone.

**Test.** `kv.TestReusedIDWithCollidingOperationConflicts`, `kv.TestRecordOfEarlierEntryVersionMatchesItsRetry`.

**Cost.** 16 bytes per record, which do not compress, and a SHA-256 of each write on each replica. damaged-row-is-served.md has the times.
