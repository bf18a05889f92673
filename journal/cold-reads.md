# Cold reads and a deep level 0

## Problem and roofline

A get of a row that is in no cache needs one block, of about 10 KB compressed, and a scan of a small partition needs its own two or three. Three things cost more than that:

- A table's Bloom filter is one block of 500 KB or more. Once the filters outgrew the block cache, a get read 400 KB.
- Filters serve only gets, so a scan read a block from every level and from every sublevel of level 0.
- A condition, an increment or a delete read its row on the apply goroutine of every replica, and the shard's other writes waited.

Unless stated otherwise, the figures are single runs on a busy machine, so bytes are better evidence than times.

## Filters and index blocks

3 million rows of 300 bytes in tables of up to 128 MiB, with 3.75 MB of filters, reopened with ever smaller caches. The cells are KB read per get; 15% of the gets find nothing.

| Cache, MiB | 64 | 16 | 8 | 4 | 2 |
| --- | --- | --- | --- | --- | --- |
| Before | 10 | 50 | 128 | 214 | 294 |
| Index blocks of 8 KiB instead of 64 | 11 | 25 | 82 | 181 | 278 |
| The last level's filters are ignored beyond half of the block cache | 10 | 52 | 21 | 55 | 140 |
| Both | 10 | 24 | 14 | 23 | 116 |
| Both, and data blocks of 8 KiB | 6 | 7 | 8 | 20 | 84 |

Half of the block cache was a wrong guess: at 16 MiB the filters took 40% of it and were still evicted, so the budget is a quarter. The last column is what remains when the upper levels' filters
do not fit either. Here they had been written with a large cache. A node now writes them with as many bits as the budget leaves, level by level from the top, so they shrink as compactions rewrite them.
The last level always gets 10 bits, so a larger cache helps at once. Data blocks stay at 16 KiB: the smaller ones took 5% more disk, and `chat` reads whole partitions, which would take twice the reads.

## Scans skip the blocks of other partitions

Prefix Bloom filters would need another comparer, which no existing store opens with. A block property needs only the keys, and earlier releases ignore it. Each index entry now has one byte per hash in its block.
These are scans of partitions of 20 rows of 1 KB, where each flush had touched 2% of the partitions:

| Sublevels in level 0 | 2 | 8 | 16 |
| --- | --- | --- | --- |
| KB read per scan, without the filter | 26 | 50 | 128 |
| With it | 25 | 27 | 30 |
| CPU time per scan, µs, without | 104 | 170 | 458 |
| With it | 88 | 94 | 208 |

So after an overload had deepened level 0, an uncached scan cost four times as much until that was compacted. That fits the tripled p99 of a cluster whose data exceeds its caches, and explains why one whose data fits did not show it.
**The whole symptom was not reproduced, so the fix is not confirmed on a cluster.** The one local overload had 66 s of steal time. Its level 0 stayed at 4 to 8 sublevels afterwards, and the budget of compactions was not lifted,
so it does not support the other suspect, an unpaced compaction.

Each new partition rebuilds the iterator, so stores that fit in their cache do not use the filter.

## Reading before applying

The leader reads a write's uncached rows on one of 16 workers before it proposes the write, and a follower reads those of its deferred entries before it applies them. That needs a second decoding of each entry
on a follower, so it too is off while the tables fit in the cache. In a simulation with reads of 15 ms, no put beside the cold conditional writes waits as long as one read (`TestColdReadOfOneWriteDelaysNoOther`).

The first version let a follower read one row after another, and apply everything once 100 ms had passed. Both followers then fell behind, read on their apply goroutines, and acknowledged late: the slowest put took 263 ms.
A follower now reads for several entries at once after 10 ms, and applies only what it has read.

These still read while applying: a Redis command beyond the first rows of its partition, an append's search for the last row, and a follower that must apply at once, as for a quorum read or with 256 KiB waiting.

## The capacity of `cold`: no gain at first

`capacity-cold` with 24,000 users, 2 GB a node, a cache of 256 MiB and four CPUs per storage node, on 32 idle vCPUs with under 2 s of steal time per run. Each result had to hold for 15 s.
The candidate had everything above, and the index blocks, but not the read-ahead below.

| | Capacity, actions/s | Compactions | Event loops | Uncached reads | Applying, with its prefetch |
| --- | --- | --- | --- | --- | --- |
| beb1449a | 1,176, 1,045, 818 | 23 to 31% | 30 to 37% | 8 to 11% | 11 to 14% |
| Candidate | 929, under 920, 1,247 | 22 to 33% | 28 to 37% | 6 to 8% | 10 to 12% |

