# Dead or drained nodes suspended all repair without a bound

**Found by** the model-run tests of client histories, of replication and of the operator's tools.

**Symptom.** After the last node of a zone had died, or with over a third of the listed nodes stopped, shards stayed at two voters, and the
status gave no reason. One more death stopped every shard.

**Cause.** An outage postpones replacements. It counted nodes that had been replaced or drained long before, and had no end.

**Fix.** A node that is down counts only while a shard lacks a replacement for it. (Counting every replica was tried first: a replaced learner that was about to be removed
then delayed the next repair by 2 minutes.) An outage postpones a node's replacement until it has been down for 10 minutes, by the
leader's timer or the controller's, so a new controller does not start again. The status names the outage and `node remove`, which ends the wait.

**Tests.** `placement.TestSuccessiveDeathsAreNoOutage`, `TestDrainedAndStoppedNodesAreNoOutage`, `TestOutageDelayIsNamedAndBounded` and `sim.TestRepairFollowsTheLastDeathInAZone`.

**Cost.** A zone that is down for over 10 minutes is copied to the other zones, as far as their nodes are not full, and moves back when it returns.
