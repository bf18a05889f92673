# `node remove` under an earlier controller took effect only later

**Found by** the model-run test of [the conditional retirement](stale-view-retires-voter.md), of which it was a regression.

**How it showed.** The node stayed `removing`, returned, and was promoted again. At its next restart the upgraded controller demoted and retired it, so it was
rebuilt. No write was lost.

**Cause.** A controller of bddeed1 took the state `removing` for active, and fences no promotion. So the departure repair could not safely retire the node.

**Fix.** The cluster state stores a removed node as draining, with `removal_requested`, so that controller gives it no new learner. Once the node is a voter of no shard its
learners are removed, and it is retired only as a member of none. `config_index` then refuses every promotion in flight, from any release, so the departure repair retires it too.

**Rejected.** Repeating the request in the CLI: a node that is paused in the second request could retire a voter, as the departure repair once did.

**What remains.** If the node that served the request stops at once, the removed node stays `removing` until a second `node remove` or an upgraded controller.

**Tests.** `sim.TestRemovedNodeIsRetiredAtOnceUnderEarlierController`; `controller.TestPromotionOfStoredLearnerWritesNoState` for a promotion in flight.

**Cost.** A new field of `Node`, and one more round before the retirement. A node of an earlier release shows the node as `draining`. Not measured.
