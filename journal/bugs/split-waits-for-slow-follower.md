# A shard did not split while one follower was slow

**Found by** reading, during the work on repairs. The simulation reproduced it.

**Symptom.** With one follower more than 64 entries behind, `shard split` and automatic splits were refused for as long as it lagged. A busy shard is the likeliest to have such a follower.

**Cause.** The planner and the leader required every voter to be caught up. Safety does not: a follower can already [miss the entry](../splits.md) after that check.

**Fix.** A quorum must be caught up, and the other voter must follow the log, however slowly. A split still waits for a voter that is down, needs a snapshot or is left behind on a full disk,
because the child would start with a replica to copy. The status names each of these.

**Tests.** `sim.TestShardSplitsBesideASlowFollower` and `placement.TestLargeShardSplitsBesideASlowVoter`.

**Cost.** Like its parent, the child has two current voters until the slow one reaches the split.
