# Where the time goes

`scripts/time_shares.py bin 50 3500 6700` runs `chat` on 3 storage nodes and 4 gateways. It compares the kernel's counters and the servers'
histograms over 13 s. The machine has 32 vCPUs (AMD EPYC) and also runs the generator.

This is the target's load on one machine, not the target's fleet. A run of 120 storage nodes and 600 gateways costs about 500 core-hours,
which we can spend once, after the redesigns. [Scaling](scaling.md) has the only such run so far.

## beb1449a

Three runs. A cell has the run with the least steal time, and then the other two where they differ by more than a tenth. The host withheld
0.3, 1.8 and 3.7 cores at 3,500 actions/s, and 0.1, 0.2 and 2.5 at 6,700. Percentiles of requests are upper bounds of buckets.

| | 50 actions/s | 3,500 actions/s | 6,700 actions/s, the target |
| --- | --- | --- | --- |
| Calls served per second | 14,300 | 1.05M | 0.86M (1.54M, 1.32M). The generator fell behind, so all three runs are invalid |
| The limit | p50 of 5.1 ms | | 2.7M to 3.5M calls/s |
| Action p50, ms | 11.4 (12.4, 14.0) | 35 (49, 104) | Over half failed (836, 766) |
| Action p99, ms | 16 (17, 23) | 62 (83, 261) | 56% unsuccessful (24%, 34%) |
| One stage at the gateway: half, 90%, 99% done within, ms | 1, 2, 4 | 2, 8, 16 | 128, 256, 512 (64, 128, 256) |
| One request at a storage node, ms | 0.25, 2, 2 | 0.5, 4, 8 | 8, 64, 128 (4, 32, 64) |
| One log sync, ms | 0.5, 1, 1 | 0.5, 2, 4 | 0.5, 2, 8 |
| Cores computing: storage, gateways, generator | 0.3, 0.1, 0.1 | 9.6, 3.3, 3.6 | 11.1, 5.6, 5.0 |
| Cores in the kernel, for sockets, files and scheduling | 0.3, 0.1, 0.0 | 3.5, 2.2, 1.6 | 2.4, 1.4, 1.4 |
| Threads that wait for a core | 0.4, 0.2, 0.0 | 5.6, 4.0, 4.6 | 10.7, 7.9, 12.0 |
| Cores that wait for the disk; idle cores | 0.0; 30.9 | 1.0; 6.4 | 0.5; 4.2 |
| Least and most busy storage node, cores | 0.2, 0.2 | 4.3, 4.4 | 4.5, 4.5 |

**The limit** is that of a skeleton with the same messages, fsyncs and a fixed 12 µs per write and replica, but no codec, admission, Raft library or
Pebble, on one event loop per thread. It was measured earlier on the same kind of machine, with 200 and 600 actions outstanding.

**Why the last ones were last.** No node is slower or has more work than another. An action waits for 12 stages, so the slowest tenth of the
stages decides its latency.

- Unloaded, the time goes to hand-offs. The three log syncs take 1.1 ms of 11.4, and the gateways hold an action for 8.9 ms, twice as long as storage does.
- At half of the target, 14 threads wait for a core while 6 cores idle. Work arrives in lumps, and a stage's 90th percentile is four times its median.
- At the target the machine is busy, and storage takes half of it. Each process needs less to do per call.

## After the fair queue, background slices and commit notices

Commit 4f3d2d0d alternated with beb1449a, three runs each, in this order in every cell. The steal time differs so much between the runs that
they show neither a gain nor a loss of throughput. Four of the six runs at 6,700 actions/s are invalid, because the generator fell behind.

| | 4f3d2d0d | beb1449a |
| --- | --- | --- |
| **3,500 actions/s:** cores that the host withheld | 0.0, 2.2, 0.0 | 3.8, 0.3, 0.3 |
| Action p50, ms | 30, 56, 30 | 82, 37, 39 |
| Action p99, ms | 51, 195, 62 | 200, 90, 172 |
| One stage at the gateway in the run with the least steal: half, 90%, 99% done within, ms | 2, 8, 8 | 2, 8, 16 |
| Storage cores computing; in the kernel | 9.6, 9.2, 9.7; 3.5, 2.8, 3.5 | 9.1, 9.8, 9.7; 2.6, 3.4, 3.3 |
| Storage threads that wait for a core | 5.0, 5.8, 5.1 | 6.6, 5.8, 6.1 |
| **6,700 actions/s:** cores that the host withheld | 0.0, 0.3, 0.0 | 2.5, 1.0, 0.1 |
| Million calls served per second | 1.61, 1.39, 1.65 | 1.36, 1.42, 1.51 |
| Cores of storage; gateways; the generator | 13.9 to 14.3; 6.4 to 6.7; 6.2 to 6.4 | 12.6 to 14.0; 6.1 to 6.7; 6.2 to 6.3 |

