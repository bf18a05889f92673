# Moves repeat onto a small spare, because a shard's size omits the memtable

**Found by** the model-run test of [the choice of targets by free space](drain-repeats-onto-small-disk.md).

**How it showed.** Two idle shards of 29 MiB each reported 0 MiB. A drain added 75 to 346 learners to a spare with 45 MiB above its reserve.

**Cause.** Pebble's `EstimateDiskUsage` counts only tables, and an idle node does not flush its memtable of up to 128 MiB. Both transfers ran at once, filled the disk, and were cancelled.

**Fix.** The [margin of half a reserve](drain-fills-spare-to-its-reserve.md) covers a memtable on any disk of 1.25 GiB or more. `addLearner` also counts the sender's memtable before it
starts a concurrent transfer, so a nearly full target gets one shard at a time, and the next choice sees the real free space. The margin alone did not suffice: 104 learners.

**Test.** `placement.TestUnflushedShardsMoveToASmallSpareOneAtATime`. On real processes the drain added 3 learners.

**What remained.** A move still repeats until the next flush if the unflushed rows of one shard alone fill its target. That requires a smaller disk, or that no node has the margin.
Two remedies were rejected by reasoning. Adding the memtable to every size would keep replicas off
small disks that have room. Remembering a failed transfer would block a target that something else had filled. A periodic flush on idle nodes should work, and was not tried.

**Cost.** Fewer concurrent transfers to a nearly full node. Not measured.

**Closed** by [the placement objective](../placement-objective.md). Replicas report their unflushed bytes, and a move that fills its target backs off.
Tests: `placement.TestUnflushedShardMovesOnce`, `TestMoveThatFillsItsTargetBacksOff` and `sim.TestUsageIncludesUnflushedRows`.
