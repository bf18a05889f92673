# Admitting writes at the rate that compactions sustain

## Problem

A node took writes as fast as its CPU allowed until level 0 had 12 sublevels, and then refused every write. Writes come late in an action, so
the refusals broke admitted actions, and the rate alternated between too high and zero. On the servers of 8f21311, 10 minutes of `write-heavy`
fell from 188 to 74 actions/s, with 19.6% broken actions and 48 leader changes.

## Design

The store gives the admission controller a ratio, the write rate of the last 200 ms over the sustainable rate. The controller sheds new actions until it is 1.

    sustainable rate = mean write rate × (24 − depth) / (depth − 8)

- There is no limit up to a depth of 8, and the loop settles at 16. Refusing every write remains as a backstop at 24 sublevels.
- The mean rate is the loop's integral. It ages over 16 memtables of writes and the depth over 3, so the damping is the same at any rate.
- A node whose peers are all live and without a backlog reports no ratio, or one slow disk would set the cluster's rate. It reaches the backstop and hands over as before.

In a virtual-time model with the real controller, at 1.5 and 5 times the sustainable rate, the admitted rate of 30 s windows stayed within 0.85 to 1.10 of it.
Level 0 peaked at 23 sublevels. The current count now brakes too once it has used half of the headroom, which gave 22.

**A wrong guess: that sublevels measure the debt.** In the first real run they fell from 18 to 6 at once while level 0 shrank only from 113 to 97 MiB. Pebble had merged
sublevels inside level 0. The depth is therefore the sublevel count, but falls no faster than the level's size. The size alone was rejected without a run: Pebble
does not compact tables that do not overlap, so they would limit writes forever. Pebble's debt estimate fell from 1,193 to 73 MiB in 2 s in one run, so it does not limit writes either.

## Measurements

Each run had one 8-vCPU machine with 3 storage nodes on one vCPU each, and 2 gateways. The machines' speeds differ, so only rows of one machine compare. Each row is one run, with seed 1.
The scenario's own layout and search found 25 and 35 actions/s on these machines, limited by latency on mostly idle CPUs, and those two runs were stopped.
Stability is the lowest goodput of a twentieth of the run over the mean. The sustained rate is that of the second half.

| 169 actions/s for 10 minutes | Machine | Sustained | Stability | Broken | Timeouts | Most sublevels | Recovery within 20 or 40 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8f21311 | A | 91 | 0.60 | 19.6% | 3.0% | | No |
| This design (98419be) | A | 139 | 0.75 | 0.56% | 0.49% | 19 | No |
| This design | C | 165 | 0.88 | 0.41% | 0.40% | 21 | No |
| The first budget, without yielding | B, with steal time | 126 | 0.48 | 16% | 14% | | No |
| This design with level multiplier 5 and half the base level | B | 65 | 0.16 | 32% | 20% | 19 | No |

| Cache of 256 MiB, 154 actions/s for 8 minutes | Machine | Sustained | Stability | Broken | Timeouts | Most sublevels | Recovery |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before (34ce75e) | C | 115 | 0.84 | 17.3% | 0 | | 2 s |
| The first budget, without yielding, at 121 actions/s | D | 123 | 0.93 | 0 | 0 | 17 | No |
| The first budget | E | 135 | 0.67 | 0.54% | 0.46% | 23 | No |
| This design | E | 144 | 0.82 | 1.14% | 1.07% | 22 | No |
| This design, and the controller's hold target capped at 1.5 times its base limit | D | 145 | 0.84 | 0.34% | 0.19% | 21 | No |

The remaining broken actions are about as many as the timeouts. When the CPU saturates gradually, the controller of that time (b22b880) learned the growing delay as the usual one, and action
p50 reached 1.5 to 2 s against a timeout of 2 s, also with a debt ratio of 0. That dominates both runs on machine B.

On machine A the rate held at 160 or more for 6 minutes and then fell to about 120 while the store grew to 4 GB. The sustainable rate itself falls with the store's size.

**Recovery after the 10 minutes is missed.** At 46% of the load, p50 stayed at 100 to 250 ms, against about 20 ms on the empty store, and the depth did not fall, although the budget was
30 to 70 MB/s. So one vCPU has little to spare at that size. The duty cycle recovered in its run with the small cache, because it nearly stopped compactions for minutes after an overload.
Whether a baseline at the final size would be as slow was not measured.

## Raising the sustainable rate

A preload of 5 million keys with a cache of 256 MiB, on one machine, one run each:

| Variant | Seconds | Written by compactions per node, GiB |
| --- | --- | --- |
| Before (34ce75e) | 160 | |
| The first budget, without yielding | 171 | |
| The first budget | 169 | 4.6 to 5.1 |
| Level multiplier 5 instead of 10 (chosen) | 149 | 3.7 to 3.8 |
| That, and a base level of half the size | 139 | 4.0 to 4.7 |
| Value separation from 512 B | 153 | 3.5 to 3.7, without blob files |

