# Burst scenarios: a benchmark that can fail

## Problem

A recovery time means little unless the same fleet, with conventional clients, fails to recover. The control arm has to
concentrate load through its own feedback, and the product has to be overloaded for real. [admission.md](admission.md)
has the controller's side.

## The harness

- The baseline is one unchanging stream of arrivals and a burst is a second one, so a burst can have its own tenant,
  clients or workload, and the baseline's figures stay comparable.
- Of 32 CPUs, each storage node has 2, the 48 gateways share 8 in groups of six, and the generator has 18.
- The first searches ran during the preload's compactions: they found 533 actions/s, and a baseline p99 of 71 ms against
  about 30 ms after the burst. Both errors flatter the product. Waiting for idle storage nodes, with half the data, gave 759.
- The search still limits p99 and not throughput. Batching lets the saturated cluster serve about twice its capacity, so
  5 times capacity is about 2.5 times what it can do, and the goodput ratio can exceed 1.

## Reproducing LIFO concentration

200 clients, each with a pool of connections to uniformly random gateways. The ratio is the worst window and the last one.

| Pool | Slowdown of 5 gateways | Concurrency ratio |
| --- | --- | --- |
| 32 | 80 ms of every 100 ms, ending with the burst | 2.24, 2.03 |
| 32 | The same, and 4 s beyond the burst (busy machine) | 2.73, 2.45 |
| 32 | 900 ms of every second, 4 s beyond (busy machine) | 4.13, 2.81 |
| 48 | 1.9 s of every 2 s, 6 s beyond | 12.6, 12.2 after 20 s |

Before any burst the ratio is already about 2.2, because a nearly idle client uses one connection. So the first row shows
no effect at all, against the expectation. Without shedding, storage holds a backlog for 2 s after the burst, and every
connection waits in it. What decides a pool's order is which connection returns last, and a gateway that has resumed
by then is no later than the others. Once the slowdown outlasts the backlog, the slow gateways' connections end on top
of nearly every pool, and stay there because nothing ever reaches the ones below: five gateways carried 12 to 96
outstanding calls each, against a mean of 4 to 9. `burst-linger` gives the product the same slowdown.

The skew persists but does not hurt latency here: five gateways can carry the whole baseline, since storage is the
bottleneck. The worst gateway's queue delay was 2 ms, and action p99 recovered in 0.25 s. Goodput during the burst was 0.60,
with 20,448 timeouts in a 6 s burst.

On fewer cores, one run each on a busy machine:

| Cores | Capacity | Ratio before the burst | Worst window, last window | Goodput |
| --- | --- | --- | --- | --- |
| 12 | 105, searched | 2.8 | 6.9, 6.2 | 4.60 |
| 12 | 200, given | 3.0 | 6.1, 2.8 | 0.15 |
| 6 | 29, searched | 3.3 | 4.1, 3.4 | 4.81 |

On 6 cores the burst has too few outstanding actions to reach a slow gateway's connection in most pools, so it shows no clear
effect. `burst-linger` had a ratio of 1.21 at both rates on 12 cores. It recovered in 15 s at 105, and not at all in an invalid
run at 200; other work shared the CPUs in both.

## The other two failures

- **Retried timeouts.** `refresh-lifo` stops all gateways together; it does not parse a configuration. On `flat`, a 1 s
  stall with 5 attempts of 200 ms raised write attempts to 1.43 times the baseline over 2 s, and a 1.5 s stall with 15
  attempts of 100 ms to 2.80 times. On `chat`, whose first stage has no writes, it was 1.3 to 1.5.
- **Long queue delay at modest average CPU** did not appear on `chat`; [queue-delay.md](queue-delay.md) has the scenario that shows it.
  With more CPUs for storage and 1,000 actions/s, the hot
  gateways had 4.5 times the mean concurrency, but the worst queue delay was 5 ms at a mean utilization of about 0.6. A
  gateway probably needs a CPU quota near its baseline use for that.

## The product

One run each, with 1,000 users. No run had a wrong answer or a refused write applied, and only `burst-kill` had
elections. The peak gateway RSS was 84 MiB.

On an idle 32-core machine, at a capacity of about 750 actions/s. The first row has the final controller, a 20 s burst and
the 30 s hold. The others have a storage target of 1 ms, a 6 s burst and a 5 s hold.

