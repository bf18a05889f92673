# An election among nearly full disks stopped reads

**Found by** the model-run test of replication.

**Symptom.** Another program left 5 MiB free on two of three disks. 7 of 13 shards then had no serving leader, and half of all reads failed until space was freed.

**Cause.** The full nodes handed their shards to the third. A leader serves only after its first entry has committed, and below an eighth of the reserve followers dropped every entry. Any other election had the same effect.

**Fix.** Such a follower takes the entries that start a term: empty ones, which are no larger than its vote, and the uncommitted entries of earlier terms before them, if they fit. It takes no other, so it does not catch up
into the last of its disk; a shard whose only quorum includes a follower that is both exhausted and behind takes no write until it has space, and [reads without a leader](lagging-full-follower-stops-reads.md). A leader refuses a split without a quorum that has space, since its upper half is unreadable until it commits.

**Tests.** `TestReadsContinueAcrossElectionsOnExhaustedDisks`, `TestExhaustedDisksTakeUncommittedEntriesOfEarlierTerm`. **Cost.** One leader's uncommitted entries per election, from the last of the reserve.
