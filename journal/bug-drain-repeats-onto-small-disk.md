# A drain repeats its moves onto a spare that is too small

**Found by** the model-run test of recent fixes. **Open.**

**How it showed.** The spare in the draining node's zone had 1.15 reserves free, and one in another zone 50 GiB. The drain added 249 learners in 70 s and did
not finish. Commit 4106fe7 added 247.

**Cause.** `startDrain` checks `wouldFillDisk` only for a lagging voter. The snapshot fills the target, the learner is removed, and the node is the best target again.

**Fix.** Not tried. The choice of the target and both calls of `expectsBetterZone` must ignore a node that the shard would fill, or the drain [waits for
it](bug-lagging-replica-waits-for-small-disk.md).

**Test.** `controller.TestExpectedFailureDrainChoosesSpareWithoutSpace`.

**Cost.** None yet.
