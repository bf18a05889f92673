# The control loop: demand from starts, admission at the rate of a window

This keeps the levels, flows and reports of [overload.md](overload.md), and replaces how a server computes them.

## Problem

Of 96 unseen random workloads, 81 met the targets and six broke more than 1% of their actions. The SDK's burst test failed one run in ten. The traces showed these causes.

| Seed | What happened | Cause |
| --- | --- | --- |
| 2082 | 35% broken; the admitted rate swung between 280 and 17,800 actions/s | The integral grew by the delay over the limit, so a backlog soon took it to the level that refuses running actions. The demand came from all requests, and followed the levels only after an action's latency |
| 2059, 2081, 2067 | One stage at 10 times the capacity: an admitted p99 of 0.7 to 1.9 s. Seed 2067 then admitted almost nothing for half a second | A saturated storage node sees no more starts than it serves, and sees a queue only when its requests finish |
| 2053 | Goodput 0.85 beside one bursting tenant | The strict target |
| 2007 | 16% of the quiet tenants' actions refused | The partition of flags was taken for a new hot partition, because its Misra-Gries slot had lost the usual share |

When they ran again, only 2082 and 2059 (0.6%) broke actions. For 2087, 2081, 2067 and 2053, the cause of the broken actions was therefore not observed.

## Cheaper experiments

Compactions took 23% of the CPU time of three seeds, because the simulation's small disk reserve made a memtable 1 MiB. Each sync copied a whole log segment, which took 9%. Both are gone. The rest of
the profile is flat, so a seed still takes about a minute, and `-workloads.capacity` saves up to half of that. It also skips the data that the search writes, so such a run can differ: seed 2024 then never recovers,
because its latency still rises with its data.

Most tuning therefore used a throwaway discrete-event model of the same cluster around the real `admission` package, at about a second per seed. It reproduced the failures of seeds 2081 and 2082.
"Model" below means seeds 2001 to 2100 or 2200 in it. Its capacity is searched without shedding, so it is harsher than the test.

## Design

- **Demand is the rate of starts times the cost of an action.** That takes an action's latency out of the inner loop. A later request counts as 1/64 of a start, for nodes that see no first request.
- **The gain is 1:** the server admits its throughput times target over delay, which is the rate that a window would give. The integral is slow and bounded.
- **A gateway also sheds by its backlog,** its outstanding calls over its completion rate. That signal has no measurement delay. It ignores the first 16 requests, so with 600 gateways it is only a backstop.
- **Steady flows are spared as a group,** and the others divide the rest. This replaces the correction that was weighted per flow.
- **The targets follow a whole request.** Gateways send storage nodes a tolerance that includes the network.

| Model, first version | Old loop | New loop |
| --- | --- | --- |
| Seeds of 100 that broke more than 1% | 4 | 0 |
| Admitted p99 with storage as the bottleneck: median, worst | 347, 1,916 ms | 246, 597 ms |
| The same with gateways | 547, 1,998 ms | 398, 1,247 ms |

## A real window

With a window, a gateway refuses a new action while too much is outstanding. To bound what that could gain, the model got an oracle that knows the bursting tenant from the first instant, and picks
the smallest window with a goodput of 0.9 for each seed. The figures are the quiet tenants' p99 over their baseline, as the median and the 90th percentile of the storage-bound seeds.

| Oracle | 6 gateways | 48 gateways |
| --- | --- | --- |
| One window for the fleet | 1.4, 1.8 | 1.4, 1.9 |
| A window per gateway | 1.7, 2.0 | 2.1, 2.8 |
| A constant level | 2.0, 3.4 | 2.8, 4.0 |

A window per gateway loses much of its advantage as the fleet grows. A practical form, which moves a shed flow's level by the gateway's outstanding requests over their mean, gave 0.03 more goodput at the same
p99. It was not built into the product, because gateways would then disagree on an action, and the SDK could refuse less without sending.

## What went wrong on the way

