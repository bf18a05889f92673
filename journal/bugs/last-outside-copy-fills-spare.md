# The spare that takes a shard's last copy outside a zone can fill

**Found by** a model-run test of [the ranking of targets](margin-takes-last-zone.md), which caused it.

**How it showed.** In two zones and under overwrites, a drain onto a spare with 45 MiB above its reserve exited with 0, and left 6 or 7 of 9 shards
under-replicated. After a further kill, 34 to 56% of the puts failed. With unflushed shards, one run added 61 learners and exited with 7.

**Cause.** If both other voters share a zone, a node outside it is accepted down to its reserve, with no space for the Raft log.

**At first.** No fix was attempted, for lack of time. The ranking stays, because the bug that it fixes left shards with no copy outside a zone, and bddeed1 also fills a
small spare. A smaller margin for the last outside copy is untried.

**Cost.** Writes are refused after one more failure. None is lost.

**Closed** by [the placement objective](../placement-objective.md). No drain takes a node past the growth that it reports. Test: `placement.TestLastCopyOutsideAZoneLeavesSpaceForTheGrowth`.
