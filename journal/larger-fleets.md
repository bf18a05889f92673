# What fails first in a larger fleet

## Problem

The list of limits beyond the target was a guess: the hottest key, the cluster state, and the connections. The question was which part fails below three times the target.
No machine can run 360 storage nodes and 1,800 gateways, so each part was measured by itself.

## Method

`clustermodel.Fleets` has the three sizes, and builds the state of a cluster that has grown by splits, with host names as long as those of Kubernetes.

```sh
go test ./internal/gateway -run NONE -bench ControlPlane
go test ./internal/placement -run NONE -bench 'PlanRound$'
```

The data path ran in the simulation with 120 nodes, where each read and write of a connection costs CPU time. [The manual](../docs/scaling.md#beyond-the-target) has the resulting table.

## What failed

The first three failed at the target itself, on machines where a packet costs 40 to 50 µs. None of them was on the list.

| Part | How it grew | At the target | Change |
| --- | --- | --- | --- |
| The leader of the invalidation log | A round trip to every node for each batch | Saturated, and writes took 56 ms | [Pushes in groups](gateway-cache.md#pushes-in-groups) |
| The leader of a popular key that is also written | All reads while a write is in progress | Saturated | [Pauses between writes](gateway-cache.md#the-key-that-is-always-being-written) |
| Probes of a slow node | 20 a second from every gateway | 12,000 a second, by count | [A sample of gateways](fewer-frames.md#probes-and-acknowledgements) |
| The cluster state, to gateways | All shards to every gateway, every 5 s during a repair | 520 MB for each change, and 4.7 GB at 3 times | Only the changed shards |
| The gateway list, in a gateway | Rebuilt for every new leader and every silent connection | 0.19 ms each, and 0.65 ms at 3 times | Rebuilt only if a source has changed: 0.07 and 0.27 ms |

**The state was twice as large as assumed.** A parent's descriptor keeps the first descriptor of each child, so a shard that a split has created takes about 220 bytes. The manual had also said that 41,000 shards
would be near the limit, but a cluster has at most 16,384.

| Option for gateways | Verdict |
| --- | --- |
| The delta that storage nodes get | Rejected. It covers one version, and a gateway skips those that change only the known gateways |
| Keep the last few states | Rejected. Each is several megabytes when decoded |
| Leave out the children's descriptors | Not built. It only halves the bytes |
| The version at which the node saw each shard change | Chosen. It takes 8 bytes a shard, and serves any version since the node's start. A change of 100 shards takes 64 KB and 2 ms, from 872 KB and 8 ms |

Most of the remaining bytes are the configuration, which every response includes.

## 120 storage processes

Commits b4197b10 and c161a26b ran alternately on a quiet machine with 32 vCPUs. The second has these changes, and all others of that period. The scenario was `drill` with 120 storage nodes, 1,024 shards, 24 gateways,
900 clients and 600 actions a second, for 15 s after 25 s of warm-up. It had 700 shared writes a second, its data in memory, and no TLS. No action failed, and no answer was wrong.

| Each of three runs | Before | After |
| --- | --- | --- |
| Steal time of the whole run, s | 148, 3, 8 | 42, 37, 46 |
| Cores of the busiest storage node; the mean is 0.13 | 1.22, 1.35, 1.38 | 0.45, 0.45, 0.47 |
| Cores of all storage nodes | 15.6, 15.5, 15.7 | 15.7, 15.3, 15.5 |
| Cores of all gateways | 4.5, 4.5, 4.6 | 4.1, 4.1, 4.1 |
| A shared write's p99, ms | 33, 23, 19 | 22, 15, 16 |
| Cache hits | 77, 79, 80% | 86, 87, 87% |
| Data frames per action, less those of the shared writes without actions | 105, 107, 108 | 100, 99, 100 |
| Probe frames per action | 19, 14, 15 | 9, 8, 9 |
| Action p50, ms | 25, 17, 17 | 19, 17, 17 |
| Action p99, ms | 47, 28, 28 | 45, 31, 30 |

So a write's p99 is within its target of 25 ms, and the frames miss theirs of 90, with caches that are 25 to 40 s old. The shared writes alone cause 53,000 frames a second and about 5.5 cores in either build,
because every batch still reaches every node. Actions are no faster on this machine, where the log's leader could use more than one core.

## Not changed

- **Reports repeat the gateway list.** A digest, and a second round for each distinct list, would make the status linear. It is 40 MB at 3 times, which is slow but works.
- **The cluster state is one value.** It fits at the limit of shards, with 13% to spare. Tokens, retired nodes and lost gateways use that margin too.
- **Planning** takes a sixth of a core at 3 times while shards move, because the pause between rounds ends at 0.5 s.
- **The connections** of a storage node stay below its port's limit of 16,384.
