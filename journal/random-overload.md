# Overload traffic that nobody tuned to

## The problem

Each overload scenario was written for one known failure, and the limiters were then tuned until it passed. Three scenarios that a
model wrote afterwards, with another pool size, value size and number of callers, failed. The random workloads in virtual time have no
sockets, handshakes or sidecars, and that is where those failures spent their CPU time.

## The design

`overload-random` draws an ordinary burst scenario from its seed. A second runner would have needed its own figures and checks, and a miss
could not have been reduced by editing a file. The burst runner gained what the draws need, as keys that any file can use: an inline
workload, Redis clients, client settings, a deadline and a retry policy for the source, and a delay for the fault.

| Question | Rejected | Chosen |
| --- | --- | --- |
| What are load and goodput when two kinds of action differ a hundredfold in cost? | Actions over the baseline's capacity: seed 4 has capacities of 11,085 and 146 actions/s, so the ratio would mean nothing. A cost model: it would encode today's implementation | A search for each traffic alone, and a sum of ratios. It adds about 20 s |
| How are targets and a fault combined? | A fault throughout the burst: no store keeps a goodput of 0.9 with a third of its CPUs paused, so most bounds would have to go | The fault takes the last third. The bounds on the burst cover the time before it, and the recovery bound covers both. Success during the fault is reported without a bound |
| Where does a retry with backoff count? | Within the stage: the client's own delay would count as refusal latency | Each attempt is an action |
| How large may the burst be? | The drawn rate regardless of the machine: the source would measure its own run queue | At most what 70% of the source's CPUs can offer, from its CPU time in the search. Below 1.2 times the capacity, or with lag, the run is invalid |

Two combinations are excluded, because no store could meet their targets:

- A killed node stays down, so that fault has a baseline of at most 50%.
- Isolation has no bound if the burst comes from the baseline's own tenants, or if one baseline tenant uses more than the baseline leaves
  free. Any fair division limits such a tenant.

`overload-http-tenant` keeps its bursting clients in the measuring process. In a process of their own they would need other keys, and the
gateways' concurrency would omit them, so the scenario would be less strict.

## What the first runs changed

- In seed 1 the baseline's p99 was 246 ms, because storage was busy in its first seconds. Any latency after the burst then counted as a
  recovery. A baseline above the capacity's own limit of 100 ms now makes the run invalid. The run also waits for idle storage after the
  source's search; that its compactions were the cause is a guess.
- Seed 17 drew 53 writes in Redis pipelines. They took about 100 ms without any load, so the search found no capacity and the run
  ended with an error. A Redis action now has at most 16 writes. That bound comes from kvgate's latency, unlike the other ranges.
- A capacity from 2 s trials is confirmed for 8 s, since a baseline of 85% leaves little room for an overestimate.

A capacity that is too low is not detected. The burst may then overload nothing, which shows as a goodput far above 1 (5.35 in seed 12).

## Results before the fair queue

One run per seed. No run had a wrong answer. "Others" is the success ratio of the baseline traffic before the fault, in parentheses where it has no
bound. "Late" is the pooled p99 from 30 to 60 s over the baseline's. Steal time is that of the whole machine.

Two runs at a time on an otherwise idle machine, with 16 CPUs each:

| Seed | Baseline; burst; fault | Recovery | Late | Goodput | Others | Broken | Timeouts | Refusal p99, SDK / other | Steal | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 11 | SDK; SDK, 347 KB values; slow node | 0.25 s | 0.92 | 0.79 | (67%) | 0 | 0.2% | 287 / - ms | 408 s | Invalid: baseline |
| 12 | Redis; HTTP, single calls; loss | 0 s | 1.13 | 5.35 | 100% | 0 | 0 | - | 239 s | Invalid: baseline |
| 13 | SDK; HTTP with TLS, 2 idle connections; kill | 0.75 s | 0.98 | 0.45 | (0%) | 0.9% | 4.4% | 471 / 881 ms | 0.4 s | Miss |
| 14 | HTTP; HTTP without reuse; paused node | 6.25 s | 0.94 | 0.62 | 99.0% | 4.5% | 4.1% | - / 457 ms | 0.4 s | Miss |
| 15 | HTTP; HTTP, 360 ms, 6 attempts; slow node | 3.75 s | 0.49 | 0.21 | 24% | 98% | 98% | - / 434 ms | 0.6 s | Invalid: baseline |
| 16 | SDK; SDK, 220 ms, half writes; delay | Never | 1.31 | 1.12 | (89%) | 13% | 9.0% | 5.7 / - ms | 0.6 s | Miss |

