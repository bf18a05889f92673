# A power loss right after a demotion stops the shard

**Found by** seed 910063 of the simulation, and a model's check of the change to its fault injector. **Open.**

**How it showed.** Both survivors of a shard lost power 119 ms after they had applied a dead voter's demotion, with fsyncs of 125 ms. They restarted in the
earlier configuration and waited for that voter. No write was lost.

**Cause.** A replica applies and reports a configuration change before its commit index is synced. docs/guarantees.md promises that the survivors restart freely
after the demotion.

**Fix.** Not attempted. A replica could report a descriptor only once its log has synced that commit index. Waiting for the sync inside apply would block a Raft
worker that other shards share.

**Test.** `TestExpectedFailurePowerLossRightAfterDemotionStopsShard`.

**Cost.** None yet.