**What stands in the way.** At the target the machine is still busy: 27 cores serve 1.6M calls/s, which is 1.7 to 2.2 times the skeleton's cost. The shares of the
roles have not moved, since none of these changes gives a call less to do. The gateway cache, fewer hand-offs and fewer allocations would.

## After the gateway cache and the work on hand-offs

Commit dcdc8805, with undeclared `chat`. Its storage nodes aimed for a collection every 20 s, which [was reverted](gc-headroom.md) to 2 s afterwards, so today's p99 may be higher.
Each rate ran once, and the host withheld no core during any of them. No run had a wrong answer.

| | 50 actions/s | 3,500 actions/s | 6,700 actions/s, the target |
| --- | --- | --- | --- |
| Calls served per second | 15,500 | 1.05M | 1.62M. The generator fell behind, so the run is invalid |
| The limit | p50 of 5.1 ms | | 2.7M to 3.5M calls/s |
| Action p50, ms | 14.5 | 31 | 778 |
| Action p99, ms | 20 | 52 | 19% unsuccessful |
| One stage at the gateway: half, 90%, 99% done within, ms | 1, 2, 4 | 2, 8, 8 | 64, 128, 256 |
| One request at a storage node, ms | 0.25, 2, 2 | 0.5, 4, 8 | 4, 16, 64 |
| One log sync, ms | 0.5, 1, 1 | 0.5, 2, 2 | 1, 2, 8 |
| Cores computing: storage, gateways, generator | 0.6, 0.1, 0.1 | 10.4, 3.2, 3.4 | 12.0, 4.6, 5.2 |
| Cores in the kernel, for sockets, files and scheduling | 0.4, 0.1, 0.1 | 3.7, 2.1, 1.6 | 2.5, 1.4, 1.3 |
| Threads that wait for a core | 0.6, 0.3, 0.1 | 5.9, 4.6, 4.9 | 10.1, 8.5, 12.3 |
| Cores that wait for the disk; idle cores | 0.0; 30.5 | 0.9; 5.9 | 0.6; 4.1 |
| Least and most busy storage node, cores | 0.3, 0.3 | 4.5, 4.9 | 4.7, 4.9 |

The same commit alternated with beb1449a in short runs, each with its own `kvbench`. A cell has the three rounds in order.

| | dcdc8805 | beb1449a |
| --- | --- | --- |
| Unloaded p50, ms (6 s) | 13.3, 12.5, 12.4 | 13.4, 15.1, 11.6 |
| 300 actions outstanding (9 s): million calls/s | 0.95, 1.31, 1.41 | 1.01, 1.19, 1.33 |
| Cores that the host withheld meanwhile | 4.2, 0.8, 0.1 | 3.4, 1.7, 0.3 |
| 920 actions/s on the layout of `burst` (13 s): p50, ms | 20.1, 14.9, 15.0 | 21.0, 20.2, 17.4 |
| Its p99, ms | 38.7, 32.5, 30.3 | 47.1, 40.2, 38.7 |

So p99 at the moderate load is about a fifth lower in every round, and the other two figures are within their noise.

**Why the last ones were last** has not changed: no node is slower than another, and the slowest tenth of the stages decides an action's latency.

**What stands in the way.** The machine still serves 1.6M calls/s on 27 cores, at 1.7 to 2.2 times the skeleton's cost. Storage computes about 8% more than in the earlier runs under load,
and twice as much unloaded; that was not profiled, and the machines differ. The remaining cost has no large part: [hand-offs.md](hand-offs.md) finds that removing a hand-off gains nothing,
and that no function outside the kernel has more than 3%. Only fewer frames or fewer writes per action would reach the targets.

## After the work on the storage nodes' cost

The build had the changes in [storage-cost.md](storage-cost.md) and an uncompressed level 0, which was reverted afterwards. Each column is one run.
**The host withheld up to 3 cores in these runs, and up to 10 in those below, so they show neither a gain nor a loss of throughput.** No run had a wrong answer.

