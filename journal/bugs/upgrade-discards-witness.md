# The restart that upgraded a node needed both other voters

**Found by** the model-run test of the storage changes. It was a regression of [the witness's new layout](restart-after-slow-fsync.md).

**How it showed.** A node of bddeed1 was stopped, a second died, and the first started with the new executable. No write succeeded until the dead node returned.

**Cause.** Memory with another layout was initialized again, as after a reboot.

**Fix.** `Open` converts layout 1 in place. Such a record has no commit of its own, and names an unsynced one as its last entry, which only requires more of
the disk. A kill during the conversion leaves no magic number, so the witness is lost and never wrong.

**Test.** `witness.TestRecordsOfLayout1SurviveTheUpgrade`, and the same steps on real processes.

**Cost.** A rollback still loses the witness.
