# A power loss right after a demotion stops the shard

**Found by** seed 910063 of the simulation, and a model's check of the change to its fault injector.

**How it showed.** Both survivors of a shard lost power 119 ms after they had applied a dead voter's demotion, with fsyncs of 125 ms. They restarted in the
earlier configuration and waited for that voter. No write was lost.

**Cause.** A replica applied and reported a configuration change before its commit index was synced. docs/guarantees.md promises that the survivors restart freely
after the demotion.

**Fix.** A replica keeps the joint descriptor in its reports until its log has synced the commit index. The status, the repair and the retirement of a node all
follow the reports. One survivor's sync is enough, because a recovering replica uses the newest committed descriptor in any answer.

**Rejected.** Waiting for the sync inside apply, which would block a Raft worker that other shards share. Inferring the commit after the restart, from two logs that
end in the same entry and term: an answer would then be a promise that the witness does not record, so one rollback could undo an applied change.

**Test.** `TestSurvivorsRestartOnceDemotionIsReported`, with a planted bug in `test/mutation`.

**Cost.** A demotion, also that of a move, is reported one fsync later.
