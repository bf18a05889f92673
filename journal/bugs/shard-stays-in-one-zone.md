# A shard stays in one zone beside a node without the margin

**Found by** a model-run test of [the ranking of targets](margin-takes-last-zone.md).

**How it showed.** In a cluster of two zones, the only node of one was down for 45 s, so its replicas were rebuilt in the other. It returned with 1.3 reserves
free, and got none back.

**Cause.** A move into a missing zone requires 1.5 reserves beyond the shard, also if all voters are in one zone.

**At first.** No fix was attempted. Without the margin the node could fill, lose the replica as left behind, and get it again, and there was no time to test a rule against
that. The status names the shards.

**Cost.** Such a shard has no copy outside its zone until the node has the space.

**Closed** by [the placement objective](../placement-objective.md). The margin ranks below the zones. Test: `placement.TestShardLeavesItsOnlyZoneForANodeWithoutTheMargin`.
