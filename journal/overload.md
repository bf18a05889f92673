# Overload: one decision per action, one loop per server

This replaces the controller of [admission.md](admission.md). [overload-scenarios.md](overload-scenarios.md) has the failures that
led to it, and [credits.md](credits.md) the alternative. [overload-loop.md](overload-loop.md) replaces the loop that is described here.

## Problem

The old controller was tuned on `chat`. With ordinary service code it broke 60 to 89% of the actions that it had begun to serve. Three
properties of its design caused that.

- Every server refused by itself, also in an action's later stages. An action in progress only had a margin of 16 times.
- Work was charged where it landed: to the tenant of each request, and to the partition that it read. A shared partition of flags was
  therefore a "hot partition", and every action lost its reads of it after its first write had applied.
- It had a loop per flow, a second set of loops for many small tenants, two surge detectors, two target adjustments and a network
  detector, with 61 constants.

## Choosing the signal

A build of the release without shedding logged its delays every 25 ms, on 16 vCPUs, through a burst of 5 times capacity (354 actions/s).

| Mean, in ms | Baseline | At capacity | 75 ms into the burst | 175 ms | 325 ms |
| --- | --- | --- | --- | --- | --- |
| Storage: wait for a worker (the old signal) | 0.18 | 0.35 | 0.50 | 2.0 | 2.5 |
| Storage: a read, from arrival to confirmation | 0.6 | 1.3 | 2.7 | 10.7 | 12.3 |
| Storage: a write, from arrival to its result | 2.2 | 3.8 | 9.3 | 30.5 | 49 |
| Gateway: a whole request | 1.6 | 3.2 | 7.5 | 21 | 35 |

The old signal is a fifth of the wait and the noisiest part of it. The whole time in the node needs no hooks in the Raft workers or the
proposal queue, and it survives a change of the data path, so that is the signal. Throughput rose from 354 to about 1,100 actions/s as
the delay grew, because longer queues make larger batches. Any target is therefore a choice of throughput, and there is no single right one.

## Design

- **Gateways decide, once.** They apply the highest level of all nodes to a first request. Storage never refuses by level, because one
  request spans several nodes.
- **The action carries its flow:** the tenant that started it, the partition of its first request, and the level under which it was admitted.
  On a secure cluster the tenant is named by part of its token's hash, since a plain name would let any tenant charge its load to another.
- **Demand is measured, not guessed.** A request that was admitted at level *L* stands for e^*L* offered ones (a Horvitz-Thompson estimate).
  The level is the logarithm of demand over capacity, plus a term in proportion to the logarithm of delay over target. The usage that
  results becomes the next capacity, which is the integral action.
- **One allocation** divides the capacity among hot partitions, tenants and priorities. It replaces the loop per flow.
- **A report lists all levels** in about 20 entries, with one entry for all light tenants. At 600 gateways a gateway sees a tenant once a
  second, so a level that travels only on that tenant's responses is always stale.

## What went wrong on the way

"Model" is the FIFO server of `internal/admission`, and a seed is one of the random workloads in virtual time.

| Attempt | Result | Change |
| --- | --- | --- |
| Weigh a later request by the gateway's current level | With gateways as the bottleneck, each had its own integrator on a shared plant. Levels drifted between 0 and 6, and the delay stood at 2 to 7 times its target | The action repeats the level of its admission, so all gateways estimate the same demand. Levels then stayed between 0.5 and 1.7 |
| Predict demand per tenant from its starts | With 12 tenants only a few passed the test for significance and took all the shedding. Admitted p99 was 430 to 660 ms (seed 1) | Predict the total, and attribute only what is significant: 260 to 300 ms |
| One time constant of 200 ms for every flow | A tenant with 10 admitted actions per period got random levels, and rare heavy weights tripled the estimate of the demand | A flow's time constant grows to 1 s during an overload |
| Learn the usual delay whenever the queue is short or the load is low | The target drifted upward: the fifth minute's p99 was 1.5 times the first's | The usual delay is frozen during an overload |
| Nothing for a delay that the load does not cause | Success fell to 1% for good when 60 ms were added during a burst. On separate machines with a slow tunnel, goodput fell from 595 to 21 actions/s | A delay is excused once shedding has cut the completions to a third |
| Judge that by the admitted load instead of the completions | A FIFO backlog looks the same, so a real queue was excused and grew to the timeout | A server with a backlog stays busy, so the completions tell them apart |
| An unbounded integral against clients that claim to be in progress | After a deep backlog it took 3 s to unwind, and nothing was admitted for 1 s (seeds 14 and 24) | It rises only while the queue does not drain, and a flow keeps a twentieth of its allowance |
| Start on a surge at twice the usual delay | A step from 200 to 320 actions/s was shed on a cluster with a capacity of 3,558, so searches found a capacity of 189 (seed 17) | The surge also needs 16 requests in the server and four times the usual delay |
| A fixed target of 3 to 5 ms | Goodput of 0.87 to 0.89 for actions of 1 to 3 stages | The floor is 50 ms over the stages, as in the old design |
| Halve the gain for negative errors while flows are protected | No measurable change of the quiet tenants' p99 | Removed |
| Gain 0.4 and 0.7 | 0.4: admitted p99 of 295 and 600 ms at 5 and 10 times. 0.7: 252 and 523 ms, with a goodput of 0.93 instead of 0.97 at 10 times | 0.6 |