| Attempt | Result | Change |
| --- | --- | --- |
| Weigh all windows alike | While a queue drained, one admitted action stood for 100, and tenants changed between steady and grown. Goodput 0.74 (model, seed 2083) | Windows count by the admitted fraction, and steady flows are tested by their sum: 0.90 or more |
| No negative integral | All nine servers kept shedding at a fraction of their targets, and the highest of their noisy levels applied. Goodput 0.89 (seed 2014) | The integral turns negative far below the target, so such a server stops |
| A tenant is heavy by its estimated demand | At a high level each admitted action made its tenant heavy, and the pool of light tenants seemed steady (seed 2082) | It becomes heavy by what was admitted |
| Shed by the backlog during any surge | A new gateway with a paused storage node refused actions | The answers that do arrive must be late too |
| Start on a surge and 25 ms above the limit | On real processes, a pause during a search step of 1.6 times caused refusals, and the search ended at 290 actions/s | The surge must exceed the throughput over 200 ms. Three later searches found 576 to 648 |
| Reset the standing time at any dip | A slow node that answered in batches reached a delay of 3 s without shedding, and 88% broke (model, seed 2037) | The time runs backward during a dip |
| Protect only after a surge of the total | Quiet p99 of 5.5 times, onset included (model) | The growth of one flow is enough: 2.8 times |
| Allow steady flows 25 ms per action | Few goodput misses, but up to 10 times the p99 of fast actions (model) | Removed |
| A tolerance from the variance of the smoothed delay | No gain | Removed |
| Charge a request all its bytes | One put of 4 MiB and a pause shed the steady tenants for a second | One request counts at most a sixteenth of a second's cost |
| Excuse a delay when its resource's completions fall to a third | Reads starved the writes, whose target then rose to 240 ms, and 2.5% broke (seed 3020) | The admitted load must have halved too. Storage nodes also count their throughput at completion |
| Allow a gateway's backlog the limits of both parts of a round trip | With one stage that is 200 ms. Goodput 0.89 and an admitted p99 of 1.4 s (seed 3028) | 100 ms: 0.98 and 0.95 s |
| The same limit at a gateway whatever the stages | Its queue and its links each stayed near 25 ms for 20 stages, detection took over 4 s, and 2.2% broke (seed 3048) | A lower limit from 12 stages on: 1.2%. Also a shorter standing time after any rise of the load: 0.1% |
| The key of the running level was 1 | A hot partition with that hash lost running actions | Another key, which is never taken as a partition |

## Goodput against the quiet tenants' latency

The two targets conflict on servers whose batches grow with their queue. These are means over the 12 model seeds with the lowest goodput. The p99 omits the first 2 s.

| Tolerance | Goodput | Quiet p99 over the baseline |
| --- | --- | --- |
| 1.4 times the usual latency | 0.85 | 1.97 |
| 2 times | 0.89 | 2.18 |
| Half of it plus 2.5 mean deviations | 0.85 | 2.00 |
| **Half of it plus 4** | 0.90 | 2.20 |
| Half of it plus 6 | 0.95 | 2.64 |

The deviation gives a nearly constant latency less room. The package's FIFO test has such a latency, and measured 3.5 with "2 times" and 2.5 to 2.8 in the final form, which also has a gain of 4 above the strict target.

## Results

Seeds 3001 to 3053 ran first, and 51 met the targets; two broke 2.5 and 2.8% of their actions. Three of them led to changes, so seeds 3101 to 3200 then ran once each, at the commit
"admission: lower a gateway's limit for actions of many stages". Of these, 38, 37 and 25 had frames that cost a third, once and three times the default.

| Of 100 unseen workloads | Count | Target | The others |
| --- | --- | --- | --- |
| Recovery within 2 s and a goodput of 0.9 | 96 | 95 | 3110 (0.89), 3168 (0.72), 3185 (4 s), 3189 |
| Recovery within the run | 99 | All: **missed** | 3189 |
| At most 1% broken | 99 | All: **missed** | 3199 (16%) |

- Seed 3189 refused nothing from 0.75 s after the burst on. Three later intervals had a p99 of 31 to 33 ms against a baseline of 16, so no healthy 4 s fitted into the 8 s that the test observes. Seed 3185 is alike.
- In seed 3168, the p99 had already risen from 11 to 212 ms during the baseline. The cause is not known.
- In seed 3199, the actions of the burst's first 3 s broke, with gateways as the bottleneck. Nine further runs with the same controller, six of them with the search, broke nothing, so the cause is not known.

