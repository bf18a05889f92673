# Two voters whose link is cut stay where they are (open)

**Found by** the model-run test of the controller, with [the moves across a cut link](bug-moves-cross-cut-link.md).

**Symptom.** The shard works through its third voter, and counts as under-replicated. No replica moves, even beside a spare, so the shard stops if the third voter fails. No data is lost.

**Cause.** A voter is demoted only if both others cannot reach it, and a cut link is no reason for a move.

**Fix.** None was attempted. It needs a new kind of move, with a stable choice of the end that leaves, a delay, and a rule that keeps rebalancing from undoing it.

**Test.** `sim.TestExpectedFailureVotersStayOnBothEndsOfACutLink`.
