# Overload in the sidecar and in the SDK's own process

## The problem

Two queues are invisible to the cluster. A process that is short of CPU queues its own goroutines, and it hedged the frames that were late
for that reason. And a sidecar merges the commands of all connections into a few large frames, so the cluster sees a closed loop at a
modest delay, while a pipeline that takes 30 ordered rounds waits 30 times that. When a gateway did refuse a frame, it hit unrelated
connections in the middle of their pipelines.

Both now use `admission.Controller`, the loop of the servers, with another delay.

## The SDK

The delay is the scheduler's, measured as in a gateway. The time from a response to its caller's wake-up would not do: a woken
goroutine runs next, and the queue is in front of the connection's reader.

Only named actions are shed. A batch job with thousands of goroutines has the same delay, and waiting is right for it. A healthy
process reports only the starts of actions, so the other frames take no lock. Reporting nothing would make the backlog of
every pause look like a surge.

A due hedge waits once for twice the scheduler delay, or for the lateness of its own timer, which covers a paused process.

## The sidecar

The commands of one read are admitted or refused together, at the higher of the gateways' level and the sidecar's own. Frames that
carry a later round are marked as in progress, and every frame carries the level and an action ID whose rank that level admits.

### What an action's pipelines share

| Option | Result |
| --- | --- |
| The partition | The keys of `flat`, and of any application without hash tags, share none. Not built |
| A fixed rank per connection | A pool that reuses its latest connection would send everything to one that is refused, since that returns first. Not built |
| **A rank that a connection keeps while it continues within 100 ms, and draws again after a refusal** | Chosen |
| The same, with a margin of one level for a continuing connection | In the model below it added 0.01 to 0.03 to the goodput. One run on a loaded machine had more timeouts. Removed |

With a pool that rotates its connections, and keys without a common partition, nothing connects the pipelines of an action. At five
times the capacity, three independent draws with probability p fill the cluster at 5(p + p² + p³) = 3. That gives p = 0.39 and a goodput of 5p³ = 0.30.
`overload-redis` has such a pool. `overload-redis-pooled` has the kind that redis-py, go-redis and Jedis use by default. Even there
another action often takes the connection between two pipelines, so many actions break.

### The delay

The first version reported the wait for a whole pipeline at its end, divided by 8. Two tests in virtual time failed. 50 connections in
a closed loop on a slow store were refused. And a burst was never refused, because the few pipelines that finished reported too late.
So the wait is projected from every round, and only the share of the connections beyond a floor counts.

