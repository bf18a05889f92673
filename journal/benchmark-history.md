# Benchmark history

The raw runs behind [Benchmarks](../docs/benchmarks.md), with their commits, newest first.

## v0.5.0 against v0.4.0

The runs of a table alternated on an otherwise idle machine with 32 vCPUs, unless it names fewer cores. Each version had its own kvbench. A cell has the rounds in order, and no run had a wrong answer.

### Bursts at 4256aaca

[The manual](../docs/benchmarks.md#bursts) has these runs of `burst --rate 1534`, with the seeds 990501 to 990503. Steal time was 1.0, 1.1 and 1.2 s for v0.5.0, and 3.1, 1.0 and 1.4 s for v0.4.0. No run had an election or a failed action.
**The third run of v0.5.0 missed the recovery bound on a quiet host.** Its p99 from 30 to 60 s after the burst was 1.17 times the baseline, so the windows above the bound of 40 ms were few. Its timeline was not kept, and their cause is unknown.

### Slow nodes and rebuilds at 4256aaca

The slow-node scenarios ran with `--rate 1500 --duration 2s`, so without the recovery check, and not on v0.4.0. Every action succeeded. p99 over the baseline was 1.31 and 1.16 for `starved-node`, 1.49 for `delayed-node`,
1.22 for `lossy-node`, 1.69 for `unreachable-node` and 1.10 for `throttled-gateway`, which has a fixed rate. Steal time was 0.1 to 3.4 s.

[Scaling](../docs/scaling.md#with-cpus-of-their-own) has the three alternating pairs of `rebuild --users 18000 --rate 500 --duration 6s`, all driven by v0.5.0's kvbench, with under 1 s of steal time each.
The third idle rebuild of v0.5.0 sent 3.1 GB where the others sent 2.3, so its 572 MB/s overstate it: that is 427 MB/s of 2.3 GB. The cause is unknown. An earlier build had given 560, 439 and 418 MB/s idle, and 241, 226 and 228 under load, on another machine.

### Throughput and latency at cbd28542

The commands are those of [the manual](../docs/benchmarks.md#throughput-and-latency), with the seeds 990401 to 990403. **The host withheld CPU time in most runs.** Only the third pair on 3 nodes had under 1 s on both sides.

| Saturated | Thousand calls/s | Server µs per call | Client µs per call | Steal time in 14 to 19 s |
| --- | --- | --- | --- | --- |
| v0.4.0, `chat`, 3 nodes | 888; 727; 1,227 | 18.0; 18.8; 15.4 | 5.4; 5.6; 4.7 | 47; 99; 0.6 |
| `chat` | 980; 863; 1,299 | 17.3; 17.3; 14.9 | 4.8; 5.0; 4.4 | 41; 71; 0.3 |
| `chat-declared` | 1,171; 1,039; 1,231 | 14.6; 15.4; 13.8 | 4.6; 4.9; 4.5 | 27; 46; 20 |
| v0.4.0, `chat`, 24 nodes | 615; 739; 795 | 32.9; 29.2; 27.4 | 5.1; 4.9; 4.8 | 37; 12; 4.1 |
| `chat` | 703; 813; 739 | 29.7; 27.4; 28.8 | 4.7; 4.6; 4.8 | 36; 2.2; 16 |
| `chat-declared` | 875; 1,114; 1,010 | 20.4; 18.5; 19.0 | 4.9; 4.7; 4.8 | 117; 11; 33 |

| `chat` at a fixed rate | Action p50, ms | Action p99, ms | Steal time, s |
| --- | --- | --- | --- |
| v0.4.0, 50 actions/s for 5 s | 14.8; 12.2; 13.3 | 23; 17; 20 | 7.0; 0.2; 6.3 |
| v0.5.0 | 14.3; 14.5; 13.2 | 19; 19; 16 | 2.4; 3.6; 3.2 |
| v0.4.0, 3,500 actions/s for 15 s | 379, in an invalid run; 97; 36 | 705; 319; 61 | 130; 89; 6.5 |
| v0.5.0 | 147; 36; 27 | 295; 55; 41 | 134; 17; 0.2 |

**The capacity searches failed.** That of v0.4.0 found 2,364 actions/s during 477 s of steal time. Those of `chat` and `chat-declared` on v0.5.0 were stopped after 260 s, while they confirmed about 2,400 and 2,300 actions/s at a p99 of 22 to 45 ms.
The first had 671 s of steal time. The second had only 22 s, and its trials were not kept, so why it went so low is unknown. Fixed rates were then held for 60 s, once each, and every action succeeded:

| | Actions/s | Action p50; p99, ms | Worst second's p99, ms | Server µs per call | Steal time, s |
| --- | --- | --- | --- | --- | --- |
| `chat-declared` | 4,500 | 39; 80 | 242 | 14.4 | 3.4 |
| v0.4.0, `chat` | 4,200 | 49; 98 | 138 | 15.8 | 0.8 |
| `chat` | 4,200 | 37; 63 | 85 | 15.6 | 0.6 |

### `service`, one partition and the backends at f1a3b004

The saturated runs had the seeds 990201 to 990203, and `service` had its scenario's 12 gateways and 400 clients. For the last two rows, v0.4.0's kvbench was changed to keep a user's settings, sessions and messages in one partition,
which an application could already choose. That gains 13 to 17% on 24 nodes, about half of what the two declarations gain.

| Saturated | Thousand calls/s | Server µs per call | Client µs per call | Steal time in 14 to 17 s |
| --- | --- | --- | --- | --- |
| v0.4.0, `service`, 24 nodes | 465; 477; 469 | 42.9; 40.7; 40.3 | 14.7; 14.8; 14.5 | 2.3; 12; 19 |
| `service` | 472; 524; 511 | 41.7; 38.6; 38.9 | 14.1; 13.0; 13.2 | 8.7; 2.7; 9.4 |
| `service-declared`, with 91 to 92% hits | 622; 677; 629 | 30.1; 27.8; 29.8 | 13.2; 12.3; 13.2 | 2.0; 0.5; 3.6 |
| v0.4.0, `chat`, 24 nodes | 770; 759; 805 | 28.4; 29.0; 27.5 | 4.9; 5.0; 4.8 | 1.2; 3.2; 0.5 |
| The same in one partition | 903; 856; 938 | 23.3; 24.4; 22.6 | 4.9; 5.2; 4.9 | 1.7; 8.3; 1.4 |
| That on 3 nodes | 1,300; 1,138; 1,300 | 14.3; 15.6; 14.1 | 4.9; 5.3; 4.8 | 0.7; 11; 7.3 |

Each version's servers, packages and example backends ran under v0.5.0's `test/chat`, with phases of 3 s. No action was broken, and steal time was at most 0.1 s.
At the low rate, v0.5.0's median action is slower in every pair, by 0.4 to 4.7 ms, and its storage nodes take 4 to 13% more CPU time. That was not profiled.

| | p50 at 150 actions/s, ms | p99, ms | Storage CPU per action, ms | Goodput at 2,000 actions/s |
| --- | --- | --- | --- | --- |
| Python, v0.4.0 | 19.4; 22.0; 20.9 | 35; 42; 31 | 3.4; 3.7; 3.4 | 622; 578; 529 |
| Python, v0.5.0 | 24.1; 22.4; 22.7 | 52; 37; 40 | 3.8; 3.8; 3.8 | 701; 677; 697 |
| Node, v0.4.0 | 22.5; 22.7; 21.0 | 44; 43; 37 | 3.7; 3.7; 3.5 | 482; 641; 563 |
| Node, v0.5.0 | 25.1; 26.2; 24.7 | 50; 48; 45 | 4.0; 4.1; 4.0 | 556; 618; 849 |

### Peers at 45ffa946

`peers-short` with `--rate 7000`, the seeds 990101 to 990103, a growth factor of 1.2, a precision of 6% and 12 Valkey shards, which were the fastest in [an earlier search](peers.md#capacity-on-32-vcpus).
Each rate held for only 5 s. v0.4.0 ran the same search without the peers, just before.

| Store | Actions/s | Server µs per call | Steal time, s |
| --- | --- | --- | --- |
| v0.4.0 | 4,451; 6,688; 6,688 | 12.3; 9.2; 9.0 | 38; 0.5; 0.4 |
| v0.5.0 | 4,645; 7,668; 7,223 | 11.2; 8.7; 9.4 | 48; 1.2; 0.7, with the peers' searches |
| etcd 3.7.4 | 803; 963; 803 | 36; 32; 36 | |
| `valkey_best` | 2,995; 4,051; 3,698 | 7.7; 6.2; 7.6 | |

Every trial of v0.4.0 at 7,000 actions/s was invalid, so its generator may have set its limit. That generator took 2.7 µs per call, and the new one 2.3.

### Frames and idle memory

These ran once each on 2 cores, with one gateway, 400 users and 40 actions/s for 15 s. The declared workloads had 110 s of warm-up. v0.4.0 has no counter of frames,
and an instrumented build of it had counted 132 for `chat` and 267 for `service` on 3 nodes, and 266 and 489 on 48.

| Workload | Frames per action, 3 nodes | 24 nodes | Cache hit ratio | The same frames with 4 gateways, 3 s of warm-up and 20 actions/s | Its hit ratio |
| --- | --- | --- | --- | --- | --- |
| `chat` | 122 | 225 | | 120; 222 | |
| `chat-declared` | 85 | 85 | 0.99 | 93; 126 | 0.57; 0.53 |
| `service` | 180 | 314 | | 182; 306 | |
| `service-declared` | 156 | 153 | 0.99 | 151; 182 | 0.84; 0.85 |

`chat-declared` on 24 nodes first took 92 frames with a hit ratio of 0.90, which was [a bug](bugs/idle-groups-lose-their-pairs.md). Only the cell with 85 was measured after its fix.

Three gateways of `kvgate dev`, 25 s after their start, had 29.1 to 29.4 MiB resident with 3 storage nodes, and 30.2 to 30.7 with 24. Those of v0.4.0 had 27.3 to 27.7 and 28.2 to 28.7.
Only 4.4 to 5.7 MiB of that is anonymous memory, so the growth is in the executable's pages.

### Each feature through each interface

A program drove `kvgate dev` with 2 gateways through the Go SDK, net/http, go-redis and the CLI, and checked the number of rows in each answer. All processes shared 2 cores, so the times include the client's decoding.
A cell has the median of three runs in ms. Each run repeated an operation 3 to 21 times and took its median, but purged only once. The CLI needs about 10 ms to start.

| Operation | SDK | HTTP | Redis | CLI |
| --- | --- | --- | --- | --- |
| Put of 16 B | 0.9 | 1.1 | 1.3 | 13 |
| The same in a cached prefix | 2.0 | 2.3 | 2.4 | 12 |
| Get of 16 B | 0.3 | 0.4 | 0.4 | 13 |
| The same in a cached prefix | 0.3 | 0.4 | 0.4 | 10 |
| Put of 4 MiB | 64 | 58 | 132 | 95 |
| Get of 4 MiB | 13 | 13 | 21 | 54 |
| Append of 16 B; of 4 MiB | 1.0; 78 | 1.2; 56 | | 11; 100 |
| 1,000 appends to one prefix; 10,000 | 8.7; 136 | 15; 154 | | |
| Puts to 1,000 partitions; to 10,000 | 5.1; 54 | 5.9; 50 | 28; 445 | |
| The same in a cached prefix | 11; 40 | 9.8; 51 | 23; 500 | |
| Gets from 1,000 partitions; from 10,000 | 2.2; 27 | 3.3; 15 | 4.1; 57 | |
| An atomic batch with 1 check; with 999 | 1.1; 2.7 | 1.0; 3.2 | | |
| Scan of 100 rows; 20,000; 200,000 | 0.7; 18; 208 | 0.9; 50; 618 | 0.8; 33; 347 | 13; 74; 688 |
| Listing 100 of 20,000 partitions; 200,000 of 240,000 | 32; 389 | 26; 443 | 57; 853 | 36; 430 |
| A partition's feed with 100 mutations; 20,000; 200,000 | 0.5; 31; 325 | 1.1; 79; 878 | 1.0; 67; 691 | 14; 99; 1,080 |
| A namespace's feed with 200; 40,000; 400,000 | 1.5; 69; 715 | 2.1; 152; 2,109 | | 13; 209; 1,759 |
| The feed of an unchanged partition, past those 400,000 | 0.8 | 0.9 | 0.7 | 14 |
| Purge of 100 rows; of 200,000 | 1.4; 14 | 1.6; 21 | 1.5; 23 | 11; 26 |

The bulk commands exist only in the CLI. These are seconds from one run at 41d0bee7, with a second cluster on the same 2 cores as the standby. Rows have 100 random letters and a partition each, except in the last two columns.

| Command | 100 rows | 40,000 | 400,000 | 400,000 in one partition | 100 rows of 1 MB |
| --- | --- | --- | --- | --- | --- |
| `import` | 0.02 | 0.67 | 6.5 | 19 | 2.6 |
| The same again, beside `replicate` and a continuous backup | 0.02 | 1.3 | 15 | 17 | 5.6 |
| `export` | 0.02 | 0.17 | 1.1 | 1.9 | 1.5 |
| `compare` | 0.04 | 0.75 | 9.5 | 12 | 3.0 |
| `backup` | 0.05 | 0.17 | 1.2 | 7.3 | 1.4 |
| `restore` | 0.06 | 0.41 | 3.5 | 5.7 | 1.9 |
| `restore --at`, with a log that overwrites every row | 0.08 | 0.97 | 9.9 | 10 | 2.4 |
| `replicate`, until the standby is readable | 0.11 | 0.65 | 5.0 | 5.9 | 3.2 |
| The standby's lag at the end of the second import | 0.11 | 0.52 | 0.39 | 0.21 | 0.12 |
| `promote` | 0.06 | 0.08 | 0.06 | 0.12 | 0.09 |
| `namespace drop` | 0.04 | 0.05 | 0.05 | 0.04 | 0.06 |
| `usage` | 0.31 | 0.32 | 0.53 | 0.61 | 1.4 |

**The worst gaps:**

1. A Redis pipeline of writes across 10,000 partitions takes 8 to 13 times as long as the SDK's batch. It keeps [the order of the connection](redis-ordering.md), which the batch does not promise.
2. In one run of `kvbench run width`, a scan of 4 MiB values took 3 to 9 times as long over HTTP as through the SDK, and a batch of 100 gets of 64 KiB 4 times. Those responses are JSON with base64. The run had no failed case,
   and its other gaps above 4 times were single samples of calls that take a millisecond.
3. `restore --at` took 5 to 8 times as long as a plain restore from 200,000 rows on. That was [a bug](continuous-backup.md#measurements), and the table is from after its fix.
4. An import into one partition takes three times as long as one into many, 16 and 19 s in two runs, and the command's own CPU time is the same. The backup of that partition took 2.3 and 7.3 s. Neither was profiled.
5. Feeds and scans of small rows take about three times as long over HTTP and in the CLI as through the SDK.
6. A listing costs as much as the partitions that it passes, whatever its prefix selects.

No other time grew much faster than its input. The largest growth for ten times the input was 16 times, for appends and for the Redis pipeline, and 22 times for that pipeline in a cached prefix.

## Up to commit 8032ac6d

This is the manual's page of benchmarks as it was at that commit.

Unless a section says otherwise, one 32-vCPU AMD EPYC virtual machine with one disk runs 3 storage nodes, 4 gateways and the load generator,
with fsync and request IDs on. The workload is `chat`, in which an action makes 300 calls in 12 sequential stages. The machine's host has other tenants,
and a figure can halve when they take its CPUs, so compare figures only within one table.

**Unless a section names a later build, its figures are from release beb1449a or earlier.** The sections from [Single SDK calls](#single-sdk-calls) on predate beb1449a.
Pass counts and verdicts use the targets of their time, which were looser than [today's](../docs/kvbench.md#overload-scenarios).

### Bursts, against beb1449a

Commit f1a6f77b and beb1449a ran `kvbench run burst --rate 1534 --seed S` alternately, with the seeds 880201 to 880203. The baseline load is 920 actions/s.
In every round f1a6f77b had more goodput and a lower baseline p99, but slower refusals. No run had a wrong answer, a broken action or an election.

| Figure, by round | f1a6f77b | beb1449a | Target |
| --- | --- | --- | --- |
| Recovery, s | 0.75, 0.75, 0.75 | 0.75, 0.75, 0.75 | 2: met |
| Baseline action p99, ms | 33, 28, 26 | 57, 31, 33 | Half of beb1449a's: **missed** |
| Action p99 from 30 to 60 s after the burst, ms | 26, 28, 30 | Not reported | |
| Goodput in the burst, over the given capacity | 1.24, 1.27, 1.21 | 0.97, 1.12, 1.13 | 0.9: met |
| Maximum over mean concurrency | 1.07, 1.07, 1.07 | 1.08, 1.06, 1.13 | 1.3: met |
| Refusal p99, ms | 0.86, 0.80, 0.74 | 0.46, 0.46, 0.43 | 10: met |
| Largest gateway's resident memory, MiB | 98, 73, 69 | 71, 70, 73 | 256: met |
| Steal time, s | 1.3, 0.9, 1.1 | 2.2, 1.0, 1.3 | |

### Throughput and latency

**Commit 6f19b6b1 misses the throughput and latency targets, and these runs show no clear change from beb1449a on `chat`.** `chat-declared`, which declares a shard key and
cached reads, has 1.1 times the throughput of `chat` on 3 storage nodes and 1.4 times on 24.

The two versions ran alternately, each driven by its own kvbench, with the seeds 880101 to 880103. A cell has the three rounds in order. No run had a wrong answer or a failed action.
Steal time is the CPU time that the host withheld during a command of 12 to 22 s. **Only the second round had little of it for both versions. The third shows nothing about their difference.**

| Figure, by round | 6f19b6b1 | beb1449a | Floor | Target |
| --- | --- | --- | --- | --- |
| **Saturated, 3 storage nodes,** million calls/s | 1.23, 1.33, 0.57 | 1.15, 1.32, 1.30 | 2.70 | A capacity of 2: **missed** |
| Server CPU per call, µs | 15.1, 14.7, 22.8 | 16.4, 14.0, 14.7 | 6.3 | |
| Client CPU per call, µs | 4.6, 4.4, 6.2 | 4.9, 4.6, 4.6 | | |
| Steal time, s | 9.7, 0.3, 123 | 5.1, 0.5, 0.4 | | |
| **Saturated, 24 storage nodes,** million calls/s | 0.83, 0.89, 0.29 | 0.73, 0.87, 0.88 | 1.61 | 1.3 times beb1449a: **missed** |
| Server CPU per call, µs | 26.9, 25.6, 52.7 | 29.8, 25.6, 25.2 | 14.5 | |
| Steal time, s | 7.3, 0.3, 146 | 8.4, 0.6, 0.3 | | |
| **Unloaded,** action p50, ms | 11.8, 11.4, 21.2 | 12.2, 11.5, 10.4 | 5.1 | 7: **missed** |
| Steal time, s | 0.6, 0.1, 41 | 1.0, 0.0, 0.0 | | |
| **1,000 actions/s,** action p50, ms | 15.6, 14.3, 67.6 | 17.0, 15.0, 40.4 | | |
| Action p99, ms | 22.8, 20.6, 128 | 24.3, 22.4, 146 | | |
| Server CPU per call, µs | 32.0, 31.6, 32.7 | 34.2, 32.0, 33.6 | | |
| Steal time, s | 0.2, 0.2, 122 | 2.8, 0.1, 66 | | |

| Saturated `chat-declared` on 6f19b6b1, by round | 3 storage nodes | 24 storage nodes |
| --- | --- | --- |
| Million calls/s | 1.42, 1.44, 0.58 | 1.19, 1.23, 0.32 |
| Target | A capacity of 3: **missed** | 2.5 times `chat` on beb1449a: **missed**, at 1.4 |
| Server CPU per call, µs | 13.3, 13.3, 21.6 | 17.8, 17.3, 41.4 |
| Steal time, s | 0.6, 0.4, 134 | 0.3, 0.4, 211 |

```sh
make build
printf 'extends: steady\nread_back: false\nmax_outstanding_actions: 200\n' > saturated.yaml
bin/kvbench run saturated.yaml --binary bin/kvgate --warmup 2s --duration 8s --rate 10000   # also with --storage 24, --workload chat-declared, or both
bin/kvbench run steady --binary bin/kvgate --warmup 2s --duration 5s --rate 50              # unloaded
bin/kvbench run steady --binary bin/kvgate --warmup 2s --duration 10s --rate 1000
```

A saturated run keeps 200 actions outstanding, so it measures throughput without the latency limit of a capacity search. kvbench marks it invalid,
because the generator drops the excess arrivals. These runs are short and start on an empty disk, so compaction has not reached a steady state.

The floor was measured separately on the same kind of machine, with a skeleton program that is not in this repository. It has kvgate's processes, frames and fsyncs
and one event loop per thread, but no codec, admission control, Raft library or Pebble. It spends a fixed 12 µs on each write at each replica, and its unloaded figure is for one action at a time.
[The profiles of both](#profile-beside-the-floor) show where the rest of the time is.

#### Earlier releases against the baseline

[The history](#beb1449a-against-bddeed1) compares beb1449a with bddeed1, whose saturated throughput was the same.
The same commands compared the two earlier releases with the first working version, commit 967242c2. Runs in which the host withheld over 15 s of CPU time were discarded.
That left three rounds for each latency figure, but only one or two runs for each saturated one. On this quiet host, their latency at 1,000 actions/s was about equal.

| Figure | bddeed1 | 8f21311 | Baseline |
| --- | --- | --- | --- |
| Saturated, 3 storage nodes, million calls/s | 1.30 | 1.12, 1.21 | 0.73, 0.77 |
| Saturated, 24 storage nodes, million calls/s | 0.80 | 0.64 | 0.57 |
| Unloaded action p50, ms | 9.4 (8.4 to 10.1) | 10.7 (9.3 to 11.8) | 11.3 (8.8 to 11.5) |
| Action p50 at 1,000 actions/s, ms | 11.9 (10.7 to 14.3) | 12.7 (10.6 to 13.1) | 13.0 (12.9 to 14.2) |
| Action p99 at that rate, ms | 22.9 (20.7 to 33.3) | 20.1 (19.8 to 27.1) | 26.0 (25.6 to 38.4) |
| Server CPU per call at that rate, µs | 30.3 (28.0 to 34.0) | 36.5 (34.9 to 38.8) | 56.8 (55.0 to 58.0) |

### Capacity, peers and failover

These figures were measured on builds of bddeed1. Each is from one run unless it has a range.

| Figure | Measured | Target |
| --- | --- | --- |
| `chat` capacity, with action p99 within 100 ms for 60 s | 1.51 million calls/s | 2 million: **missed** |
| Action p99 at 70% of that capacity, three runs | 28 to 40 ms | 20 ms: **missed** |
| `flat` capacity over that of etcd 3.7.4 with transactions of 100 | 8.7 times, at 2.5 million calls/s | 10: **missed** |
| `flat` server CPU per call over that of etcd | 0.20 | 0.1: **missed** |
| `flat` capacity over that of Valkey 9.1 with 12 shards, `MGET`, `MSET` and `WAITAOF` | 1.65 times | 2: **missed** |
| The same two capacity ratios on 8 vCPUs, six runs | 2.8 to 4.4 and 0.62 to 0.80 times | |
| Sidecar's capacity over that of twemproxy before Valkey, pipelined, three runs on 8 vCPUs | 2.3 to 3.9 times | 2: met |
| The same, unpipelined | 0.93 to 1.09 times | 2: **missed** |
| p99 of small puts beside 4 MiB puts, over their p99 alone, on 8 vCPUs | 1.5 to 2.9 times | No increase: **missed** |
| Longest write gap when a leader is killed, or paused | 44 ms, 231 ms, with no failed action | 100 ms, 300 ms: met |
| Delay that a paused or killed storage node adds to a read, in virtual time | At most 5.6 ms | 10 ms: met |
| Sequential zone crossings of a request without writes, in virtual time | 1 | 1: met |
| Server cores for 2 million calls/s, [on separate machines](../docs/scaling.md#capacity), by extrapolation | At most 480 | 250: **not shown** |
| An idle gateway's CPU time and anonymous memory, three periods of 20 s | 300 to 338 µs/s, and 9.6 MiB | 8f21311's 284 to 317 µs/s: **missed**; its 11 MiB: met |

- **Capacity** is `kvbench run capacity --rate 4000` with `search.growth_factor: 1.2`, followed by `kvbench run steady --rate R --duration 20s`, where R is 70% of the result.
- **etcd and Valkey** are `kvbench run peers --peers etcd,valkey_best`. Each rate was confirmed for only 15 to 20 s. kvgate gets unordered batches, because no peer orders a stage either.
- **The sidecar and twemproxy** are `kvbench run redis-short`, which confirms each rate for only 5 s. The large puts are part of `kvbench run width`.
- **Failover** is `kvbench run failover --rate R`. It kills and pauses a storage node and a gateway, three times each.
- **The figures in virtual time** are from `go test ./internal/testing/sim -v -run 'FailedNodeDelaysReads|ReadCrossesZonesOnce'`.
- **The idle gateway** is one of fifteen of each version, side by side, without HTTP or admin listeners.

### Bursts up to beb1449a

**`burst` recovered in 0.75 s on beb1449a, but earlier builds often missed the target of 2 s and sometimes the required 30 s, for [causes that remain](../docs/known-issues.md).**
Each run has its own seed, 48 gateways and 200 clients. [Measuring bursts](../docs/bursts.md#the-burst-scenario) defines the figures.

| Three runs of `kvbench run burst --rate 1534` | Measured | Target |
| --- | --- | --- |
| Recovery, s | 0.75 in each, from a baseline p99 of 40 to 59 ms | 2; 30 is required |
| Maximum over mean concurrency | 1.07 to 1.10 | 1.3; 2 is required |
| Goodput over capacity | 0.96 to 1.06, with no broken action | 0.9 |

**The rest of this section was measured on earlier builds.** In one capacity search this fleet held 1,534 actions/s for 60 s, and 8f21311 839. The two versions ran alternately, and `--rate` set the capacity from which each load follows.

| Recovery, s | Earlier build at `--rate 1534` | Earlier build at `--rate 839` | 8f21311 at `--rate 839`, two runs |
| --- | --- | --- | --- |
| `burst` | **7.75** | **11.5** | 28.75, 14.5 |
| `burst-kill` | 0.75 | 0.5 | 27.75, not reached |
| `burst-writes` | **19.5** | 0.75 | 25.25, 3.5 |

| Over those six runs of each version | Earlier build | 8f21311 | Target |
| --- | --- | --- | --- |
| Maximum over mean concurrency | 1.07 to 1.16 | 1.09 to 1.38 | 1.3; 2 is required |
| Goodput over capacity | 1.08 to 2.10, but **0.58** for `burst-writes` at 1,534 | 0.91 to 2.09 | 0.9 |
| Refusal p99, ms | 0.4 to 1.1 | 1.7 to 15 | 10 |

The host withheld CPU time during both runs of `burst` at 839 in the first round, and during the release's first `burst-kill`.

The other variants ran once each at `--rate 1534`, on a build whose compactions did not yet pause for garbage collections. Three runs of `burst` on a development build with those pauses also did not reach recovery.

| Scenario | Recovery, s | Maximum over mean concurrency | Goodput over capacity | Refusal p99, ms |
| --- | --- | --- | --- | --- |
| `burst-2x` | 0.5 | 1.08 | 1.37 | 1.4 |
| `burst-10x` | **Not reached** | 1.08 | 1.14 | 0.6 |
| `burst-1s` | **Not reached** | 1.12 | 1.42 | 1.0 |
| `burst-5m` | 0.75 | 1.07 | 1.02 | 0.7 |
| `burst-repeated` | **15** | 1.07 | 1.09 | 0.9 |
| `burst-tenant` | 0 | 1.10 | **0.87** | 0.4 |
| `burst-hot-partition` | 0 | 1.07 | 1.31 | 0.7 |

- Recovery requires 30 consecutive seconds with action p99 within 1.5 times the baseline, which is about 30 ms and includes no compaction. The misses are brief peaks long after the burst.
  Where they were traced, most coincided with [a garbage collection on a storage node that was compacting](burst.md#yielding-to-collections-through-a-public-api).
- While one tenant bursts, all actions of the other tenants succeed, but their p99 is 2.2 to 2.3 times their baseline, which **misses** the target of 2.
- No action failed after one of its writes was applied. No refused write was applied, no answer was wrong, and only `burst-kill` had elections.
- The largest gateway used 109 MiB, against a limit of 256 MiB.

**A 30-minute overload had no election,** no failed or broken action and no wrong answer. Recovery took 8 s, which is within the bound but **misses** the target of 2 s.
Of 2,500 actions/s, 555 to 949 succeeded in each minute, and refusal p99 was 1.6 ms. This is one run of `overload-30m` with 8 gateways and `--rate 500`, with 2 vCPUs each
for the storage nodes, the gateways and the generator. It used 17 GiB of disk, because each action adds about 3.6 KB to each replica.

In a 60 s overload that filled a 512 MiB disk there was no election either, and service returned within 2 s of enlarging the disk. **It broke 7% of the actions,**
nearly all at [the moments when the disk became full](full-disks.md#disks-that-fill-during-an-overload).

### Overload

These [overload scenarios](../docs/kvbench.md#overload-scenarios) ran alone on 32 vCPUs, three times each with new seeds. Recovery needs 30 healthy seconds that begin within 30 s.
No run had a wrong answer. The host withheld 2 to 5 CPUs at times in four of them. [The journal](overload-recovery-runs.md) has each run.
The runs predate the [fair queue](../docs/limits.md#work-that-takes-turns), which has [its own measurements](fair-queue.md). The [known issues](../docs/known-issues.md) have the misses that remain.

| `overload-` | Recovery, s | Goodput over capacity | Broken actions | Timeouts, against 1% | Refusal p99, ms |
| --- | --- | --- | --- | --- | --- |
| `redis --rate 632` | At most 0.25 | 0.91 to 1.01 | 1.0 to 2.1% | 0 | 30 |
| `redis-pooled --rate 632` | 0.25 | 0.94 to 1.05 | 0.6 to 1.1% | 0 | 31 to 33 |
| `redis-actions --rate 632` | 0.25, 18.25 and **never** | 0.66 to 0.68 | 0 | 0 | 3.6 to 5.1 |
| `http-tenant --rate 1900` | 0 to 5.25 | 0.60 to 0.61 | 1 to 4% | **3 and 7%, and 34%** in a run whose generator lagged | **1,820 to 1,970** |
| `http-short-deadlines --rate 1500` | 0, 0 and 27 | 0.61 to 0.70 | **5 to 12%** | At most 0.2% | 9 to 23 |

In the last two rows, every action of the other tenants succeeded. Against a target of 2, their p99 over their baseline was 1.9, **2.7 and 5.1** in `http-tenant`, and 1.3, 1.5 and **2.3** in `http-short-deadlines`.
The host withheld 5 CPUs in the last run of each. The bursting clients name no actions and ignore retry hints, and those scenarios bound neither their broken actions nor their refusals' latency.

Of [nine runs](bugs/steady-p99-drifts.md) of `ignored-hints` alone on 32 vCPUs, on builds with the same pacing of compactions, four recovered within 2.5 s, three in 21 to 26 s, and two **never**.

**The rest of this section was measured on earlier builds.** Each scenario in the next table ran with three seeds and `--duration 40s`. The three runs were side by side on 10 vCPUs each, and the host withheld 4 to 21% of the CPU time.
The capacity search there often ends far below the rate that saturates the servers, which raises the goodput ratios. Every run had 10 healthy seconds that began within 30 s, and none had a wrong answer.
"Others" is the traffic that does not misbehave or, with a slow node, all traffic from 2 s on. Its target is 99.9% success, which every run met, and a p99 within twice the baseline.

| `overload-` | Measured | Runs that met every target |
| --- | --- | --- |
| `shared-partition` | Goodput 1.02 to 1.17 of the control, against 0.8; no broken action | 3 of 3 |
| `multi-tenant` | No broken action | 3 of 3 |
| `many-tenants` | Goodput 1.32 to 1.53; refusal p99 27 to 30 ms, against 10 | **0 of 3** |
| `ignored-hints` | Others' p99 2.1 to 3.0 times | **0 of 3** |
| `slow-reader` | Others' p99 1.5 to 1.8 times | 3 of 3 |
| `paused-leader`, alone on 32 vCPUs for 60 s | Others' p99 1.6 to 2.2 times | **At most 1 of 3** |
| `throttled-gateway` | Others' p99 1.7 to 2.5 times; concurrency at most 1.27 times the mean | **1 of 3** |
| `no-quorum` | From 2 s on, every refusal has a hint, and no write has an unknown outcome | 3 of 3 |
| `starved-client` | No timeout and no broken action; goodput 0.84 to 0.99 | 3 of 3 |
| `starved-service` | No timeout and no broken action; goodput 0.87 to 1.52; refusal p99 24 to 28 ms | **0 of 3** |
| `starved-node`, `delayed-node` and `lossy-node`, on 8 vCPUs | Others' p99 at most 1.4 times | 9 of 9 |
| `unreachable-node`, on 8 vCPUs | Others' p99 0.5 to 2.9 times | 2 of 3 |

`many-tenants` and `throttled-gateway` each met every target in one run alone on 32 vCPUs. In `ignored-hints` and `paused-leader`, the concurrency ratio omits the misbehaving tenant's calls.

One run of `starved-sidecar --rate 400` alone on 32 vCPUs met every target, with a goodput of 1.33, 2.5% broken actions, no timeout and a refusal p99 of 55 ms. It had 10 healthy seconds that began within 0.5 s.

**`burst-http-retries` misses its targets,** with 6.8% broken actions against 1%, a refusal p99 of 108 ms against 50, and a concurrency ratio of 2.06 against 2, in one run with a burst of 8 s and 3 s after it.

**`redis-actions` misses its target of 1% broken actions** when the burst only just exceeds the capacity. At `--rate 61` it broke 8 and 24%, and 50% on a contended host. At `--rate 150` it broke none in two runs.
[The journal](redis-actions.md#actions-of-60-rounds) has the cause.

**`compaction` did not recover within 40 s** in its one run, with one vCPU per storage node, 2 gateways and `--rate 540`. It sustained 280 actions/s with 15% shed and no broken action. Its stability was 0.800, against 0.8.

[Random workloads](../docs/bursts.md#random-workloads) ran once each in virtual time, with the default short periods. Their seeds, 4101 to 4200, were not used for tuning.

| Of 100 workloads | Count | Target |
| --- | --- | --- |
| Recovery within 2 s and a goodput of at least 0.9 | 94. The other six had a goodput of 0.87 to 0.89 | 95: **missed** |
| Recovery within 30 s, held for 4 s | 100, the slowest in 1.5 s | All: met |
| At most 1% of the actions broken | 99. One broke 1.4% | All: **missed** |

### Faults up to beb1449a

| Check | Result |
| --- | --- |
| `kvbench run faults` with every kind of fault, three seeds, one with TLS | 168 faults and 5.8 million checked operations. All three passed, and resumed service within 3.1 s |
| `make simulate` with 2,000 seeds | All passed |
| `make test-mutations` | Every planted bug was detected |
| SDK, HTTP and Redis clients, exports and backups on separate machines, through power losses, partitions, splits, overloads, and old and empty disks | 19.4 million recorded events, with no wrong answer and no lost write. [The journal](promise-check.md) has the method |

### Single SDK calls

Ordinary service code makes single calls from many goroutines, and the SDK merges them into frames. These figures are from six capacity searches on two noisy 8-vCPU machines, which confirmed each rate for only 10 s.
`service` had 6 storage nodes and 4 gateways. [The journal](single-calls.md#capacity-on-8-vcpus) has the runs.

| Figure | Measured | Target |
| --- | --- | --- |
| `service` capacity over that of 8f21311 | A median of 3.4 times, with a range of 1.2 to 5.7 | 3: met by the median |
| `chat` capacity with single calls over that with batches | 53 to 70%, with 17 to 18 frames per action instead of 12 | 85%: **missed** |

### Redis lists

Median latency in ms from `redis-benchmark -c 1 -n 200`, with elements of 100 B: the range of three runs that alternate between the servers.
kvgate is `kvgate dev`, and Valkey is one server with `appendfsync always`. They and the client ran on 10 cores shared with other work.

| Command | kvgate, 100 elements | kvgate, 1,000,000 | Valkey, 100 | Valkey, 1,000,000 |
| --- | --- | --- | --- | --- |
| `LPUSH` | 0.64–0.93 | 0.80–1.01 | 0.18–0.27 | 0.22–0.33 |
| `RPOP` | 0.66–1.04 | 0.72–1.18 | 0.19–0.23 | 0.21–0.31 |
| `EXPIRE` | 0.71–1.06 | 0.76–1.22 | 0.19–0.29 | 0.22–0.27 |
| `LLEN` | 0.31–0.38 | 0.26–0.36 | 0.06 | 0.06 |
| `LINDEX 50` | 0.30–0.38 | 0.25–0.42 | 0.06 | 0.05–0.06 |
| `LRANGE 0 99` | 0.32–0.44 | 0.26–0.44 | 0.06–0.08 | 0.06–0.07 |

On the same cluster, `redis-cli keys '*'` returns 100,000 keys in 0.26–0.31 s.

### Redis scripts

50 connections run a rate limiter's script on one key in a closed loop, 1,500 times in all. No call failed, and each count was returned once. The figures are
the range of three runs of `go test ./test/redis -v -run Contended -contention.calls 30`, with all processes on 10 cores shared with other work.
The scripts ran in the sidecars. [The journal](redis-scripts.md#many-sidecars-on-one-key) has the figures for scripts that run on the leader.

| Sidecars | `KVGATE.ONCE` | Scripts/s | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 1 | No | 3,904–4,640 | 10–12 | 18–21 |
| 2 | No | 2,913–3,586 | 9–15 | 41–69 |
| 1 | Yes | 245–347 | 143–201 | 174–346 |
| 2 | Yes | 217–411 | 120–221 | 172–368 |

### Import from Redis

[`import-redis`](../docs/import.md#import-from-redis) copied 1,000,000 strings of 200 random bytes from Valkey 9.1 in 32.0, 33.3 and 34.6 s, or about 30,000 keys/s. That is the
command's wall time with its defaults, into a new `kvgate dev` cluster for each run. Valkey, the cluster and the command shared 4 vCPUs of a busy machine,
and the three storage nodes took most of their time. After each run, an export had every key with Valkey's value.

```sh
valkey-server --save '' &
python -c 'import os, redis
for first in range(0, 10**6, 5000): redis.Redis().mset({f"key:{i}": os.urandom(200) for i in range(first, first + 5000)})'
kvgate dev &
time kvgate import-redis localhost:6379      # once the cluster is ready
```

### Chat backends

The [example backends](../docs/modelling.md) ran alternately, three times each, with 5 s per phase and 1,000 users. Three storage nodes and two gateways shared one vCPU, so that they
could be overloaded. The sidecar had one, six backend processes had six, and the generator two. Other work kept the rest of the machine busy. A cell has the median and the range.
No response was wrong and no action was broken, against a target of 1%.

| Client | Action p99 at 150 actions/s, ms | Goodput at 2,000 actions/s | Over the SDK's in the same round, against 0.9 | Goodput while a storage node is killed |
| --- | --- | --- | --- | --- |
| Go SDK, without HTTP | 33 (25 to 55) | 618 (551 to 672) | | 669 (492 to 692) |
| Go backend | 66 (53 to 76) | 516 (508 to 743) | 0.94 (0.82 to 1.11) | 625 (617 to 647) |
| Python backend | 116 (93 to 184) | 548 (520 to 659) | 0.94 (0.82 to 1.07): met by the median | 702 (602 to 785) |
| Node backend | 84 (54 to 218) | 544 (543 to 576) | 0.88 (0.86 to 0.99): **missed** | 591 (531 to 778) |
| go-redis and one Valkey, without HTTP | 10 (8 to 12) | 989 (942 to 1,049) | | |

**The rounds differ by more than the distance to the target.** Over twelve rounds, these three included, Python's median ratio is 0.94 (0.55 to 1.07) and Node's 0.87 (0.60 to 1.28).
The ratios of the mean goodputs are 0.88 and 0.91. [The journal](redis-actions.md#goodput) lists the rounds.

Valkey had the servers' vCPU, synced every write and had no replica. It refuses nothing, so its burst p99 was 1.1 to 1.2 s, with every user waiting. kvgate's was 0.3 to 1.1 s.

```sh
make packages peers && export PATH="$PWD/.tools/peers:$PATH"
taskset -c 9,10 go test -v ./test/chat -run Measure -count 3 -measure.backends sdk,python,node,go,valkey -measure.duration 5s -measure.server-cpus 0
```

### Restarts

Three storage nodes with 2 GB of tables each shared 5 vCPUs of a busy machine with a gateway and the generator. One node was killed, its files were evicted
from the page cache, and it was started again. [The journal](restart.md) has the runs.

| Figure | Measured |
| --- | --- |
| Time until the node is ready, in an idle cluster | 0.7 s in each of three runs |
| The same under `write-heavy` | 1.6 to 2.7 s |
| Slowest put after the node's return, under `write-heavy` at 120 actions/s | 93 to 354 ms in three runs |

### Measured on 8f21311

**The figures in this section were measured on development builds of 8f21311, and not on a later release.** A range covers three runs unless it says otherwise.

| Figure | Measured | Target |
| --- | --- | --- |
| Median SDK get and put of one 16 B value, one run | 0.5 and 1.1 ms | |
| The same for a batch of 10,000 such values | 12 and 25 ms | |
| The same for one 4 MiB value | 13 and 34 ms | |
| `cold`, with 4.4 times as much data as memory | 400 actions/s with no failure, at 44 to 49 server µs per call | |

- **Batch widths and value sizes** are `kvbench run width`. [The history](#width) also has the figures for HTTP.
- **`cold`** ran on three storage machines of 4 vCPUs each, as [Scaling](scaling.md#data-beyond-memory) describes.

## Bursts at 4f3d2d0d

Commit 4f3d2d0d and beb1449a ran `kvbench run burst --rate 1534` alternately, with the seeds 770101 to 770103. The baseline load is 920 actions/s.
The first run of beb1449a had the most steal time, so these runs do not show a lower p99. No run had a wrong answer or a broken action.

| Figure | 4f3d2d0d | beb1449a | Target |
| --- | --- | --- | --- |
| Recovery, s | 0.75, 0.75, 1 | 0.75, 0.75, never | 2: met |
| Baseline action p99, ms | 38, 37, 28 | 58, 32, 40 | Half of beb1449a's: **missed** |
| Action p99 from 30 to 60 s after the burst, ms | 31, 36, 28 | Not reported | |
| Goodput in the burst, over the given capacity | 1.04, 1.10, 1.03 | 0.98, 1.15, 1.03 | 0.9: met |
| Refusal p99, ms | 0.5 | 0.4 to 0.5 | 10: met |
| Most CPUs that the host withheld | 0.10, 0.17, 0.11 | 0.66, 0.03, 0.16 | |

## beb1449a against bddeed1

These runs used the commands of [Throughput and latency](#throughput-and-latency).
**beb1449a misses the throughput and latency targets.** Its saturated throughput is that of release bddeed1, which had 1.1 to 1.3 times that of 8f21311 on 3 storage nodes,
and 1.25 to 1.5 times on 24. Against bddeed1, an action takes 1 to 1.6 ms longer, and a call at 1,000 actions/s takes 13% more server CPU.

The two versions ran alternately, three times each, each driven by its own kvbench. A cell has the median, with the range in parentheses. No run had a wrong answer or a failed action.

| Figure | beb1449a | bddeed1 | Floor | Target |
| --- | --- | --- | --- | --- |
| Saturated, 3 storage nodes, million calls/s | 1.24 (1.20 to 1.28) | 1.22 (1.17 to 1.27) | 2.70 | Twice 8f21311: **missed** |
| Its server CPU per call, µs | 15.2 (14.7 to 15.8) | 15.1 (14.7 to 15.9) | 6.3 | |
| Its client CPU per call, µs | 4.7 (4.6 to 4.9) | 4.8 (4.7 to 4.9) | | |
| Saturated, 24 storage nodes, million calls/s | 0.80 (0.76 to 0.81) | 0.82 (0.75 to 0.84) | 1.61 | Twice 8f21311: **missed** |
| Its server CPU per call, µs | 27.4 (27.3 to 28.0) | 26.9 (26.1 to 29.2) | 14.5 | |
| Unloaded action p50, ms | 13.3 (13.2 to 14.4) | 11.7 (11.6 to 13.8) | 5.1 | 7: **missed** |
| Action p50 at 1,000 actions/s, ms | 17.5 (17.4 to 17.5) | 16.5 (16.2 to 16.9) | | |
| Action p99 at that rate, ms | 25.7 (24.8 to 25.9) | 24.7 (24.2 to 24.8) | | |
| Server CPU per call at that rate, µs | 34.7 (34.6 to 35.0) | 30.7 (29.0 to 33.5) | | |

## Bursts at fa4df95

One unshortened run of each scenario, in this order, on a 32-vCPU AMD EPYC virtual machine that ran nothing else. The vCPUs waited under 3 s for the host in each run.
`burst` found a capacity of 716 actions/s, and the others received it through `--rate`. No run had a wrong answer, a broken action or an applied refused write.

| Scenario | Seed | Recovery, s | Concurrency ratio | Goodput | Refusal p99, ms | Admitted p99, ms | Baseline p99, ms | Elections | Peak gateway MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `burst` | 19221 | 0.75 | 1.10 | 1.12 | 0.98 | 248 | 44.0 | 0 | 52 |
| `burst-kill` | 19222 | Never | 1.14 | 1.37 | 0.90 | 148 | 30.5 | 4 | 96 |
| `burst-writes` | 19223 | 0.75 | 1.11 | 0.995 | 0.71 | 194 | 25.9 | 0 | 58 |
| `burst-tenant` | 19224 | 0 | 1.09 | 1.06 | 0.48 | 76 | 25.6 | 0 | 70 |
| `burst-10x` | 19225 | Never | 1.17 | 1.66 | 0.66 | 338 | 26.1 | 0 | 103 |
| `burst-hot-partition` | 19226 | 0.5 | 1.10 | 1.34 | 0.94 | 86 | 33.5 | 0 | 75 |

- After `burst-kill`, no 250 ms interval from 2 s to 28 s had a p99 above 43 ms. Later ones reached 79, 52 and 74 ms, at about 29, 45 and 49 s.
- After `burst-10x`, none from 2 s to 28 s was above 39 ms. Later ones reached 86, 76, 48 and 57 ms, at about 29, 35, 45 and 51 s.
- `burst` had an interval of 74 ms at about 29 s too, but its baseline was higher. The same instant in three runs suggests a periodic task or a timer. It was not examined.
- In `burst-tenant` the four quiet tenants had 100% success, with a p99 of 56, 65, 65 and 56 ms against baselines of 25.6, 25.2, 26.5 and 25.3 ms.
- In `burst-hot-partition`, 88 to 91% of the baseline's actions succeeded during the burst.

That capacity is about half of the 1,365 actions/s of an [earlier run](#bursts), so the search was then compared with that of 8f21311, alternately. These runs were `burst` with its
search unchanged, the periods after it cut to 3, 1 and 3 s, and `max_settle_time: 8s`. There was time for two pairs, and the vCPUs waited under 4 s in each run.

| Seed | Capacity of 8f21311, actions/s | Capacity of fa4df95 | Ratio |
| --- | --- | --- | --- |
| 19361 | 1,366 | 905 | 0.66 |
| 19362 | 1,629 | 1,448 | 0.89 |

## Against 8f21311

Commits 8f21311 and 2cb4fb0, each built with `make build` and driven by its own kvbench, ran alternately on a 32-vCPU AMD EPYC virtual machine that ran
nothing else. Each of the six runs executed the four measurements in the order of the table, in about 63 s. No run was repeated or omitted, and none had a wrong answer,
a failed action or a refused one. The third run of 2cb4fb0 was contended, so its pair is not a fair comparison.

| Figure | 8f21311 | 2cb4fb0 |
| --- | --- | --- |
| Seconds that the vCPUs waited for the host | 1.8; 3.5; 15.3 | 1.1; 3.6; 90.3 |
| `steady`, 1,000 actions/s: action p50, ms | 19.6; 18.9; 18.2 | 20.9; 21.6; 23.7 |
| Its action p99, ms | 28.2; 26.9; 26.2 | 30.0; 32.4; 42.2 |
| Its server µs per call | 38.6; 40.9; 40.9 | 35.0; 35.3; 36.3 |
| Its client µs per call | 6.1; 6.0; 5.9 | 5.9; 6.2; 6.5 |
| `steady`, 50 actions/s: action p50, ms | 13.4; 12.4; 12.0 | 15.0; 15.1; 19.6 |
| Its action p99, ms | 23.3; 20.2; 19.6 | 21.1; 21.0; 28.4 |
| Its server µs per call | 172; 140; 111 | 141; 136; 157 |
| Its client µs per call | 7.3; 6.9; 7.1 | 8.4; 8.9; 12.1 |
| Saturated, 3 nodes: thousand calls/s | 1,071; 1,124; 1,138 | 1,034; 1,021; 844 |
| Its server µs per call | 19.4; 18.0; 17.9 | 19.3; 19.7; 20.5 |
| Its client µs per call | 4.6; 4.6; 4.5 | 4.7; 4.7; 5.4 |
| Saturated, 24 nodes: thousand calls/s | 510; 590; 549 | 553; 548; 447 |
| Its server µs per call | 47.8; 40.6; 42.2 | 41.2; 41.8; 46.2 |
| Its client µs per call | 4.6; 4.8; 5.0 | 5.2; 5.2; 5.6 |

## Before 8f21311

This is the page of benchmarks as it was in that release. "Current" means the commit that each section names.

[kvbench](../docs/kvbench.md) defines each figure and checks every answer. No run below had a wrong answer. Unless stated, the machine is
a 32-vCPU AMD EPYC virtual machine that runs 3 storage nodes, 4 gateways and the generator, on one disk, with fsync and request
IDs on. Its host has other tenants, and identical runs differ by a factor of up to 2, so compare only within one table.

### Against the baseline

Commit 1dbeb36 and the baseline, 967242c2, each with its own kvbench, alternately, three runs each. In the first
pair the vCPUs waited 157 and 472 s for the host, and in the other runs under 3 s.

| `chat` at its capacity | Baseline | Current | Target |
| --- | --- | --- | --- |
| Actions/s, held for 60 s | 1,346; 2,081; 2,023 | 2,268; 3,467; 3,681 | |
| Thousand calls/s | 403; 622; 608 | 682; 1,042; 1,104 | 2,000: **missed** |
| Server µs per call | 53; 37; 38 | 27; 20; 19 | |
| Client µs per call | 6.2; 4.8; 4.8 | 5.6; 4.4; 4.4 | |
| Action p99 at 70% of it, ms | Not run | 61; 50; 53 | 20: **missed** |
| Action p50 at 70% of it, ms | Not run | 21; 24; 28 | |

The commands are `kvbench run capacity` with `search.growth_factor: 1.2`, from 1,900 and 2,800 actions/s, and `kvbench run steady --rate R --duration 20s`.
An action sends 12 frames. Each run starts on an empty disk, and kvbench does not test whether compaction has reached a steady state.

"Saturated" is `steady` for 10 s with `max_outstanding_actions: 200`, at `--rate 10000`, or 20000 on `flat`. It is throughput, without the latency
limit of a capacity. kvbench marks these runs invalid, because the generator drops the excess arrivals.

| Saturated | Baseline | Current |
| --- | --- | --- |
| `chat`, thousand calls/s | 699; 722; 794 | 1,054; 1,221; 1,166 |
| Its server µs per call | 33; 32; 29 | 18; 17; 17 |
| `flat`, thousand calls/s | 1,095; 1,203; 1,276 | 1,296; 1,969; 1,992 |
| Its server µs per call | 22; 20; 18 | 12; 10; 10 |
| `write-heavy`, thousand calls/s | 222; 165; 234 | 366; 445; 456 |
| Its server µs per call | 102; 135; 97 | 53; 49; 49 |
| Its refused actions, of those sent | 69%; 83%; 66% | 3%; 13%; 10% |

No action failed, and none was refused on `chat` or `flat`.

**Roofline.** The target allows 4.8 ms of CPU per `chat` action, generator included. The [itemized profile](cpu-cost.md#roofline-of-one-action)
sums to 4.6 ms on 6 saturated vCPUs with the data on tmpfs, half of it for system calls, scheduling and the handling of frames. On 32 vCPUs and a disk, an action
costs 7.0, 6.3 and 6.5 ms saturated, and 9.9, 7.4 and 7.0 ms at capacity. The processes use about 25 of the 32 vCPUs.

**`cold`.** With 4.4 times as much data as memory, three storage machines of 4 vCPUs served 400 actions/s with no failure, at 44 to 49 server µs per call.
[Scaling](scaling.md#data-beyond-memory) has those runs.

### Peers

Three runs of `kvbench run peers --rate 4500` on `flat` at commit cd00bab, each with a new seed and the 60 s confirmation. They set `search.growth_factor: 1.25`,
etcd's `start_ratio: 0.2` and 12 shards for `valkey_best`, the fastest of 3, 6 and 12 in a shorter search. The stores run one after the other.
The vCPUs waited 1,116, 682 and 8 s for the host, so **only the third run's ratios are free of contention**.

| Store | Actions/s | Server µs per call | kvgate's capacity over it | Target |
| --- | --- | --- | --- | --- |
| kvgate | 5,539; 3,830; 5,271 | 13; 17; 14 | | |
| etcd 3.7.4, transactions of 100 | 750; 729; 875 | 34; 35; 34 | 7.4; 5.3; 6.0 | 10: **missed** |
| Valkey 9.1, 3 shards of 3, `WAITAOF` | 1,425; 2,241; 2,414 | 6.1; 4.7; 4.5 | 3.9; 1.7; 2.2 | 2: met in two runs |
| Valkey at its best: 12 shards, `MGET` and `MSET` | 1,327; 4,376; 3,501 | 11; 5.8; 6.6 | 4.2; 0.9; 1.5 | |

kvgate's CPU per call is 0.39, 0.47 and 0.41 of etcd's, which **misses** the target of 0.1. [The journal](peers.md#capacity-on-32-vcpus) has the searches.

Three runs of `kvbench run redis-short` at the same commit compare the sidecar with twemproxy before Valkey. Each rate is confirmed for only 5 s.

| Redis client | Sidecar, actions/s | twemproxy, actions/s | Ratio | Target | Server µs per call: sidecar's cluster, twemproxy's |
| --- | --- | --- | --- | --- | --- |
| Pipelined | 1,759; 1,954; 2,098 | 356; 429; 373 | 4.9; 4.6; 5.6 | 2 | 30 to 35, 17 to 19 |
| Unpipelined | 112; 144; 121 | 119; 172; 144 | 0.94; 0.84; 0.84 | 2: **missed** | 171 to 198, 35 to 44 |

### Width

One run of `kvbench run width` at commit cd00bab. No case failed.

| Median, ms | SDK get | SDK put | HTTP get | HTTP put |
| --- | --- | --- | --- | --- |
| 1 × 16 B | 0.5 | 1.1 | 0.6 | 1.3 |
| 100 × 16 B | 0.8 | 2.2 | 1.4 | 2.8 |
| 10,000 × 16 B | 12 | 25 | 30 | 45 |
| 10,000 × 1 KiB | 29 | 57 | 179 | 108 |
| 1 × 4 MiB | 13 | 34 | 8.9 | 33 |

A large value should not raise small calls' p99, but 4 MiB puts double that of small puts:

| p99, ms | Alone | Beside scans of 10,000 items | Beside 4 MiB gets | Beside 4 MiB puts |
| --- | --- | --- | --- | --- |
| Small get | 1.6 | 2.1 | 2.0 | 2.6 |
| Small put | 2.5 | 2.6 | 2.8 | 4.9 |

### Failover

`kvbench run failover --rate R` at commit 1dbeb36, where R is 70% of the `chat` capacity that the same run found above. Each run kills and pauses
a storage node and a gateway, three times each. A gap is the longest of its three.

| Figure | Run 1 | Run 2 | Run 3 | Target |
| --- | --- | --- | --- | --- |
| Load, actions/s | 1,588 | 2,427 | 2,576 | |
| Write gap, leader killed, ms | 52 | 48 | 58 | 100 |
| Write gap, leader paused, ms | 242 | 214 | 230 | 300 |
| Unsuccessful actions, gateway killed or paused | 0 | 0 | 0 | 0 |
| Unsuccessful actions, storage node killed or paused | 0 | 0 | 0 | |
| Actions | 56,983 | 87,446 | 92,478 | |

The highest action p99 of a 3 s event was 89 ms for a killed storage node, 319 ms for a paused one, and 52 ms for a gateway.

### Bursts

48 gateways and 200 clients. `burst` searches for the capacity, and its variants use that figure, so their baselines start with colder caches.
**The required recovery is not met in every run.**

On 32 vCPUs, at commit 513abaf, with seed 851 and a capacity of 1,365 actions/s:

| Scenario | Recovery, s | Concurrency ratio | Goodput | Refusal p99, ms |
| --- | --- | --- | --- | --- |
| Required | 30 | 2 | | |
| Target | 2 | 1.3 | 0.9 | 10 |
| `burst` | 0.75 | 1.08 | 0.82 | 1.7 |
| `burst-kill` | **Never** | 1.06 | 1.18 | 1.8 |
| `burst-writes` | **Never** | 1.34 | 0.71 | 3.2 |

With one of three nodes dead, p99 stayed between 46 and 89 ms, against a baseline of 43 ms. After the write burst it was 41 to 71 ms against 41 ms, and
actions stalled for about a second 30 s later.

Two runs side by side on 16 vCPUs each, where a storage node has one, at commit d4d2c4f. Seeds 831 and 832 found capacities of 357 and 402 actions/s:

| Scenario | Recovery, s | Concurrency ratio | Goodput | Refusal p99, ms |
| --- | --- | --- | --- | --- |
| `burst` | 0.75; 0.5 | 1.32; 1.24 | 1.83; 1.60 | 6.4; 4.7 |
| `burst-2x` | 3; 0 | 1.30; 1.24 | 1.66; 1.49 | 9.8; 8.7 |
| `burst-10x` | 0.75; 0.75 | 1.19; 1.20 | 1.67; 1.57 | 6.5; 22 |
| `burst-1s` | 0.25; 0.5 | 1.22; 1.18 | 1.53; 1.29 | 12; 41 |
| `burst-5m` | **Never; never** | 1.24; 1.32 | 1.59; 1.41 | 14; 12 |
| `burst-5m` at commit 513abaf, seeds 841 and 842 | 0.5; 0.75 | 1.21; 1.20 | 1.60; 1.40 | 11; 7.1 |
| `burst-repeated` | 0.5; 1 | 1.21; 1.16 | 1.59; 1.54 | 22; 19 |
| `burst-writes` | 1; 9 | 1.17; 1.22 | 1.08; 1.01 | 77; 79 |
| `burst-hot-partition` | 0; 0 | 1.24; 1.17 | 1.04; 0.92 | 3.1; 2.9 |
| `burst-kill` | 0.75; 0.5 | 1.20; 1.25 | 2.02; 1.60 | 14; 9.0 |
| `burst-tenant` | 0; 0 | 1.25; 1.20 | 1.08; 0.97 | 1.8; 1.5 |

- No refused write was applied, and no gateway exceeded 100 MiB.
- While one tenant bursts, the others had 100% success and a p99 of 1.4 to 1.8 times their baseline, against a target of 2.
- Apart from `burst-kill`, only the first pair of `burst-5m` had elections, 23 and 8, from a stall that 513abaf addresses. That pair's baseline p99 was
  about 40 ms and the second's about 70 ms, so the fixes between the two commits may not explain the second pair's recovery.

### Faults

Commit 513abaf ran on a 32-vCPU virtual machine, with 10 vCPUs for each `faults` run. The earlier commits ran on 8-vCPU machines, with 5 for each.

| Check | Commit | Result |
| --- | --- | --- |
| `kvbench run faults`, seeds 724 to 726, one with TLS | 513abaf | 62 to 68 faults and over 1,000,000 operations each, with no violation. Service resumed within 1.8 s and replication within 5.4 s |
| 1,000 simulation seeds from 910001, and both checks from outside with seed 77 | 513abaf | All passed |
| `kvbench run faults`, seeds 706 to 709, one with TLS | b386904 | 82 to 112 faults and over 1,000,000 operations each, with no violation. Service resumed within 1.8 s and replication within 6.6 s, with the scenario's shortened controller delays |
| The same, seeds 701 to 705, two with TLS | 8a6e56f | 81 to 95 faults and over 1,000,000 operations each, with no violation. Service resumed within 2.4 s and replication within 5.5 s |
| `make simulate FIRST_SEED=810001 SEEDS=10000` | b386904 | All 10,000 seeds passed, with 21,580,486 checked operations |
| The same, 13,616 other seeds | 8a6e56f | All passed, with 29,335,055 checked operations |
| `make test-mutations` | b386904 | The simulation detected all 17 planted bugs |
| [The checks from outside](../docs/guarantees.md#checks-of-guarantees-1-to-4-together), over HTTP, the SDK and the Redis protocol | b386904 | 136 faults in five runs, two with TLS, and no violation |

On four separate machines with TLS, at commit 8a6e56f, `kvbench run history` checked 1,432,778 operations through six power losses of
one node, six of all three, and a slow disk, with no violation. Each power loss occurred while the Raft log overwrote a recycled segment.

`kvbench run overload-30m --rate 226` at commit 91c5c3a, one run on 8 vCPUs, offered 1,130 actions/s for 30 minutes. It had no election
and no wrong answer, and 16 of 2,045,240 actions failed. Over 5-minute periods, goodput was 313 to 392 actions/s and the median admitted p99 was 0.52 to 0.66 s.
**It missed the required recovery.** Refusals ended within 2 s, but in the next 58 s, 10 of 29 intervals had a p99 above 1.5 times the
baseline of 77 ms; the median was 1.3 times. The data had grown from 88 MiB to 2.8 GiB per node; see [the journal](large-data.md#a-backlog-on-the-node-that-does-not-shed).

## Commit 007a6a0

`docs/benchmarks.md` has this commit's figures. The isolation and Redis rows, the random workloads and the 8-vCPU comparisons are from slightly earlier commits, which their own entries name.

- **Fault runs.** Seeds 9401 (TLS), 9402 and 9403 passed, as did simulation seeds 2000001 to 2002000. Seeds 9202, 9205 and 9206 had failed on earlier commits while they shared a machine. Alone, at this commit, each passed.
- **`overload-30m` failed.** It served 1.96 million actions with 23 GB of free disk for three nodes, so the disk probably filled. Goodput held for 21 minutes and then swung between 0 and 850 actions/s. That would not excuse 2,109 elections. [The causes](full-disks.md#disks-that-fill-during-an-overload) were traced later.
- **`overload-no-quorum`** seeds 311 to 313 ran side by side, and all slowed within the same few seconds, while result files were being merged on other cores.
- **A starved storage node on separate machines**, at 150 actions/s: no action failed, and p99 was 799 ms in the first 7 s and then 202 ms, against a baseline of 170. The other slow-node cases did not run there.
- **Fewer processors per process.** With `GOMAXPROCS` of 8, 2 and 6 for storage, gateways and the generator, an earlier commit saturated at 1.39 and 1.43 million calls/s, against 1.07 and 1.28. The defaults were not tuned to that.

### Profile beside the floor

One saturated run of each on 32 vCPUs with 3 storage nodes, from `perf record -a -g`. kvgate served 1.42 million calls/s. The skeleton, with its collector on, served 2.73 million, and its column includes its generator.

| vCPUs | kvgate's servers | Its generator | Skeleton |
| --- | --- | --- | --- |
| Socket calls | 2.7 | 0.9 | 7.8 |
| Scheduler, `epoll` and yields | 1.3 | 0.9 | 1.1 |
| Log writes | 0.8 | | 0.6 |
| Raft and peers | 1.3 | | |
| Applying | 2.2 | | |
| Flushes and compactions | 1.0 | | |
| Reads | 1.2 | | |
| Unclassified, such as codecs, routing, admission, checks and the skeleton's fixed spin | 6.3 | 4.2 | 8.0 |
| Idle on the machine | 9.1 | | 14.4 |

Per call, socket calls cost about as much as the skeleton's. The gap is in user space, and the largest part is the unclassified per-call work, so forwarding without decoding is the next candidate.

## Three versions, at 70252bd

967242c, 8f21311 and 70252bd ran alternately. docs/benchmarks.md has the runs with at most 15 s of steal time, a bound that was chosen after the first two rounds.
These are all three complete saturated rounds, in thousand calls/s, with the steal time in seconds in parentheses.

| | 967242c | 8f21311 | 70252bd |
| --- | --- | --- | --- |
| 3 nodes | 494 (99), 597 (56), 647 (25) | 1,070 (24), 1,209 (4), 1,116 (2) | 852 (83), 1,303 (10), 682 (115) |
| 24 nodes | 354 (109), 567 (7), 312 (82) | 352 (108), 636 (5), 443 (48) | 490 (124), 796 (7), 548 (120) |

Further rounds at a9bf707 were abandoned: the host withheld 280 to 480 s per run, and no version exceeded 170,000 calls/s. So the cost of the
[shared client controller](client-overload.md)'s mutex at saturation is not measured.

A new profile of 70252bd at 1.32 million calls/s was flat. System calls took 31% of the gateways and 22% of the storage nodes, compression 8% of the storage nodes, and allocation 6 to 7% of
each, with no call site above 1%. With the data on a tmpfs, one run served 1.50 million.