`TestBurstRecoversUnlessPoolsAreLIFO/SDK` passed 40 runs in a row at the same commit, with a goodput of 1.14 to 1.45. Its concurrency ratio reached 1.287, against a bound of 1.3.
With 11 ms of network per stage, each second of a virtual burst was within 7% of the mean goodput. That case was not repeated on separate machines.

Real processes ran shortened scenarios on 8 vCPUs of a busy machine, at several of these commits:

| Scenario | Runs | Result |
| --- | --- | --- |
| `burst-tenant`, 8 gateways, none slowed | 3 with the final tolerance | Quiet p99 of 1.6 to 1.9, 1.6 to 2.4 and 1.8 to 2.4 times, by tenant; all their actions succeeded; goodput 1.01 to 1.38 |
| `overload-multi-tenant` | 1 | Goodput 1.29, nothing broken, recovery in 0.5 s |
| `overload-shared-partition` | 1 | Goodput 0.92 of the control, nothing broken, recovery in 0.25 s |
| `burst`, 8 gateways | 1 | Goodput 1.39, nothing broken, but no healthy 3 s within the 5 s after the burst |

In two of these searches, a trial at 819 actions/s had unsuccessful actions, and both ended at 611.

## The cause of seed 3199's broken actions

Five more runs of seed 3199 broke nothing, and neither did nine other tuning seeds with gateways as the bottleneck and a tenfold burst. A run has one onset, so the next runs had several: bursts of 2.5 s,
3.5 s apart, at a given capacity. With eight bursts, four runs of seed 3199 broke 52 to 70% of their actions. A trace of each gateway's controller showed three faults.

- **A spared tenant could burst unmeasured.** At the start of a general burst, some of 12 tenants have not yet doubled in one gateway's few samples, so they get level 0. They build a queue, the
  correction takes the weight of a window to 0.05, and their meters then grow 20 times too slowly. The other tenants stayed at level 5 for over 3 s while the delay of a link rose to 380 ms. A flow's offered
  traffic is now never below its admitted traffic, which is counted without that weight.
- **The usual arrival rate learned the onset.** It rose from 33 to 54, 82 and 106 actions/s in three onsets at an unchanged baseline, and is frozen during an overload, so each detection came later.
  When an overload begins, it now falls back to the flows' usual rate, which lags.
- **The stage count fell at the onset,** from about 20 to 7, because the first actions had not sent their later requests. That doubled the limit. It now falls with the usual time constant.

The first fault matches the original failure, in which the actions of the first 3 s broke. That run had no trace, so this is an inference. No constant was added.
The cells have the broken actions and the admitted p99 of four bursts, from one run each. The timeout is 2 s.

| Variant | Seed 3199, 6 stages | Seed 3093, 20 stages | Seed 3035, 20 stages |
| --- | --- | --- | --- |
| Before | 47%, 1,982 ms | 19%, 1,999 ms | 5.1%, 1,974 ms |
| Offered at least admitted | 0.5%, 1,974 ms | 18%, 1,999 ms | 3.1%, 1,974 ms |
| That, and the usual rate falls back (A) | 0, 1,147 ms | 0, 1,827 ms | 1.2%, 1,933 ms |
| A, and the action's cost falls over 2 s instead of 1 | 0, 1,028 ms | 0, 1,761 ms | 0.1%, 1,884 ms |
| A, and the cost is divided by a lagging count of starts | 0, 1,163 ms | 0, 1,737 ms | 0, 1,786 ms |
| A, and the cost falls over 2 s and not while starts surge | | 0, 1,712 ms | 0.2%, 1,786 ms |
| **A, and the stage count falls slowly** | 0 in three bursts | 0, 1,409 ms | 0, 1,491 ms |
| That, and the cost falls over 2 s | | 0, 1,327 ms | 0, 1,622 ms |
| That, and not while starts surge | | 0, 1,270 ms | 0, 1,466 ms |

The changes to the cost added little to the chosen variant, and would overestimate a burst of cheap actions, so they were left out. `TestRepeatedBurstsBreakFewActions` keeps two of these workloads.

