# Flushes and compactions against requests

## Problem

With two CPUs per storage node and `chat` at about half its saturated rate, action p50 was 18 ms. Every 25 s it rose to 90 ms or more,
for 1 s (a flush) or 7 s (a flush and a compaction), and actions were refused. All nodes apply the same writes, so they do this together.
It held the capacity search of `burst` down and restarted its recovery measure. An earlier attempt at pacing (e274d65) had been dropped
because a noisy machine showed no gain; that was a wrong conclusion.

## Options

600 actions/s for 45 s on the layout of `burst`, one run each. Repeats of one variant differ by up to a factor of 2 in p99.

| Variant | Scheduler slots for 2 CPUs | p50 / p99, ms |
| --- | --- | --- |
| Full speed | 2 | 46 / over 1% refused |
| Sleeps, starting at 1/24 of the CPUs and doubling with the backlog | 2 | 37 / 188 |
| The same | 4 | 29 / 157 |
| Sleeps, starting at 1/48 | 4 | 25 / 86 |
| The job's thread in `SCHED_IDLE` | 4 | 23 / 85 and 21 / 73 |
| Sleeps from 1/12, and the thread at nice 10 | 4 | 23 / 61 |

Kernel priority is as good or better, but an unprivileged thread cannot raise its priority again. A job that became urgent would stay
starved, and so would the whole process while that thread held a lock or delayed a collection. A `sched_yield` before each block gives
most of the effect and can stop at any time. With one CPU per node, the baseline p99 was 65 to 71 ms with it (164 ms in a cold first run), 61 ms
with nice 10 added, and 53 and 65 ms with `SCHED_IDLE`.

Commit 5d2569b has the priority variants, and d30a58c removes them.

## First choice: a duty cycle