| | `chat`, 50 actions/s | `chat`, 3,500 | `chat-declared`, 3,500 | `chat`, 6,700, the target | `chat-declared`, 10,000, the target |
| --- | --- | --- | --- | --- | --- |
| Cores that the host withheld | 0.0 | 3.0 | 2.6 | 3.0 | 1.0 |
| Calls served per second | 15,200 | 1.04M | 1.05M | 1.37M. The run is invalid | 1.68M |
| The limit | p50 of 5.1 ms | | | 2.7M to 3.5M calls/s | Not measured |
| Action p50, ms | 11.3 | 51 | 49 | 844 | 676 |
| Action p99, ms | 17 | 180 | 78 | 32% unsuccessful | 44% unsuccessful |
| One stage at the gateway: half, 90%, 99% done within, ms | 0.5, 2, 4 | 4, 16, 32 | 4, 8, 16 | 64, 128, 128 | 64, 64, 128 |
| One request at a storage node, ms | 0.25, 2, 2 | 0.5, 8, 16 | 0.5, 8, 16 | 4, 32, 64 | 2, 16, 32 |
| One log sync, ms | 0.5, 1, 1 | 1, 4, 8 | 2, 4, 8 | 2, 8, 16 | 2, 4, 8 |
| Cores computing: storage, gateways, generator | 0.3, 0.1, 0.1 | 8.1, 3.3, 3.6 | 7.6, 3.6, 3.8 | 9.0, 4.4, 4.9 | 9.8, 4.9, 5.9 |
| Cores in the kernel, for sockets, files and scheduling | 0.3, 0.1, 0.1 | 3.2, 2.1, 1.6 | 3.0, 2.1, 1.7 | 3.1, 1.4, 1.3 | 2.4, 1.5, 1.4 |
| Threads that wait for a core | 0.5, 0.2, 0.1 | 5.7, 4.1, 5.4 | 4.8, 3.3, 4.5 | 11.2, 8.2, 11.4 | 11.1, 8.0, 11.9 |
| Cores that wait for the disk; idle cores | 0.0; 30.9 | 1.0; 7.2 | 1.0; 7.8 | 0.8; 5.2 | 0.8; 4.7 |
| Least and most busy storage node, cores | 0.2, 0.2 | 3.7, 3.8 | 3.5, 3.6 | 3.9, 4.1 | 4.0, 4.1 |

The same build alternated with beb1449a, each with its own `kvbench`. A cell has the three rounds in order.

| | This build | beb1449a |
| --- | --- | --- |
| Unloaded p50, ms (5 s) | 12.7, 15.4, 12.2 | 18.2, 16.2, 13.4 |
| 400 actions outstanding (10 s): million calls/s | 0.77, 1.36, 1.31 | 0.98, 1.21, 1.47 |
| Cores that the host withheld meanwhile | 9.3, 2.0, 2.3 | 5.1, 0.3, 0.1 |
| Storage CPU time per action, µs | 3,570; 2,629; 2,792 | 3,259; 3,143; 2,780 |
| The same, over that of the gateways and the generator | 1.06, 1.02, 1.05 | 1.05, 1.13, 1.15 |
| Objects that storage allocates per action | 908, 755, 786 | 1,053; 1,138; 1,106 |

**Why the last ones were last** has not changed: the nodes are equally busy, and the slowest tenth of the stages decides an action's latency.

