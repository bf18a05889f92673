# A scenario for each overload situation

## Problem

Overload control was tuned on `chat`, in which an action is 12 batches from one tenant and writes come late. Trials with ordinary
service code, misbehaving tenants and slow machines made it collapse, but none of them was a benchmark that anyone could repeat.

## Decisions

**One harness.** Every situation is a baseline, one added stream, one disturbance and some bounds, so the burst harness gained those
as YAML keys and no situation has a driver of its own. No situation needed a third stream.

**`service` reuses the generator of `chat`.** It generates the same stages, then distributes their calls over 30 goroutines that make one
call at a time. After a failure no goroutine starts another call, but calls in flight are not cancelled: cancelling would create unknown
outcomes that are not the store's fault. The definition asks for 400 tenants on 240 clients. An SDK instance has one tenant, so the
scenarios use 400 instances.

**A write with an unknown outcome counts as applied** in the broken-action ratio. Otherwise a fleet that times out would look better
than one that refuses.

**Network faults come from a TCP proxy.**

| Option | Result |
| --- | --- |
| `tc netem` in a network namespace | The test machine's kernel has neither `netem` nor `prio` |
| The wrapped network of the `faults` scenario | Its nodes are kvbench itself, so it cannot test another build's servers |
| A proxy before the disturbed node only | Not built: it would miss the connections that the node opens, which carry its Raft messages |
| A proxy before every storage node, which finds each dialer's process in `/proc` | Chosen. It works with any build and needs no privileges |

The proxy's loss is a model, a stall of 200 ms that doubles, with no fast retransmission. It is probably harsher than real loss.

**A wrong guess: the capacity is not the peak.** On six loaded cores the search found 52 actions/s for both `overload-multi-tenant` and
`overload-redis`, limited by the p99 of 100 ms. Five times that was barely an overload: goodput was 4.9 and 4.4 times the capacity, and
8f21311 met those rows' own targets. The Redis and starved-client scenarios, whose target is relative to the peak, now allow 400 ms in the search.
For the others, a `goodput_ratio` well above 1 shows that `--rate` is needed.

## Results on the servers of 8f21311

One run each, seed 1, `--duration 12s`, on 6 cores of a 32-vCPU machine whose load average was 22 to 98, because other work ran on the same
cores. Only large differences mean anything. kvbench, and so the SDK, was newer than 8f21311 in every run (builds from 68be720 to
bcaaedf). The Redis rows use the release's SDK, inside its sidecar. Capacities marked * were searched for; the others were given.

| `overload-` | Capacity | Measured | Target |
| --- | --- | --- | --- |
| `shared-partition` | 100 | Goodput 0.30 of the control; 89% broken | 0.8; 1% |
| `multi-tenant` | 250 | 60% broken; 20% of the failures midway | 1% |
| `many-tenants` | 200 | Refusal p99 109 ms; 5.8% broken; goodput 1.13 | 10 ms; 1%; 0.9 |
| `ignored-hints` | 100 | 5% of the other tenants' actions succeed, at 13,400 refusals/s with a p99 of 449 ms. The generator fell behind | 99.9% |
| `slow-reader` | 100 | 73% succeed | 99.9% |
| `paused-leader` | 200 | p99 5.8 times baseline, all succeed. With the gateway pinned to one core, 98.2% succeed. Both runs refuse for lack of gateway memory | 2 times; 99.9% |
| `starved-node` | 60 | 75% succeed; no election | 99.9% |
| `delayed-node` | 60 | 58% succeed; no election | 99.9% |
| `lossy-node` | 60 | 68% succeed; 12 elections | 99.9% |
| `unreachable-node` | 100 | 12% succeed; the status does not name the node | 99.9%; named |
| `throttled-gateway` | 100 | Concurrency 1.60 times the mean | 1.3 |
| `no-quorum` | 1,000 | 81% of the puts end with an unknown outcome; refusal p99 346 ms | 1%; 10 ms |
| `redis` | 240* | Goodput 0.46 of the peak; refusal p99 238 ms | 0.5 |
| `starved-sidecar` | 486* | Goodput 0.04; 97% time out. The generator fell behind | 0.5; 1% |
| `starved-client` | 777* | Goodput 0.47; 0.22% of the calls hedged; refusal p99 156 ms | 0.5; 0.1%; 10 ms |
| `compaction`, 4 minutes | 200 | Goodput falls to 42 of 130 offered actions/s; stability 0.45; 14% broken | 0.8; 1% |

As a control, `overload-delayed-node` with a delay of 1 µs met every target under the same conditions, so the proxy alone causes no miss.
With servers that evict an unreachable node, `overload-unreachable-node` met every target too: all actions succeeded, and the status named the node.

What these runs do not show:

- `redis` and `starved-client` missed narrowly, within the noise. In `starved-client` the two storage cores were overloaded too.
- `compaction` was given a rate, and one storage core may have been the limit, not compaction. With a searched capacity of 14 actions/s it
  served everything, and missed two targets only because so few actions make the figures noisy.
- In `multi-tenant`, `unreachable-node` and `compaction` over 1% of the actions failed before the situation began, so those runs have no recovery time.

