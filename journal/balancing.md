# Balancing: the lowest score of three

## Problem

The first balancer was designed by reasoning: power of two choices over a score with four signals. Nothing showed that
the policy was the best or that each signal was needed, and 600 gateways with 10,000 clients do not fit on one machine.
`internal/bench/fleetmodel` ran the real balancer and admission code in virtual time. It has since been removed, and its last tables are in
[The model and its last results](#the-model-and-its-last-results). The figures here are action p99 in ms, from short model runs with one seed unless stated. "Busy" is 48
gateways with 200 clients, and "idle" is 100 gateways with 1,667 clients at 200 calls/s. Differences under 5% are noise.

## How many gateways to compare

| Choices | Busy: baseline | Busy: slowed | 600: slowed | 600: lone burst | Gateways 4 times slower than the score assumes: lone burst, burst goodput |
| --- | --- | --- | --- | --- | --- |
| 2 | 51 | 84 | 128 | 264, 99.1% success | |
| **3** | 50 | 75 | 112 | 234, 99.7% success | 225, 0.97 |
| 5 | 49 | 70 | 98 | | 271, 0.93 |
| Whole subset | 39 | 56 | 83 | 92.3% success | 76% success, 0.83 |
| 2 and the latest to answer | 40 | 59 | 89 | | |

- Scanning the whole subset is the fastest until one client sends many frames between two reports. Then it sends them all
  to one gateway. Five choices show the beginning of that, so three it is. Three also halved the re-sent frames, or
  better, with refusing gateways.
- Adding the gateway that answered last gets most of the scan's gain. The model has no think time between stages, so that
  report is always fresh, which flatters it. It is also the bias toward the most recent connection that this design exists
  to remove. It was in the model as `two-and-latest`.
- The hot/cold rule of Prequal with the reported queue delay as its latency was no better than a LIFO pool (baseline 78
  against 52). That delay is a moving average, so clients herd on old news. With the whole score as its latency, it has the
  best p99 against slowed and refusing gateways, and at 600 gateways in every fault but the burst. It lost on the common
  case and on overload: its baseline is 10 to 20% higher, it sends 3 probes per frame, and burst goodput falls from 1.12 to
  0.94 and from 1.62 to 1.44.
  The rule follows public implementations and the paper's abstract, and is not a reproduction of the paper.
- Round robin and least outstanding see only one client's calls. An idle client has none, so a slowed gateway keeps its
  share.

## Changes that the model caused

| Change | Situation | Before | After |
| --- | --- | --- | --- |
| 30 µs per outstanding call, from 10 | Lone burst, busy and idle | 78 and 121 | 66 and 81 |
| Gateways report the fraction refused as unavailable | Refusing, 600 gateways | 567, 99.55% success | 314, 99.96% |
| 5 hedged copies in flight, from 3 | Paused, idle clients | 99.96% success | 100.00% |
| Unhealthy members are supplemented, not evicted (675e59a) | Concurrency ratio after a third of the fleet paused for 10 s, busy and idle | 1.52 and 1.74 | 1.17 and 1.36 |
| A `Backend` exists only once its gateway has joined | Objects per client at 600 gateways | 600 | 20 |

- Eviction was a control loop that outlived its cause. 15 s after the pause, the paused gateways still had 0.31 to 0.38 of
  the mean load, because only rotation brought them back. The cost of keeping them: idle clients' p99 during the pause
  rose from 291 to 327.
- A refusing gateway is idle, so probes made it attractive, and every idle client had to be refused to learn otherwise.
- With a tenth of the gateways paused, all three copies of a frame sometimes went to paused ones, and it waited for its
  deadline.
- The higher call cost has a price where gateways are fast. With 2 clients and 10 µs calls, slowed gateways give 29, from 25.

## Tried and rejected

| Idea | Result |
| --- | --- |
| Reports that last 250 ms | Slowed: 91 against 77 busy, 131 against 111 idle |
| An expired report counts as 0, not as the mean | Slowed, idle: 179 against 111 |
| Probes only for overdue frames | Saves 0.8 probes per frame. Slowed, idle: 162 against 111 |
| Ignore the first 2 ms of queue delay | The same gain in a lone burst as the higher call cost, but an idle concurrency ratio of 1.23 to 1.34 against 1.15 to 1.23 |
| Evict a member that refuses | Idle: 537 against 567, for twice the dials |

## Mechanisms that nearly went

- The age of the oldest frame gains nothing for 200 or more clients, on three seeds: an overdue frame triggers a probe
  before that client sends much more. With 2 busy clients and stalls it gave 40.3, 40.5 and 26.2 against 41.8, 41.6 and
  41.3, so it stays.
- The refusal penalty gains nothing once the gateway reports its unavailability. It stays for refusals that no report
  covers, where success falls to 42% without it.
- The hash of the action ID and the preference for actions in progress each hide the other's gain. Goodput is 1.12 with
  both, 1.07 and 0.85 with one, and 0.21 with neither.
- Refusal in the SDK cuts re-sent frames from 9.3% to 2.6%, but delays recovery from 0.1 s to 0.6 s.

## The ablation with the concurrency excess

Commit 4c8310d added a third load report, the gateway's average concurrency over the fleet's mean. It overlaps with the
other two, so the whole ablation was repeated at cee109b, with seed 11, to see whether one of the three could go. Each
cell is 48 gateways, then 600.

| Signals | Baseline p99 | Slowed: p99 | Lone burst | Burst: frames re-sent | Slowed: concurrency ratio |
| --- | --- | --- | --- | --- | --- |
| All | 51, 72 | 78, 110 | 69, 98.2% success | 1.7%, 2.7% | 1.11, 1.15 |
| No excess | 51, 72 | 76, 112 | 69, 97.1% | 1.8%, 2.7% | 1.16, 1.26 |
| No queue delay | 49, 72 | 89, 117 | 65, 95.2% | 4.3%, 3.9% | 1.13, 1.14 |
| No outstanding calls | 55, 75 | 74, 111 | 78, 93.6% | Not run | 1.08, 1.20 |

- The excess leaves p99 alone and lowers the concurrency ratio in every situation that was run with and without it. With no
  fault it is 1.09 against 1.19 and 1.23 against 1.29, and after a scale-out at 600 gateways 1.23 against 1.45.
- It took over most of the queue delay's job: without the queue delay, 2.5% of actions used to fail with slowed gateways, and
  now none does. The queue delay stays for the remaining 6 to 13% of that p99, and for the re-sent frames.
- Nothing was dropped. The retry budget is the only mechanism with identical figures in the model, which never exhausts it.
  It bounds retries when every gateway refuses, which `client.TestRetryBudgetBoundsAmplification` covers.
- Two figures are worse than at 675e59a. Success in the lone burst at 600 gateways fell from 99.7% to 98.2%, and burst goodput
  from 1.12 to 1.03 and from 1.62 to 1.53. Neither comes from the excess, since `no-excess` is no better. Admission changed
  in between, and the 48-gateway capacity is 2% higher; the commit was not isolated.

## Wrong guesses

- The queue delay was expected to help everywhere. In a healthy fleet it costs 3 to 10% of p99, and only pays when
  gateways are slow.
- In a LIFO fleet without shedding, the slowed gateways were expected to be the ones that stay overloaded. Often they are
  not: every queue reaches the timeout, and the concentration (3 to 8 times the mean) falls on other gateways as well.
  With 12 gateways the control ended above 2 times the mean on five of five seeds, but its p99 recovered on two.
- The five-minute overload test first used 200 µs calls and a stated capacity. One frame then takes 5 ms, admission sheds
  at 58% of saturation, and no rate meets the definition of capacity. It now uses 60 µs and searches for the capacity; at
  100 µs, 3 times that capacity was hardly an overload.

## A subset that follows the frame rate

The subset was made smaller to save connections (`scaling.md`), and was expected to cost latency. It gained: with fewer members, responses renew the reports
before they expire. At 600 gateways and 8 frames/s per client, commit a7d53ea:

| Subset | Baseline p99 | Slowed: p99 | Lone burst: success | Probes per frame |
| --- | --- | --- | --- | --- |
| 20 | 72 | 107 | 97.5% | 0.81 |
| One member per frame per second, at least 5 | 64 | 99 | 99.5% | 0.28 |

The first version had a member per 0.27 frames/s, which would have kept these clients at 20. The model's clients start cold, so its short runs showed the gain by accident.
Policies that read no reports pay for the smaller subset: round robin's ratio rose from 1.44 to 1.68. A changed list now resamples the subset, so
the added gateways of `scale-out` get 1.05 of the mean load, from 0.21, and rotation no longer contributes to that.

## The model and its last results

The model repeated the SDK's retry, hedge and shedding rules, so every change to them had to be made twice, and the balancer carried eleven
ablation flags and a `Policy` interface only for it. The real SDK, gateways and storage nodes now run in virtual time on modelled CPUs
(`internal/bench/scenario/virtual_test.go`), which took over its tests. The price is scale: that harness is too slow for 600 gateways
and 10,000 clients. Commit b4a5baf is the last that has the model, the flags and these scenarios:

```sh
go run ./cmd/kvbench run policies --seed 11 --html policies.html   # also policies-600
go run ./cmd/kvbench run ablation --seed 11                        # also ablation-600 and ablation-busy
```

These scenarios run the real balancer, budgets and admission controller in a discrete-event model. A seed determines the
result, and every variant gets identical traffic. The 48-gateway scenarios take about a minute on 4 cores,
and the 600-gateway ones about 5 minutes and 2 GB. `kvbench show policies` prints the parameters, under `model`.

- A gateway is one thread with one FIFO queue. Storage adds latency and never saturates. Dials are counted but free.
- An action has 12 sequential stages of a mean of 25 calls, no think time and a 2 s timeout. There is one tenant.
- The SDK's retry and hedge rules are repeated in the model, not shared with it.
- Pools send one request at a time per connection, to a random gateway, and do not hedge. The other policies differ only
  in the choice: they share the SDK's subset, health checks and hedges. Gateways shed in every case.
- Capacity is found in 3 s steps. Recovery must hold for 30 s, or until the run ends if that is sooner.

| Fleet | Clients | CPU per call | Fault | Afterwards |
| --- | --- | --- | --- | --- |
| 48 gateways | 200, at 60% of capacity | 40 µs | 20 s | 35 s |
| 600 gateways | 10,000 at 200 calls/s | 80 µs | 5 s | 10 s |

| Situation | During the fault |
| --- | --- |
| `burst` | 5 times capacity, while a tenth of the gateways are 5 times slower |
| `slowed`, `paused`, `refusing` | A tenth of the gateways are 5 times slower, stopped, or refuse at once |
| `zone-paused` | A third of the gateways are stopped |
| `stalls` | Every gateway stops for 100 ms about every 5 s |
| `lone-burst` | One client adds 30% of capacity |
| `scale-out` | The last tenth of the gateways joins the list |
| `slow-store` | Storage latency rises by 5 ms, permanently |

### Policies

All figures are from the model with seed 11, at commit a7d53ea.
A situation's column is the action p99 in ms during the fault, with the
success rate if it is below 99.95%. A failed action is infinitely slow. The ratio is the largest maximum-to-mean
concurrency from 2 s after the fault. Goodput can exceed 1 because capacity is limited by p99 and not by CPU.

#### 48 gateways

Capacity is 2,938 actions/s and the baseline 1,762. With no fault, the SDK's concurrency ratio is 1.09. After `zone-paused` it is 1.11.

| Policy | Baseline p99 | Burst: recovery | Burst: ratio | Burst: goodput | `slowed` | `paused` | `stalls` | `refusing` | `lone-burst` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **Best of three (the SDK)** | 52 | 0.7 s | 1.13 | 1.04 | 76 | 59 | 91 | 159 | 68 |
| Power of two choices | 52 | 0.6 s | 1.12 | 1.05 | 84 | 60 | 91 | 263 | 70 |
| Prequal-style hot/cold | 62 | 0.8 s | 1.12 | 0.88 | 74 | 70 | 89 | 68 | 76 |
| Least outstanding | 55 | 0.8 s | 1.72 | 1.02 | inf (85.9%) | 63 | 100 | inf (91.0%) | 70 |
| Round robin | 56 | 0.7 s | 1.42 | 0.99 | inf (84.7%) | 63 | 108 | inf (91.8%) | 109 (99.5%) |
| FIFO pool | 59 | 0.7 s | 2.05 | 0.92 | inf (98.0%) | 61 (99.8%) | 140 | inf (72.5%) | 77 |
| LIFO pool | 77 | 0.4 s | 2.69 | 1.16 | 394 (99.5%) | 92 (99.8%) | 129 | inf (92.6%) | 114 |

#### 600 gateways

Capacity is 14,844 actions/s and the baseline 6,667. With no fault, the SDK's concurrency ratio is 1.18. After `zone-paused` it is 1.22.

| Policy | Baseline p99 | Burst: recovery | Burst: ratio | Burst: goodput | `slowed` | `paused` | `stalls` | `refusing` | `lone-burst` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **Best of three (the SDK)** | 70 | 0.8 s | 1.18 | 1.30 | 99 | 113 | 94 | 197 | 214 (99.5%) |
| Power of two choices | 72 | 0.8 s | 1.25 | 1.30 | 113 | 121 | 101 | 436 (99.9%) | inf (96.3%) |
| Prequal-style hot/cold | 71 | 0.8 s | 1.21 | 1.21 | 96 | 89 | 87 | 324 (99.8%) | 243 (99.1%) |
| Least outstanding | 81 | 0.8 s | 1.73 | 1.27 | inf (98.2%) | 128 | 113 | inf (96.8%) | inf (88.0%) |
| Round robin | 82 | 0.8 s | 1.68 | 1.24 | inf (97.4%) | 135 | 123 | inf (96.6%) | inf (85.6%) |
| FIFO pool | 107 | 0.4 s | 2.05 | 1.34 | 1291 (99.1%) | inf (96.9%) | 148 | inf (89.5%) | 147 (99.9%) |
| LIFO pool | 116 | 0.3 s | 2.42 | 1.44 | inf (98.7%) | inf (97.1%) | 148 | inf (90.7%) | 157 (99.9%) |

Pools have a ratio of 2 or more even without a burst. The hot/cold rule sends 3 probes per frame. The SDK sends
0.15 from a busy client and 0.3 from a mostly idle one.

### What each mechanism gains

| Mechanism | Situation | Figure | 48: with | 48: without | 600: with | 600: without |
| --- | --- | --- | --- | --- | --- | --- |
| All three load reports | `slowed` | p99 | 76 | inf (86.2%) | 99 | inf (98.5%) |
| Reported queue delay | `slowed` | p99 | 76 | 89 | 99 | 118 |
| Reported queue delay | `lone-burst` | p99 | 68 | 64 | 214 (99.5%) | inf (96.9%) |
| Reported outstanding calls | `lone-burst` | p99 | 68 | 74 | 214 (99.5%) | inf (97.8%) |
| Reported concurrency excess | `slowed` | ratio | 1.10 | 1.19 | 1.16 | 1.33 |
| Reported concurrency excess | `scale-out` | ratio | 1.18 | 1.39 | 1.16 | 1.35 |
| Local count of calls | `lone-burst` | p99 | 68 | 88 | 214 (99.5%) | inf (94.2%) |
| Subset growth | `lone-burst` | p99 | 68 | 67 | 214 (99.5%) | inf (66.6%) |
| A small subset at a low frame rate | `slowed` | p99 | 76 | 78 | 99 | 107 |
| A small subset at a low frame rate | `slowed` | probes per frame | 0.15 | 0.15 | 0.28 | 0.81 |
| Probes | `slowed` | p99 | 76 | 110 (99.9%) | 99 | 133 |
| Probes | `paused` | p99 | 59 | inf (97.7%) | 113 | inf (98.5%) |
| Hedges | `paused` | p99 | 59 | 64 (99.1%) | 113 | inf (89.0%) |
| Oldest frame's age | `paused` | p99 | 59 | 59 | 113 | 115 |
| Reported unavailability | `refusing` | p99 | 159 | 273 | 197 | 320 (99.8%) |
| Refusal penalty | `refusing` | p99 | 159 | 162 | 197 | 198 |
| Refusal penalty, refusals unreported | `refusing` | p99 | 273 | inf (42.5%) | 320 (99.8%) | inf (84.5%) |
| Retries | `refusing` | p99 | 159 | inf (98.1%) | 197 | inf (88.6%) |
| Subset rotation | `scale-out` | ratio | 1.18 | 1.10 | 1.16 | 1.14 |
| Shedding | `burst` | goodput | 1.04 | 0.01 | 1.30 | 0.10 |
| Hash of the action ID | `burst` | goodput | 1.04 | 1.03 | 1.30 | 1.27 |
| Preference for actions in progress | `burst` | goodput | 1.04 | 0.88 | 1.30 | 1.07 |
| Both of those two | `burst` | goodput | 1.04 | 0.13 | 1.30 | 0.35 |
| Refusal in the SDK | `burst` | frames re-sent | 1.6% | 9.2% | 2.6% | 11.8% |
| Retry budget | `burst` | frames re-sent | 1.6% | 1.6% | 2.6% | 2.6% |
| Connection caps, LIFO pool | `burst` | ratio | 2.69 | 3.20 | 2.42 | 2.42 |

The oldest frame's age matters only to busy clients. With 2 clients, 20 gateways and `stalls` (`ablation-busy`), p99 is
40.9 ms with it and 42.5 ms without. The retry budget is not reached in `burst`, where a shed action is retried at most
once; it bounds retries of other refusals (`client.TestRetryBudgetBoundsAmplification`). No connection reaches its age
cap in the 20 s of a 600-gateway run. Rotation gains nothing in these runs; it bounds how long an uneven assignment of clients lasts.

## Clients that have been idle

With one of 12 gateways running 10 ms of every 100, and 1,000 clients that each start an action every 10 s, the throttled gateway carried 3.2 times
the mean concurrency in virtual time, as it had on real processes. Every report has expired when such a client starts, so it chose blindly, treated
unknown gateways as average on every stage, and waited the initial 100 ms before a hedge.

| Option | Verdict |
| --- | --- |
| Longer-lived reports | Not built. Each client must still be delayed once, and a recovered gateway would be avoided for as long |
| Storage nodes mark slow gateways in the list | Not built. It is a second control loop across the fleet, and each change wakes every client |
| Probe first, and send to the first gateway that answers | Not built. It adds a round trip to every call of an idle client in a healthy fleet |
| Probe along with the frame, hedge if that probe lags behind another, and prefer gateways that have answered | Chosen. A healthy fleet pays one more probe |

| Run | Before: concurrency ratio, p99 over baseline | After |
| --- | --- | --- |
| Virtual time, `TestIdleClientsAvoidThrottledGateway` | 3.20, 5.9 | 1.15, 0.95 |
| Real processes, 600 clients, 60 actions/s, seed 1 | 2.14, 2.3 | 1.30, 1.5 |
| The same with seed 2, after a late probe's round trip became the report's queue delay | | 1.19, 1.05; the throttled gateway itself 0.30 |
| The same with seed 3 | | 1.25, 0.98; the throttled gateway itself 0.27 |
| `overload-throttled-gateway` as it is, seed 4 | | 1.17, 1.5. It overloaded the cores (p50 225 ms), and missed the recovery target |

The real runs are single runs on 4 cores of a loaded machine. The last change was needed because a gateway that everyone avoids has no request
waiting when it resumes, so it reports no queue delay.

- A constant cost for a gateway without a report starved 2 of 8 gateways of a client that sent no probes (`TestSequentialRequestsSpreadEvenly`). The
  cost now applies only for 500 ms after a frame was sent without a report.
- A lagging gateway is not marked unhealthy. That would grow the subset and allow hedges without the budget, at a threshold of only 2 ms.

The port of the model's paused-zone test showed something else: in a nearly idle fleet, gateways that resume from a pause of 4 s get 0.15 to 0.5 of the mean load
for 3 s, and 0.80 to 0.86 over the test's window of 2 to 7 s. The calls that waited dominate their concurrency average. Fading the excess on the gateway gave 0.85 and 0.91, and was
dropped. With the model's cost per frame and a storage latency of 2 ms, the figure is 0.96 to 1.01, and the test used only those conditions until [the cause was fixed](bugs/resumed-gateways-get-little-load.md).

## The weights of the score

| Signal | What it adds to the score | When it expires |
| --- | --- | --- |
| The gateway's reported outstanding calls, plus those that this client has sent since the report | 30 µs per call | It fades into the mean of recent reports over 1 s |
| The gateway's reported queue delay | That delay | The same |
| The reported fraction of calls that the gateway refused as `unavailable` | Up to 50 ms | The same |
| The gateway's reported concurrency relative to the fleet's mean, averaged over about 1 s | 2 ms at twice the mean or more, and down to -2 ms below the mean | It fades to zero over 1 s |
| This client's oldest unanswered frame | The time by which it exceeds the recent latency, or a tenth of that if the gateway answers other frames | When the frame ends |
| This client's refused frames and connection failures | Up to 50 ms | It fades to zero over 2 s |
| No report, while the client is collecting reports | 2 ms, plus the age of the unanswered probe | After 500 ms |

The subset has one gateway for every 3 frames that the client sends per second,
with a minimum of 5 and a maximum of 20. An idle client therefore holds few connections, and responses keep its reports fresh.

The subset grows by one gateway for every 256 outstanding calls. It also grows by one for each unhealthy member, up to 20. It keeps these
additional gateways for 5 s. While the client is active, it replaces the oldest member about every 5 s.

## Failure cases and their tests

The tests of package `scenario` run the real SDK, gateways and storage nodes in virtual time, each server on a modelled CPU.

| Case | Expected | Tests |
| --- | --- | --- |
| A gateway refuses at once | It gets less than its share, retries go elsewhere, and its share returns | `client.TestFastRefusingGatewayLosesAndRegainsItsShare` |
| A 5x burst with 1 of 12 gateways slowed | The recovery bound holds, and a LIFO control violates it | `scenario.TestBurstRecoversUnlessPoolsAreLIFO` |
| Requests race with a connection's caps | No error, complete responses, both caps enforced | `transport.TestCapsAreEnforcedWithoutErrors`, `client.TestRotationLosesNoCall` |
| 200 clients start together | Expiry is jittered, replacements open first, and latency has no period | `client.TestClientsStartedTogetherDoNotExpireTogether`, `transport.TestExpiryIsJitteredAndReplacementOpensFirst` |
| Timeouts shorter than a handshake; all connections reset | Timeouts close nothing, dials are bounded and never cancelled, and the recovery bound holds | `sim.TestTimeoutsAndResetsCauseNoReconnectStorm`, `transport.TestTimeoutsLeaveConnectionAndDialIntact` |
| Reads cancelled on a shared connection | Every value belongs to its request | `transport.TestCancelledCallsNeverReceiveAnotherResponse`, `client.TestRandomCancellationKeepsEveryPromise` |
| Sampling in a small fleet | Candidates are distinct, and ties spread evenly | `balancer.TestChoicesAreDistinct`, `balancer.TestSequentialRequestsSpreadEvenly` |
| 5 minutes of overload; a slower store | Admitted latency does not drift, and an unsaturated store causes no refusal | `admission.TestSustainedOverloadDoesNotDrift`, `scenario.TestSlowerUnsaturatedStoreCausesNoRefusal` |
| A zone's gateways pause and resume | They regain their share of the load | `scenario.TestPausedZoneRegainsItsShare` |
| One gateway is throttled, and the clients are mostly idle | No gateway has more than 1.3 times the mean concurrency, and p99 stays within 2 times the baseline | `scenario.TestIdleClientsAvoidThrottledGateway` |
| A zone returns to idle clients, and some links stay broken | Its gateways regain their share, and no action waits for a dial | `sim.TestIdleClientsBalanceAfterAZoneReturns`, `client.TestFrameIsHedgedAgainIfBothCopiesAreUnanswered` |
| A storage node is replaced under 100 gateways | Refreshes are jittered and coalesced, no request waits for one, and other shards keep their p99 | `sim.TestNodeReplacementUnderOneHundredGatewaysSparesOtherShards` |

## The SDK's subset and its preference for a zone

The client follows the gateway list through a long poll on one gateway, and falls back to the seeds while no gateway of
its subset is healthy. If that gateway [may be isolated](../docs/architecture.md#the-gateway-list), the client removes no address on its word and looks
for another. It keeps one multiplexed connection to each member of a random subset. The subset
follows the client's load, replaces its oldest member about every 5 s of activity, and connects to a new member before using it.

With `Zone` set, about half of the subset is in that zone, and a frame goes to one of those gateways. That saves a round trip between zones and its cost. The frame goes to
any zone instead if the local gateways are down, refuse calls or score over 5 ms worse. A local gateway also loses the preference gradually as its concurrency
rises from 1.05 to 1.2 times the fleet's mean, so a zone with more than its share of the clients sends the surplus elsewhere. A zone that no gateway has changes nothing.