On 6 CPUs that other clusters also used, so these are only leads. Seeds 1 and 2 ran before the check of the baseline existed.

| Seed | Baseline; burst; fault | Recovery | Late | Goodput | Others | Broken | Timeouts | Refusal p99, SDK / other | Steal | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | SDK; Redis, 129 KB values; paused node | 7.25 s | 2.02 | 0.91 | 96.7% | 0 | 0.02% | 5.3 / 25 ms | 3.9 s | Miss; baseline p99 of 246 ms |
| 2 | SDK; Redis, 251 KB values; paused node | - | - | 1.59 | (100%) | 0 | 1.1% | - / 11 ms | 1.6 s | Miss; baseline refused |
| 3 | HTTP with TLS; HTTP, 246 calls; delay | Never | 1.95 | 0.03 | 2.9% | 96% | 98% | - | 4.7 s | Invalid: lag |
| 4 | SDK with TLS; HTTP, 12 stages; slow gateway | Never | 1.09 | 1.17 | 80% | 1.2% | 2.4% | 926 / 532 ms | 2.2 s | Invalid: lag |
| 5 | SDK with TLS; SDK, single calls; loss | 22 s | 1.05 | 1.71 | 100%, p99 3.8 times | 0 | 0 | 50 / - ms | 8.2 s | Miss |
| 6 | SDK; SDK, 326 gets; paused node | 0 s | 0.74 | 1.18 | 98.9% | 0 | 0 | 15 / - ms | 12.5 s | Miss |
| 7 | SDK; HTTP, 3 gets; paused gateway | 0 s | 0.93 | 0.87 | (100%) | 0 | 0 | - / 172 ms | 3.4 s | Invalid: source lag |

On 4 CPUs, one each for storage, the gateways and sidecars, the baseline and the burst:

| Seed | Baseline; burst; fault | Recovery | Late | Goodput | Others | Broken | Timeouts | Refusal p99, SDK / other | Steal | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 17 | Redis, capacity of 7 actions/s; SDK; delay | 0 s | 1.23 | 1.00 | (100%) | 0 | 0 | 12 / - ms | 41 s | Miss |
| 18 | HTTP; HTTP, 2 idle connections, 6 attempts; paused node | 18.5 s | 3.43 | 0.40 | 70% | 95% | 96% | - / 889 ms | 13 s | Invalid: source lag |
| 19 | HTTP; Redis, 192 calls; paused node | 1.5 s | 1.06 | 1.43 | 100%, p99 4.1 times | 0 | 0 | - / 9.3 ms | 45 s | Miss |
| 20 | SDK; HTTP, 36 KB values; paused gateway | 0.5 s | 0.65 | 1.56 | (86%) | 0 | 0 | 37 / 148 ms | 13 s | Miss |

The misses fall into four groups. None was profiled.

- **Connection churn** (3, 13, 14, 15, 18). Small pools and timeouts close HTTP connections, and every tenant fails. In seed 3 nothing was refused,
  and almost nothing succeeded for 28 s after the burst.
- **Short deadlines** (2, 16) end in timeouts instead of refusals.
- **Wide or large reads** (1, 4, 5, 6, 19, 20) get other tenants refused or slowed, or are refused late.
- **Shedding outlasts its cause** (1, 2). In seed 2, before the burst, a stall of 50 ms made the SDK shed over 95% of the actions for 0.75 s,
  while the gateways were nearly idle.

## Results with prompt accepts

These runs follow [http-overhead.md](http-overhead.md) and [mixed-traffic.md](mixed-traffic.md). Steal time is that of the whole machine of 32 vCPUs during the run's timeline.
A run with tens of seconds of it says little about latency: in nine earlier runs with 136 to 496 s, the capacity of some seeds fell to 1 to 25 actions/s, and only seed 14 passed.

The build before the final one closed a waiting handshake after 2 s. Its runs ended 4 to 6 s (named scenarios) or 36 s (seeds) after the burst, so a seed's "none" means no recovery within 6 s.
The floods had 32 CPUs, and the others 16.

