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