The [budget](#one-budget-that-follows-the-writes) has replaced its sleeps and its rules for overloads.

- A job sleeps between slices of 300 µs. Its share starts at 1/48 of the CPUs and doubles with its backlog, so it settles at the rate of the writes.
- It yields before each block, unless the node sheds load. Then it must take its share, or the burst would be served on credit.
- The backlog at the end of an overload is excused, and shrinks by one sublevel a minute. This was not measured by itself.
- Nothing is paced on an idle store, while a caller waits for the flush, or just before writes would be refused.
- A storage node has two more scheduler slots than CPUs. A thread in `fdatasync` keeps its slot for a while: under overload two CPUs were 80% busy
  with two slots, and 90% with four.

## Slow periods that pacing does not explain

Each run logged every collection, beside a probe that timed an fsync and a sleep every 5 ms.

**Stalls of 500 to 1,100 ms** stopped the writes of all three nodes at the same second of most runs. They looked like the disk, and deleting files
on a file system with `discard` was the guess. But the probe saw nothing, and deleting 64 MiB delays an fsync by only 14 ms. The cause was the allocation of a
memtable in the region that has huge pages; [apply-cost.md](apply-cost.md) has the fix. Its margin grew from 256 to 512 MiB after one more stall of 436 ms.

**Collections** are the rest. A storage heap has only 3.5 MB to scan, but at about 300 ns per object, because each is a cache miss. Pebble's block cache
adds three objects per block, so marking grows from 15 to 50 ms as the cache fills. `burst-none` on 32 idle vCPUs, one run each; the figures are the median and the
90th percentile of the action p99 in 250 ms intervals, in ms:

| Variant | Marking | Intervals without a collection | With one on a storage node |
| --- | --- | --- | --- |
| Default | 26, 36 | 29, 37 | 47, 66 |
| Forced early, so that no goroutine assists | 22, 33 | 30, 39 | 45, 70 |
| That, without the two spare scheduler slots meanwhile | 29, 45 | 30, 37 | 58, 88 |
| Forced early, `GOEXPERIMENT=nogreenteagc` | 24, 40 | 28, 38 | 47, 65 |
| Forced early, built with cgo | 12, 18 | 29, 38 | 38, 49 |

Commit 968ce79 has the forced collections, and eaf5a80 removes them. Only cgo helps, because Pebble then keeps its blocks outside the heap. Releases stay
static. Instead blocks are 16 KiB, not 8, which halves their objects. On a busy machine 32 KiB blocks cut the longest marking from 53 to 36 ms, but they would
quadruple the decompression of an uncached point read. Such a get cost 7 to 9 µs at 8 KiB and 9 to 11 µs at 32 KiB ([key-layout.md](key-layout.md)); 16 KiB was not measured.

That was not enough. After more of the allocations were pooled, a collection came only every 5 to 7 s, too rarely to be part of every window's p99, and took 55 to 110 ms with
a full cache. On 32 vCPUs `burst` then recovered in 7.25 s and `burst-kill` never. The next attempts ran in pairs on the two halves of one machine, whose host changed p50 by
a factor of 2 between runs:

| Variant | Intervals with a collection, against the other half | Verdict |
| --- | --- | --- |
| Kernel time slices of 100 and 500 µs instead of 2.8 ms, so that a request does not wait behind an idle mark worker | 66, 90 against 65, 79; and 67, 91 | No gain. It was one `sched_setattr` call per thread |
| Headroom of 12% of the live heap instead of 50%, here capped at 128 MiB | 57, 76 against 67, 91 | Kept. Marking finds more in the CPU caches, and the heap's peak falls from about 1.9 to 1.4 GB. `burst-writes` still failed on one of two seeds |
| Block cache limited to 32 MiB plus a 24th of the tables (`burst-writes`) | 56, 79 against 74, 92. Marking 26, 50 against 34, 66 | Kept. Saturated, a call costs 3% more CPU on `chat` and 6% on `write-heavy`, one pair each |
| 12 MiB instead of 32, against 32 KiB blocks | 48, 73 against 55, 78 | Neither kept: a smaller cache costs more reads |

Without the limit, p99 drifted upward for minutes while the cache filled, with or without a burst, and a write burst filled it at once.

## What remains

With tens of GiB of tables the block cache is full again, and marking grows with it. Such a node needs a build with cgo, or an allocator for Pebble outside the heap.

## One budget that follows the writes

The duty cycle knew only the backlog, so it needed three windows to tell a burst from its aftermath: the node's shedding, 30 s of its peers' shedding, and up to
5 minutes of excused debt. The write rate says the same without them. Flushes and compactions now share one token bucket, in bytes per second:

    1 MiB/s per CPU + write rate × (1 + debt / 3 memtables × min(1, write rate / mean write rate))

The debt is Pebble's estimate plus the memtables. A job yields the CPU before each block unless it is behind the budget. The budget is lifted on an idle store, for a waiting
caller, and shortly before [writes would be shed](write-admission.md). There are 7 named constants instead of 15, and three factors inside formulas.

The first budget (9abdf6a) lacked the last factor and was lifted from 12 sublevels. After 8 minutes of overload it allowed up to 67 MB/s for 5 MB/s of writes, and action p50
stayed at 77 to 179 ms for 18 s. With the factor (98419be) it was 22 to 118 ms on the same machine, against baselines of 15 and 28 ms.

`burst-writes` on one 8-vCPU machine, with 8 gateways, none slowed, one vCPU per storage node, a capacity of 304 actions/s and cgo. The last column is the highest p99 of a 2 s interval from 2 s after the burst.

| Variant | Recovery | Baseline p99, ms | Highest p99 afterwards, ms |
| --- | --- | --- | --- |
| 8f21311, without cgo | 1 s | 78 | Over 120 |
| The duty cycle | 0.5 s | 63 | 64 |
| No pacing, three runs | 0.75 s, 0.75 s, never | 55, 57, 46 | 95, 231, 305 |
| The first budget without yielding | Never | 55 | 175 |
| The first budget | 1 s | 61 | 55 |
| The budget (chosen), two runs | 1 s, 0.5 s | 95, 82 | 142, 58 |
| The same without the flush's own term, two runs | 0.75 s, 0.75 s | 41, 95 | 84, 75 |

Pacing still matters with the off-heap allocator: without it, p99 rose at the end of each run, in two of them to 4 and 7 times the baseline. The last row is within the noise,
and would leave a flush of incompressible data too slow.

**Write-back is not the cause of late stalls here.** Sampled every second during the runs of the release, the duty cycle and the first budget, the machine's dirty pages varied by under 20 MB. Pebble syncs a table as it writes it.
The stall of 8f21311 on 32 vCPUs did not appear on this machine, so its cause is still unknown.

Snapshots keep their own rate control, which watches the requests' latency at both ends. A node with a compaction backlog now counts as congested, so its snapshots drop to
their minimum rate. Charging them to this budget was not built, because a repair must not depend on the write rate.
