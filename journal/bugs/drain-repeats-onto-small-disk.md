# A drain repeated its moves onto a spare that was too small

**Found by** the model-run test of recent fixes.

**How it showed.** The spare in the draining node's zone had 1.15 reserves free, and one in another zone 50 GiB. The drain added 249 learners in 70 s and did
not finish. Commit 4106fe7 added 247.

**Cause.** `startDrain` checked `wouldFillDisk` only for a lagging voter. The snapshot filled the target, the learner was removed, and the node was the best target again.

**Fix.** `chooseTarget` skips a node that the shard would fill, for every kind of move, and `expectsBetterZone` does not [wait for it](lagging-replica-waits-for-small-disk.md).
A repair takes such a node last, because it also promotes a learner on a full disk. The shards in transfer are only estimated, and are partly in the free space already, so they
exclude no node: `addLearner` waits for them, and the shard keeps its zone if it fits afterwards.

**Tests.** `placement.TestMovesPreferSpaceToAZone`, `TestOnlyARepairFillsTheSoleSpare` and `TestDrainAwaitsTransfersBeforeItGivesUpAZone`. On real processes, the drain of three shards ended after
3 to 9 learners in one run each with 1.15, 1.3, 1.38, 1.42, 1.5 and 1.8 reserves free. The surplus ones were presumably added while the estimate of a shard's size was too low; that was not traced.

**Cost.** A shard that fits nowhere in its zone gets two voters in another, which the status reports. If it fits nowhere at all, or its size is overestimated, the drain waits, and
[the status says so](status-omits-blocked-drain.md). A nearly full target receives fewer shards at once.
