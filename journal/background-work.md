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
start with `tailprobe:` have the switches, the probes and the analysis. All runs are on an otherwise idle machine with 32 vCPUs, and none had a wrong answer.

## First series

Six runs of 45 s, with 4.5, 0.4, 0.4, 0.4, 0.4 and 0.8 s of steal time. The figures are changes in percent. The standard errors are 1.5 to 1.8 for p50 and 2.4 to 2.8 for p99.

| Switch | p50 | p99 | Storage CPU | Verdict |
| --- | ---: | ---: | ---: | --- |
| Follower applies in slices, on one queue | -6.8 | -8.3 | +2.5 | Kept |
| Drains at one slice of work, on that queue | -0.3 | -0.7 | -0.1 | Kept: it bounds what a read waits for |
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

## Design

**One rule.** `background.SliceTime` bounds each unit. Applies, scans and table writes check the clock. A drain is atomic, so it is queued when its estimated time reaches a slice: 1 µs per write and 0.5 µs per KiB.

**Work that falls behind stops yielding.** The earlier limits remain as that fallback: 256 KiB of deferred entries, a full write buffer, and the pacer's budget. A saturated node therefore gets its large batches back.
Scans have no such limit, so a slice's yields may take at most three times its length on average. Beside CPU-bound threads, one yield can cost several milliseconds.

**A read does not drain only its partition.** A flush could then persist rows that are newer than the shard's applied index, and the replay would repeat an increment. Keeping the buffer small bounds the read's wait instead.
