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

The 20 s run of `overload-ignored-hints` also could not observe a recovery after more than 10 s; see [recovery-checks-too-short.md](recovery-checks-too-short.md).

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

## A limit on the run time of compactions: not merged

The budget counts written bytes, which do not bound CPU time. This attempt added a second token bucket to the pacer, which all compactions share. Each block is charged the time since
the previous block's waits ended, up to 4 ms, and the job then yields the CPU. The rate is a tenth of the CPUs up to a depth of 5 in level 0, 15% at 6 and 30% at 7.
It is unlimited from 8, where the backlog starts, and whenever the byte budget is lifted or the job is urgent. Flushes are not charged.
The engine's tests passed, including the model of write admission, but that model does not run the pacer.

`kvbench run overload-ignored-hints --rate 2303 --seed SEED` ran alone on 32 vCPUs, in the order of the rows, against 93e925cb.
The intervals are the 232 of 250 ms from 2 s after the burst. No run had a wrong answer.

| Seed | Variant | Baseline p99, ms | Recovery, s | p99 of the intervals: median, 90th percentile, highest, ms | Intervals over 60 ms | Peak steal time, CPUs |
| --- | --- | --- | --- | --- | --- | --- |
| 32003 | Unchanged | 52 | **Never** | 45, 68, 133 | 40 | 1.10 |
| 32003 | Limit | 50 | 29 | 40, 56, 94 | 12 | 0.05 |
| 32004 | Unchanged | 46 | 2.5 | 35, 46, 83 | 3 | 0.04 |
| 32004 | Limit | 42 | 0 | 33, 43, 70 | 2 | 0.02 |
| 32005 | Unchanged | 38 | 0 | 35, 48, 69 | 3 | 0.02 |
| 32005 | Limit | 39 | 0 | 33, 45, 73 | 2 | 0.02 |

The median and the 90th percentile are lower in each pair, but that does not prove a gain. The only miss had steal time, the other pairs differ by 2 or 3 ms, and the baseline
fell during the series, in which the limit always ran second. A recovery of 29 s also shows that the limit does not remove the drift.
The depth of level 0 and the time that jobs slept were not recorded.

Three more pairs ran in the other order, on one build of 0efda95f with a switch for the limit and a log of the pacer. None had a wrong answer, or over 0.08 CPUs of steal time after the burst.

| Seed | Variant | Baseline p99, ms | Recovery, s | p99 of the intervals: median, 90th percentile, highest, ms | Intervals over 60 ms | Final depth of level 0 | Wait for the limit per node, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 32006 | Limit | 69 | 4 | 38, 56, 136 | 17 | 7, 7, 7 | 44 to 49 |
| 32006 | Unchanged | 52 | 24.25 | 38, 55, 110 | 12 | 7, 7, 4 | |
| 32007 | Limit | 45 | 0 | 35, 46, 74 | 5 | 7, 7, 6 | 37 to 44 |
| 32007 | Unchanged | 44 | 0 | 34, 48, 76 | 6 | 4, 4, 7 | |
| 32008 | Limit | 40 | **Never** | 34, 47, 113 | 4 | 6, 7, 6 | 37 to 43 |
| 32008 | Unchanged | 53 | 25.5 | 37, 52, 107 | 10 | 4, 5, 3 | |

**The limit was rejected.** It does act, but each variant missed once in six runs, and in this order 26 against 28 intervals passed 60 ms. The recovery follows the baseline's p99 more than the variant.
The limit also leaves level 0 deeper, at 6 or 7 of the 8 at which shedding can start. The Go tests of full disks in `sim`, `kv` and `storage` passed with it.
`overload-compaction` and the scripts for full disks were not run, because they could only have added reasons against it.

The effect on sustained writes is unknown. One pair of `overload-compaction`, shortened to 3 minutes with 2 gateways, ran on four cores of a busy machine. It offered only 7 actions/s,
too few for a backlog. Both variants served every action and missed the goodput stability with the same 0.62, which is that of the arrivals. The unchanged one recovered at once.
The limit never did, with up to 9 CPUs of steal time against 1.2.

## Not tried

- Postponing a compaction for several seconds while requests queue, and charging flushes to the limit on run time.
- Different thresholds for level 0 on each node, so that replicas do not compact together.
- Measuring the baseline after the first compactions. That would raise the limit, so it is not as strict.
