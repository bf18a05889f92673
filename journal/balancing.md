# Balancing: the lowest score of three

## Problem

The first balancer was designed by reasoning: power of two choices over a score with four signals. Nothing showed that
the policy was the best or that each signal was needed, and 600 gateways with 10,000 clients do not fit on one machine.
`internal/bench/fleetmodel` runs the real balancer and admission code in virtual time. The current tables are in
`docs/balancing.md`. The figures here are action p99 in ms, from short model runs with one seed unless stated. "Busy" is 48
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
  to remove. It stays in the model as `two-and-latest`.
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
