# Compression, the checksum and the hourly work

## Zstandard in the last level

3 million rows of 300 bytes of English technical text, then uniform gets, of which 15% find nothing. The tables were in the page cache, and the block cache missed nearly every data block.
Both variants ran at the same time on a busy machine, once.

| | Fastest (MinLZ) | Zstandard, level 1 |
| --- | --- | --- |
| Last level | 588 MB | 434 MB, 26% less |
| CPU time of the load | 25 s | 36 s |
| CPU time per get, with five cache sizes | 31 to 51 µs | 73 to 112 µs |

Releases use the Go implementation, for which Pebble creates a decoder per block. An action of `chat` on cold data decompresses about ten blocks, so it would pay about 0.6 ms, on nodes whose p99
already follows their CPU time.

Three alternating pairs of `chat` then measured that: 4,000 users, a cache of 64 MiB, no page cache and 150 actions/s for 15 s, with all processes on 4 CPUs of a busy machine.

| | Fastest | Zstandard |
| --- | --- | --- |
| Action p99, ms | 54, 52, 72 | 98, 74, 121 |
| Action p50, ms | 19, 18, 21 | 31, 19, 41 |
| Server µs per call | 48, 47, 49 | 50, 52, 57 |
| Load, s | 17, 19, 17 | 21, 21, 20 |

The shared CPUs exaggerate the effect on latency, and compactions were still running. It stays off, behind `--zstandard`, for clusters that are limited by their disks: it would save about 25 TB of 120.

## The checksum

It ran at full speed on all three replicas at once: 145 to 325 MB/s and a whole core, for about a minute in every fourteen on a node with 1 TB. It needs 12 MB/s on average.

The first pacing slept seven times as long as each step had taken. On busy CPUs a step includes its yields, and 220 MB took 15 s. A shard of 10 GB would then hold its snapshot nearly until the next one starts, and
erasure waits for open snapshots. It now reads 1 MiB in each 20 ms, so such a shard takes about four minutes.

On the quiet machine, all three nodes computed checksums in alternating periods of 5 s, beside 700 actions/s on cold data. Each node had four CPUs.

| Checksum | Action p99, ms | CPUs per node | Disk reads per node, MB/s |
| --- | --- | --- | --- |
| None | 23, 25 | 2.1 | 57, 59 |
| Paced | 27, 27 | 2.3 | 91, 99 |
| At full speed | 30, 33 | 2.7 | 156, 162 |

Pacing stays the default. With 1 TB it raises p99 by about 12% for a quarter of the day, where full speed would add 30% for a 12th.

## The full hour

All shards pass the watermark at the same instant, and that is a replicated rule. Giving each shard an offset would have lengthened the retention to 26 hours, for little: the commit only writes range tombstones.
It did seek every stored hour of every table to find the expired ones, about 100 seeks per shard. It now leaves each table at the first hour that stays.

The costly part is the flush and compaction that follow, which all replicas started in the same minute. A node now waits for one of eight times in the first half of the hour. The zone's name selects it, because a
random time per node would coincide for a third of the shards. The effect on p99 was not measured.

## A replica that misses a purge

A node compacted a purged hash only if it applied the purge. One whose replica had moved away earlier, or was replaced by a snapshot, kept the old bytes under a range tombstone for as long as no compaction came by.
It cannot learn of the purge, so it now files a compaction for every range that it deletes. For the rows that shares the hour of the purges. For an hour of records it is due after that hour has expired, when the node has
compacted it anyway; otherwise each moved shard would rewrite the edges of about 100 ranges. A replica that a snapshot has replaced is rewritten once.
