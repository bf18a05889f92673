# Background work in slices

## Problem

On the layout of `burst` (3 storage nodes of 2 CPUs, 48 gateways, `chat` at 920 actions/s), action p99 drifted past 1.5 times its baseline with no burst.
A node uses 1.6 of its 2 CPUs there, and the kernel lets a thread keep a CPU for milliseconds. Work that no request waits for arrived in lumps:

- At each tick, all workers applied 100 ms of the followers' entries at once. A pass took 1.4 ms at the median and 9 to 12 ms at p99. The leaders' applies waited for those workers.
- A drain of a full write buffer took about 3 ms, and a read that needed one waited for all of it.
- The expiry sweep read 2,000 uncached rows each second, in one step of about 3.5 ms.

## Method

Identical runs differ by more than most of these changes. So every process derived a set of switches from the wall clock, which changed every 0.5 s, each switch independently.
A robust regression of each phase's logarithmic p50 and p99 on its switches gives the effect of each switch by itself, with a standard error. The commits whose subjects
start with `tailprobe:` have the switches, the probes and the analysis. Unless stated, runs are on an otherwise idle machine with 32 vCPUs. No latency run had a wrong answer.

## First series

Six runs of 45 s, with 4.5, 0.4, 0.4, 0.4, 0.4 and 0.8 s of steal time. The figures are changes in percent. The standard errors are 1.5 to 1.8 for p50 and 2.4 to 2.8 for p99.

| Switch | p50 | p99 | Storage CPU | Verdict |
| --- | ---: | ---: | ---: | --- |
| Follower applies in slices, on one queue | -6.8 | -8.3 | +2.5 | Kept |
| Drains at one slice of work, on that queue | -0.3 | -0.7 | -0.1 | Kept, but this row is no evidence: a list takes 1.4 s to fill, which is longer than a phase |
| Flushes and compactions yield once per slice instead of once per block | +1.0 | -1.4 | -1.3 | Kept, as the same rule |
| Yielding until the CPU is idle, for up to 2 ms, instead of once | -0.8 | +0.5 | -0.5 | Removed. Two such threads yield to each other |
| The leader applies on the event loop | -0.3 | -1.3 | +0.3 | No gain |
| Uncached reads on the event loop | +1.5 | +1.1 | -0.4 | No gain |
| Storage event loops never yield | +1.9 | -1.5 | -1.0 | No gain |
| The log uses `O_DIRECT` and `O_DSYNC` | +1.5 | +1.5 | -0.2 | No gain |
| Four proposals in flight instead of two | -1.0 | -1.2 | -0.9 | No gain |
| Hedges after 40 ms | -0.7 | +0.7 | -0.5 | No gain |
| Kernel time slices of 0.2 ms for all storage threads | +2.2 | +6.8 | -0.9 | Worse |
| 3 scheduler slots instead of 4 | +10.6 | +14.5 | -6.0 | Worse. In one run these phases had a p99 above 100 ms, for an unknown reason |
| 6 scheduler slots | -1.2 | -0.3 | +3.2 | No gain |

A slice of applying takes 0.28 ms at the median and 1.1 ms at p99, including its waits for a CPU. A drain takes 0.27 ms at the median.

## Small drains at saturation

The guess was that the queue would fall behind on a saturated node, so that lists would grow by themselves. It does not, because a yielding thread still gets a fair share.
The whole cluster ran saturated on 4 vCPUs, once for 16 s per cell. The figures are shares of the storage nodes' CPU samples, which repeat far better than throughput on a busy machine.

| Variant | `flat`: drains | Writes per drain | `chat`: drains | Uncached reads, with their drains |
| --- | ---: | ---: | ---: | ---: |
| Only full lists, two runs | 7.3%, 6.8% | 5,400, 5,600 | 4.8%, 5.7% | 7.1%, 9.5% |
| Always at one slice | 14.9% | 320 | 6.3% | 3.0% |
| Early drains limited to 1/32 of the CPUs | 9.0% | 1,600 | 7.7% | 4.3% |
| That budget also pays for full lists | 8.0% | 4,500 | 7.3% | 4.3% |

On `chat` the reads drained the leaders' buffers anyway, so early drains mostly move that work out of the requests.

