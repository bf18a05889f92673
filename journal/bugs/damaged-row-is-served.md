# A row that was damaged in memory was served for up to a day

**Found by** the model-run review of the known limits.

**How it showed.** A value that is altered below Pebble's file checksums was returned by its replica, leader or follower, until the daily comparison.

**Cause.** Pebble computes a block's checksum when it writes a table. Damage in a write buffer, a memtable, the block cache or a compaction gets a valid one.

**Fix.** From entry version 4 on, a row is stored with a CRC-32C of its key and content, computed at apply. Every read from the store verifies it, and a mismatch
quarantines the node as a corrupt file does. A snapshot carries it, so a damaged row is not copied either.

From entry version 5 on, request records have one too, and each replica adds it to older rows in a paced pass. The pass is local, because the comparison
of replicas already ignores row checksums. Its cursor is in the shard's state, so it survives restarts, splits and snapshots. Adding it to the expiry sweep was
rejected: that takes 7 to 19 days for a terabyte and starts again at each restart. The pass does not wait for a comparison, so it can give a valid checksum to a row
that is already damaged. The next comparison finds that row, as it would have without the pass.

**What remains.** A checksum cannot show a row that is missing, one that was wrong when it was computed, or a damaged copy in the row cache. These are faults of
memory, and are now outside the fault assumptions. Only a second replica can show all of them, and it would have to compute every answer too: each read would cost
twice as much, and each write would wait for a follower's apply.

**Test.** `TestDamagedRowIsNeverServed`, `kv.TestDamagedRowFailsEveryKindOfRead`, `kv.TestEveryFlippedBitOfStoredRowIsDetected`,
`kv.TestEveryFlippedBitOfKeyedRecordIsDetected`, `kv.TestOldRowsGetChecksumsAcrossRestartSnapshotAndSplit`.

**Cost.** 5 bytes per row. Together with the strong digest, in three alternating runs of `BenchmarkApply` and `BenchmarkRead` at entry version 4 on a shared machine:
a put of 1 KB took 7.1–7.3 µs instead of 6.6–6.8, an uncached get 10.0–10.8 µs instead of 8.7–9.5, and an uncached scan 59–65 µs instead of 61–69.
