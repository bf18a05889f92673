# Two voters whose link is cut stay where they are

**Found by** the model-run test of the controller, with [the moves across a cut link](moves-cross-cut-link.md).

**Symptom.** The shard works through its third voter, and counts as under-replicated. No replica moves, even beside a spare, so the shard stops if the third voter fails. No data is lost.

**Cause.** A voter is demoted only if both others cannot reach it, and a cut link is no reason for a move.

**At first.** No fix. Commit 2a444294 replaced one end within its zone after 2 minutes, and was reverted. It settled in 20 seeds of the planner's model, and in the simulation if
either end led the shard. It had three gaps:

- If one end leads, the other lags, so no exchange of the third voter can finish. A rebalancing move of that voter transferred the leadership to one end, waited for good, and
  kept the new move from starting, in every run. Every optional move would have to avoid such a shard, and give up a learner that it has.
- A target's links are unknown until it has a learner. By reading, a cut between two whole zones would add and remove a learner for many pairs of their nodes, while every shard is degraded. That was not tested on a large cluster.
- It needs a spare in the zone of one end. Without that limit, a cut between two zones would move a third of all data into the third zone.

**Closed** by [the placement objective](../placement-objective.md). The third voter leads, no other move starts while the two ends stay, and a cut between whole zones moves nothing.
Tests: `sim.TestVoterLeavesOneEndOfACutLink` and `placement.TestCutBetweenTwoZonesMovesNoReplica`.
