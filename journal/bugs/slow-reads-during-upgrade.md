# Equally slow reads cost the upgraded nodes their leaderships

**Found** by reading the [rule for slow reads](stalled-reads-keep-leaderships.md); not run with the earlier release.

**Cause.** That rule compares a node's reads with its peers' peak blocked time. An earlier release leaves reads out of that figure, so its disk looked fast.

**Fix.** A peer that cannot apply entry version 4 is no evidence of a faster disk, unless a local read has hung for 8 s.

**Tests.** `health.TestPeersThatOmitReadsAreNoReferenceForSlowReads`, `peer.TestOnlyEarlierReleaseOmitsReads`.

**Cost.** Until most of its peers are upgraded, a node with slow reads keeps its leaderships, as in the earlier release.