| Scenario | Recovery | Concurrency ratio | Goodput | Refusal p99 | Other |
| --- | --- | --- | --- | --- | --- |
| `burst` | 6.5 s | 1.42 | 1.58 | 14.8 ms | Noise before the burst: p99 1.14, concurrency 1.29 |
| `burst` | 0.75 s | 1.24 | 1.77 | 56 ms | |
| `burst-tenant` | 0.25 s | 1.20 | 1.94 | 26 ms | Quiet tenants: 100% success, p99 639 ms against 75 ms |
| `burst-kill` | 1 s | 1.27 | 1.88 | 61 ms | |
| `burst-writes` | 2.25 s | 1.22 | 1.76 | 186 ms | 550 timeouts |

On 20 cores of a busy machine, at a given capacity of 300 actions/s, with the final controller, 6 s bursts (five of 4 s when
repeated) and a 5 s hold:

| Scenario | Recovery | Concurrency ratio | Goodput | Refusal p99 | Other |
| --- | --- | --- | --- | --- | --- |
| `burst` | 1 s | 1.40 | 1.06 | 86 ms | |
| The same, no refusals in the SDK | 0.5 s | 1.41 | 1.07 | 53 ms | |
| The same, none on behalf of storage either | 0.25 s | 1.27 | 1.28 | 70 ms | |
| `burst-10x` | 1 s | 1.36 | 1.15 | 129 ms | |
| `burst-repeated` | 1.25 s | 1.33 | 1.55 | 100 ms | |
| `burst-linger` | 0 s | 1.42 | 1.23 | 73 ms | |
| `burst-hot-partition` | 0 s | 1.25 | 1.39 | 53 ms | The same tenants' other actions: 100% success |
| `burst-tenant` | 0 s | 1.32 | 1.03 | 26 ms | Quiet tenants: 100% success, p99 496 ms against 126 ms |
| `burst-writes` | 3.5 s | 1.41 | 1.47 | 157 ms | An earlier run shared its cores with another benchmark and had no healthy baseline |

The noise of that machine hides whatever refusing upstream gains; it needs measuring on an idle one.

## On 8 cores

One full-length run each, on virtual machines of differing speed. The three storage nodes share 2 CPUs, and the capacity
was 94 to 240 actions/s. No run had a wrong answer or a refused write applied.

| Scenario | Peer timeout | Recovery | Concurrency ratio | Goodput | Refusal p99 | Elections |
| --- | --- | --- | --- | --- | --- | --- |
| `burst` | Fixed | 0.5 s | 1.54 | 1.25 | 89 ms | 0 |
| `burst-none` | Fixed | 20.25 s | 1.68 | 0.61 | 11 ms | 0 |
| `burst-2x` | Fixed | 10.75 s | 1.50 | 1.55 | 80 ms | 0 |
| `burst-10x` | Fixed | 19.75 s | 1.45 | 1.71 | 61 ms | 0 |
| `burst-1s` | Fixed | Never | 1.46 | 2.11 | 75 ms | 0 |
| `burst-5m` | Fixed | Never | 1.48 | 2.39 | 211 ms | 40 |
| `burst-writes` | Fixed | 3.25 s | 1.55 | 1.67 | 248 ms | 0 |
| `burst-tenant` | Fixed | 0 s | 1.52 | 1.03 | 37 ms | 0 |
| `burst-repeated` | Adaptive, with pacing | 0.5 s | 1.41 | 1.96 | 99 ms | 0 |
| `burst-hot-partition` | The same | 0 s | 1.51 | 4.40 | 70 ms | 0 |
| `burst-linger`, capacity given | The same | 0 s | 1.49 | 1.55 | 52 ms | 0 |
| `burst-kill` | The same | 0.5 s | 1.51 | 3.32 | 101 ms | 16 |

With no burst the recovery time is 20 s, so at this size it mostly measures noise. `burst-1s` stopped refusing within
about 2 s, and later had slow periods at the baseline load. The quiet tenant of `burst-tenant` had 97.7% success.

**Elections.** With 300 writes per action, a node twice declared a live peer dead after the fixed 200 ms, once for 3 ms.
The timeout now follows the heartbeat round trip and is 1.6 s while either node sheds, and a node under write pressure
hands no shard to one that sheds. Nine runs at 5 or 10 times capacity had no election, but four of them had the fixed timeout, so
they do not prove the change. The cause of the 40 elections in `burst-5m` was not found.

**Tried and not adopted:**

