# A disk that is critical for a moment gets a snapshot, and runs out of space

**Found by** `sim.TestFullDisksRefuseWritesAndRecover`, which began to fail in 12 of 120 runs after unrelated changes of timing. A flush got `ENOSPC`, or the Raft log did and the node stopped.

**Cause.** The output of an urgent compaction took a full disk below half of its reserve. The leader at once offered a replacement snapshot, which fitted when that compaction ended, and left 9% of the reserve.
Nine of the 12 failures had installed one. The follower then caught up by a sample of the free space that a new compaction had outdated.

**Fix.** The leader offers the snapshot only if the disk is still critical after 2 s. A full disk asks the file system before it accepts entries.

**Limit.** A compaction can still take the space of a flush, which then fails and is repeated.

**Test.** `sim.TestBrieflyCriticalDiskGetsNoReplacementSnapshot`.
