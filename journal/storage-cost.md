# What an action costs the storage nodes

## Problem

Storage took 14.5 of the 27 busy cores at 1.62M calls/s of `chat`. It also seemed to compute 8% more than at 4f3d2d0d, and twice as much unloaded.
The changes below save 6 to 9% of its CPU time at saturation: the first figure is from whole runs on different hosts, and the second is the sum of the changes.
**They do not reach 2M calls/s, and no design was found that would.**

## Method

`perf record -g` sampled the three storage nodes, and each stack went to the first subsystem in the table below that it passed through. The virtual machine has no instruction counter.
"Saturated" keeps 400 actions outstanding on 32 vCPUs. "Side by side" means two saturated clusters on the same 4 vCPUs at once, where identical builds differed by 0.6%.
No run had a wrong answer.

## The regression

| µs per action at 3,500 actions/s | 4f3d2d0d | 900bfd96 with the first fix |
| --- | --- | --- |
| Storage | 3,838; 3,700; 3,666 | 4,036; 3,876; 3,891 |
| Of which Raft's passes | 310; 341; 375 | 462; 472; 488 |
| Log entries per action | 2.2; 2.6; 3.0 | 4.1; 4.5; 4.6 |
| Cores that the host withheld | 0.5; 0.2; 0.1 | 0.4; 0.1; 0.0 |

It had two causes, and the cache log and the feed were neither.

- **The expiry index pass** read all the rows of a shard that had been created empty, so it followed the preload with a 16th of a core per node. That was 2% of a saturated profile on 4 vCPUs and 5% of an unloaded one.
  Such a shard now skips it. Most of the rest of an unloaded run's CPU time is the preload's compaction, which falls inside some runs and outside others.
- **Four entries in flight instead of two** cost 5 to 6%. An entry takes about 170 µs on three replicas besides its writes.

## By subsystem

Saturated, in µs per action of 282 gets, 3 scans and 15 writes. "Before" is the median of three runs with at most 0.9 cores withheld. "After" is the mean of the two runs with 2.0 and 2.3, which
inflates the kernel's and the scheduler's rows, and its level 0 was uncompressed. The floors are estimates, from the count in the last column.

| Subsystem | Before | After | Floor | The floor's count |
| --- | ---: | ---: | ---: | --- |
| Sockets, in the kernel | 387 | 382 | 260 | 22 sends at 8 µs, 14 receives at 3 µs and 200 KB of copies |
| Framing and event loops | 121 | 121 | 30 | 45 frames |
| Go's scheduler and yields | 169 | 195 | 30 | A wake-up per entry and sync |
| Decoding, admitting, routing and answering requests | 633 | 607 | 150 | 30 frames at 2 µs, 300 calls at 0.2 µs and 150 KB of copies |
| Cached gets | 144 | 155 | 60 | Two overlapping cache misses each |
| Cached scans | 48 | 51 | 20 | 60 KB |
| Uncached reads | 31 | 52 | 0 | The data fits in the cache |
| Raft's passes, on all replicas | 287 | 211 | 40 | 1.2 entries |
| Writing and syncing the log | 78 | 78 | 60 | 40 KB and 0.4 syncs |
| Reading a write's previous row | 198 | 49 | 10 | 18 cached lookups |
| Request records | 102 | 99 | 50 | SHA-256 of 40 KB and of 45 IDs |
| The rest of applying: leaders, and followers at a high rate | 183 | 178 | 70 | 45 writes at 2 µs, with the next row |
| The same in followers' background slices | 40 | 39 | 20 | |
| Draining write buffers into the memtable | 99 | 110 | 50 | 100 keys |
| Flushes | 143 | 69 | 100 | Compressing 40 KB |
| Compactions and writing tables | 315 | 240 | 180 | One rewrite |
| Collections | 42 | 37 | 0 | |
| All, with the unclassified rest | 3,050 | 2,710 | 1,130 | |
| Of which the allocator | 191 | 158 | 0 | |
| Allocated objects; KB | 1,350; 217 | 770; 171 | | |

