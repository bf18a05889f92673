# The status permitted a stop beside a node without inodes

**Found by** a rerun of the script of the model-run test of other systems' bug reports. It had passed once, and then failed 4 of 4 runs.

**Symptom.** `status --check` passed 3 s after a node had run out of inodes, so another node's disk was replaced. All 13 shards then kept two voters.
The first node showed as healthy, and the running second one as unreachable.

**Cause.** The [earlier fix](node-without-inodes-counts-as-healthy.md) showed the node only once it had lacked an entry for 1 to 2 s, which depends on the
time since the last write. The replaced node could not join, because the metadata shard had no quorum with space.

**Fix.** A node reports an exhausted disk. Its voters do not count towards full replication, its condition is `disk_exhausted`, and the planner moves them
if a healthy node has room, also those of idle shards. The status names a node that waits to join. The script passes 3 of 3 runs.

**Not changed.** If a disk is replaced regardless, and two voters of the metadata shard are then lost or exhausted, the repair waits for an inode. The status names both nodes.

**Tests.** `sim.TestStatusNamesAnIdleNodeWithoutInodes`, and the simulation's fault `full_node_beside_added`.

**Cost.** Two report fields. A rolling restart waits while a voter's disk is exhausted. A node of an earlier release is judged by its lag alone.
