# A repair cannot use a sole spare that a voter cannot reach (open)

**Found by** the model-run test of the controller, with [the moves across a cut link](moves-cross-cut-link.md).

**Symptom.** The shard serves with two voters until the link works or another node joins. No data is lost.

**Cause.** The leader cannot send a snapshot across the cut link. If the cut is at the follower, the learner stays in recovery, which needs an answer from every voter.

**Fix.** None. A transfer of the leadership only turns the first case into the second. Recovery would have to pass its questions through another node.

**Test.** `sim.TestExpectedFailureRepairWaitsForLinkToSoleSpare`, with both cases.
