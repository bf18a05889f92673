# A node with lossy links to the other storage nodes kept its leaderships

**Found by** the model-run test that checks recorded histories under faults.

**Symptom.** With 10% loss between one storage node and the others, and none to the gateways, it stayed a healthy leader. Write p99 was 361 to 604 ms. A path that dropped only large packets cost 7 s of writes.

**Cause.** Only gateways judged a node's network, and they subtract the time spent inside the node, which includes replication.

**Fix.** Each node times its last 48 heartbeats to each peer, and tells the peer how that link and its other links do. A node whose links to most peers are 8 times worse than those peers' other links
is `slow`. A Raft connection that leaves a ping unanswered makes its link's heartbeats count as late. After a stall, heartbeats run at 10 times their rate for a moment:
at the normal rate, 2 s have too few samples to tell loss on one node from loss on all.

**Failed attempts**, each in 40 simulated runs per loss ratio with the same loss on every link:

| Version | Runs with an eviction by this rule at 0.5%, 2% and 10% |
| --- | --- |
| The peer's reference included the link under judgement | 2, 5, 2 |
| Without that link, at 5 times the rate, evicting after 200 ms | 0, 6, 3 |
| 10 times the rate, after 400 ms (chosen) | 0, 1, 0 |

The evictions that were traced came in the first 2 s of the loss, before the links had a history. No rule can exclude those: a run of losses on one node's links only is the same evidence in both cases.

**Tests.** `TestNodeWithBadReplicationLinksLosesItsLeaderships`, `TestLeaderWhoseRaftConnectionsStallIsReplaced`, `TestEquallyLossyLinksEvictNothing`, `TestOneLossyLinkEvictsNothing`,
`health.TestOnlyNodeWhoseLinksAreWorseThanItsPeersIsEvicted`, and the simulation's `lossy_replication`. On real processes the node led nothing, and write p99 was 16 ms.

**Cost.** Three heartbeat fields; the rule needs most of a node's peers upgraded. Lasting loss at most doubles the heartbeats; their CPU time was not measured. A node that is over 25 ms
from peers which are 8 times closer to each other does not lead. A node behind a path that drops large packets is evicted but [keeps its vote](large-packet-loss-keeps-vote.md).
