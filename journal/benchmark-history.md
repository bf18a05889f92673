# Benchmark history

The raw runs behind [Benchmarks](../docs/benchmarks.md), with their commits, newest first.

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

These runs used the commands of [Throughput and latency](../docs/benchmarks.md#throughput-and-latency).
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
[Scaling](../docs/scaling.md#data-beyond-memory) has those runs.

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
