# Replicas that had diverged were not repaired, or the wrong one was

**Found by** the model-run audit of the state machine.

**How it showed.** After replicas had diverged, nothing noticed for up to 24 hours. Then three different checksums rebuilt nothing, and two followers
that agreed would have rebuilt the leader, which alone had the acknowledged writes.

**Cause.** The only comparison was the daily checksum, and its vote assumed damage to one replica.

**Fix.** From entry version 4 on, each replica reports its counter of key versions after its last entry and after every 1,024th. A follower that
differs from the leader at one index and term has diverged (diverged-leader-overwrites-majority.md has the exception), and so have both if all three checksums differ. The controller marks such replicas, which
ends their quorum reads and keeps the verdict for its successor. It then raises the leader's counter to theirs, and rebuilds them one at a time. A
replica with a verdict has no vote among the checksums. A shard that a restore has locked computes none, since it counts dead elements then.

**On a cluster.** Three nodes of bddeed1 were made to diverge, and then upgraded one at a time. Two seconds after the switch both followers had their
verdict, and two seconds later they were rebuilt. But the next version was 966, although 1,733 had been issued: the restarts had replayed the
old entries to lower counters. So a shard also skips 2^32 versions when it leaves entry version 3 (`TestLeavingEntryVersion3SkipsVersions`).

**What remains.** If the leader has changed since the divergence, each side has acknowledged writes that the other lacks, and no merge is possible.
The losers' rows are saved (repair-discards-diverged-rows.md). A marked replica still votes and can be elected, because the shard may have no other quorum; it then serves no call
(repair-copies-corrupt-leader.md). A divergence that leaves the counters equal waits for the daily checksum.

**Test.** `TestFollowersThatDivergedAreRebuiltFromLeader`, `TestCorruptReplicaServesNoQuorumRead`, `TestLeaderWinsUnlessOnlyItsChecksumDiffers`.

**Cost.** About 40 bytes per replica and report.
