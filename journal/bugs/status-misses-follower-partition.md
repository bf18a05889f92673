# The status permitted a restart while two followers could not reach each other

**Found by** the model-run test of the operator's tools.

**Symptom.** With one broken link between two followers, `status --check` exited with 0. Stopping their leader made three shards unavailable.

**Cause.** Full replication was judged from the leader's links alone.

**Fix.** A shard is under-replicated while two of its live voters refuse each other's connections, have been silent for 1 s, or have not
answered since one of them started. The same holds while the gateways reach fewer than two voters. The cause names the nodes.

**Tests.** `sim.TestStatusReportsPartitionBetweenFollowers`, `placement.TestStatusChecksTheLinkBetweenFollowers` and `TestStatusRequiresTwoVotersThatGatewaysReach`.

**Cost.** A rolling restart waits until such a link is repaired. The controller moves no replica because of it.