No row is more than a fifth of the total, and the largest one is spread over some fifty functions, most of which wait for memory. With level 0 compressed again, "After" is about 150 µs higher.

## Each change by itself

| Change | Gain per action | Measured | Verdict |
| --- | --- | --- | --- |
| No index pass over a new shard | 65 µs, in a cluster's first minute | Profile on 4 vCPUs | Kept |
| Row metadata for writes | 150 µs of seeks; about 40 come back as lookups and updates | Saturated, and side by side | Kept |
| A quorum read reuses its memory, a request's writes are copied together, and calls of one partition share their routing | 270 objects, 25 KB and 70 µs | Side by side | Kept |
| A follower's prefetch keeps its decoded commands, skips reads and loads metadata | 116 objects and 45 µs, once the tables exceed the cache | Side by side | Kept |
| A budget for overlapping proposals | 1.2 entries instead of 2.0 to 2.3; 2 to 9% of storage | Saturated and at 3,500 actions/s | Kept |
| One entry in flight, as the bound for that | 1.5 entries instead of 2.9; 150 µs | Side by side | Not kept |
| Level 0 uncompressed | 160 µs | Saturated | Reverted |
| Profile-guided optimization | None: storage took 3% more, 2% less, 1% more and 2% more | Side by side | Not kept |