| Scenario | Steal, s | Recovery | Others: success, p99 ratio | Goodput | Broken | Timeouts | Refusal p99, ms | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `overload-http-refusals`, capacity 533 | 1.6 | Not measured | 100%, 2.3 | 2.24 | 0 | 0 | 6.6 | Miss |
| `overload-http-flood`, capacity 533 | 62 | Not measured | 100%, 7.3 | 1.30 | 45% | 87% | 2,146 | Miss |
| The same with a window of 100 µs | 65 | Not measured | 100%, 4.8 | 0.97 | 44% | 90% | 2,048 | Miss |
| `burst-tenant` | 58 | Not measured | | 0.84 | 0 | 0 | Under 10 | Invalid: lag |
| The same with 3/4 of the tolerance | 73 | Not measured | | 0.85 | 0 | 0 | Under 10 | Miss |
| Seed 3 | 332 | None; failures for 9 s | 28% | 0.21 | 74% | 85% | 958 | Invalid: lag |
| Seed 4 | 168 | None | 90% | 1.23 | 0.6% | 3.6% | 2,245 | Invalid: lag |
| Seed 14 | 165 | None | 100%, 4.1 | 1.01 | 21% | 25% | 643 | Miss |
| Seed 18 | 107 | 0.75 s | 97% | 0.56 | 71% | 71% | 791 | Invalid: baseline |

The final build ran once each, with the full periods, two at a time on 16 CPUs each. Seeds 101 to 104 were new, and seed 105 did not finish in the available time.
All seven met the recovery bound and the bound on concurrency, and none had a wrong answer. The other scenarios and seeds did not run on this build. Figures in parentheses have no bound.

| Scenario | Steal, s | Recovery | Late | Others: success, p99 ratio | Goodput | Broken | Timeouts | Refusal p99, ms | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `burst-tenant` | 0.6 | 0 s | 0.92 | (About 2 times) | 1.01 | 0 | 0 | Under 10 | Pass |
| `overload-http-tenant` | 1.6 | 0 s | 1.83 | 100%, 1.58 | 0.62 | (10%) | 0 | 14 | Miss: p99, goodput |
| `overload-ignored-hints` | 0.3 | 12.5 s | 0.88 | 100%, 2.8 | (1.94) | 0 | 0 | 260 | Miss: p99, refusals |
| Seed 101: HTTP; SDK, 266 KB values; kill | 0.5 | 0 s | 0.89 | (87%) | 1.16 | 0 | 0 | 47 | Pass |
| Seed 102: Redis; HTTP, 2 idle connections; loss | 2.0 | 0 s | 0.94 | 100%, 2.5 | 0.56 | 0 | 0 | 205 | Miss: p99, goodput, refusals |
| Seed 103: Redis; Redis, 230 ms; loss | 0.5 | 14.5 s | 1.10 | (100%, 3.1) | 1.88 | 0 | 0.45% | None | Miss: timeouts |
| Seed 104: SDK; HTTP without reuse, 380 ms; slow gateway | 0.3 | 24 s | 0.97 | (96%) | 0.87 | 0.2% | 48% | 365; 138 in the SDK | Miss: goodput, timeouts, refusals |

In the three slow recoveries no action failed after the first second, and later windows exceeded 1.5 times the baseline's p99. Neither those windows nor the late p99 of
`overload-http-tenant` were traced.

Two properties of the scenario make it stricter than its targets intend. Neither was changed.

- **The baseline's generator can be the bottleneck.** With actions of one call, as in seed 2, the search finds the capacity of the generator's CPUs, and the SDK then sheds for its own process.
- **The others' p99 has a bound of 1.5 times even where it is 3 ms.** One request of 120 calls that is ahead in a queue takes about that long.

## Results with detection by excess work

These seeds are new, and ran once each after [excess-work.md](excess-work.md) and [late-windows.md](late-windows.md). Seeds 204, 207 and 210 were picked from twelve for having three storage nodes and no HTTP clients, and ran on 4 vCPUs
of a busy machine. Seeds 301 and 302 had 16 vCPUs each. Steal time is that of the whole machine. None had a wrong answer.

