# Admission: shedding whole actions

The first design, by admit rate, is described first. [The second](#second-design-a-level-that-follows-the-queue-delay)
replaced it.

## Problem

A server that queues everything collapses under an open-loop burst, because every answer arrives after its deadline.
Refusing calls at random does not help either: an action needs all of its 300 calls. The controller has to refuse whole
actions, keep the server busy, and stop refusing as soon as the burst ends.

All figures come from the virtual-time model in `internal/admission/model_test.go`, not from real processes: one FIFO
server, 1,000 actions/s of capacity, five sequential requests of 60 calls per action, a 1 s deadline, and clients that do
not retry. Goodput is the actions that met their deadline, over capacity. With `Config.Disabled`, a 10 s burst at 5 times
capacity has a goodput below 0.1.

## First design

- Overload is two consecutive 50 ms windows whose minimum queue delay exceeds 5 ms and is not falling, with at least 512
  calls queued. The last two conditions keep a pause or a busy machine from causing refusals.
- While the queue stands, throughput is capacity. The admit rate is that, lowered enough to drain the queue.
- The rate is divided among tenants by weighted max-min fairness, then by strict priority. Each (tenant, priority) gets a
  threshold on the hash of the action ID. Actions in progress get 16 times the threshold.

Two alternatives were rejected by reasoning and not built. One global threshold with an "above fair share" bit sheds a
tenant at 2 times its share as hard as one at 10 times. Giving new actions whatever rate the actions in progress leave
multiplies every correction by the number of requests per action, which should oscillate.

## Tuning

One seed. "Steady" is 3 times capacity, 80 s after the start. "Quiet" is the refusals among 8,107 actions of 20 small
tenants while another tenant offers 5 times capacity.

| Drain windows | Top rate factor | Growth | Interval | Goodput 5x | Goodput 10x | Steady goodput | Steady p99 | Quiet |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6 | 0.98 | 0.02 | 100 ms | 0.975 | 0.917 | 0.998 | 170 ms | 1 |
| 3 | 0.98 | 0.02 | 100 ms | 0.977 | 0.924 | 0.994 | 163 ms | 25 |
| 6 | 0.90 | 0.02 | 100 ms | 0.965 | 0.912 | 0.992 | 205 ms | 1 |
| 3 | 0.90 | 0.02 | 100 ms | 0.970 | 0.922 | 0.991 | 189 ms | 26 |
| 3 | 0.90 | 0.005 | 100 ms | 0.964 | 0.916 | 0.985 | 120 ms | 26 |
| 3 | 0.85 | 0.005 | 100 ms | 0.954 | 0.911 | 0.972 | 153 ms | 27 |
| 3 | 0.92 | 0.003 | 100 ms | 0.951 | 0.916 | 0.986 | 91 ms | 26 |
| 3 | 0.92 | 0.003 | 50 ms | 0.992 | 0.962 | 0.990 | 91 ms | 13 |
| 3 | 0.90 | 0.005 | 50 ms | 0.990 | 0.966 | 0.989 | 110 ms | 13 |
| **6** | **0.92** | **0.004** | **100 ms** | 0.962 | 0.910 | 0.986 | 134 ms | 1 |

- The guess that a lower top rate factor would shorten the steady queue was wrong: alone it made p99 worse. Slower growth
  is what helps.
- Draining faster lowers the rate to less than the quiet tenants need, so they are refused too.
- A 50 ms interval is better in the model, which has no scheduling noise. It stays at 100 ms until real processes show
  that the shorter one causes no false refusals.

## What remained

Half a second after a burst of 1.2 to 10 times capacity, nothing is refused and p99 is 5.0 to 5.9 ms, against a baseline
of 5.1 to 5.8 ms. During the burst, admitted actions are slow: p99 is 680 to 850 ms over a 10 s burst at 5 or 10 times,
which includes the backlog that builds before detection, and about 140 ms once steady. Admission protects a quiet
tenant's success rate but not its latency, since all tenants share the queue. That needs a queue per tenant in the server.

## Second design: a level that follows the queue delay

On real processes (`kvbench run burst`, see [burst.md](burst.md)) the first design kept its throughput and recovered in
1.5 s, but admitted actions had a p99 of 1,991 ms against a 2 s timeout, 2,169 actions timed out and the refusal p99 was
578 ms. A rate has to be guessed 12 stages before its effect is known, and every refusal waited in the queue that it was
meant to shorten.

- **A level per flow, set by a PI loop on the logarithm of the queue delay.** An action occupies the queue from its first
  stage, so the delay shows at once how many are under way. No capacity or demand is estimated, which also means that
  refusing upstream hides nothing that the loop needs.
- **Fairness by a target per flow.** A flow with a fraction *f* of the heaviest share is shed only above *f*<sup>-3</sup>
  times the target. All shed flows then settle at equal shares, which is max-min fairness. Priorities and hot partitions
  (a Misra-Gries summary) are flows under the same rule.
- **The level travels in responses.** Gateways apply it per storage node, and the SDK where two gateways agree.
- **A shed refusal does not penalize the gateway** in the balancer, since it usually speaks for storage.
- **Relief.** Shedding starts at 5 ms and aims lower, so a server whose usual delay lies between would never stop. Near
  the usage before the overload, the target is therefore the entry threshold.

Fair queues per tenant in storage were not built: under saturation most of a request's time is spent waiting for the Go
scheduler and for the peer's confirmation, outside any queue that the node orders.

### Real processes

Single runs with bursts of 6 to 8 s at 5 times capacity, on an otherwise idle 32-core machine. The storage code changed
between the rows, so only large differences mean anything. "Steady" is the median over 250 ms intervals after the first second.

| Controller | Capacity | Goodput | Admitted p99, all / steady | Refusal p99 | Timeouts | Recovery |
| --- | --- | --- | --- | --- | --- | --- |
| First design | 533 | 1.86 | 1,991 / 1,815 ms | 578 ms | 2,169 | 1.5 s |
| Level, geometric mean delay, target 4 ms | 533 | 2.38 | 1,368 / 1,004 ms | 99 ms | 0 | 1.5 s |
| The same, 2 ms | 533 | 2.56 | 745 / 588 ms | 58 ms | 0 | 0.75 s |
| Arithmetic mean, 1 ms | 759 | 1.77 | 782 / 413 ms | 56 ms | 0 | 0.75 s |
| The same, one bursting tenant | 759 | 1.94 | 631 / 273 ms | 26 ms | 0 | 0.25 s |
| 0.5 ms, one bursting tenant | 759 | 1.33 | 610 / 146 ms | 41 ms | 0 | 0 s |

The geometric mean was a wrong guess, meant to ignore pauses. With it at 2 to 3 ms, requests spent 15 to 20 ms in the node:
a saturated Go process serves some requests at once and the others after a preemption, and an action sums the slow ones.
The target trades throughput above the 100 ms capacity for latency, and storage uses 0.5 ms.

### Gains, in the model

10 s at 5 and at 10 times capacity, target 1 ms. Goodput here is relative to the saturated throughput.

| Proportional | Integral | Backlog gain | Goodput 5x / 10x | Admitted p99 5x / 10x |
| --- | --- | --- | --- | --- |
| 1.0 | 2.5 | none | 0.853 / 0.852 | 44 / 42 ms |
| 0.7 | 2.5 | none | 0.888 / 0.875 | 157 / 178 ms |
| 0.5 | 1.5 | none | 0.921 / 0.897 | 284 / 445 ms |
| 0.35 | 1.5 | none | 0.919 / 0.889 | 350 / 539 ms |
| 0.4 | 2 | 0.3 above 1.5 | 0.923 / 0.917 | 288 / 497 ms |
| 0.4 | 2 | 0.6 above 1.5 | 0.922 / 0.918 | 208 / 318 ms |
| 0.4 | 1.5 | 1 above 1.5 | 0.923 / 0.920 | 68 / 67 ms |

A high gain turns noise into idle time, and a low one drains the first backlog slowly while the integral overshoots. So the
gain is high, and the integral's input capped, only for large errors; the code uses 0.4, 2 and 1 above 1.5. Widening the
margin for actions in progress from 16 to 64 did not help (0.897 to 0.891 at 10x).

## Third round: writes, the onset and throughput

Traces of the controller every 20 ms showed four faults. The runs had 12 vCPUs of a busy machine, bursts of 10 s, and one run per row.

**A write burst was admitted until actions timed out.** Requests were dequeued at once, and the queue was in front of the replication workers. Moreover a write counts for less than it
costs, so the admitted usage stayed near that before the burst, and the relief held the target at 5 ms throughout.

| `burst-writes`, each row adding to the one above | Admitted p99 | Refusal p99 | Goodput |
| --- | --- | --- | --- |
| Before | 1,991 ms, with thousands of timeouts | 197 to 260 ms | 0.72 to 1.17 |
| A shard's wait for a worker counts as queue delay | 1,425 and 1,524 ms | 90 ms | 1.3 |
| Relief by demand, and half of it by usage | 1,466 ms | 114 ms | 1.28 |
| Relief by demand only: usage times e^level | 1,130 ms, and 300 ms after the first 2 s | 77 ms | 0.96 |

**The onset took 300 to 700 ms.** A saturated node stays at 1 to 3 ms, below the entry threshold, for that long, while new actions start at 8 times the usual rate within 40 ms. That rate
had been rejected as a signal for all tenants, since the backlog after a pause looks the same. A decaying count of the starts beyond the usual rate tells them apart: a pause first takes from
it what the backlog then adds.

| With the common surge | Refusal p99 | Admitted p99 |
| --- | --- | --- |
| `burst` | 18 to 2.3 ms | 393 to 219 ms |
| `burst-writes` | 59 to 4.6 ms | 1,065 to 453 ms |

The first version also fired on a restarted node: as a follower it was busy and had no starts, and then it gained leaderships. Shedding lengthens the peer timeout, so the gap after a paused
leader rose from 240 ms to 1.1 to 1.8 s. The rule now needs about 2 s of steady traffic first. It also ignores single-request actions, where a closed-loop client can multiply its rate harmlessly.

**The 0.25 ms target halved the throughput of an overload** where the processes share CPUs, because short queues make small batches. The old relief had hidden that by accident.

| Target while no tenant is spared | `flat` at 7,000 actions/s, calls/s | `burst` goodput and refusal p99 | `burst-writes` admitted p99 |
| --- | --- | --- | --- |
| 0.25 ms | 248,000 | 1.42, 1.1 ms (capacity 500) | |
| 0.5 ms | 412,000 | 1.14, 3.8 ms (600) | 1,106 ms |
| 0.75 ms | 461,000 | 1.35, 3.3 ms (600) | 1,294 ms |
| 1 ms | 527,000 | 2.70, 11 ms (500) | |
| 2 ms | | 2.78, 46 ms (500) | |
| 10 ms over the action's stages (chosen) | 929,000 | 1.52, 2.4 ms (550) | 971 ms |

No single value suits both 3 and 12 stages. Commit 4dff13e has the fixed target, and the next commit to that package replaces it. The last row ran while the machine was less busy, which is part of its gain.
The strict target still applies while light tenants have a quarter of the usage, since their latency is what it buys.

### What remains

- A node whose hypervisor took half of its CPUs queued requests in the network. The gateways' median round trip over three nodes did not show it, and goodput fell to 5% with almost no shedding
  ([large-data.md](large-data.md)). The round trip should be judged per node.
- Tenants share the queues, so a quiet tenant's p99 depends on the target alone.
