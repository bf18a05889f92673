# The advised --start-line fails inside a list that inherits an expired time (open)

**Found by** a model-run test of [an earlier fix](import-start-line-inside-expired-list.md).

**How it showed.** Only a list's first line had an `expires_at`, which had passed. After an interruption, each repeat from its second line failed with "index=1
is past the end of list". An export gives every line the time, so it takes a hand-written file.

**Cause.** The inherited time exists only in the importing process. A repeat reads it from the cluster, where the list is deleted.

**Fix.** Not attempted, for lack of time. A repeat from line 1 works.

**Test.** `TestExpectedFailureNextLineIsInsideListThatInheritsExpiry`.

**Cost.** A repeat from the start. No data is lost.
