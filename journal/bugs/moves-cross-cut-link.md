# Rebalancing moved voters across a cut link

**Found by** the model-run test of the controller. It came from [the relayed reports](cut-controller-link-stops-repair.md).

**Symptom.** With the link between the controller's node and a new node cut, rebalancing and drains made both voters of the same shards. Those stayed under-replicated, and stopped when their third voter died.

**Cause.** A relayed report made the node a target, and moves tested only the link from the shard's leader. Any cut link between a follower and the target had the same effect.

**Fix.** A link counts as cut after 3 s without heartbeats in either direction, or while the controller uses a relay for it. No move starts across such a link to a remaining voter, and a learner behind one is removed.
An exchange waits until the heartbeats of all its links are answered. A drain takes a node in a worse zone instead, or waits. A repair, and the replacement of a voter that is left behind, take such a node last.

**Tests.** `TestMovesAvoidACutLinkBetweenVoters`, `TestDrainAndRepairPreferAWorkingLinkToAZone`, and `TestControllerUsesANodeThatOnlyOthersReach`, which had required a drain across the cut link.

**Cost.** A drain whose only target is behind a cut link waits for the link. Voters whose link is cut later still [stay where they are](voters-stay-across-cut-link.md), and the status names them.