Those nodes had one CPU each. With 10 each, the budget covered all of saturated `flat`: 365 writes per drain against 3,100, 11.4 against 10.6 µs per call, and 1.51 and 1.50 against
1.54 and 1.61 million calls/s (10 s runs, with 3 to 8 s of steal time). So the budget counts at most two CPUs. Followers were also queued at 128 KiB, before their tick; now a shard that is so busy keeps its large batches.

With both changes, five pairs of saturated 10 s runs had the new code first and the earlier behavior second. The figures are million calls/s.

| Workload | New | Earlier | Steal time of the pair, s |
| --- | --- | --- | --- |
| `flat` | 1.36, 1.60, 1.60 | 1.54, 1.54, 1.28 | 13, 7, 31 |
| `chat` | 1.07, 1.08 | 1.14, 1.18 | 26, 42 |

Drains had the same size in both. `chat` was 7 to 8% slower in both pairs, which is within the noise of the `flat` pairs, so **a loss on saturated `chat` is not excluded**. On 4 vCPUs it was not slower.

## Against the release

Alternating runs of 30 s at 920 actions/s, with 0.3 to 0.7 s of steal time each. The newer build also has the other changes since beb1449a, and the probes. The figures are p50 / p99 in ms.

| Seed | beb1449a | With slices | Its actions near a storage collection (7%) | Its other actions | With aligned collections |
| --- | --- | --- | --- | --- | --- |
| 1 | 20.0 / 52.2 | 17.4 / 39.4 | 24.0 / 51.7 | 17.0 / 33.7 | 16.4 / 38.1 |
| 2 | 15.7 / 32.5 | 16.0 / 34.1 | 19.7 / 50.9 | 15.6 / 31.5 | 15.6 / 36.6 |
| 3 | 17.4 / 35.8 | 15.6 / 29.4 | 19.2 / 36.3 | 15.4 / 27.7 | |

**The target, half of the release's p99, is missed.** That would be about 18 ms, and at 100 actions/s the same layout has a p50 of 10.5 and a p99 of 18.4 ms. Twelve stages, three of which wait for two disks,
take that long with no queue at all. Moving background work cannot reach it; fewer or faster round trips can.

**Aligned collections** started at multiples of about 2 s of the wall clock on all nodes, so that fewer actions would meet one. That share fell from 7% to 2.5%, but those actions had a p50 of 29 to 30 ms
and the worst window rose from 48 to 54 ms. It was not kept.

**Allocation was not reduced.** A node allocates about 95 KB per action, and no site has more than 8% of that. The partition cache has 15%, the copies of write payloads 18%, and Raft's messages most of the rest.
Removing every collection would lower p99 by 5 to 13%, as the table shows.

A second series had four runs of 96 s with 385 to 930 s of steal time, and is discarded. It compared slices of 0.08, 0.25 and 1 ms, so `SliceTime` has no measured optimum.

## Seven minutes

One run of 420 s at 920 actions/s had 9.8 s of steal time. **It misses the target**: 21 of 207 windows of 2 s had a p99 above 1.5 times the median of 36 ms, and over 1% of the actions failed in two of them.
The ten worst windows all came after 300 s.

- The five worst were around stalls of the disk, which the three nodes share: log syncs took 40 to 260 ms on all of them at once. Four of those overlapped or followed slow syncs or deletions of tables, which took up to 196 ms.
  Whether those caused the stalls, or only suffered them, is unknown. Pacing the deletions and the write-back of tables is the next thing to try, with a disk for each node as the control.
- Four of the next five overlapped a storage node's collection.
- A node was 86% busy. Slices of applying took 0.29 ms at the median and 1.1 ms at p99, and drains 0.31 and 1.3 ms. A read waited 0.18 and 1.7 ms for a drain.
- A follower still applied everything at once 2.4 times a second, for 0.7 ms at the median and 14 ms at p99. A task, such as that of a hedged read, also does that.

The one-time sweeps that add row checksums and delete dropped namespaces do not use slices.

## After a failover

One of the three nodes was killed at 920 actions/s, in one run with 0.2 s of steal time. No action failed. The uncached reads are those of one survivor.

