# A voter that lagged on a full disk waited for a spare that was too small

**Found by** the model-run test of recent fixes, as a gap in [an earlier one](lagging-replica-fills-other-disks.md).

**How it showed.** With a spare of 1.15 reserves in its zone and a large one in another, no data shard had moved after 70 s, and the status gave no reason. Commit
4106fe7 stayed under-replicated too, and added 242 learners.

**Cause.** `startDrain` excluded the small spare, but `expectsBetterZone` waited for it.

**Fix.** `expectsBetterZone` ignores a node that the shard would fill, by the same rule as [the drain](drain-repeats-onto-small-disk.md).

**Test.** `placement.TestMovesPreferSpaceToAZone`. On real processes, every shard was fully replicated at the end of one run of 70 s, and none of 1,141 puts failed.

**Cost.** That of the drain's fix.