| Seed | Steal, s | Recovery | Late | Others: success, p99 ratio | Goodput | Broken | Timeouts | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 204 | 13 | 0.75 s | 0.99 | (100%, 5.4) | 1.29 | 0 | 0 | Pass |
| 207 | 13 | 0 s | 0.61 | 100%, 1.15 | 0.90 | 0 | 0 | Invalid: the source was too slow. Refusals took 13 ms |
| 210 | 16 | 0 s | 1.05 | 100%, 1.9 | 0.83 | 0 | 0 | Miss: p99, goodput |
| 301 | 54 | **Never** | 0.74 | 100%, 4.1 | 0.96 | 0 | 0 | Miss: recovery, p99, refusals of 146 ms |
| 302 | 46 | 0 s | 0.51 | 99.1%, 4.3 | 0.50 | 6.7% | 1.8% | Invalid: source lag. Refusals took 2.8 s |

Seed 301 failed no action after the burst, and its baseline already had a window of 1.8 times its own p99. Neither it nor seed 302 was traced.
`overload-paused-leader` with seed 33001 and no steal time had 1.8 times the others' p99, against a target of 1.5.

## Seeds 301 and 210 again

| Seed; vCPUs; commit | Steal, s | Recovery | Noise | Others: success, p99 ratio | Goodput | Refusal p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 301; 8; 5bd179a8 | 0.5 | 0 s | 1.50 | 100%, **2.05** | **0.71** | **189 ms** |
| 301; 16; 0a7c652b | 0.6 | 0 s | 2.23 | 100%, **2.16** | 0.99 | 25 ms |
| 210; 8; 5bd179a8 | 0.3 | 20 s | 1.24 | 100%, 0.99 | **0.85** | |
| 210; 16; 0a7c652b | 0.6 | 0 s | 1.20 | 100%, **1.95** | **0.66** | |

"Noise" is the worst window before the burst over the baseline's p99. Above 1.5, the recovery bound can fail without any burst.

- **Seed 301** refuses nothing after its burst. On 8 vCPUs its p99 is about 5 ms, except for one stall of 30 to 60 ms about every 2 s. The sidecar, with 998 connections and one CPU, marked for 21 to 32 ms every 1.6 s, over half of it in assists.
  That is about 1% of the time, so chance decides the p99 of a window. It is the probable cause of the earlier "never", which did not recur. It is not fixed.