The smaller multiplier lets overwritten rows take up to a quarter of the last level's size instead of a ninth. The smaller base level wrote more, so one faster run did not justify it.
Value separation needs fault tests for its files. Compression per level and the memtable's size were not measured.

## Short peaks after an overload

[Compacting level 0 at 5 sublevels](apply-cost.md#flushes-and-compactions) and a change of the controller together failed the model's test: 0.08% of the actions were refused after the overload. Level 0 was still deep then, the ratio was
near 0.8, and the noise of a rate over 200 ms took it above 1. Other seeds showed that the flaw was older. The ratio now uses the lower of that rate and one smoothed over an eighth of a memtable.

| Of 160 runs with 40 seeds | Refusals after the overload | A window outside 0.8 to 1.3 |
| --- | --- | --- |
| 3 sublevels | 3 | 5 |
| 5 sublevels | 7 | 3 |
| That, with the depth smoothed over 5 memtables instead of 3 | 4 | 19 |
| 5 sublevels and the smoothed rate, over a half to a 16th of a memtable | 0 | 3 |

**A mistake in that table's model.** With the threshold at 5, its compactions still removed 3 to 5 sublevels, on the belief that Pebble limits their size. A review showed that one compaction takes all 5 unless the memtables are large,
and that the unchanged model failed. It is restored. The rate overshot while level 0 first filled, because the integral's 16 memtables had become only three cycles. It now ages over 32, and the pacing budget keeps its own mean over 16.

| Of 80 runs with 20 seeds, unchanged model | A window outside 0.8 to 1.3 |
| --- | --- |
| 3 sublevels, integral over 16 | 5 |
| 4 sublevels, over 16 and over 24 | 9 and 2 |
| 5 sublevels, over 32 (chosen) | 2, and 5 with other seeds |

`overload-compaction` at 169 actions/s for 10 minutes, with the integral over 16, passed with a stability of 0.97, but the servers no longer shed at that rate. At 260 actions/s for 4 minutes with caches of 128 MiB, both integrals
**missed** the stability target with 0.75, and neither broke an action. The run with 16 missed the recovery. The run with 32 met it, but its baseline p99 was 514 ms against 121. Each is one run on its own machine.

## The loop's gain

`overload-compaction` with one vCPU per storage node and 2 gateways, for 10 minutes. The traces show a cycle of about 4 minutes. The nodes take 300 to 340 actions/s while level 0 deepens to 15, and
then only 200 to 230 at a depth of 17, until the debt falls. Near 16, one sublevel changed the sustainable rate by a quarter. The correction is now its square root:

    sustainable rate = mean write rate × √((24 − depth) / (depth − 8))

| One run each | Offered | Shed | Sustained | Stability | Broken | Admitted p99, ms | Recovery |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before, seed 1 | 260 | 0.6% | 258 | 0.96 | 0 | 741 | 17 s |
| Before, seed 1, 6 minutes with caches of 128 MiB | 325 | 52% | 138 | 0.77 | 0.42% | 1,540 | 17 s, from a baseline p99 of 319 ms |
| Before, seed 2 | 351 | 15% | 285 | 0.74 | 0.06% | 1,327 | Not within 40 s |
| Square root, seed 2 | 351 | 15% | 280 | 0.800 | 0 | 926 | Not within 40 s |

That meets the target of 0.8 with no margin, and one pair of runs does not prove the gain. Windows of 30 s below 250 actions/s fell from three to one.

**Recovery is still missed at that rate.** Refusals end, but each node has about 4 GB of debt, and its compactions share one vCPU with the requests. Action p50 was 50 to 130 ms, against 17 on the empty store.

## A spoiled run, and a guess about the recovery

One run with seed 18 and `--rate 540` had one vCPU per storage node, one for both gateways and one for the generator. It logged the pacer every 2 s, and was meant to try other budgets after the burst.
After 318 s, a busy process in `SCHED_IDLE` was started on the gateways' CPU and another on the generator's, on the assumption that they would take only idle time. Goodput fell to about 0 at once, and the generator lagged by 872 ms,
so the run is invalid. Goodput returned within seconds when the two were paused. Each had its own scheduler autogroup, which probably gave it an equal share. Why goodput fell that far was not traced.

From 120 s until then the storage nodes used 98 to 99% of their CPUs and the debt ratio stayed at or below 0.8, so the CPU caused the shedding. The budget averaged 79 MB/s while flushes and compactions wrote 42.
The baseline alone took 74% of those CPUs on the empty store.

The guess, which no run has tested: a budget above what one CPU can write limits nothing, and a job that is behind its budget does not yield. With 4 GB of debt that may still hold after the burst. The option to try is a
cap at the bytes that were actually written per memtable. A baseline at the store's final size is still missing too.
