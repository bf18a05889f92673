# The status did not explain a drain that no node could take

**Found by** the model-run test of the controller, with [the moves across a cut link](moves-cross-cut-link.md).

**How it showed.** With the only spare behind a cut link to a voter, `node drain --wait` timed out, and the status showed a healthy cluster and a healthy spare.

**Cause.** The status named only faults of voters and of whole nodes. The planner also rejects a target for one shard.

**Fix.** If a voter must move and every healthy node is rejected for a cut link or for its space, each gets an `exclusion_cause` with the shard, the source and the reason.
No report shows a cut link between the controller's node and a spare without peers, so the status asks that node to relay a report request to the spare.

**Tests.** `placement.TestStatusExplainsADrainAcrossACutLink`, `TestStatusExplainsADrainAcrossTheControllersCutLink` and `TestStatusExplainsADrainWithoutSpace`.

**Cost.** No new field or method. While a drain waits, a status makes up to four more calls, which take 500 ms if the link is cut. With more than four such spares it makes none,
and so does not explain a controller that reaches none of them.

**On real processes,** with the spare cut from each of two voters in turn, the other nodes' status named the link, and the drain finished once it worked. The node at the link's end reports the spare as down.
