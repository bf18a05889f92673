# The advised --start-line fails inside a list that inherits an expired time

**Found by** a model-run test of [an earlier fix](import-start-line-inside-expired-list.md).

**How it showed.** Only a list's first line had an `expires_at`, which had passed. After an interruption, each repeat from its second line failed with "index=1
is past the end of list". An export gives every line the time, so it takes a hand-written file.

**Cause.** The inherited time exists only in the importing process. A repeat reads it from the cluster, where the list is deleted.

**Fix.** The reader passes on the list elements before the start line. They update the lists' expiry times and are not written. The set of expired lists is never
evicted: an expired line no longer deletes its list, so a forgotten one would let the next element truncate a live list of that name.

**Test.** `TestStartLineInheritsAnExpiredTime`, and `TestImportIsExact`.

**Cost.** A repeat parses the earlier list elements, and each expired list takes a digest of 16 bytes in a map.
