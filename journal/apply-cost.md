# The cost of an applied write

## Problem

Every write is applied three times, and the [roofline](cpu-cost.md) has that as the largest block. One storage node, saturated, with the
whole cluster and the generator on 8 vCPUs and the data on tmpfs:

| Share of the node's CPU | `flat` | `write-heavy` | `chat` |
| --- | --- | --- | --- |
| Apply | 45% | 40% | 29% |
| of which memtable inserts | 25% | 8% | 9% |
| of which reading the previous row | 0 | 9% | 9% |
| of which updating the caches | 5% | 7% | 4% |
| Flush and compaction | 5% | 22% | 3% |
| Scans | 0 | 3% | 8% |

A memtable insert took 4.5 µs on `flat`, nearly all of it cache misses in the skiplist. A write needs two, for the row and the request record.
The runs last 15 to 22 s, so `chat` has hardly started to compact.

## How it was measured

Runs had 100 actions outstanding and overload protection off. The host changed the cost per call of one binary from 8.5 to 14.6 µs
within an hour, which hides most of these gains. Shares of the CPU profile repeat far better, so both are given. Each
row compares the code with and without one change, in three alternating runs.

| Change | Workload | Server µs per call, without | With | Share of the node's CPU, without | With |
| --- | --- | --- | --- | --- | --- |
| Deferred apply | `flat` | 8.8, 9.9, 9.7 | 10.2, 8.4, 9.5 | Apply 41, 42, 42% | 38, 35, 36% |
| | `chat` | 18.0, 16.2, 15.2 | 16.1, 14.8, 12.6 | 26, 27, 24% | 18, 22, 20% |
| | `write-heavy` | 42.3, 39.6, 39.9 | 41.2, 39.3, 35.8 | 36, 33, 29% | 28, 29, 29% |
| Attached rows | `chat` | 17.4, 15.9, 14.9 | 16.1, 14.8, 12.6 | Apply and attaching 23, 24, 22% | 18, 22, 20% |
| | `write-heavy` | 42.8, 43.0, 35.0 | 41.2, 39.3, 35.8 | 38, 38, 36% | 30, 30, 30% |
| [Row table](row-cache.md#a-table-instead-of-fastcache) | `flat` | 8.5, 11.7, 11.7 | 10.0, 10.3, 11.1 | Cache lookups 14, 12, 12% | 7, 7, 8% |
| [Cached scans](row-cache.md#scans) | `chat` | 15.9, 12.2, 15.6 | 16.1, 14.8, 12.6 | Reads 13, 16, 15% | 11, 10, 11% |

Together that is 10 to 20% of a storage node, far from the halving that the targets need.

## Deferred apply on followers

No client waits for a follower. It now applies after 100 ms or 256 KiB, instead of once per entry. In a batch of hundreds of writes,
overwrites of a key merge, and sorted keys share most of their skiplist path. Request records were inserted in map order; they are now sorted too.

The first version removed the commit index from most appends (6e431d5, removed in a2c67cb). It was ten lines and gained as much. But Raft
relies on an append that carries a configuration change also committing the previous one. The kept version holds Raft's apply messages,
which is the same as a slow apply thread. Any task, tick, vote request or configuration change applies them first.

One run per limit of the first version, in server µs per call:

| Limit | `flat` | `chat` | `write-heavy` |
| --- | --- | --- | --- |
| 0 | 13.4 | 20.1 | 43.7 |
| 64 KiB | 12.8 | 19.7 | 43.0 |
| 256 KiB | 11.9 | 18.2 | 40.8 |

The time limit bounds a node's backlog at failover, whatever its number of shards. It also means that a shard with few writes gains nothing.

| Cost, in ms | Without | With |
| --- | --- | --- |
| `flat` at 600 actions/s, p50 | 21, 18, 17 | 14, 15, 14 |
| The same, p99 | 57, 45, 48 | 45, 44, 73 |
| `chat` at 400 actions/s, p99 | 42, 46, 45 | 47, 35, 46 |
| Gap after a kill, `flat` at 900 actions/s | 41, 26, 61, 42, 39, 76 | 25, 42, 40, 83, 37, 48 |

The simulation found one flaw: followers computed each checksum a poll later than the leader, so the two never matched. A command without requests is now applied at once.

With overload protection on, the first version made the saturated `flat` run shed, and its goodput fell from 400,000 to 205,000 calls/s in two runs.
The likely cause is that the closed loop's 100 actions then wait in the read queue, whose delay limit is lower, instead of behind replication.

## Attached rows

A follower serves no reads, so its caches miss the row that a condition, an increment or a delete needs. The leader now reads those rows when it
proposes, and attaches their version, their expiry time and, for an increment, up to 21 bytes of the value.

Evaluating the write on the leader was the first plan. It needs the effects of the entries in flight, and changes what the log means. Attached rows need neither: if they were
read at or after the start of the replica's batch, that batch holds every later change, and a key that it lacks is unchanged. Otherwise the replica reads
its own row, as an older release does. The price is that a damaged row on the leader can decide a follower's result.

On data larger than memory this should also save two of three disk reads for such writes. That was not measured.

It was removed all the same. Replicas are compared to find silent damage, and with attached rows one damaged leader could outvote the intact replica. That is a
promise, and 3 to 7% of a node's CPU does not buy it. Commit 040b07d has the code, and b386904 removes it.

## A memtable's allocation stopped every commit

The saturated profiles had 0.5 s in one call of `newMemTable`. Pebble allocates 128 MiB while it blocks commits, Go zeroes it, and this VM's host maps each page on
first use. All replicas fill their memtables together. Pebble recycles a memtable later, so it happens in a node's first minutes of writes.

Go skips the zeroing only if every page of the allocation is unused or released, which depends on the garbage next to it. Instead, a node whose heap exceeds 64 MiB keeps a margin
beyond it resident, within its cache size. `chat` at 500 actions/s, three runs each:

| ms | Without | With |
| --- | --- | --- |
| Longest commit | 613, under 25, 591 | 24, under 15, under 15 |
| Action p99 | 434, 88, 549 | 89, 70, 73 |

Commit 2af257b has a variant that makes the first GiB resident at half of one CPU, and 0834727 replaces it. The two were not compared.

## Allocations

| Change | Effect | Verdict |
| --- | --- | --- |
| Keys and records of a batch in pooled memory | Removes 8% of the bytes that `write-heavy` allocated | Kept. Its CPU time was not measured by itself |
| A reused buffer for the encoded proposal, which Raft copies anyway | Removes 7% | Kept |
| Followers decode commands into a pooled arena | 43.8 and 43.9 µs per call against 44.3 and 44.1; decoding rose from 1.4% to 2.2% of the node | Commit 9d032f5 has it and a9a86f9 removes it |

## What remained after the first round

- On `flat`, memtable inserts are still 17% of a node. Packing request records into one key per batch would need a second, sorted
  write later, because a lookup by ID needs an index. The estimate was 8% of a node for a format change, and it was not built.
- On `write-heavy`, flushes and compactions are 27%, and 12 points of that are compression. Value separation is the remaining candidate.
- The largest allocations are the partition cache's copies under writes (20%), and the encoding and joining of large Raft messages (24%).

## The second round

The whole cluster and the generator shared one 8-vCPU machine with a real disk, with 3,000 users and 100 actions outstanding. A figure is the CPU time of one part in the profiles
of all three storage nodes, in µs per call. Builds alternated. The host's speed moved every figure by up to a fifth between runs.

Nearly all of the cost was memory, not instructions: cache and TLB misses, and the first touch of a page, which this hypervisor maps on demand.

### Write buffers

A memtable insert passes about e × ln(N / B) cold nodes, for N keys in the shard's part of the memtable and B in the sorted batch. A leader's B was about 10. Commits now append to a
list per shard, which is sorted and drained into Pebble at 1 MiB, with only the last write of each key and one shard state. The format is unchanged, because the Raft log replays a lost list as it does a memtable.

| Applying, drains included, 12 s | Without | With |
| --- | --- | --- |
| `flat` | 2.33, 2.43, 2.12 | 1.27, 1.40, 1.20 |
| `chat` | 1.30, 1.59, 1.78 | 1.08, 1.13, 1.44 |
| `service` | 1.84, 1.81, 1.86 | 1.30, 1.48, 1.45 |
| `write-heavy` | 10.0, 10.9, 10.8 | 10.4, 10.4, 8.2 |

`write-heavy` gains nothing, because its batches were large already; the whole machine was faster in its third run. Flushes on `flat` fell from 0.46–0.57 to 0.24–0.36, since overwrites no longer fill the memtable.
On an unloaded cluster the leader's median commit fell from 37 to 8 µs, in one run each.

- **Reads do not merge the list.** A get copies its row from the list into the cache. Any other miss drains the list if a Bloom filter has its partition. Merging would have touched every cursor and the dead ranges, and the
  worst case of draining is the old cost plus one copy. Such a drain took 0.2 to 0.4 ms at the median.
- **The list has no index.** Few lookups pass the caches and the filter, and they search an array of hashes.
- **A memtable of our own, with ingested tables, was not built.** The remaining skiplist search is 0.13 µs per call on `chat`, and it would need its own flushes, retries and pressure.
- A read that missed only because a commit overlapped it now tries the cache again on the worker. Otherwise every hot key would cause drains.
- The first version grew each list by copying and kept four spare ones. That was the node's largest allocation, 690 MB in 40 s. With pooled pages it is 50 MB in 20 s, most of it at the start, and 95 MB with 96 shards.

### Flushes and compactions

| `write-heavy`, 15 s, two runs | Flush | Compaction | Writing files | Verdict |
| --- | --- | --- | --- | --- |
| Before | 2.6, 3.3 | 11.0, 14.2 | 5.8, 7.3 | |
| Tables written in aligned parts of 256 KiB | 3.4, 3.3 | 12.9, 11.2 | 5.5, 3.9 | Kept, and included in the rows below |
| Value separation from 480 B | 3.2, 3.6 | 9.2, 6.2 | 3.2, 2.6 | Rejected |
| Level 0 compacted at 6 sublevels instead of 3 | 3.0, 3.1 | 7.3, 7.8 | 3.7, 3.3 | Kept, at 5 |

By itself, writing a file took 1.4 to 1.8 ms of CPU per MB in parts of 8 KB, 0.4 ms in parts of 256 KiB, and 0.2 ms with direct I/O. Direct I/O would send the first read of every block to the disk.

Value separation leaves a deleted value in its blob file after the key's compaction. Purging expired results and reclaiming a full disk both rely on that compaction.

With 6 sublevels, the model of [write admission](write-admission.md) missed its limits for every backlog threshold that was tried. At 5, with the loop's thresholds unchanged:

| 50 s | 3 sublevels | 5 sublevels |
| --- | --- | --- |
| `chat`: compaction | 1.12, 1.27, 1.36 | 0.42, 0.63, 0.80 |
| `chat`: uncached reads | 0.43, 0.36, 0.31 | 0.50, 0.47, 0.37 |
| `write-heavy`: compaction | 12.1, 14.3, 13.7 | 10.2, 9.8, 11.4 |
| `write-heavy`: applying and uncached reads | 10.3, 10.8, 11.1 | 12.3, 12.0, 12.5 |

Compression is about half of a flush: 2.1 µs per KB of this text, and 0.9 to decompress. Snappy and MinLZ 1.3.3 were no faster.

| Flush, compaction and writing, 50 s | Level 0 compressed | Uncompressed |
| --- | --- | --- |
| `chat` | 1.75, 1.64, 1.61 | 1.31, 1.25, 1.12 |
| `write-heavy` | 15.1, 15.6, 15.3 | 16.1, 15.7, 16.2 |

That is 5% of a node on `chat`, but flushes write twice the bytes to the disk of the Raft log, and its effect on latency and on the page cache was not measured. "kv/engine: leave level 0 uncompressed" has it, and
"kv/engine: compress level 0 again" removed it. A [second attempt](storage-cost.md) was removed too.

### Smaller changes

- The block cache now has huge pages. A third of an uncached read was page faults in `calloc` while that cache grew. Uncached reads on `chat` took 1.15 and 0.76 against 1.25 and 0.97, which is near the noise.
- A batch sorts its request records only for a lookup. Inserting them was a tenth of applying on `flat`. It was not measured by itself.
- Caching the version of every written row would spare followers most previous-row seeks here, but only because the benchmark loads its data through the same processes. It was not built.

### Result

**Only `flat` halved.** Both builds had the same code outside `internal/kv` and the C allocator, and ran for 20 s. Writes are applying, flushes, compactions and writing files.

| Workload | Writes, before | After | Reads, before | After | Thousand calls/s, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| `flat` | 2.9, 3.5, 3.4 | 1.5, 1.5, 1.6 | 1.2, 1.4, 1.2 | 0.6, 0.7, 0.7 | 444, 366, 412 | 576, 486, 541 |
| `chat` | 3.8, 3.8, 4.0 | 3.2, 3.3, 3.4 | 1.6, 1.9, 1.7 | 1.1, 1.1, 1.3 | 330, 296, 318 | 370, 334, 274 |
| `service`, on 3 nodes | 3.1, 3.3, 3.2 | 3.0, 2.8, 3.1 | 1.9, 1.6, 1.8 | 1.2, 1.3, 1.5 | 206, 236, 217 | 247, 243, 222 |
| `write-heavy` | 42, 33, 39 | 24, 24, 24 | 2.4, 2.2, 2.5 | 2.5, 2.4, 2.6 | 83, 100, 89 | 112, 115, 115 |

A run this short has about one compaction of level 0, and on `service` it fell inside the new build's profile and mostly outside the old one's. On `chat` a write still costs about 22 µs per replica against the floor's 12:
7 to apply, 2 to drain, 3 to flush, 5 to compact and 4 to write the files.

`cold` ran at 300 actions/s, 30 s after loading 9.5 GB, with 2.3 GB of page cache and caches of 256 MiB. Compactions were still 2 GB behind on each node.

| | Before, three runs | After, four runs |
| --- | --- | --- |
| Storage µs per call | 33.0 to 35.3 | 29.1 to 34.4 |
| of which uncached reads | 2.0 to 2.5 | 2.9 to 3.4 |
| Thousand disk reads in 40 s | 83 to 96 | 78 to 85 |
| Load, s | 144 to 172 | 118 to 144 |
| Action p50, ms | 13 to 17 | 19 to 42 |
| Action p99, ms | 70 to 156 | 71 to 741 |
| Steal time, vCPU seconds | 2 to 8 | 6 to 51 |

**Uncached reads cost about 45% more there**, probably because level 0 is deeper. Two earlier pairs with 1 GB of page cache had p50 of 24 and 48 ms before and of 109 and 28 ms after, and the slow run shed actions.
Latency followed the steal time from second to second in both builds, so these runs do not show whether it is worse.
The pacing budget repays a fifth of the debt per memtable, where it repaid a third. With a third, uncached reads took 2.6 and 2.8 and the total was the same. A fifth stays, because it gives compactions a smaller budget after a burst.
