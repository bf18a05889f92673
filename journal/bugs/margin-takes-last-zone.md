# Two drains put all three voters of a shard in one zone

**Found by** a model-run test of [the margin for targets](drain-fills-spare-to-its-reserve.md), which caused it.

**How it showed.** One zone had ample space, and the spares of the other two had 1.45 reserves free. After a drain in each, 4 of 12 shards had no copy outside
the first zone.

**Cause.** The margin ranked above the zone, however many voters that already had.

**Fix.** One ranking serves the choice of a target and the wait for a better zone. It puts all voters in one zone below a missing margin.

**Test.** `TestMarginNeverTakesTheLastCopyOutsideAZone`.

**Cost.** The spare that keeps the last outside copy can be filled down to its reserve.