**What stands in the way.** Both capacity targets and the unloaded one are missed. At 2M calls/s the 27 cores that the kernel keeps busy have 4.0 ms for an action, and it takes about 5.4: 2.9 in storage with level 0 compressed, 1.2 in the gateways
and 1.3 in the generator. Storage is at 2.5 times its estimated floor, [evenly over its subsystems](storage-cost.md#by-subsystem). The declarations save little on three nodes, where a stage asks at most three anyway.
Their 3M calls/s would leave 2.7 ms, which the gateways and the generator nearly take by themselves.

## 6f19b6b1 against beb1449a

[Benchmarks](benchmark-history.md#throughput-and-latency) has all three rounds. In the third the host withheld 3 to 11 cores from 6f19b6b1, and in the first up to 0.6 from either version.
This table has the second, in which it withheld at most 0.05. It is one pair of runs, and nothing was profiled.

| | 6f19b6b1, `chat` | beb1449a, `chat` | 6f19b6b1, `chat-declared` |
| --- | --- | --- | --- |
| Saturated, 3 storage nodes: million calls/s | 1.33 | 1.32 | 1.44 |
| Its CPU per call in the servers; in the generator, µs | 14.7; 4.4 | 14.0; 4.6 | 13.3; 4.3 |
| Saturated, 24 storage nodes: million calls/s | 0.89 | 0.87 | 1.23 |
| Its CPU per call in the servers; in the generator, µs | 25.6; 4.4 | 25.6; 4.7 | 17.3; 4.3 |
| Unloaded: action p50, ms; server CPU per call, µs | 11.4; 66 | 11.5; 59 | Not measured |
| 1,000 actions/s: action p50; p99, ms | 14.3; 20.6 | 15.0; 22.4 | Not measured |

- The work on the cost per call does not show in undeclared `chat`: the servers spend as much as before, at 2.3 times the floor on 3 nodes. Unloaded they spent more in every round: 66, 66 and 102 µs against 63, 59 and 53.
- The declarations remove a third of the servers' cost on 24 nodes and a tenth on 3, with cache hit ratios of 0.91 and 0.98.
- `burst` did gain. [In three rounds with little steal time](benchmark-history.md#bursts-against-beb1449a), f1a6f77b had 8 to 27% more goodput and a baseline p99 that was 8 to 43% lower.
  Its refusal p99 rose from 0.45 to 0.8 ms. These runs do not say which change caused either.

[request-path-cost.md](request-path-cost.md) has a later profile for each missed target, and the cause of the higher unloaded cost.

## The whole fleet

This is the main job at full size: [commit a454da0f](fleet-run.md#second-run-commit-a454da0f) at 2.01M calls/s for 30 s, on 120 storage machines, 100 with six gateways each and 36 generators, all of 4 cores. It is one run.

| | Measured | The limit | How the limit is counted |
| --- | --- | --- | --- |
| An action, p50 | 132 ms | 57 ms | 12 stages of two round trips of 2 ms, and for three of them one more and a sync of 0.9 ms |
| Cores of the server processes | 138, and 66 on 33 storage nodes | 29 | The skeleton's 14.5 µs per call on 24 nodes, without TLS and over loopback |
| Capacity | 2.5M calls/s | About 4.8M | The mean server machine is 37% busy and loses 11% to its host. This assumes that its cost per call stays the same |

| Phase | Half had finished | 90% | 99% | The last |
| --- | --- | --- | --- | --- |
| Connecting and preloading, per generator | 15.5 s | 15.9 s | | 16.0 s |
| An action | 131 ms | 239 ms | 438 ms | 2,753 ms |
| A stage at its gateway, mean 10.9 ms | 8 ms | 32 ms | 128 ms | |
| Its wait for the gateway, mean 0.3 ms | 0.2 ms | 1 ms | 5 ms | |
| A request at a storage node, mean 3.5 ms | 0.5 ms | 8 ms | 64 ms | |
| A sync of the Raft log, mean 0.9 ms | 1 ms | 2 ms | 8 ms | |
| An admitted action during the burst | 322 ms | 934 ms | 1,753 ms | 4,112 ms |

The servers' percentiles are upper bounds of buckets, and those of the gateways are from one on each machine.

| Share of a machine's time, mean | Computing | Sending: the process in the kernel | Sending: the tunnel and the rest of the kernel | On disk | Withheld by the host (worst) | Waiting for work |
| --- | --- | --- | --- | --- | --- | --- |
| Storage | 9% | 6% | 22% | 4% | 9% (63%) | 51% |
| Gateways | 11% | 6% | 19% | 0 | 14% (67%) | 52% |
| Generators | 12% | 5% | 17% | 0 | 5% (46%) | 62% |

**Why the last ones were last.** They met a slower machine, or the one with more work.

- The five most starved storage machines lost 45 to 63% of their time, and had been evicted or were about to be. A stage took 20 to 92 ms on the most starved gateways, which got a sixth to a half of the mean load.
- The most starved generator had a p50 of 268 ms. The 31 that lost under a tenth had a p50 of 127 ms and a p99 of 389.
- The leader of the hottest key had 5,500 requests a second against a mean of 1,080, and took 21 ms for each. It also limits the capacity.

**What stands in the way.** Sending costs two to three times as much as computing, and most of it is this network's tunnel. Only fewer frames would lower it, and 600 gateways batch almost none.
The capacity is within twice its limit, and [the hottest key](fleet-run.md#what-stands-in-the-way) holds it there. The p50 is at 2.3 times its limit.