| Second | -2 | -1 | 0 | 1 | 2 | 3 | 4 | 5 to 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Action p99, ms | 35 | 40 | 46 | 32 | 28 | 32 | 35 | 43 to 54 |
| Requests with an uncached read | 180 | 208 | 1,256 | 597 | 431 | 450 | 326 | 216 to 287 |

The cold caches cost about a tenth of a CPU for one second. The later rise, mostly during a flush, is larger. This data fits in memory.

## The late peak after an overload

`burst` with caches of 256 MiB reproduced it, in one run with 0.9 s of steal time. Each column is 4 s of one node.

| Seconds from the end of the burst | -24 | 0 | 4 | 8 | 12 | 16 | 20 | 24 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Action p99, ms | 40 | 43 | 46 | 46 | 126 | 39 | 44 | 33 |
| Sublevels of level 0 | 7 | 13 | 12 | 14 | 11 | 6 | 4 | 5 |
| ms per second in uncached reads, waits included | 87 | 151 | 170 | 274 | 469 | 161 | 120 | 102 |

The guess was that the debt ratio would lift the pacer's budget. It stayed below 0.42, and the budget at 38 to 46 MB/s. Instead the burst leaves level 0 twice as deep, and it stays so until one long compaction ends,
since that is paced by the writes. Uncached reads are meanwhile more frequent and slower. The peak came in the interval in which the depth fell, so the cold blocks of the new tables probably add to it; that was not measured.
Repaying the debt faster, in idle CPU time, is the candidate. It was not tried.

## The log

A C program appended 6,000 bytes and synced, 2,000 times per variant, in alternating blocks on a busy machine. The figures are µs, from two runs.

| File | Mean | p50 | p99 | CPU |
| --- | --- | --- | --- | --- |
| Inline zero fill, as in the log | 281, 249 | 211, 209 | 1,321, 926 | 73, 67 |
| Written in advance, in parts of 256 KiB | 252, 248 | 213, 214 | 1,060, 545 | 67, 65 |
| The same, in parts of 16 KiB | 229, 228 | 206, 205 | 499, 510 | 64, 62 |
| The same, with `O_DIRECT` and `O_DSYNC` | 231, 229 | 201, 197 | 683, 455 | 57, 54 |

Preallocating whole segments was not built. It would save 20 to 50 µs per sync, or about 0.1 ms per action, and only until the log first reaches 1 GiB. From then on every segment is a recycled one, which is the same thing.
In the [long run](#seven-minutes), a sync took 310 µs at the median and 1.4 ms at p99 with inline zero fill, and 303 µs and 1.6 ms in recycled segments.

## Design

**One rule.** `background.SliceTime` bounds each unit. Applies, scans and table writes check the clock. A drain is atomic, so it is queued when its estimated time reaches a slice: 1 µs per write and 0.5 µs per KiB.

**Work that falls behind stops yielding.** The earlier limits remain as that fallback: 256 KiB of deferred entries, a full write buffer, and the pacer's budget.
Scans have no such limit, so a slice's yields may take at most three times its length on average. Beside CPU-bound threads, one yield can cost several milliseconds.

**A read does not drain only its partition.** A flush could then persist rows that are newer than the shard's applied index, and the replay would repeat an increment. Keeping the buffer small bounds the read's wait instead.

## The parameters

Work for which no request waits runs in slices of 0.25 ms, and offers its CPU to other threads between them. It sleeps while requests queue for that CPU, and
for about 60 ms at each garbage collection. However busy the CPUs are, it keeps about a fifth of its speed. That covers follower applies, drains of write buffers, flushes, compactions, the expiry sweep and checksums.
The daily checksum of a shard reads at most 50 MiB a second after its first 16 MiB.

A table that is no longer needed is freed 2 MiB at a time, so that the log's syncs do not wait for the whole file.

Follower applies and drains share one queue, so together they take at most one CPU. When that queue falls behind or the write rate is high, the work runs at once and in large
batches, which cost less CPU time. That happens to a follower that has waited 300 ms for the queue or has 256 KiB to apply, and to a write buffer that is full.
Write buffers also grow to their full size when small drains would take more than 3% of two CPUs, which is at about 25,000 writes a second.
