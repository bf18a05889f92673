# What makes a late window slow

## Problem

`burst` refused nothing from 0.75 s after the burst on, and still missed its recovery bound in about a third of the runs. Each miss was a single window of 2 s with a p99 above 1.5 times the baseline's.
A window has about 2,000 actions, so 20 slow ones decide it, and one episode of 50 ms is enough.

## Method

The commits whose subjects start with `tailprobe:` log every action, collection, flush, compaction, table removal, slow sync and hedge. `perf` samples the storage nodes' CPUs at 500 Hz with stacks.
The analysis groups the slowest 1% of the actions into episodes, and compares each episode's samples with the run's mean. It omits the burst and 1.5 s after it.
All runs had the layout of `burst` to themselves on 32 vCPUs, with a burst of 15 s. None had a wrong answer.

## The episodes

These six runs had a capacity of 1,534, a baseline of 15 s, and 45 s after the burst. A recovery later than 15 s therefore shows as none.

| Seed | Steal, s | Baseline p99, ms | Recovery, s | Slowest 1% near a storage collection | Worst episode: slow actions, highest ms | Its largest excess of CPU time |
| --- | --- | --- | --- | --- | --- | --- |
| 8100 | 0.8 | 31 | 1 | 44% | 31, 57 | Follower applies and compactions |
| 8101 | 1.2 | 33 | 11 | 70% | 155, 87 | The event loop, uncached reads, two collections |
| 8102 | 15.8 | 46 | None | 73% | 81, 99 | A collection beside a compaction |
| 8103 | 1.4 | 42 | None | 77% | 183, 111 | Uncached reads on the two nodes that were **not** collecting |
| 8104 | 0.5 | 29 | 0.75 | 61% | 46, 46 | A collection beside a compaction |
| 8105 | 0.6 | 30 | 1 | 52% | 45, 51 | Two collections and follower applies |

1. **A collection takes one of a node's two CPUs for about 35 ms:** 15 to 20 to mark, and as long to sweep. The node already uses 1.65 CPUs. That alone is part of the baseline too, and breaks no window.
2. **Deferred work keeps its share meanwhile.** Follower applies, drains, flushes and compactions take 0.3 CPUs on average. A yield only changes the order: the kernel still gives the thread an equal share.
   A baseline on a new cluster has few compactions, and the minute after a burst has them nearly all the time.
3. **Hedges prolong the stall.** The leader falls silent for over 4 ms, and all 48 gateways ask the followers, whose caches are cold. Each such read drains a write buffer and forces the deferred applies.
   The other two nodes then stall too. In the second series, the worst episode of each of the first five runs had 33 to 125 hedges, against about 25 in an ordinary second.
4. **The shared disk** stalled the log syncs of all three nodes for 15 to 40 ms in a few episodes, and the host withheld CPU time in one. The generator's collections were near 2 to 32% of the slow actions.

Log segments were created near at most 3% of them. No leader transfer or connection replacement was logged, but the episodes left little unexplained.

## Each change by itself

Every process derived its switches from the wall clock, independently for each second. Six runs at a capacity of 1,650 gave about 370 seconds, with 8.3, 8.4, 1.8, 1.5, 1.7 and 0.9 s of steal time.
With these mixed settings they recovered in 0.5 s, not within 25 s (three times), 13 s and 0.75 s. The columns are means over the seconds, with the standard error of the difference.
The table omits the sixth run, in which the host stalled all nodes for 200 ms. With it, every row keeps its sign except the two that show no gain, and the errors grow by half.