## Changes to the scenarios

| Change | Decision |
| --- | --- |
| The baseline omits its last second | Kept. The burst delayed those actions and raised the p99 that recovery is compared with, so the bound is now lower. A run in which the burst refuses some of them now has a recovery time |
| The generator ends its idle workers | Kept. Arrivals, deadlines and the limit on outstanding actions are unchanged. [Its effect](sidecar-overload.md#the-sdk-underestimated-an-actions-cost) is on the generator's collections |
| `overload-redis-actions` | Kept. It adds a scenario with one more bound |
| `overload-shared-partition` at 10 times the capacity | Reverted. A burst is defined as 5 times, the change followed a miss, and no run showed that it is as strict. Its reason was that 5 times saturates the servers only part of the time |

## Three seeds on 8 vCPUs, before a135611

| `overload-` | Measured | Runs that met every target |
| --- | --- | --- |
| `shared-partition` | Goodput 0.72 to 0.94 of the control, against 0.8; no broken action | 2 of 3 |
| `multi-tenant` | No broken action; one run did not recover | 2 of 3 |
| `many-tenants` | Goodput 1.44 to 1.76; refusal p99 5 to 19 ms, against 10 | **1 of 3** |
| `ignored-hints` | Others' p99 1.4 to 2.5 times | **1 of 3** |
| `slow-reader` | Others' p99 0.9 to 2.4 times | 2 of 3 |
| `paused-leader` | Others' p99 1.2 to 4.0 times | 2 of 3 |
| `starved-node`, `delayed-node`, `lossy-node` | Others' p99 at most 1.4 times | 9 of 9 |
| `unreachable-node` | Others' p99 0.5 to 2.9 times | 2 of 3 |
| `throttled-gateway` | Others' p99 0.9 to just above 2 times | 2 of 3 |
| `no-quorum` | Every refusal has a hint, and no write has an unknown outcome. Three runs side by side did not recover, because p99 rose from about 4 to 9 ms in all at the same moment. Three further seeds passed on an idle machine | 3 of 6 |
| `redis` | No timeout; goodput 0.96 to 3.42, against 0.5; refusal p99 4 to 10 ms, which its verdict ignores; 19 to 38% of the actions broken. One run did not recover within the 20 s that follow the burst | 2 of 3 |
| `redis-actions`, one run | No timeout and no broken action; goodput 1.36; recovery in 0.5 s | 1 of 1 |
| `starved-sidecar` | No timeout; goodput 0.78 to 1.95; refusal p99 14 to 16 ms, which its verdict ignores | 3 of 3 |
| `starved-client`, one of the runs with `--rate 1165` | No timeout; goodput 0.81 to 2.01; recovery within 0.25 s; at most 0.05% of the calls hedged | 3 of 3 |
| `compaction`, with one vCPU per storage node, 2 gateways and `--rate 540` | 280 actions/s sustained, with 15% shed and no broken action; stability 0.800, against 0.8; no recovery within 40 s | **0 of 1** |

## One seed on 32 vCPUs, at 70252bd

Seed 21001, with `--duration 40s`. Steal is the CPU time that the host withheld during a run of about 90 s. The figures in docs/benchmarks.md are from be0bb82, with seeds 23000 to 23002.

| `overload-` | Steal, s | Capacity | Recovery, s | Verdict |
| --- | --- | --- | --- | --- |
| `shared-partition` | 59 | 1,990 | 0.5 | **0.76 of the control**, and invalid; see [client-overload.md](client-overload.md) |
| `multi-tenant` | 1 | 2,914 | 0.25 | Pass |
| `many-tenants` | 2 | 2,914 | 7.25 | Pass; refusal p99 0.6 ms |
| `ignored-hints` | 2 | 2,914 | 6.5 | Pass; others' p99 1.7 times |
| `slow-reader` | 2 | 3,277 | 0 | Pass; 1.7 times |
| `paused-leader` | 0 | 1,000 | 0 | Pass; 1.0 times |
| `starved-node` | 1 | 2,303 | 25.5 | Pass; 1.2 times |
| `delayed-node` | 255 | 1,821 | 7.75 | Pass; 1.1 times |
| `lossy-node` | 388 | 1,619 | **None** | **97.9% success**; see [node-health.md](node-health.md#the-level-of-an-evicted-node) |
| `unreachable-node` | 294 | 1,619 | 10.75 | Pass, but with refusals when the node returned |
| `throttled-gateway` | 39 | 250 | 15.75 | Pass; 1.5 times |
| `no-quorum` | 28 | 1,000 | 1.25 | Pass |
| `redis` | 265 | 500 | 0.25 | Pass; goodput 0.68, 47% broken |
| `starved-sidecar` | 58 | 500 | 14.75 | Pass; goodput 0.80, 21% broken |
| `starved-client` | 415 | 800 | 0.5 | **5% timeouts**, 21% broken |

In the slow recoveries on a quiet host, the storage nodes' CPU use was about 80% in the baseline and 90% afterwards, which fits [the first compaction](burst.md#collections-beside-compactions).