In the model, a protected slowdown of 0.9, 0.6 and 0.4 gave quiet tenants 2.7 to 3.1, 2.0 to 2.5 and 1.9 to 2.3 times their p99, and left the
burst 0.31, 0.25 and 0.21 of the capacity. The code uses 0.5.

## Later changes

- **The hold target is four times the usual delay,** with the added part capped at the limit, and at least 6.25 ms.
- **A creeping queue was learned as usual.** Under compaction debt the delay rose slowly, and the usual delay followed it until a fifth of the
  actions timed out. What the meter learns is now bounded, and a delay above the limit for 2 s starts shedding. The price is one short trial
  of refusals when a disk or route becomes more than about 45 ms slower under high load.
- **The limit followed the arithmetic mean of the timeouts.** A trace on separate machines showed a limit of 923 ms while a preload with
  timeouts of a minute ran. It is now the harmonic mean.

## Unseen workloads

Seeds 1 to 40 were used for tuning. Seeds 1001 to 1100 ran at 2df1f52, and 95 of them had ended when the run was stopped after 12 minutes. Of those, 92 recovered
within 2 s, 94 within 30 s, 78 had both a recovery within 2 s and a goodput of 0.9, and 85 broke at most 1% of their actions. Runs of one seed differ, because
goroutines are scheduled in real order: seed 1062 did not recover in this run and recovered at once in the next, and seed 1007 broke 81% and then nothing.

The traces showed two defects. Both were fixed in 6a42feb, which makes these seeds tuning seeds too.

| Broken actions | Seed 1042 | Seed 1061 | Seed 1018 | Seed 1097 | Seed 1094 |
| --- | --- | --- | --- | --- | --- |
| Before | 22%, 27% | 30%, 18% | 8.7%, 9.4% | 6.5% | 3.8% |
| A link's delay is not bounded during an overload | 13% | 1.6% | 8.2% | 10% | |
| Also, the correction is weighted by growth | 0 | 0.5% | | 10% | 8.7% |

- A saturated server sees no more demand than it serves. With 48 tenants in one burst, the pool of light tenants therefore seemed far below its
  allowance, and kept level 0 while the integral rose to 5 for the few tenants that noise had made heavy.
- A link's delay was bounded at twice the limit, so that one slow node would not look like an overload. That also capped the error at 0.9 while the
  real queue was seconds long.

Seeds 2001 to 2100 then ran at 1ad1725; [the benchmarks](benchmark-history.md#overload) have the counts. Seeds 2020, 2040, 2092 and 2100 had not ended after 6 minutes.
Seeds 2082 (67%), 2087 (25%), 2059, 2053, 2081 and 2067 broke more than 1% of their actions, and have not been traced. The overload scenarios ran at the same commit with seeds 201 to 203.

## Separate machines

Three storage nodes of 2 vCPUs, six gateways on two machines and one generator, with TLS, at 2df1f52. The tunnels between the machines used a fifth to
a quarter of each storage machine, and an unloaded action took 136 to 182 ms with either build. Each figure is one run of 10 s.

| Offered actions/s | Served | Broken | 8f21311 served | Its broken |
| --- | --- | --- | --- | --- |
| 400 | 401, 284 | 0, 0 | 390 | 0 |
| 800 | 411 | 241 | | |
| 1,200 | 340, 268 | 0, 0 | 446 | 284 |
| 2,500 | 370 | 649 | | |

The collapse to 21 actions/s did not return. But goodput is lower than that of 8f21311, because a storage node holds its reads at four times their usual 4 ms, although
the user waits 11 ms per stage in the network anyway. The admitted rate also swings between 16 and 958 per second in one run, as it does with 8f21311: an action lasts longer
than the loop's time constant of 200 ms.

## What was left open

[overload-loop.md](overload-loop.md) takes up each item.

1. **The onset.** Detection takes about 80 ms, and at ten times the capacity that admits most of a second of work. It causes nearly all broken actions, and quiet tenants' p99
   of 0.3 to 0.6 s over a burst of 8 s. Only the gateway sees the true arrivals, because the storage node's backlog waits in its sockets. A bound on new actions in
   progress at the gateway, or fair queues on storage nodes, would act without that delay.
2. **Protection costs goodput.** Most workloads that miss the goodput of 0.9 have one bursting tenant, and reach 0.75 to 0.89. Fair queues would remove the need for the strict target.
3. **The targets and time constants should follow an action's whole latency,** which only the gateway or the client knows.
4. **Gateways as the bottleneck** do not share their levels. In seed 1007, two of six never shed, and the others stopped for a second in the middle of the burst.
5. **`TestBurstRecoversUnlessPoolsAreLIFO/SDK` fails about one run in ten,** and the controller is at fault. With gateways as the bottleneck, the goodput of its 4 s burst ranged from
   0.71 to 1.37 in 30 runs, against a bound of 0.9. A 20 s burst gave 1.03 to 1.15 in 28 runs, but an independent review rejected that change as less strict, because it hides the onset.
6. **Constants.** The package has 37 instead of 61. The target was under half.