**Row metadata.** A follower serves no reads, so a condition, a delete or an increment missed its caches and took a seek of about 33 µs. After two such seeks in one partition, the next write loads
the version, expiry time and value length of all its rows into the partition cache, with values of up to 24 bytes. That is about a fifth of the memory of `chat`'s settings. Each replica still reads its own rows, so unlike
[attached rows](apply-cost.md#attached-rows) it weakens no check. It needs several writes to one partition, and does nothing for one write each to many. In the first version, the apply's lookup took the prefetch's turn to load.

**Overlapping proposals.** A leader may always propose when nothing is in flight. Beside an entry in flight it may do so 400 times a second, or with 64 KiB of writes. By that count a moderate load, which gains from four
entries in flight, stays within the budget; its latency was not measured again. The host withheld up to 10 cores, so the table gives storage's CPU time over that of the gateways and the generator.

| | Without the budget | With it |
| --- | --- | --- |
| Saturated: that ratio | 1.09; 1.05; 1.14 | 1.06; 1.02; 1.05 |
| 3,500 actions/s: that ratio | 1.19; 1.19; 1.23 | 1.09; 1.14; 1.21 |
| Action p99 at that rate, ms | 350; 100; 65 | 156; 80; 56 |
| Cores that the host withheld at that rate | 6.2; 2.4; 1.3 | 5.3; 3.0; 0.1 |

**Level 0.** Uncompressed, it cut flushes from 143 to 65 µs and compactions from 275 to 219, and p99 at 3,500 actions/s was 55, 47 and 44 ms against 59, 50 and 47. So it was merged. But with a change feed, which
doubles the flushed bytes again, two runs without steal time served 3,090 and 2,400 actions/s while 10 and 14 cores idled and the logs synced less often. A compressed run had served 3,430 with 3 cores withheld.
The shared disk was evidently the limit, and any load with as many bytes would meet it. "kv/engine: leave level 0 uncompressed" has it, and "kv/engine: compress level 0 again" removes it.
Choosing for each flush by the log's recent sync time might keep the gain, and was not tried.

**Profile-guided optimization** first added 15% more allocations, because its inlining made the state of SHA-256 escape. Gateways then took 3 and 9% less. With those samples left out of the profile it added none, and gained nothing in any role. A build took 220 s of CPU time.

## Not built

| Idea | At most | Why not |
| --- | ---: | --- |
| Followers store the leader's effects | 200 µs | A damaged leader would outvote an intact replica |
| The entry carries each write's digest | 35 µs | A new field of every operation, for 1% |
| Fewer Pebble keys per write | 50 µs | A write has two, its row and its record, and a lookup by ID needs the second. The shard's state is written once per drain |
| A flat table for the touch hashes | 10 µs | |

## The engine's settings

| Setting | Value |
| --- | --- |
| Row cache | Up to a sixth of the cache. It holds rows of up to 36 KiB that were read, and absent keys; commits keep it current |
| Partition cache | A quarter of the cache, and what the row cache leaves. A request with three or more uncached gets of one partition loads all of it, up to 1,024 rows and 512 KiB. So does an uncached Redis read of three or more fields, strings or list elements. The first page of a scan leaves its key range there, up to 256 rows and 256 KiB. It holds one range per partition, with values of up to 128 KiB, and commits keep it current |
| Memtable | An eighth of the cache, from 64 KiB to 128 MiB, and at most a 100th of the file system. Memtables count against the rest of the cache |
| Write buffers | A quarter of a memtable for all shards together. One is full at a 32nd of that |
| Block cache | What the other caches, the write buffers and the memtables leave. Each of its shards is large enough for any table's Bloom filter |
| Tables | They double in size from level to level, up to the size of a memtable or a 320th of the file system |
| Blocks | 16 KiB, and 8 KiB for the index, with Pebble's fastest compression. `--zstandard` selects Zstandard for the last level |
| Partition fingerprints | The index entry of a block has the lowest byte of each row hash in it, unless there are over 32, as the property `kvgate.partitions`. Once the tables exceed the cache, a scan of a partition skips the other blocks, so its reads hardly grow with the levels |
| Bloom filters | 10 bits per key. Reads use only as many as fit in a quarter of the block cache: they first ignore the last level's, and then the levels above it get fewer bits, from the bottom up |
| Levels | Level 0 is compacted at 5 sublevels. Each level below it is up to 5 times as large as the one above |
| Flushes and compactions | They share one budget of bytes per second, which grows with the write rate and the compaction debt. After a burst the budget falls with the write rate, so the debt is repaid gradually. They pause for each phase of a garbage collection. They run at full speed on an idle node, and before writes would be shed |
| Concurrent compactions | 1, rising with the backlog to a quarter of the cores (at least 2, at most 8) |

The depth of level 0, in sublevels, is the largest number of its tables that contain one key. Pebble chooses compactions by the same measure,
so a compaction is due in every state that refuses writes.

| Event | Effect |
| --- | --- |
| Level 0 has a long chain of tables that overlap only their neighbors | The store compacts the chain, because each of its tables slows uncached reads |
| Range tombstones in the memtable cover as many bytes on disk as a memtable holds, or number 1,024 | The memtable is flushed, so that compactions can free the space |
| Level 0 stays deeper than 8 sublevels | Compactions are behind. If a peer is behind too, or down, the node sheds new actions above the write rate that it can sustain, which holds level 0 near 14 sublevels. Its snapshots slow down |
| 4 memtables in use, or 24 sublevels in level 0 | The store reports write pressure, and the node refuses every write |
| 6 memtables, or 36 sublevels | Commits wait |
| A flush or compaction runs out of disk space or file descriptors | It is retried; reads continue |
| Any other background I/O error, a failed manifest write, or corruption | The store stops and modifies no further file |

## The cost of single operations

`go test ./internal/kv -run '^$' -bench .`, on one goroutine of an 8-vCPU AMD EPYC machine, three runs. The store holds 250,000 rows
of 200 B and 1 KB. Times exclude background work.

| Operation | Time |
| --- | --- |
| Get, 50 per read, data in the cache | 0.6 µs |
| Get, 64 MiB cache | 7.3–8.2 µs |
| Scan of 20 rows, data in the cache | 4.2–5.1 µs |
| The same, 64 MiB cache | 46–51 µs |
| Put of 1 KB with a request ID, 1 or 16 per batch | 6.6–7.4 µs |
| Lookup by opaque ID alone, over the whole hash range with 500,000 records | 23–36 ms |