The shares are of one storage node's CPU time, which was 2.3 to 2.9 of its four CPUs. The profile seemed to show that reads could not give the target of 1.5 times: removing them entirely would save a tenth.
At this ratio of cache to data the filters fit anyway. The same rate passed and failed in turn, with level 0 at 4 to 9 sublevels, so what ends a search is probably the phases of compaction. What remains is their cost, and that of frames.

Five variants then alternated every 6 s on one local cluster, at 150 actions/s. Each has 12 to 20 one-second intervals.

| Variant | Disk reads per node, MB/s | Median p99, ms | CPUs per node |
| --- | --- | --- | --- |
| Compactions use the kernel's read-ahead, 16 MiB here | 35 | 31 | 0.49 |
| They read 256 KiB ahead (kept) | 20 | 27 | 0.46 |
| That, with a goroutine per uncached read instead of four workers | 21 | 31 | 0.51 |
| That too, and compactions that always yield | 22 | 36 | 0.53 |
| 256 KiB, without the scans' filter | 23 | 35 | 0.52 |

A paced compaction uses a window of 16 MiB so slowly that much of it is evicted first. Dropping the tables every 250 ms exaggerates that.

## Workers that wait for the disk

**The wrong guess was that CPU time ended the search.** A CPU profile has no waits, and a third of the CPUs was idle. A node had four request workers, and once all waited for the disk, every request
queued behind them, also writes and cached reads. The local run above had too little load to fill them.

These variants alternated on one cluster on the quiet machine: 20,000 users, a cache of 256 MiB, four CPUs per storage node, 8 to 10 s each, and 3 s of steal time in all. A node made about 4,400 reads a second that waited for the disk, of 0.3 ms each.

| At 1,500 actions/s | p50, p99, ms | Mean wait for a worker, ms | CPUs per node | Log sync, ms |
| --- | --- | --- | --- | --- |
| 4 workers | 47, 139 | 3.9 | 3.0 | 0.7 |
| 16 workers | 30, 78 | 1.1 | 3.1 | 0.7 |
| 16, and a read that misses the page cache gives up its scheduler slot at once | 28, 65; 30, 68 | 0.9 | 3.2 | 0.6 to 0.7 |
| 16, and 18 scheduler slots instead of 6 | 27, 58 | 0.7 | 3.5 | 0.7 |
| The third row, with only the last level compressed | 31, 68; 31, 65; 33, 79 | 0.8 to 0.9 | 3.2 | 0.8 to 0.9 |

- **Workers.** A fixed pool of 16 would move the queue of an overload from the workers, where admission control measures it, into the scheduler. So a node starts one spare worker per read in progress, and only while requests are queued.
  The first version looked only when a request was queued. One that arrived just before the workers blocked then waited for them, so the start of a read looks too. Two workers that wait for the same block still count as one read.
- **Scheduler slots.** A blocked read keeps its slot for up to 2 ms. Releasing it needs the runtime's private `entersyscallblock`, and more slots hide a lack of CPU from admission control and give the garbage collector more threads. Neither was kept.
- **Compression.** Leaving the upper levels uncompressed took MinLZ from 11% to 5% of the profile, and the larger reads and writes took as much. Leaving only level 0 uncompressed [was reverted](storage-cost.md#each-change-by-itself).
  Pebble can move a table down without rewriting it, but every flush has a shard's state, so its tables overlap and are rewritten.
  The larger flushes exposed a defect: one slept for its budget while a value of 4 MiB filled the memtables, and writes were refused. A paced job now wakes when it becomes urgent.

Three alternating pairs followed, with 16,000 users, confirmations of 12 s and 0.3 to 3 s of steal time. The candidate also had an uncompressed level 0 and other work on the cost of a call, so the gain is not that of the workers alone.

| | Capacity, actions/s | Server µs per call at that rate |
| --- | --- | --- |
| beb1449a | 484, 930, 818 | 49, 36, 36 |
| Candidate | 1,162, 1,351, 1,453 | 32, 28, 27 |

The medians differ by 1.65 times, and the candidate's worst run is 1.25 times the release's best. The same rate still passes and fails with the phase of the compactions.

At the first rate that it tried to confirm, a node of the candidate used 2.5 to 2.6 CPUs: 21 to 29% for the event loops, 23 to 28% for compactions, 9 to 12% for the reads before applying, 5 to 9% for the reads of requests, and 5 to 8% for applying.
So the next step is probably the scheduler slots, and then the followers' reads of rows that the leader has already read.

## Reads before applying

A replica whose conditions, increments and deletes keep missing its caches in one partition loads the versions of all its rows. A disk read while applying would delay the shard's other writes. So the leader looks up opaque request IDs before it proposes a write, on one of 16 workers.
Once the tables exceed the cache, it also reads the uncached rows that conditions, increments and deletes depend on, and a follower does so before it applies.
For a Redis command that covers only the start of its partition, so a cold field in the middle of a large hash is still read while applying.
