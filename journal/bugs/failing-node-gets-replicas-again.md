# A node with a one-way cut got replicas again every minute

**Found by** the model-run test of node health, as a gap in [the fix for one-way cuts](one-way-cut-keeps-vote.md).

**Symptom.** After its replacement the node got learners that never started. They failed 30 of 65 `status --check` calls, and one kept a shard at two voters for 100 s after another node's death.
A new controller likewise gave replicas to a crash-looping node that had none.

**Cause.** Only peers see these faults, and they stopped their heartbeats 30 s after the last shared replica had gone. The controller's own call reached the node, so it was healthy and the emptiest.

**Fix.** A peer that is silent or in a crash loop does not become idle. A node without a caught-up replica that most of its working peers cannot reach is the last resort of a repair, as a looping one is,
and the status names the fault. A repair does not wait for an unreachable learner that reports no data.

**Rejected.** A backoff in the controller: a new controller would lose it, and each retry would fail the status again.

**What remains.** A node that no running process has had as a peer is tried once.

**Tests.** `TestFailingNodeGetsNoReplicasFromAnyController`, `TestRepairDoesNotAwaitEmptyLearner`.

**Cost.** Heartbeats to a silent node continue until it is removed, and it stays in `kvgate_storage_unreachable_peers`. One field in the status.
