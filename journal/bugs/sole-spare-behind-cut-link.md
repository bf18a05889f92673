# A repair cannot use a sole spare that a voter cannot reach

**Found by** the model-run test of the controller, with [the moves across a cut link](moves-cross-cut-link.md).

**Symptom.** The shard serves with two voters until the link works or another node joins. No data is lost.

**Cause.** The leader cannot send a snapshot across the cut link. If the cut is at the follower, the learner stays in recovery, which needs an answer from every voter.

**At first.** No fix. A transfer of the leadership only turns the first case into the second. Recovery would have to pass its questions through another node.

**Closed** by [the placement objective](../placement-objective.md). The leadership goes to the voter that reaches the learner. The change that adds a learner names its node's process,
as a split does, and in that process the replica has made no earlier promise and skips recovery. Test: `sim.TestRepairUsesSoleSpareBehindACutLink`.