- **Seed 210** has a goodput below 0.9 because of the [strict target beside quiet tenants](overload-loop.md#goodput-against-the-quiet-tenants-latency). On 8 vCPUs the gateways held a queue target of 0.9 to 5.5 ms, against 7 to 11 without protection.
  Its baseline alone takes three quarters of their CPU time, although it is 48% of the capacity.

## Seeds 401 to 421

These are all runs. The controller changed between them, partly because of what they showed, so **they are not 20 runs of one build**. Its last change is a1b67d2f.
Rows with 16 vCPUs had an otherwise idle machine, two at a time. The others had 8 vCPUs of a busy one, of which all gateways share one, and those with an asterisk certainly or probably shared them with tests.
None had a wrong answer. Bold figures miss a target. "CPU" is the percentage that gateways and storage used before the burst.

| Seed | Commit; vCPUs | Steal, s | Recovery, s | Noise | CPU | Others: success, p99 ratio | Goodput | Other misses | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 401 | e3ffe77c; 8* | 0.3 | 0 | 1.07 | 56, 54 | 100%, **2.6** | 1.01 | | Miss |
| 402 | e3ffe77c; 8* | 0.5 | 0 | 1.26 | 32, 41 | 100%, 0.96 | 4.93 | | Pass |
| 403 | e3ffe77c; 8* | | | | | | | The preload timed out; a repetition took 10 s | Error |
| 403 | 0a7c652b; 16 | 0.5 | **Never** | 1.64 | 67, 78 | (31%) | **0.73** | 5.2% timeouts; refusals 455 ms | Miss |
| 404 | e3ffe77c; 8* | 0.6 | | | 73, 85 | 100% | **0.81** | | Invalid: baseline |
| 405 | 0a7c652b; 16 | 0.6 | 0.25 | 1.26 | 62, 58 | 100%, **6.6** | 0.97 | | Miss |
| 406 | 0a7c652b; 16 | 0.6 | 13 | 1.02 | 67, 39 | (100%, 2.6) | 0.93 | | Pass |
| 407 | 0a7c652b; 16 | 0.6 | 0.5 | 1.06 | 51, 81 | (100%, 1.45) | 1.02 | | Pass |
| 408 | 0a7c652b; 8 | 0.4 | 1.5 | 1.08 | 60, 80 | 99.95%, **11** | 0.98 | | Miss |
| 409 | 0a7c652b; 8 | 0.4 | **Never** | 2.16 | 95, 94 | 100%, **1.9** | **0.69** | Refusals 1.6 s | Invalid: source lag |
| 410 | 0a7c652b; 8 | 0.3 | **Never** | 1.71 | 61, 80 | 100%, **2.9** | **0.79** | | Miss |
| 411 | 0a7c652b; 8* | 0.3 | 22 | 3.48 | 84, 90 | (92%) | 1.59 | | Pass |
| 412 | 2528f900; 8 | 0.3 | 0 | 1.29 | 72, 97 | 100%, 0.99 | 1.55 | | Pass |
| 413 | 2528f900; 8* | 0.3 | 0 | 1.12 | 81, 70 | 100%, 0.96 | 1.29 | 40% broken; 35% timeouts | Invalid: baseline |
| 414 | 2528f900; 8* | 0.3 | 0 | Infinite | 15, 34 | **69%** | **0.80** | 11% timeouts; refusals 836 ms | Invalid: baseline |
| 415 | 2528f900; 8* | 0.3 | **Never** | 1.28 | 80, 94 | (8.8%) | **0.15** | 12% broken; 1.2% timeouts; refusals 848 ms; concurrency 2.3 | Invalid: source lag |
| 414 | a1b67d2f; 8* | 0.4 | 0 | Infinite | 29, 65 | 100%, 0.89 | **0.51** | 20% timeouts; refusals 836 ms | Invalid: baseline |
| 416 | a1b67d2f; 8* | 0.2 | 0 | 1.26 | 98, 38 | 100%, **26** | **0.74** | 0.15% timeouts; refusals 154 ms | Miss |
| 417 | a1b67d2f; 8* | 0.4 | 0 | 1.43 | 97, 47 | 100%, **5.9** | 0.95 | Refusals 11.5 ms | Miss |
| 418 | a1b67d2f; 8* | 0.3 | 14.5 | 1.30 | 93, 36 | 100%, 1.44 | **0.79** | | Miss |
| 419 | 2895b8f3; 8* | 0.3 | 8.5 | 1.06 | 49, 67 | 100%, **2.6** | 2.42 | Refusals 477 ms | Miss |
| 420 | 2895b8f3; 8* | 0.3 | **Never** | 1.34 | 90, 36 | **99.5%**, **98** | **0.86** | 7.9% broken; 7.6% timeouts; refusals 1.1 s | Invalid: source lag |
| 421 | 2895b8f3; 8* | 0.3 | **Never** | 1.26 | 94, 31 | (100%, 2.0) | 1.26 | | Miss |

Of 15 valid runs, 12 met the recovery bound, 8 recovered within 2 s, and 5 met every target. **So the bound does not hold for every seed.**

No late recovery of a valid run came from shedding. In each of them the last interval with over 1% of unsuccessful actions ended within 0.75 s of the burst, and later windows exceeded 1.5 times the baseline's p99.

| Seeds | What was measured |
| --- | --- |
| 403, 410 | Their windows exceeded the bound before the burst too. In 410 storage went from 72 to 84% of its CPUs during the baseline, which was therefore better than the steady state |
| 416, 417, 418, 421 | The baseline alone took 93 to 98% of the gateways' one CPU. In 417, p99 reached 733 ms 50 s after the burst with no refusal, while other tests ran |
| 405, 416 | The onset: the others' p99 was 106 to 207 ms for 2 s in 405, and about 300 ms for 0.5 s in 416, and then mostly a third of that or less |
| 401 | The others' p99 stayed at about twice its baseline, after 146 ms in the first interval |
| 413 | Its Redis clients have a timeout of 440 ms, which they do not send. The actions' median reached 360 to 424 ms |
| 414 | [A bug in the levels](bugs/cheap-burst-hides-in-spared-demand.md), now fixed. The burst's own timeouts and late refusals remain |
| 415, 420 | HTTP pools of two idle connections kept the gateways' one CPU at 99%, while storage was 32 to 42% busy. In 415 refusals continued for 4 s after the burst |

The other misses, among them those of seeds 408 and 419, were not traced.
