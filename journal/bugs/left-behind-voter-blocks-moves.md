# Added nodes got no replicas once a full node had been left behind

**Found by** the model-run test of replication.

**Symptom.** With one voter left behind on a full disk, three empty nodes received nothing, and puts stayed refused.

**Cause.** Rebalancing needs all voters caught up, and that voter could catch up only after a move had freed its disk.

**Fix.** A voter that lags on a full disk is moved like one on a draining node, and first. It stays a voter until its replacement is ready. Without a
healthy target nothing moves. The shard can then be rebalanced and split.

**Test.** `sim.TestAddedNodeReplacesAVoterThatWasLeftBehind`.

**Cost.** As in a drain, the replacement can be in another voter's zone if its own has no room.