**A wrong guess:** that a delay excused during the capacity search had raised the targets. No delay was excused in any of the seven traces with eight bursts.

**The cost is goodput in a short burst.** In five runs each of `TestBurstRecoversUnlessPoolsAreLIFO/SDK`, it was 1.11 to 1.41 before, 1.11 to 1.23 with A and 1.08 to 1.16 with the chosen variant, and 1.03 in a sixth.
Seven tuning seeds with one bursting tenant had a goodput of 0.92 to 1.65 before and 0.95 to 1.44 after. Their quiet tenants' lowest success ratio was 99.77% before and 99.99% after, but 99.44% in one of four further runs after.

## Seed 3199 again: tenants spared in a general burst

`TestRepeatedBurstsBreakFewActions/seed=3199` failed about one run in five, with up to 27% broken actions. Its passing runs had an admitted p99 of 1.3 to 1.9 s, against a timeout of 2 s.
A trace showed that nearly every gateway spared some of the 12 tenants throughout a burst of all of them. A gateway sees 5 actions a second of each, so some always lag behind the threshold for growth.
An action passes if any gateway spares its tenant. The test of the spared flows' sum allowed it half of the others' excess, which in a tenfold burst excluded nothing.

The middle column is the highest p99 of any 250 ms, over 8 or 16 runs. The last counts the runs of the package's model, of 400 with one bursting tenant, in which over 0.1% of the others' actions were refused.
In its second figure, those tenants also grow by half during the burst.

| Variant | Admitted p99, ms | Runs with refused quiet tenants |
| --- | --- | --- |
| Before | 1,343 to 1,999 | |
| The cost of an action falls more slowly while a queue drains (two variants) | 1,376 to 2,007 | |
| The usual traffic follows the admitted one (A) | 1,671 to 1,884 | 3, 9 |
| A, and the sum may grow by 3/4 of one flow's threshold | 803 to 1,073 | 29, 103 |
| A, and the sum has one flow's threshold instead of the old test | 1,040 to 1,540 | |
| **A, and the sum must pass both tests** | 868 to 1,221 | 4, 11 |

The second row was the first guess: the demand was 2.4 times too low, but that was not what kept the queue. A repairs a fault of [the faster learning after a rise](bugs/refusal-after-dropped-flows.md),
which took the refusals of the last burst for usual traffic and tripled the usual demand. Without A, one of 8 runs with an even stricter test still broke 13% of its actions.
The chosen variant broke nothing in 24 runs. Goodput fell from about 1.29 to 1.22.

## Recovery in seeds 3185 and 3189

The simulation is not deterministic, and neither miss came back: both seeds recovered within 0.25 s, with the short periods and with those of `burst`, before any change to the controller.
The short test ends about 8 s after the burst and needs 4 s of healthy windows, so "no recovery" there means more than about 4 s, not more than 30. Its p99 of 500 actions is the fifth slowest one.
In the long run of seed 3185, single intervals reached 40 ms before the burst and 86 ms long after it, against a baseline p99 of 27.

The virtual baseline now omits its last second, as the real one does. That lowers the baseline's p99, so the test became stricter.

## Results on seeds 4001 to 4100

Each ran once with the short periods, at the commit "admission: measure a spared flow's burst, and keep a burst's start out of the estimates". The 30 s hold of `-workloads.full-periods` was not run on them.

| Of 100 unseen workloads | Count | Target | The others |
| --- | --- | --- | --- |
| Recovery within 2 s and a goodput of 0.9 | 93 | 95: **missed** | 4005 (0.87), 4007 (0.86), 4031 (0.89), 4040 (0.84), 4050 (0.81), 4099 (0.82), 4037 (2.75 s) |
| Recovery within the run | 100 | All | |
| At most 1% broken | 100 | All | 4014, 4040 and 4081 broke 0.15 to 0.32%. All three have one stage and a tenfold burst |

Four of the six low goodputs have one bursting tenant, and so the strict target. Four have one stage. To see whether the change caused them, four ran again with each controller, once, with `-workloads.capacity`:

