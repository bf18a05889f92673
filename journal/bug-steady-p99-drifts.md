# p99 passes 1.5 times its baseline long after a burst, or without one

**Open.** The causes are measured, and no attempt removed them. `overload/check_steady_p99.py` and `overload/check_ignored_hints.py` in test/knownissues show it,
but only in some runs.

## How it showed

The model-run test of overloads found no recovery in `burst-none` with seed 184918933, and none in `overload-ignored-hints` with seed 3559259931.

All runs below were alone on 32 vCPUs. A build that was not kept logged each action, collection, slow fsync, flush and compaction, and the steal time. Two runs also had `perf` at 400 Hz.
The last three rows used the unchanged programs. No run had a wrong answer, and the concurrency ratio was at most 1.16.

| Scenario | Seed | Capacity | Baseline p99, ms | Recovery, s | Steal time, s | Notes |
| --- | --- | --- | --- | --- | --- | --- |
| `burst-none` | 184918933 | 1,448 | 37 | 0 | 1.3 | Worst window 43 ms |
| `burst` | 31001 | 1,534, given | 55 | 0.75 | 2.5 | A collection of 68 ms in the generator raised the baseline |
| `burst-1s` | 31002 | 1,534, given | 34 | 0.75 | 0.8 | Worst later window 42 ms |
| `burst-none`, 260 s | 31004 | 1,534, given | 47 | 0 | 3.0 | The variants below. Windows of up to 56 ms at first, and up to 90 ms after 150 s |
| `burst-none`, 230 s, `perf` | 31005 | 1,534, given | 174 | 0 | 386 | The steal time makes its latencies meaningless |
| `overload-ignored-hints`, hold of 10 s | 3559259931 | 1,821 | 43 | 0 | 43 | p99 was 307 ms in the last 6 s, which had 39 s of the steal time |
| The same, `perf` | 32003 | 2,303, given | 73 | 0 | 2.5 | Later windows from 41 to 112 ms |
| `overload-ignored-hints` | 32001 | 2,048 | 37 | 21 | Under 0.03 CPUs | |
| `overload-ignored-hints` | 32002 | 2,591 | 46 | 0 | The same | |
| `overload-ignored-hints` | 32003 | 2,303 | 36 | **Never** | The same | Intervals of 250 ms with 88 to 104 ms, four times |

## Causes

1. **Compactions on storage nodes that have no CPU time to spare.** At 60% of the capacity, a node's two CPUs are 75 to 91% busy, because it batches less at a lower load. In the profile of `overload-ignored-hints`,
   compactions took 0.05 CPUs per node in the first 40 s and 0.2 afterwards, apart from writing tables. Of the 14 largest groups of slow actions, 9 coincided with compactions that took
   about 0.3 to 0.6 CPUs, usually on two or three nodes at once, since all apply the same writes. Several had no collection. The budget was never lifted after the burst, and no job was urgent:
   the budget itself allows that share, and a job that is behind it stops yielding. A baseline of 8 or 20 s on a new cluster has few compactions or none.
2. **Collections on storage nodes.** Marking takes one of the two CPUs for 12 ms with an empty cache and 15 to 18 ms with a full one, every 2 s. Actions near a collection had a p99 of 39 to 46 ms, and the others 29 to 31 ms.
   In the first three runs nearly every slow action was near one, but that did not break the bound. The heap has about 30,000 objects, of which the partition cache has about 40%.
3. **Steal time,** which kvbench did not report, so the two original runs cannot be classified. Its report has `peak_stolen_cpus`, which the verdict ignores.

The 20 s run of `overload-ignored-hints` also could not observe a recovery after more than 10 s; see [bug-recovery-checks-too-short.md](bug-recovery-checks-too-short.md).

## Failed attempts

Five variants alternated every 10 s in the run with seed 31004. Each has 20 windows of 2 s, without the actions near a collection of the generator.

| Variant | p50, p99, p99.9, ms | Worst window, ms |
| --- | --- | --- |
| Default | 17.6, 45, 84 | 90 |
| The heap's prefaulting waits 200 ms, until sweeping has ended | 17.0, 39, 69 | 75 |
| That, and headroom for 1 s instead of 2 s, which halves each sweep | 17.7, 39, 51 | 51 |
| That, and the smallest headroom | 18.4, 47, 85 | 89 |
| The wait, and one spare scheduler slot instead of two | 19.0, 46, 62 | 62 |

The differences are within those that the compactions' phases cause, and have no trend in the headroom, so none was kept.

## Not tried

- A token bucket of several seconds for compactions, with a cap on their share of the CPUs, so that a job can wait while requests queue and does not catch up at once.
- Different thresholds for level 0 on each node, so that replicas do not compact together.
- Measuring the baseline after the first compactions. That would raise the limit, so it is not as strict.
