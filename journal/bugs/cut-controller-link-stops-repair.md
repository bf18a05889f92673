# One cut link of the controller stopped repairs and drains

**Found by** the model-run test of client histories.

**Symptom.** With the link from the metadata leader to the other node of its zone cut, a dead node's shards were not repaired in 150 s, and a drain never ended.

**Cause.** The controller's view had only the reports that it fetched itself, so that node's shards seemed to lack a leader or a quorum. The two nodes shared no shard, so no heartbeat evicted either.

**Fix.** A node that misses a round is also polled through a random upgraded node that has reported. A relay that works is kept, and carries the steps and the state for that node.

**Rejected.** Handing over the metadata shard: it restarts the controller's timers, and fails if each of its voters has a cut link. Relaying only for nodes that their peers reach: an empty node has no peers.

**Tests.** `TestControllerUsesANodeThatOnlyOthersReach`, `TestRelayCallsOnlyMembers`.

**Cost.** A new method between storage nodes, and one more call per round for each node that is down. Beside a silent link a round takes 500 ms, as it does beside a silent node. The status is not relayed, so it shows what its reporter reaches.