| Switch | p99 over the run's median, off and on | Percent of the actions above 2.5 times the median | Verdict |
| --- | --- | --- | --- |
| No hedges of reads | 2.03, 1.89 ± 0.06 | 0.56, 0.20 ± 0.17 | The bound for the next row |
| The hedge delay is 1.5 times the peak latency, up to 25 ms | 2.03, 2.09 ± 0.07 | 0.56, 0.72 ± 0.22 | No gain. It removed three quarters of the hedges, but not those of the long stalls |
| Followers may wait 300 ms for the background queue instead of 100 | 2.07, 1.97 ± 0.06 | 0.71, 0.37 ± 0.17 | Kept |
| A slice sleeps after a yield of over 1 ms, with a debt of up to 50 ms | 2.09, 1.95 ± 0.06 | 0.67, 0.39 ± 0.17 | Kept |
| Compactions also yield while they are behind their budget | 2.03, 2.00 ± 0.06 | 0.49, 0.55 ± 0.17 | No gain |
| Compactions do **not** wait for collections | 1.90, 2.14 ± 0.05 | 0.26, 0.79 ± 0.17 | Much worse |
| The heap's prefault waits 150 ms | 2.04, 1.99 ± 0.06 | 0.60, 0.44 ± 0.17 | No gain |

**Wrong guesses.** The wait of compactions for collections was on the list of mechanisms to delete, and proved to be the most valuable one. [An earlier series](background-work.md) had found no gain from later hedges.
Its regression was robust against outliers, and the outliers were the subject.

## Design

- **All background work waits for a collection,** not only flushes and compactions. The rule moved from the engine's pacer into `background`. At most 8 phases a second are waited for, so frequent collections cannot stop a job.
- **A slice sleeps when its yield was long,** and followers have 300 ms to absorb both waits. The limit of 256 KiB still bounds what a new leader has to apply.
- **A hedge of a leader waits for four times the longest recent stall,** up to 50 ms. It takes the median over the shard's replicas, so one slow node does not raise it. An idle cluster has no stalls and hedges after 4 ms as before.
  A late quorum replica is still replaced at once, which costs no read.

The first and the last go beyond the switches, and were not measured by themselves. **The cost:** on a busy cluster, reads of a paused leader take up to 50 ms more until the election.

Marking was not shortened. A node has about 26,000 objects and 6 MB to scan, and no site has more than a tenth of the objects.

## Results

The build with all of these changes ran `burst --rate 1534` three times with its full periods. The host withheld up to 12 CPUs meanwhile, which raised the baselines, so **these runs show neither a gain nor a loss**.
Each of the eight worst intervals of each run had 2 to 12 CPUs of steal time.

| Seed | Steal, s | Baseline p99, ms | Recovery, s | Late p99 over the baseline's | Goodput |
| --- | --- | --- | --- | --- | --- |
| 8300 | 303 | 163 | 0.75 | 1.15 | 1.08 |
| 8301 | 179 | 84 | 5.25 | 0.92 | 1.16 |
| 8302 | 130 | 61 | 28.25 | 0.97 | 1.19 |

Saturated `chat` on 4 vCPUs served 214, 205 and 208 thousand calls/s before the changes, and 213, 213 and 195 after, in alternating runs of 10 s.

`failover --rate 350` on 4 vCPUs of a busy machine, at about half of their saturated rate, had gaps of at most 38 ms after a kill and 248 ms after a pause, in three runs. One of them refused 23 of 12,472 actions, which was not traced.
Two runs of the earlier build had 36 and 216 ms, and refused nothing.

`kvbench run failover` then alternated between 900bfd96 and a build with these changes, on 28 vCPUs. Each run searches for its own rate, so the p99 is comparable only in the second round. It was higher
with the changes in all three; the later hedges [were the cause](failover.md#hedges-during-a-pause).

| | 900bfd96 | With the changes |
| --- | --- | --- |
| Actions/s | 3,162, 3,553, 3,180 | 3,558, 3,555, 3,578 |
| Gap after a kill; after a pause, ms | 77, 42, 68; 223, 244, 228 | 80, 53, 64; 219, 214, 201 |
| Action p99, ms | 121, 126, 125 | 178, 156, 212 |
| Refused actions | 0, 64, 0 | 0, 0, 0 |
| Steal time, s | 37, 8, 31 | 72, 26, 18 |
