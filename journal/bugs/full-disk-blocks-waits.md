# One full disk kept `status --wait` and another node's drain at exit 7

**Found by** the model-run test of operations. It came from [the check of full disks](status-permits-stop-beside-full-disk.md).

**Symptom.** Beside an empty node in the full node's zone, `status --wait` never passed. `node drain --wait` of another node failed although that node was empty.

**Cause.** The status counted a voter on a full disk, but the planner moved it only once it lagged. The drain's wait required every shard to be fully replicated.

**Fix.** After 30 s on a full disk, a voter moves to a node with space, if that loses no zone. The node is then just above its reserve and has few replicas, so rebalancing would fill it
again. The controller therefore remembers the free space at which the disk was full, and requires half as much again plus the largest shard. The drain's wait
requires only a current status without unavailable shards, whose replica counts are reliable.

**Tests.** `TestVotersLeaveAFullDiskWithinTheirZone`, `TestCommandsThatPermitAStop`.

**Cost.** More moves on a full disk. A new controller has not seen the disk full, so it can fill it once more.
