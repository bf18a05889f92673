# A drained node of an earlier release turned the margin off

**Found by** a model-run test of [the fix for upgrades](upgrade-drain-prefers-old-nodes.md), which caused it.

**How it showed.** Beside a drained node of bddeed1, a drain filled a small spare and left 6 of 9 shards under-replicated, in 3 of 4 runs. After a further kill,
62 to 68% of the puts failed.

**Cause.** Every live node without a reserve counted as a possible target, even one that can take no shard.

**Fix.** Only healthy nodes count, as for every choice of a target.

**Test.** `TestDrainedOldNodeLeavesTheMarginInForce`.

**Cost.** None.
