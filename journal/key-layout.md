# Key layout and Pebble settings

## Problem

One database holds all shards of a node. A shard must be cheap to copy, destroy and later split, a partition's rows must be
adjacent, and the format can never be replaced.

All times below come from `go test -bench` in `internal/kv` on a 32-core machine that other work kept at a load average of 10 to
45. Differences under about 30% are noise.

## Layout

Rows are keyed by (hash, namespace, partition key, sort key). Two alternatives were rejected without being built: a shard ID
first makes a split rewrite every key, and a namespace first gives a shard one key range per namespace.

## No write-ahead log

Checked in the source of Pebble v2.1.7:

- `flush1` flushes a prefix of the memtable queue in one version edit, and a batch never spans memtables. So a crash keeps a
  prefix of the commits of all shards.
- `handleIngestAsFlushable` records an ingestion only in the WAL, and skips that when the WAL is off. An installed snapshot would
  not be durable, so flushable ingestion is disabled. The other path syncs the files and the manifest.
- `DB.Get` never uses level 6 Bloom filters. All reads use an iterator with `UseL6Filters` and `SeekPrefixGE`.

## Uncommitted writes

An indexed Pebble batch was the obvious choice. It has no rollback for a failed atomic batch, and it refragments all its range
deletions after each new one, which is quadratic for 10,000 operations. An undo log is quadratic too, when failing batches
repeatedly delete and restore many pending rows. Pending writes are instead in a B-tree, and an atomic batch has a child B-tree
that is merged on success. Neither alternative was measured.

## Range deletes

Each range tombstone invalidates the memtable's fragment cache, so ranges of up to 256 keys use point tombstones. A put followed
by a range delete of its partition, per pair:

| Workload | 2,000 pairs | 20,000 | 60,000 |
| --- | --- | --- | --- |
| A new partition each time | 18 µs | 16 µs | 25 µs |
| One partition, flush 5 s after a range tombstone | 93 µs | 368 µs | 463 µs |
| One partition, flush after 1 s (chosen) | | 205 µs | 245 µs |

The single partition was a surprise. A range tombstone does not let an iterator skip the keys that it covers in its own memtable,
so the cost grows until the next flush. The flush delay bounds it but does not remove it.

## Bounding a scan over tombstones

`Iterator.Next` skips any number of point tombstones, and `NextWithLimit` pauses only at a key that the caller must know in
advance. `SkipPoint` does see every key. It counts them and overwrites the limit slice in place when the budget is spent.
`TestScanPausesInsideRunOfTombstones` fails if a Pebble upgrade breaks this.

That test failed about 1 run in 20 with two pages instead of three. The guess was a flush; the cause was a compaction into
the last level during the scan. There Pebble marks a tombstone that a snapshot retains, and the row below it, as obsolete,
and hides both from `SkipPoint`. The bound is not lost, because a block of only obsolete keys is skipped by its index entry:
a scan over 12,288 such tombstones loads 5,766 of 226,300 bytes. The first test now keeps its keys in memtables, and
`TestScanSkipsBlocksOfCompactedTombstones` bounds the bytes loaded after the compaction.

## Block size and value separation

µs per call over 150 MB, minimum and maximum of three runs. The variants ran at the same time.

| Variant | Get, 1 GiB cache | Get, 64 MiB cache | Scan, 1 GiB | Scan, 64 MiB |
| --- | --- | --- | --- | --- |
| 4 KiB blocks | 6.1–7.0 | 8.3–11.3 | 34–51 | 56–67 |
| 8 KiB (first choice) | 5.0–6.0 | 7.3–8.6 | 24–35 | 45–58 |
| 32 KiB | 2.7–6.0 | 8.7–10.7 | 22–27 | 82–104 |
| 8 KiB, values from 512 B in blob files | 3.1–4.0 | 7.2–9.3 | 29–34 | 56–70 |

Those runs lasted 0.7 s and suggested a large gain from bigger blocks when cached. It did not hold up in two runs of 4 s: 3.1–3.4 µs
for 8 KiB, 3.0 for 16 KiB, 2.9–3.0 for 32 KiB, 3.3 with row-oriented blocks and 3.0–3.3 without read sampling. Production data does
not fit in the cache, where 8 KiB was best. Blocks later became 16 KiB for the garbage collector; see [pacing.md](pacing.md).

Value separation was expected to cut write cost. For 960,000 puts of 1 KB the process used 36–42 s of CPU without it and 34–37 s with
it, and Pebble reported a write amplification of 2.9–3.3 against 3.6–3.8. That is no clear gain, so it is off. The store was only
1 GB; measure again with deeper trees. The Pebble format already allows it.

In the profile of a cached get, 75% is inside `SeekPrefixGE`, mostly loading blocks, 11% is the copy of the value and 5% is the sort.
A large gain needs a row cache in front of Pebble.

## Failure without exiting the process

Pebble assumes that `Logger.Fatalf` does not return, and retries failed background work at once, forever.

- After the first failure, a file system wrapper rejects every modification, so that a partly written manifest keeps its files.
- Pebble's write stall cannot be interrupted and holds a mutex that `Close` needs. It is disabled; commits wait in `kv` instead.
- A delay in `Create` paced flush retries, but a test of a failed manifest sync still hung: compactions were retried in a busy loop
  that created no file. A `CompactionConcurrencyRange` of (0, 0) passed the test once, by luck: Pebble caches the concurrency until the
  next successful version edit, and also divides by the upper bound. A wrapper around the compaction scheduler works.
