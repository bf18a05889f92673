# A node that could create no file counted as healthy, and blocked repairs

**Found by** the model-run test of other systems' public bug reports.

**Symptom.** A node without free inodes went on in its open log segment, and `status --check` passed. After another node's disk was replaced, all shards stayed at two voters, and nothing named the cause.

**Cause.** The node could not save the cluster state, so it never learned the new identity. The error went to the sender, which dropped it. `statfs` showed free bytes.

**Fix.** The node writes a probe file every 500 ms. `ENOSPC` or `EDQUOT` makes its disk count as exhausted until a probe succeeds: it hands over its leaderships, takes no entry and no replica, and the status names it.
Any other error of the probe or of the save stops the node, except a lack of file descriptors or memory. A save that is put off is logged. A repair that needs this node still waits until it has an inode.

**Rejected.** Closing the node when the save lacks space: the save follows another node's replacement, so that would take the quorum, and the reads with it. Reading the free inodes from `statfs` misses quotas and a read-only remount.

**Why that wait stays**, from reading; no fix was coded. The join and every change of voters are log entries, which need two of the three old voters. One is lost, and the other
must first store every entry that it has missed. That fits in its open segment only if the cluster was nearly idle, and otherwise needs new files. Without it the remaining voter would have to
reconfigure alone, which is unsafe while [the lost disk may only be unmounted](disk-loss-after-demotion.md).

**Tests.** `TestDiskWithoutInodesCountsAsFull`, `TestNodeStopsWhenItCannotWriteItsDirectory`, `TestLackOfFileDescriptorsStopsNoNode`. `TestRepairWaitsForVoterWithoutInodes` shows the wait:
the new identity joins through the metadata shard, which cannot commit while one voter is lost and another takes no entry.

**Cost.** One unsynced file of one byte every 500 ms; not measured. Two such nodes make their shards refuse writes at once, and not only at the next log segment.
