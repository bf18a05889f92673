# A replica that fell behind on a full disk stays behind after deletes

**Suspected** in [full disks](../full-disks.md), and reproduced in the simulation. It is a documented limit.

**Symptom.** One of three nodes had a disk of 5 MiB with a reserve of 1 MiB, and was left behind. Deletes then shrank the shard to 2 MiB. Two minutes later it was still
under-replicated. Reads and writes worked.

**Cause.** The deletes follow the puts in the log, so only a snapshot brings them. It is installed atomically, and must fit beside the outdated copy: in 3/8 of the reserve.

**Why it is not fixed.** By reasoning; nothing was built. Any way to make room destroys the outdated copy before the new one is complete: removing the replica and adding it again, or replacing
it range by range. That copy is what `trust-survivors` recovers if the other two disks are lost, and its vote keeps [reads available](lagging-full-follower-stops-reads.md) if one is. The controller
also cannot tell that the new copy will fit, because the leader's size includes deleted rows until they are compacted. So the choice stays with the operator: add a node or space, or start the node with an empty directory.

**Test.** `TestReplicaOnFullDiskStaysBehindAfterDeletes`, which also checks the empty directory.
