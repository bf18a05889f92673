# Another shard's writes discarded the log that a snapshot needed

**Found by** the model-run check of a client history, as a gap in the [first fix](snapshot-outlasts-log.md).

**How it showed.** After a wiped disk, a nearly idle shard stayed at two voters for over 120 s and repeated its snapshot, on disks that were 75% free. Another
shard took 25 MiB/s.

**Cause.** Truncation waits for a hint or a pin until the log reaches the disk's limit, and that limit ended both. So pinned entries were relocated only where
4 times `RetainBytes` fit on the disk.

**Fix.** Pins have a limit of their own, half a reserve above that of hints. The writes of other shards stop at the lower one, and only pinned entries can take
the log to the higher one. The same run is repaired in 40 s.

**Test.** `raftlog.TestPinOutlastsOtherLogsThatReachTheDiskLimit`. `TestStatusNamesARepeatedSnapshot` needs a leader without pins, so its disks have 1.25 reserves
free instead of 1.75.

**Cost.** During a transfer the log can leave 1.5 reserves free instead of 2. Writes are refused below 1.
