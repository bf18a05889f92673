# A swap of replicas checked no disk space

**Found by** a model's reading of the planner.

**How it showed.** In the planner's model, 12 nodes with 1.5 reserves free started 12 copies of shards that did not fit. It was not run on real processes.

**Cause.** Each node of a swap receives one shard before it sheds the other, and `swapReplicas` compared only the nodes' costs.

**Fix.** Each half of a swap must leave its target 1.5 reserves, as other optional moves do. It counts the shard's own size and not the largest one's, so that a node that is
short of space can still exchange a large shard for a small one.

**Test.** `placement.TestSwapsRequireSpaceOnBothNodes`.

**Cost.** A node with less than 1.5 reserves free takes part in no swap.