| Seed | Goodput before | Goodput after |
| --- | --- | --- |
| 4007 | 0.82 | 0.82 |
| 4031 | 0.85 | 0.80 |
| 4040 | 0.82, and 4.2% broken | 0.92, and 0.15% broken |
| 4050 | 0.74 | 0.72 |

The earlier controller misses on all four too. Nothing was tuned on these seeds.

## Results on seeds 4101 to 4200

Each ran once at a9bf707. All recovered within 1.5 s, and 94 had a goodput of 0.9. The others were 4123 (0.87), 4132 (0.89), 4139 (0.88), 4156 (0.89), 4159 (0.89) and 4172 (0.88).
Five of those have one bursting tenant. The sixth, 4156, broke 1.4% of its actions, and no other seed broke any.

## Open

1. **The onset of a tenfold burst** still dominates the quiet tenants' p99 over a short burst: in the 26 unseen workloads with one bursting tenant it was 1.8 to 40 times the baseline, with a median of 3.9, and four had less than 99.9% success (97.7% at worst).
   Storage nodes start to shed after about 100 actions, and about as many follow before the levels arrive.
   Only queues that favour steady flows would remove that.
2. **Gateways with a few actions per second** need about a second to tell a burst from noise. With 20 stages, admitted actions then come close to a timeout of 2 s.
3. **The package has 29 named constants,** but several thresholds are small multiples of them.

## The exact rules

[The manual](../docs/overload.md#how-it-works) gives the outline. These are the rules of v0.5.0. A flow counts as steady if it has not doubled, or if its growth is under a sixteenth of the largest.
A partition that the actions have always read is never blamed.

**It measures the delay.** A storage node measures how long it holds reads and writes. A gateway measures the wait for its CPU and
for the network, but not a request's wait behind its own connection. While nothing is shed, each learns the usual delay and a **tolerance**: half of a request's usual latency, network
included, plus four mean deviations, and at most about 15 ms.

**It detects an overload.** It reacts within tens of milliseconds if a queue consists of work beyond the usual load, or if one flow has doubled beside steady ones and a queue forms. During a
burst, a gateway also reacts to its own unanswered calls. Otherwise the delay must exceed the **limit** for 200 ms and keep growing, or stay
above it for up to 2 s, so a pause causes no refusals. A constant delay at the usual load is no overload
while it takes under about half of an action's timeout, and after 10 s the server accepts it. The limit is the largest of 25 ms, 1/64 of the requests' timeout, and 100 ms divided by the
stages of an action. A gateway lowers it for actions of more than 12 stages, and a storage node for more than 24. A storage node is also overloaded when compactions fall behind on it and on a peer, and then sheds new actions down to
the write rate that it can sustain.

**It holds the delay at a target,** by setting a **level** for each flow. At level *L*, the fraction e<sup>-*L*</sup> of the flow's new actions is admitted.
The levels admit the server's throughput times the target over the delay.

| Situation | Target |
| --- | --- |
| Steady flows share the server with a burst | The usual delay plus half the tolerance |
| Any other overload | The usual delay plus twice the tolerance, or plus 67 ms divided by the stages if that is more |
| The demand nearly fits | The limit |

Short timeouts lower the last two targets, so that one queue takes at most an eighth of an action's remaining time.

If shedding cuts the throughput to a third without lowering the delay, the load is not its cause, and the server accepts that delay.
A disk or a route whose delay varies widely can therefore cause one short period of refusals. They last if the delay takes about three quarters of the actions' timeout.

**Gateways and clients refuse.** Every response carries the levels. A new action may reach any storage node later, so a gateway applies the levels of all nodes that
lead a shard. Each node also reports how much of its load comes from the actions whose first request reached it. The gateway sheds those first, and the others only
as far as that is not enough. With a shard key, one slow machine therefore refuses mostly its own users. A node that leads no shard counts only while it sheds for its compactions. Storage nodes never refuse by their levels. The SDK refuses without sending
once a gateway has returned a storage node's level, or its last two gateways agree. A level that is not renewed fades within 1 s.
A request repeats the level that admitted its action, from which servers estimate the demand. A gateway believes that only up to the flow's highest level of the last few seconds.