| Attempt | Result |
| --- | --- |
| Pacing: flushes and compactions sleep 1 ms after each 250 µs, unless there is a backlog | Baseline p99 in four pairs: 99 to 94, 136 to 147, 95 to 101 and 94 to 124 ms. Recovery from 300 writes per action at 10 times: 14 s, 1 s and never, against never, never and 10 s. Refusals later than 6 s after the burst: in 0 of 3 runs, against 3 of 3 |
| No update of the healthy usage within 1 s of shedding | Quiet tenant's p99: 549 to 631 ms, against 424 to 520 ms |
| That, and 3 times the weight for a write's wait | 561 and 713 ms |
| Both, and entry after 20 ms | 324 to 549 ms, once with 99.5% success. With 300 writes per action and pacing, one run recovered in 3.75 s with a refusal p99 of 63 ms. Its effect on capacity was not measured |
| `GOMAXPROCS` 2 against 10 on the 2 storage CPUs | Baseline p99 148 and 132 ms, against 143 and 116 ms |
| `burst-lifo` with 3 gateway CPUs and a baseline at full capacity | Concurrency ratio 5.4, but a queue delay of 3 ms at a utilization of 0.37. The generator lagged |

## What was open before pacing

- `burst-5m` with the adaptive timeout, three runs on 8 cores: no election, but two did not recover. `burst-1s` has not been rerun.
- The capacity search of `burst` stops at 221 actions/s on 32 cores, although the same cluster then serves 760 to 1,050. Find out
  why its trials fail before anything else: with that capacity neither arm is really overloaded, and `burst-lifo` reached a ratio of
  only 3.3 and recovered in 17 s. `--rate 750` gave the 12.6 above.
