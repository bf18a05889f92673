# A leader's death stopped reads while a follower was behind on a full disk

**Found by** the model-run test of the fix for [nearly full disks](exhausted-disks-stop-reads.md).

**Symptom.** One follower had been left behind with less than an eighth of its reserve. When the leader died, reads of its shards failed until that disk had space.

**Cause.** The new leader serves only after its first entry has committed, which needs the follower's whole backlog. The two voters could prove their data
current in a [quorum read](../quorum-reads.md), but a gateway used that only as a hedge, and after 1 s of an outage it refused before any hedge.

**Fix.** In such an outage a read's one attempt is a quorum read of the reachable replicas. The proof is unchanged.

**Rejected.** Letting the follower catch up into the last of its disk: the backlog has no bound, and a failed log write stops the node. Serving as a leader before
the first commit: every user of a leadership assumes that it has applied all acknowledged writes.

**What remains.** A key whose last write the old leader had not announced as applied waits for space. That write may have been acknowledged, and no quorum can store it.
Reads of expired rows, lookups, and reads beside a write to the same shard also wait, and so does every read once the up-to-date voter has restarted.
`TestReadsWaitForSpaceAfterCurrentVoterRestarts` shows the last case.

**Test.** `TestReadsContinueBesideLaggingVoterOnExhaustedDisk`. On real processes with tmpfs disks, 0 of 60 reads failed.

**Cost.** A refusal of such a read takes one more round trip, or up to 250 ms if a replica has just become silent. Each group of reads checks its shard's outage; not measured.
