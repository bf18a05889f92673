# The repair copied a corrupt replica, and then discarded the only correct one

**Found by** a model-run test of the repair of diverged replicas.

**How it showed.** Both followers had their verdict. The leader crashed for 3 s during the first rebuild, a marked voter won the election and sent its snapshot,
and the copy then led without a mark. 20 acknowledged puts were lost, in 4 of 5 trials.

**Cause.** A marked replica could lead like any other, and nothing recorded where a learner's data came from.

**Fix.** A marked leader refuses all calls. While a voter without a verdict can return, the controller takes no step for that shard but the transfer of its
leadership, and gives the leader's learners a verdict too. `node remove` of that voter ends the wait. Forbidding marked replicas to campaign would deadlock
whenever only they have the newest entries.

**Test.** `TestSnapshotOfCorruptLeaderReplacesNoCorrectReplica`, `TestRepairKeepsOnlyCorrectReplicaWhileItIsDown`, `TestRemovalOfOnlyCorrectReplicaEndsTheWait`.

**Cost.** Such a shard is unavailable while its only correct replica is down. Verdicts were kept
in memory by the controller and by the marked replica, so a restart of both lost one until verdicts-only-in-memory.md.
