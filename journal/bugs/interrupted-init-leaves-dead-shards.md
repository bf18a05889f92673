# An interrupted `init` left shards that never served

**Found by** the model-run tests of the operator's tools and of replication.

**Symptom.** After `init` was stopped, or nodes restarted while it waited, 13 of 25 shards had no replica on any node. A second `init` exited with 4.

**Cause.** Only the bootstrap request created first replicas. A node that got its first state in another way created none, and a shard with three such nodes had nothing to copy.

**Fix.** Such a node creates the replicas of the unchanged first descriptors that name it, as does one that stopped between storing state 1 and
creating them. They equal a disk copy from just after the bootstrap, and ask all other voters for their floors, so a disk from before `init` breaks no promise.
The state records the entry version that they start with. `init` collects the reports again after its wait, and sends the state to a node that has restarted. A repeated `init`
with the same arguments sends it to the nodes that have none.

**Rejected.** Recording the nodes' incarnations in the state. That does not cover a node that restarts before it joins.

**Tests.** `sim.TestInterruptedInitLeavesNoDeadShard`, `TestInitOutlastsRestartsDuringItsWait` and `TestDisksFromBeforeInitLoseNoWrite`.

**Cost.** A field in the cluster state. A cluster whose `init` was that of an earlier release lacks it, and keeps its dead shards.