A model in virtual time ran the real shedder with 2,048 connections, actions of 3 pipelines and five times the capacity (commit "resp: model a pool in virtual
time, with experiment switches"). Each cell has the goodput over the capacity and the mean latency of a finished action, from one run:

| Limit | Floor | 200/s, 30 rounds | 1,000/s, 30 rounds | The same, rotating pool | 2,000/s, 1 round |
| --- | --- | --- | --- | --- | --- |
| 250 ms, delay divided by 8 | 256 | 0.17, 1,566 ms | 0.02 | 0.27, 1,096 ms | 0.08 |
| 250 ms, delay divided by 8 | 64 | 0.80, 1,355 ms | 0.70, 1,116 ms | 0.27, 969 ms | 0.08 |
| 250 ms | 64 | 0.72, 457 ms | 0.68, 685 ms | 0.26, 226 ms | 0.08 |
| 188 ms | 64 | 0.75, 453 ms | 0.68, 207 ms | 0.27, 208 ms | 0.08 |
| 125 ms | 64 | 0.79, 451 ms | 0.67, 205 ms | 0.27, 194 ms | 0.58, 118 ms |
| **125 ms** | **128** | 0.79, 733 ms | 0.67, 264 ms | 0.28, 257 ms | 0.59, 147 ms |
| 125 ms | 256 | 0.71, 1,268 ms | 0.67, 387 ms | 0.30, 377 ms | 0.60, 211 ms |

At 0.08 the controller never started to shed, and the queue was in the client's pool, where the sidecar cannot see it. That remains so
for any pool that is small enough to keep the wait below the limit. It is the price of never refusing a closed loop of that size.

## On a running cluster

One run each, with the burst shortened to 8 or 10 s. The Redis rows had 32 idle vCPUs, and the SDK's row had 6 cores of a loaded machine.

| Scenario | Peak, actions/s | Goodput at 5 times | Timeouts | Refusal p99 | Broken actions |
| --- | --- | --- | --- | --- | --- |
| `overload-redis-pooled` | 562 | 0.90 | 0 | 10 ms | 40% |
| `overload-redis` | 500 | 0.39, a miss | 0 | 14 ms | 82% |
| `overload-starved-sidecar`, whose pool rotates too | 395 | 0.26, a miss | 0 | 31 ms | 87% |
| `overload-starved-client` | 777 | 0.86 | 0 | 0.1 ms | 0 |

The SDK hedged 0.096%, 0.12% and 0.024% of its calls in three runs, against a bound of 0.1%. In the last, the hedges were logged: their
mean scheduler delay was at most 1 ms, so the loaded cluster had caused them. On a cluster that served only 52 actions/s, 1.6% of the pooled actions timed out, because
128 waiting connections were already too many. `redis-benchmark` got no refusal with 50 or 500 connections, or with pipelines of 16 on 50, 200 and 500.

## The causes of the timeouts

The rest of this page is from a noisy 8-vCPU virtual machine that also held the cluster and the generator.

**The SDK's delay was stale.** The admitted rate swung between 20 and 2,000 actions/s at a capacity of 900. A sample of the scheduler delay waits in the queue that it measures, and the generator's own goroutines waited
for up to 1.1 s. Until the sample finished, the controller saw the previous one. The age of the sample in progress now counts too. Three runs each, with the same control loop:

| `overload-starved-client` | Admitted p99, ms | Timeouts | Hedged calls |
| --- | --- | --- | --- |
| Before | 1,270, 1,180, about 2,000 | 0, 0, 1.8% | 0.096, 0.103, 0.167% |
| After | 602, 522, 651 | 0, 0, 0 | 0.008, 0.001, 0.040% |

**The sidecar's was too low, and its target too high.** Its timeouts all came in the first 2 s of a burst. Under load a pipeline of `flat` takes about 30 rounds, and the projection stopped at 16. It now stops at 64, which was not measured by itself.
The controller also got samples only while more than 128 connections waited, so it learned the usual delay from overloads. And a connection that a pool opens during a burst had no count of rounds to project from.
A step from 120 to 1,100 actions/s, four alternating runs, each a range:

| Variant | Admitted p50, ms | Admitted p99, ms | Refusal p99, ms |
| --- | --- | --- | --- |
| Projection up to 64 rounds | 799 to 860 | 1,516 to 1,860 | 14 to 27 |
| That, and samples while healthy | 508 to 774 | 1,237 to 1,917 | 11 to 23 |
| **Both, and new connections start from the latest count** | 426 to 725 | 991 to 1,647 | 7 to 18 |

Without the healthy samples, the last change made things worse: 194 and 320 timeouts in two of four runs. Smoothing the wait changed nothing. Doubling the limit, in the hope of a steadier level, made 7 to 11% of the actions time out.

## What a rotating pool's pipelines share

The claim above that nothing connects them was wrong. A later step arrives just after a reply, and a new action at any time. So the rank of new input is the fraction of the recent past that followed a reply
more closely. For new actions that is uniform, so the controller and the gateways need no change, and for later steps it is low. When replies are too dense to tell, it is as good as a random rank.

| Rank, at 900 actions/s | Goodput, actions/s | Broken actions |
| --- | --- | --- |
| Random | 82 and 73 | 73 to 94% |
| From the time of the read, assuming Poisson replies | 117 and 133 | 45 to 80% |
| The same, with each reply claimed by one input | 127 and 113 | 47 to 82% |

Those are from 2 to 7 s into two bursts each, with the range of the single seconds. Two corrections mattered far more: the kernel's arrival time replaces the time of the read, and the measured intervals replace the assumption, since the replies of one frame
leave together. They were not measured apart. With `--rate 180`, one run each:

| Scenario | Goodput, random rank | By arrival time | Broken, random rank | By arrival time |
| --- | --- | --- | --- | --- |
| `overload-redis` | 0.22 | 0.95 | 88% | 38% |
| `overload-starved-sidecar` | 0.36 | 1.27 | 84% | 24% |
| `overload-redis-pooled` | 1.43 | 1.48 | 16% | 17% |

An application that works for long between two steps, compared with the interval between replies, gains nothing. Linking steps by a partition that was answered recently would cover some of those. It was not built, because it would always prefer hot keys.

## Refusals on one CPU

On a sidecar with one saturated CPU, the refusal p99 of consecutive quarter seconds alternated between about 5 and 18 ms, which suggested the garbage collector. Its largest headroom went from 80 to 256 MiB. In three alternating runs at 1,500 actions/s,
the refusal p99 went from 23, 21 and 16 ms to 11, 10 and 15. Both processes peaked at the soft limit. The headroom follows the allocation rate, so only a sidecar that allocates over 40 MiB/s uses more memory.

## Three new seeds of each scenario

Each run searched for its own capacity. The targets are a goodput of 0.5, 1% of timeouts and a refusal p99 of 10 ms. No answer was wrong.

| `overload-` | Seed | Steal | Capacity | Goodput | Timeouts | Refusal p99, ms | Broken | Other misses |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `redis` | 1748437564 | 6% | 200 | 2.14 | 0 | **12** | 35% | |
| `redis` | 3643902978 | 2% | 455 | **0.45** | 0 | **11** | 65% | |
| `redis` | 1521296743 | 10% | 320 | 0.58 | 0 | 9 | 54% | No recovery time |
| `starved-sidecar` | 1770261191 | 4% | 200 | 1.95 | 0 | **14** | 27% | |
| `starved-sidecar` | 3200337296 | 0 | 512 | 0.78 | 0 | **16** | 32% | |
| `starved-sidecar` | 1317870237 | 4% | 360 | 0.93 | 0 | **14** | 24% | |
| `starved-client` | 2281538747 | 1% | 1,474 | 0.63 | 0.9% | 0.1 | 7% | Recovery |
| `starved-client` | 1926720098 | 1% | 1,165 | 0.80 | 0.03% | 0.1 | 0.2% | Recovery; 0.15% hedged |
| `starved-client` | 2679417148 | 3% | 1,165 | 0.69 | **1.6%** | 0.2 | 10% | Recovery; 0.54% hedged |

- A goodput near 2 means that the search ended too low. The higher the capacity, the denser the replies and the less the arrival time tells, and in `redis` the generator has one CPU, which lengthens its time between steps.
- A run has no recovery time if over 1% of its baseline fails. In an earlier such run, all of those actions had started in the last 250 ms before the burst, and were refused midway during it.
- `starved-client` passed four of four runs at 920 and 1,000 actions/s, and none of these three. In the first, the admitted rate again swings between 20 and 2,000 actions/s. After the burst, the first and third had no unsuccessful
  action. In the first, p99 then varied from 20 to 170 ms, with the storage nodes at 77 to 97% of their CPUs.
- A trace of the collector in another run, at 1,300 actions/s, shows the likely cause of both. In the process of the generator and the SDK, a collection took 10 to 19 ms before the burst, 100 to 216 ms during it, and 33 to 50 ms until the load
  ended. The generator keeps every worker that a burst has started, with its buffers. That run passed with a goodput of 0.76, and the build before this page's later changes reached 0.57 at the same rate and hedged 0.16%. Ending idle workers was not tried.

## The SDK underestimated an action's cost

A healthy process reported only first requests. In a trace of `overload-starved-client`, a burst began with a cost of 105 calls and 4 stages for actions of 300 calls and 12 stages,
and the level fell to 0 while five times the capacity arrived. The process now reports every stage, which takes the controller's lock for each frame. Its cost is [below](#the-cost-of-the-mutexes).

| | First requests only | Every stage |
| --- | --- | --- |
| Peak scheduler delay in virtual time, 20 and 40 runs | 155 to 168 ms | 62 to 72 ms |
| Admitted p99, one shortened run each at `--rate 1200` on busy cores | 1,646 ms | 1,097 ms |
| Hedged calls in those runs | 0.24% | 0 |

Those runs were too short to show a recovery. The generator now also ends its idle workers, because its collections took 9 to 15 ms before a burst and 78 to 93 ms after it.
One run each of `overload-starved-client` with seed 14 and `--rate 1165` shows that change alone, on 8 vCPUs of a busy machine:

| Generator | Marking before, during and after the burst, ms | Goodput | Admitted p99, ms | Recovery |
| --- | --- | --- | --- | --- |
| Keeps every worker | 8 to 16, 105 to 205, 29 to 56 | 0.65 | 1,278 | 0.25 s |
| Ends idle workers | 8 to 19, 40 to 69, 9 to 23 | 0.81 | 561 | 0.25 s |

The old generator recovered too, from a baseline p99 of 109 ms that hides a collection. So the slow collections are confirmed and gone, but the missed recovery itself was not reproduced.
With a searched capacity, seed 13 found 921 actions/s and recovered in 0.25 s. Seed 11 shared its CPUs with another cluster, found 360 and passed, but there the servers refused, not the SDK.
On 8 vCPUs the storage nodes use 80 to 97% of their CPUs at the baseline, so they are not far from saturation as the scenario intends.

## The cost of the mutexes

Every frame takes the controller's mutex and that of `actionCounter`. `BenchmarkConcurrentFrames` sends frames of one call from 512 goroutines to a gateway in the same process. On 8 vCPUs, in four alternating runs:

| Variant | µs per frame |
| --- | --- |
| First requests only | 4.7 to 6.1 |
| Every stage | 5.0 to 5.8 |
| Every stage, and no frame reads `actionCounter` | 5.3 to 6.2 |

The differences are within the noise. In a profile, `RecordWork` had 0.7% of the CPU time and 15% of the wait for mutexes, as much as the balancer, and the transport had 34%. `actionCounter` had 1.2% of the CPU time.
A frame already takes the mutexes of the balancer, the registry and the channel, so both stay. More than 8 CPUs were not measured.

## A refusal for storage needs no second gateway

Every gateway applies the storage nodes' level, so the SDK now applies it after one answer, from `Load.storage_shed_level`. A gateway that omits the field gets the old rule. The gain was not measured by itself.

## Recovery of `overload-redis`

Each run searched for its own capacity, on 8 vCPUs of a busy machine. No action timed out and no answer was wrong.

| `overload-` | Seed | Capacity | Goodput | Refusal p99, ms | Broken | Baseline p99, ms | Recovery |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `redis`, sharing its CPUs with another cluster | 12 | 88 | 3.42 | 5 | 19% | 230 | 0.25 s |
| `redis` | 15 | 200 | 1.35 | 4 | 29% | 190 | **None** |
| `redis` | 17 | 285 | 0.96 | 10 | 38% | 301 | 0 s |
| `redis-actions` | 16 | 125 | 1.36 | 4 | 0 | 184 | 0.5 s |

With seed 15, p99 was back at 120 to 210 ms about a second after the burst, and stayed there for 5 s. It then rose to 350 ms twice, while the storage nodes' CPU use did not rise. So no backlog of the burst remained,
but the cause of the rise was not found. The run ends 20 s after the burst and needs 10 healthy seconds, so it cannot show a recovery between 10 and 30 s.

Two later runs had the same rate and no burst. Their baseline p99 was 463 and 369 ms, with 6% and 1% of steal time, against 190 ms in the run that missed. The highest p99 of 0.75 s ranged from 204 to 582 ms in one
and from 129 to 399 ms in the other, though both passed. So the rise to 350 ms is within what this machine shows without a burst.

## The thresholds

The sidecar's own limit applies only while more than 128 pipelines wait for the cluster. It is reached when those beyond add
1/16 of `--timeout`, which is 125 ms by default, to the wait for a reply. So `redis-benchmark` at full speed gets no refusal, unless the cluster itself sheds or you
give it hundreds of connections with long pipelines. For named actions it also applies from 8 waiting pipelines on, to the part of their wait beyond an eighth of `--timeout`.

The sidecar also limits the operations that wait for the cluster, at first to 131,072. The limit halves, down to 4,096, while round trips take over a quarter of `--timeout`, and grows while they take
under an eighth. At the limit, a new pipeline is refused unless it is shorter than half of an equal share.

While new commands keep arriving on a shared connection, one that has waited for 3/4 of `--timeout` gets `OVERLOADED`, with all behind it. A bulk load is exempt:
a pipeline that arrives within half that time, gets 16 MiB ahead, or comes on a connection that has only sent blocks of 4 KiB or more, as from a program that feeds `redis-cli --pipe`.
So are redis-py, go-redis and any connection with a declared [client timeout](../docs/redis.md#client-timeouts), including none.
A loader that flushes each command, such as `python -u`, looks like a shared connection, so start it with `KVGATE.CLIENTTIMEOUT 0`.

## Exact rules that the manual leaves out

Unlike Redis, kvgate [refuses work under overload](../docs/overload.md). The sidecar answers `OVERLOADED` at once when the gateways are shedding, or when its own clients wait too long.
The latter takes more than 128 waiting pipelines that add 1/16 of `--timeout` to the wait, or 8 for named actions that wait over an eighth of it.

- A pipeline is admitted or refused as a whole, in parts of 10,000 commands.
- A connection that sends its next command within 100 ms of a reply stays admitted for up to 10 s, unless the overload deepens. So keep the
  commands of one user action in one pipeline or on one connection, or [name the action](../docs/redis.md#actions).
- While it sheds, the sidecar can delay replies by up to 67 ms, to recognize the next steps of admitted actions on other connections.
- On a shared connection, a command that has waited for 3/4 of `--timeout` is refused, with all behind it. Bulk loads, redis-py and go-redis are exempt.
  Start a loader that flushes each command with `KVGATE.CLIENTTIMEOUT 0`, which exempts it too.

The sidecar cannot see commands that wait for a connection in your client's pool, so give that wait a timeout.

A sidecar remembers the last 16,384 admitted actions. A slow command of one action also delays, on a busy sidecar, other actions of priority 0. Commands outside an action, and those of several steps
such as `HSCAN` or an `MGET` across partitions, wait for all earlier commands and delay all later ones.
