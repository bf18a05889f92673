# Two simulated faults made a shard wait

**Found by** a run of the simulation on new seeds: 910063 and 910476, each in 2 of 8 repetitions.

**Symptom.** The cluster did not recover. Two voters of a shard were recovering and awaited a third, whose identity had been destroyed.

**Cause.** In both, the fault injector missed its own intent. A shard waits if its other voters restart before a lost voter's demotion
(docs/guarantees.md, "When a shard waits"), so the injector stops no other node until that demotion is durable.

- 910063: it took the demotion as durable 8 normal sync latencies, 12 ms, after a quorum had applied it. Under `slow_syncs_everywhere` a sync took
  125 ms, and a power loss of all nodes came 119 ms after the apply. The survivors restarted in the joint configuration, which has the lost voter.
- 910476: after `deleted_directory` the node reopened with a new identity, which became a voter. The end of the fault replaced the disk and so
  destroyed that identity too, but the injector waited only for the demotion of the first. Both other voters then crashed.

**Fix.** `checkDemoted` reads the commit index from a copy of each disk's synced content. `deleted_directory` restarts a node that has reopened on its
own disk.

**Tests.** `TestSurvivorsRestartOnceDemotionIsSynced` and `TestDeletedDirectoryFaultDestroysOneIdentity` in `internal/testing/sim`.

**Cost.** None in the product. An independent check accepted the change, but found that the first seed also shows a gap of the product:
power-loss-after-demotion.md.

**The wait for the synced commit index is gone again.** An independent check showed that it hid [a product bug](power-loss-after-demotion.md). With that fixed,
the injector has its original fixed delay, so random seeds can catch a regression.
