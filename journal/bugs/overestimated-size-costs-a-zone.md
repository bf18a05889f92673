# An overestimated size cost a shard its third zone for good

**Found by** the model-run test of [the choice of targets by free space](drain-repeats-onto-small-disk.md), which caused it.

**How it showed.** A shard of 57 MiB reported 88 MiB, because its rows had been overwritten. A drain passed over the spare of its zone, which had 68 MiB above its reserve.
The shard stayed in two zones after the estimate had fallen to 57 MiB.

**Cause.** A drain gave up a zone by one rule, and `startZoneMove` restored it by a stricter one: 1.5 reserves plus the largest shard.

**Fix.** Both use `lacksMargin`: 1.5 reserves plus the shard's own size. The shard returns as soon as a drain would choose that node. No move gives up a zone unless its source drains,
has failed or is left behind, so a changing estimate cannot move a shard back and forth.

**Tests.** `placement.TestShardReturnsToItsZoneOnceItsSizeIsCorrected` and `TestMovesEndWithInexactSizes`.

**What remained.** The shard above still stays in two zones, because it would leave the spare 1.14 reserves, which [writes use up](drain-fills-spare-to-its-reserve.md). Release bddeed1 put it there.
A margin that admits this shard, 10 MiB, is less than the 15 MiB that writes took on such a disk.

**Cost.** An overestimate costs a second copy of the shard, and a drain onto a sole spare waits for the compaction.

**Closed** by [the placement objective](../placement-objective.md). A shard keeps its zone if it fits beside the growth that the node reports, about 3/8 of the reserve on a small disk and a fifth on a large one.
The shard above still does not, and rightly so. Test: `placement.TestShardKeepsItsZoneExactlyIfItFitsBesideTheGrowth`.
