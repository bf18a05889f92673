# One range delete a second flushed the memtable every second

**Found by** a model-run test that deleted hashes of 300 fields beside 2,000 puts a second.

**How it showed.** A node wrote 1,176 MiB in 98 tables in 90 s, against 105 MiB in 8 with hashes of 250 fields. With 8 GB stored, level 0
reached 24 sublevels and puts were refused.

**Cause.** A delete of more than 256 rows is a range tombstone, and Pebble's `FlushDelayDeleteRange` flushed the memtable one second after
any tombstone. Each small flush deepened level 0, and each compaction of level 0 rewrote the next level.

**Options.**

| Option | Verdict |
| --- | --- |
| A delay of 60 s | It cured the test, but any fixed delay makes the cost depend on time instead of on what is deleted |
| Point tombstones for larger ranges | The apply would load every row of a large partition |
| No flush for tombstones | A deleted 5 GB partition would keep its space, and reads refragment all tombstones of a memtable after each new one |
| **Charge a tombstone as a write of the bytes that it covers on disk** | Chosen. The memtable is flushed when those bytes would have filled it. Each tombstone costs at least 1/1,024 of a memtable, which bounds the refragmentation |

The short delay was there because reads step over memtable keys under a tombstone. Scans no longer need it: a commit records its tombstones
as [dead ranges](../dead-rows.md).

**Result.** The same test writes 104 MiB in 8 tables with either size. `TestRangeDeletionsCauseFlushesInProportionToTheirBytes` counts the flushes.

**Cost.** On an idle node, less than one memtable of deleted rows can keep its space until the next flush, as after point deletes.