- Commit e274d65 has the pacing experiment, and 62b04ea removes it.
- Recovery in the full-length run on 32 cores missed 2 s, and the cause was not found. Compactions after the burst are a guess.
- Refusal p99 and the quiet tenants' p99 are set by the burst's first second; see [admission.md](admission.md#third-round-writes-the-onset-and-throughput).
- In a write burst the level oscillates with a period of about 2 s. The wait for a proposal shows the backlog late.
- With 300 writes per action, goodput is 0.05 to 0.34, and refusals at the baseline load can return 20 to 35 s after the burst.
  An earlier controller, with the geometric mean as its signal, had 99 elections there.

## After pacing

The low capacity and the slow recoveries had one main cause, flushes and compactions at full speed; see [pacing.md](pacing.md).
Single runs on 32 cores unless stated, with bursts of 10 to 20 s.

| Change | Before | After |
| --- | --- | --- |
| Gateways report their average concurrency over the fleet's mean, worth 2 ms of score | Ratio 1.25, and 1.26 with no burst | 1.12 and 1.08. At 6 ms, 1.07 and 1.09 |
| Storage enforces its level less ln 2, so gateways and the SDK refuse first | Refusal p99 40 ms | 7.6 ms. This run also had the row above, and one bursting tenant |
| Entry at 1.5 ms for 20 ms, not 5 ms for 50 ms | Quiet p99 630 ms | 510 ms, with refusals at the baseline load. Rejected |
| A tenant whose new actions surge is shed at once | Quiet p99 630 ms | 210 ms. This run also had two more scheduler slots |
| Storage target 0.25 ms, not 0.5 ms | Quiet p99 210 ms, goodput 1.31 | 130 ms, 1.07 |
| Share exponent 5, not 3 | Quiet success 99.73 to 99.97% | 100%, at half the load |

- The first version of the excess added a constant to every report. Since the mean cost fades, that broke ties by age, and a client
  test failed in 6 of 150 runs. It is now added after the blend, and 200 runs passed.
- With the lower target the level overshot, fell to 0 and ended the overload. The queue then had to stand at 5 ms again, and the load
  meanwhile counted as healthy, which raised the target: admitted p99 was 1.8 s. The loop now stays armed for 1 s. One later run still
  had 1.2 s, so that is at most part of the cause.
- "Elections" of 16 and 32 were leader transfers after the preload, when write pressure made nodes report slow disks. Pressure now
  counts only while most peers have none, and the count starts with the burst.
- Closed-loop Redis clients were refused with 16 calls outstanding. A short queue's delay is now discounted by its square. That case then had no refusal in one run.

## After the third round of admission

[admission.md](admission.md#third-round-writes-the-onset-and-throughput) and [pacing.md](pacing.md#slow-periods-that-pacing-does-not-explain) have the changes, and
[benchmark-history.md](benchmark-history.md#bursts) the last runs of that round. Runs in between:

| Commit | vCPUs | Capacity | `burst` | `burst-writes` | `burst-kill` |
| --- | --- | --- | --- | --- | --- |
| Near f82f259 | 32 | 1,145 | 0.75 s | | |
| Near b386904 | 32 | 1,365 | 7.25 s | 1 s, against a baseline of 114 ms | Never |
| cd00bab | 16, two seeds | 426 and 357 | 0.75 and 0.25 s | 1.5 s and never | 0.75 and 0.5 s |

**Elections in `burst-5m`.** In both runs a node reported a stalled disk after 4 minutes, while a probe's fsyncs stayed fast. Each stall began at a collection that raised the live heap by 128 MiB:
a further memtable, zeroed on pages that the runtime had released since they were prefaulted. It blocked all workers for 1.3 to 1.8 s. The region is now prefaulted again after a release. The next two runs
allocated ten such memtables, with no stall and no election.

## The slow period 30 s after a burst

The guess was Linux's write-back after 30 s. It was wrong: a probe's fsyncs took at most 16 ms in those periods. The period has nothing to do with the burst either. At a constant 1,100 actions/s
on the burst's fleet, p99 peaked 42 to 46 s into all four runs of a comparison of runtime settings. That is when each Raft log first reaches 1 GiB.

The log did not know what the store had flushed by itself. So once per GiB it forced a flush, which has a waiter and is therefore not paced, and all replicas reach that size together. The log now reads each
shard's durable applied index from Pebble, and forces a flush only if that index is too low. Pacing the forced flush was not tried, because it would still add a small sublevel for nothing.

`burst-none` at 1,110 actions/s on 32 vCPUs, alternately. The first of three pairs is omitted, because the host withheld 5 to 6 vCPUs on average. The figures are the highest p99 of a 250 ms interval, in ms.

| | First 28 s | From 40 to 44 s | Rest of the run | Lowest goodput of 2 s |
| --- | --- | --- | --- | --- |
| Forced flush | 362 (contended for 8 s), 70 | 222, 276 | 116, 132 | 963, 1,047 |
| Durable index | 66, 72 | 71, 76 | 112, 155 | 1,071, 1,047 |

Review found one hole in the first version. The manifest guard hides a failed write from Pebble, which then shows that flush as durable. The read now checks the store's health afterwards.

**What remains has two causes.** A compaction of level 0 starts after about 28 s and raises p99 by a third. The scenario's baseline is the 20 s after the preload has settled, so it has no such compaction. Each
collection on a storage node also marks for 20 to 30 ms, and the highest peaks coincide with the longest marking. One run of 50 s for each setting, before the fix; the figures are the p99 of 2 s intervals
outside the forced flush, in ms:

| Storage nodes with two CPUs | Median | Highest |
| --- | --- | --- |
| Default | 39 | 96 |
| `GOGC=90`, about three times the headroom | 39 | 48 |
| `GOGC=12` | 50 | 94 |
| `GOMAXPROCS=2` instead of 4 | 45 | 146 |

More headroom makes a peak rarer, not lower. One run does not justify its memory, so the default stays.

## Collections beside compactions

Two runs on 32 vCPUs at `--rate 1534`, with 45 s after the burst, logged collections, table writes and an fsync probe. `burst-1s` recovered in 0.75 s against a baseline p99 of 62 ms,
and `burst-10x` in 1 s against 35 ms. Of the 14 slowest 250 ms intervals after each burst, 8 and 12 had a collection on a storage node. No fsync took more than 9 ms. The storage CPUs are about 73% busy
at the baseline load and 83% during a compaction of level 0, which lasts about 50 s. The generator's own collections also raise p99.

The storage heap is already small for the collector. On 8 vCPUs it had 29,000 live objects, whose marking still took about 10 ms of CPU time.

The variants below alternated every 2 s within a run of `burst-none` on 32 vCPUs, so they share the host's noise. The figures are the action p99 of 250 ms intervals, in ms, with 35 to 51 intervals that had a collection.

| Run | Variant | With a collection: mean, highest | Without: mean |
| --- | --- | --- | --- |
| 1 | Default | 38.5, 100 | 27.7 |
| 1 | Storage event loops do not yield during marking | 37.7, 79 | 28.0 |
| 1 | They never yield | 37.3, 63 | 29.7 |
| 2 | Default | 35.8, 57 | 26.4 |
| 2 | The pacer's token bucket holds 200 ms of its current rate | 33.5, 58 | 27.0 |
| 2 | Flushes and compactions sleep 60 ms when marking starts | 30.1, 46 | 25.8 |

The last variant halves the rise. Commit ca5c439 has it, with a limit of one pause in 960 ms that was not measured. Commit 26bee47 removes it, because it reads the runtime's write barrier flag
through `go:linkname`. Its effect on recovery time was not measured.

**Page faults in the block cache.** An execution trace showed reads that faulted in huge pages inside `calloc` while the cache grew. Each new part of the C heap is now prefaulted.
In two alternating pairs of 8 s traces on 8 busy vCPUs, calls above 2 ms fell from 88 and 86 to 2 and 5. Those runs also prefaulted the heap's first part, which the final code omits to keep idle nodes small.
This can lower the baseline p99, and with it the limit for recovery. It does not address the late peaks.

## Yielding to collections through a public API

`runtime/metrics` counts the collector's stop-the-world pauses, which occur when marking starts and when sweeping starts. A paced job now sleeps 30 ms when that count has changed since its previous block.
That replaces the `go:linkname` of ca5c439 and its limit on the share of time, because a job that falls behind raises the debt, which lifts the budget.

**Where the CPU time goes.** `perf` sampled the storage nodes in two runs of `burst` with 16 gateways and two CPUs per node. The figures are ms per node in 250 ms.

| | Requests and Raft | Applying | Flushes and table writes | Compactions | Marking and sweeping |
| --- | --- | --- | --- | --- | --- |
| Before the burst | 288, 290 | 45, 46 | 19, 18 | 0, 0 | 3.8, 3.8 |
| After it | 259, 273 | 48, 48 | 28, 27 | 43, 41 | 5.5, 5.3 |

The scenario's baseline has no compaction at all, and the period after the burst is never without one. One collection then costs about 23 ms of marking and 19 ms of sweeping, every 2 s on each node.
It was in 7 of the 10 slowest intervals of the first run, and in all 8 of the second.

**Variants**, which alternated every 3 s within a run at a constant load, on a busy machine. The figures are the median, the 90th and the 97th percentile of the action p99 of about 120 intervals, in ms.

| Variant | On disk | On a tmpfs |
| --- | --- | --- |
| No yielding to collections | 63, 102, 157 | 49, 80, 101 |
| 30 ms for each phase (kept) | 57, 95, 112 | 48, 64, 72 |
| A job calls `sched_yield` until that returns within 10 µs, or until it is 300 ms behind its budget | 63, 106, 155 | 48, 69, 95 |
| The same, with a sleep of 1 ms between two calls | 64, 116, 182 | 54, 73, 82 |

The last two were meant to confine compactions to idle CPU time, whatever causes the queue. They did not lower the median, and were not committed.

**Alternating runs of `burst`** on an idle 32-vCPU machine at `--rate 1534`, with 45 s after the burst, did not show that this is enough. They still had the generator's idle workers.

| | Recovery, s | Intervals above 1.5 times the baseline | Baseline p99, ms |
| --- | --- | --- | --- |
| b03fbb0 | 0.75, never, never | 0, 25, 13 | 60, 39, 31 |
| With yielding | Never in all three | 6, 5, 6 | 39, 35, 31 |

The one run that recovered did so against a baseline that a stall had doubled.

**Moving the partition cache off the heap was estimated, and not built.** A build that caches no partition marked for about 12 ms instead of 24, and swept as long as before, because sweeping follows the
garbage. The rest of the heap is about 17,000 objects with no large owner. Results refer to the cache's memory without a copy, so that move would also need a copy in every cached read.

## Against the release, at a135611

The versions ran alternately on an idle 32-vCPU machine, each with its own kvbench, with seeds 19200 to 19205. Today's generator ends its idle workers and omits the last second from the baseline.
Steal is the CPU time that the host withheld during the run.

| Scenario | 8f21311 at `--rate 839`: recovery, baseline p99, steal | a135611: rate, recovery, baseline p99, steal |
| --- | --- | --- |
| `burst` | 28.75 s, 73 ms, 67 s | 839, 11.5 s, 81 ms, 199 s |
| `burst-kill` | 27.75 s, 47 ms, 54 s | 839, 0.5 s, 21 ms, 0 s |
| `burst-writes` | 25.25 s, 32 ms, 2 s | 839, 0.75 s, 22 ms, 1 s |
| `burst` | 14.5 s, 30 ms, 0 s | 1,534, 7.75 s, 33 ms, 1 s |
| `burst-kill` | Never, 27 ms, 0 s | 1,534, 0.75 s, 32 ms, 0 s |
| `burst-writes` | 3.5 s, 27 ms, 0 s | 1,534, 19.5 s, 31 ms, 1 s |

One interval of 250 ms decided each of the two slow recoveries at 1,534: 94 ms at 7 s after the burst, and 123 ms at 19 s. The storage CPUs were about 90% busy in both.
A `burst` and a `burst-none` on a machine with about 15% steal time recovered in 0.75 and 0 s, but against baselines of 190 ms, so they show nothing.

The same fleet at 1,534 had these earlier results, which the table in docs/benchmarks.md no longer lists: `burst` 0.75 s twice, `burst-kill` never and 0.75 s, and `burst-writes` 16.5 s.

[bugs/steady-p99-drifts.md](bugs/steady-p99-drifts.md) has later measurements of the slow periods.
