# Moves off one full disk filled the other disks

**Found by** the model-run test of the controller. It came from [the moves off a full disk](full-disk-blocks-waits.md).

**Symptom.** One of four disks was full, and the others had 1.2 reserves. Each new learner filled its node, so the shards that it shared with the first node refused puts. The learner was removed and added again, without end.

**Cause.** The controller estimated a node's reserve only after 30 s on a full disk, and took any other node to have space.

**Fix.** Nodes report their reserve, which replaces the estimate. A move off a full disk, or one that evens out replica counts, requires that the target keeps 1.5 reserves, with each shard in transfer counted as the largest.
Repairs and drains still take any node that is not full.

**Tests.** `TestOptionalMovesRequireSpaceOnTheTarget`, `TestVotersStayOnAFullDiskIfTheTargetReportsNoReserve`.

**Cost.** One field in the node report. A node of an earlier release, or on a file system that reports no size, is neither source nor target of a move off a full disk, and is rebalanced without the check.
Replica counts stay uneven while the node with the fewest is short of space.
