# A voter that lags on a full disk waits for a spare that is too small

**Found by** the model-run test of recent fixes, as a gap in [an earlier one](bug-lagging-replica-fills-other-disks.md). **Open.**

**How it showed.** With a spare of 1.15 reserves in its zone and a large one in another, no data shard had moved after 70 s, and the status gave no reason. Commit
4106fe7 stayed under-replicated too, and added 242 learners.

**Cause.** `startDrain` excludes the small spare, but `expectsBetterZone` waits for it.

**Fix.** Not tried. It needs the same change as [the drain](bug-drain-repeats-onto-small-disk.md).

**Test.** `controller.TestExpectedFailureLaggingReplicaWaitsForSpareWithoutSpace`.

**Cost.** None yet.
