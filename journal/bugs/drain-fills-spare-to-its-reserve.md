# A drain filled a small spare to its reserve

**Found by** the model-run test of [the choice of targets by free space](drain-repeats-onto-small-disk.md).

**How it showed.** The spare in the draining node's zone had 45 MiB above its reserve, for 57 MiB of shards, and one in another zone 55 GiB. Under overwrites the small spare
was full a second after the drain, and 7 of 9 shards stayed under-replicated. After the kill of another node, 132 of 175 puts failed.

**Cause.** `chooseTarget` accepted a node down to its reserve, so a spare that cannot take every shard ended just above it. The Raft log and uncompacted rows took the rest.

**Fix.** Drains and repairs prefer a node that keeps 1.5 reserves (`lacksMargin`), even in another zone. A node with less is used only if there is no such node.

**Tests.** `placement.TestDrainAndRepairLeaveSpaceForTheLog`, `TestMovesEndWithInexactSizes` and `TestEquallyLowDisksMoveNothing`. On real processes no shard was under-replicated
and no put failed. The spare used about 15 MiB beyond its shards, a fifth of its reserve.

**Rejected, by reasoning.** Moving a current voter off a full disk into another voter's zone. A shard beside a full disk only refuses puts after a further failure, but one with two voters
in a zone can lose confirmed writes with that zone. The move would also start only after 30 s of that state. A voter that falls behind, at half of the reserve, does move to any zone.

**Cost.** Each spare takes up to half a reserve less, so more shards get two voters in one zone: 7 of 9 in that run. A sole spare is still filled to its reserve.
