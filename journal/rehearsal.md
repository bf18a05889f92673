# The rehearsal on 24 storage machines

## Questions

One machine cannot answer these, because its processes share cores, one disk and a loopback interface with no delay or cost per packet.

1. With the shard key, the gateway cache and 700 writes a second to cached keys, how many server cores would 2M calls/s need at a p99 of 1 s? The target is 250.
2. Does p99 return within 1.5 times its baseline in 30 s after a burst, a configuration push, a destroyed machine, a power loss, a clock step and a cut zone?
   The cache refuses writes while any shard lacks a quorum, and has never met these faults on separate machines.
3. What fails in the drill itself, before it runs once at five times the size?

The smallest cluster that answers them has 24 storage machines, since a stage's fan-out stops growing at about that size, and two gateways for each.

## Method

The storage machines have 2 cores and 34 shards each. The 48 gateways and 32 generators have 1 core, with 2,000 clients of 400 tenants and 4,000 users. There are three zones, TLS and fsync.
The workload is `chat-declared` with 700 writes a second to the shared keys, in the scenarios `drill-steps` and `drill`. Traffic passes through a user-space tunnel on the machines' own
cores, with a least round trip of 2 ms, and processors differ by up to a factor of 2. Packets are counted on the interface that kvgate uses. CPU shares come from `/proc` every 5 s.
Every figure is one run.

## First run: commit c497aac9

No answer was wrong. The two histories have 72,577 operations and no violation, with a clock error of at most 13 ms, and 4.2 million reads of shared keys were compared across generators.

| Offered actions/s | 335 | 670 | 1,005 | 1,340 | 1,608 | 1,943 | 2,680 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Unsuccessful | 0 | 2.1% | 1.3% | 1.1% | 0.1% | 2.5% | 11% |
| Action p50, ms | 133 | 136 | 189 | 233 | 360 | 745 | 1,810 |
| Data frames per action | 194 | 163 | 153 | 142 | 134 | 131 | 119 |
| Probe and heartbeat frames per action | 91 | 52 | 40 | 30 | 27 | 25 | 24 |
| Cache hit ratio | 0.51 | 0.57 | 0.59 | 0.63 | 0.65 | 0.63 | 0.64 |
| A shared write: p50, p99, ms | 43, 140 | 44, 199 | 63, 222 | 71, 205 | 99, 289 | 188, 522 | 307, 1,278 |

By the definition the capacity was 335 actions/s, because of the refusals. p99 was 1.6 s at 1,608, and the highest goodput 2,376.

| Share of a machine's time at 1,340 actions/s, mean | The process | The tunnel and the kernel | Withheld by the host (worst machine) | Idle or on disk | Packets sent per action |
| --- | --- | --- | --- | --- | --- |
| Storage | 29% | 34% | 14% (64%) | 23% | 95 |
| Gateways | 22% | 37% | 10% (58%) | 32% | 84 |
| Generators | 20% | 26% | 8% (56%) | 46% | 40 |

The drill ran at 1,000 actions/s. Its baseline had a p50 of 173 ms, a p99 of 549 ms and no refusal.

| Event | Actions until the next one | Refused | Failed | Concurrency ratio | Recovery |
| --- | --- | --- | --- | --- | --- |
| A burst of 5,000 actions/s for 20 s; goodput 2,306 | 157,622 | 55,047 | 0 | 1.12 | Not met |
| A configuration of 400 tenants, on all gateways in 1.1 s | 35,162 | 90 | 0 | 1.14 | Not met |
| A storage machine is destroyed | 37,946 | 1,378 | 0 | 1.20 | Not met |
| A power loss of 5 s | 44,914 | 260 | 0 | 1.13 | Not met |
| A storage clock steps 1 hour ahead | 36,966 | 2,767 | 0 | 1.17 | Not met |
| A zone is cut off for 30 s | 108,738 | 8,973 | 102 | 1.19 | Not met |

The p50 was back at its baseline 2 s after the burst. But no event was followed by 30 s without a slow or refusing window, and most of those windows had nothing to do with the event.

### What it found

- **The slowest storage machine set everyone's admission.** At any time two or three of them lost 40 to 60% of their CPU time to the host, and which ones changed every 10 to 60 s. Nodes were
  evicted as slow 17 times in the drill, and before an eviction the node usually shed for 1 to 14 s. [local-shedding.md](local-shedding.md) has the fix, and [lagging-nodes.md](lagging-nodes.md) one that failed.
- **Storage, not the gateways, is now the bottleneck,** and much of its cost is fixed. At 335 actions/s its machines were 43% busy, with 15,000 probe and 10,000 heartbeat frames a second and the shared writes.
- **Clients that start under one action a second** sent half as many probes as requests, and caused 550 to 875 TLS handshakes a second.
- **Nearly every cache read that missed** found no entry at all. Few were invalidated.
- In the drill itself: a fetch of all machines' files exceeded its size limit, so the generators' results must be fetched alone. All faults must be in one zone, or shards lose their quorum.


## Second run: commit 6b3775d2

It has local shedding, the release of leaderships, and the [fewer probes, connections and pushes](scaling.md). The machines were others, and the host withheld more: 17% of
the storage machines' time and 14% of the gateways' during the events, against 14% and 9%. So the two runs are no controlled comparison.
No answer was wrong in 72,473 operations of the histories and 3.1 million compared reads.

| Offered actions/s | 335 | 670 | 1,005 | 1,340 | 1,608 | 1,943 | 2,278 | 2,680 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Unsuccessful | 0 | 0 | 0 | 2.9% | 0.4% | 0.5% | 0.06% | 1.3% |
| Action p50, ms | 150 | 136 | 140 | 236 | 317 | 385 | 549 | 856 |
| Action p99, ms | 453 | 428 | 430 | | 2,540 | 2,261 | 2,408 | |
| Data frames per action | 172 | 143 | 130 | 139 | 136 | 130 | 125 | 120 |
| Probe and heartbeat frames per action | 63 | 32 | 22 | 20 | 14 | 12 | 10 | 9 |
| Cache hit ratio | 0.63 | 0.68 | 0.74 | 0.69 | 0.67 | 0.68 | 0.68 | 0.66 |
| A shared write: p50, p99, ms | 48, 136 | 52, 153 | 52, 154 | 87, 426 | 116, 494 | 130, 549 | 170, 610 | 264, 721 |

The capacity was 1,005 actions/s, so 2M calls/s would need 640 server cores, against the target of 250. At 2,278 actions/s, which would be 280 cores, 99.9% succeeded but p99 was 2.4 s.
Part of that tail belongs to the generators: at that rate, three whose machines lost over half of their time had 1.7 to 2.9 s as the median of each second's p99, and the other 29 had 0.9 to 1.4 s.

The drill's baseline had a p50 of 201 ms and a p99 of 950 ms, with 0.4% refused. That high baseline makes its recovery bound easier to meet than the first run's.

| Event | Actions until the next one | Refused | Failed | Concurrency ratio | Recovery |
| --- | --- | --- | --- | --- | --- |
| The burst; goodput 2,964 | 154,622 | 41,763 | 1 | 1.15 | 7 s |
| The configuration | 35,167 | 0 | 0 | 1.13 | 0 s |
| A storage machine is destroyed | 39,960 | 1 | 0 | 1.16 | 0 s |
| The power loss | 44,901 | 1,736 | 0 | 1.17 | Not met |
| The clock step | 36,961 | 488 | 0 | 1.16 | Not met |
| The zone is cut off | 109,737 | 1,231 | 24 | 1.25 | 3 s |

Most of the remaining refusals came as spikes of 100 to 300 in one second, which is too many for one node's users. The suspected cause is that a node which gains leaderships sees a surge, and
so sheds all actions alike for a second. A node now does that only if most of its peers see the surge too.

One attempt was wasted because `--start` was 8 s away and the preload needs 11.

## Third run: commit e16a622a

One question remains: what does the release of leaderships gain by itself on these machines, where it also concentrates the load on fewer nodes? Only alternating runs on the same machines can tell.

[It lost all three rounds](lagging-nodes.md#on-machines), and was removed. Without it, these are the figures of the build that remains, at 1,340 actions/s for 50 s. That is the fleet's rate per storage node.

| Run | Success | p50, ms | p99, ms | Data frames per action | Cache hit ratio | A shared write: p50, p99, ms | Concurrency ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 99.99% | 216 | 766 | 127 | 0.70 | 78, 422 | 1.10 |
| 2 | 100% | 218 | 741 | 126 | 0.71 | 87, 416 | 1.12 |
| 3 | 99.97% | 230 | 799 | 128 | 0.68 | 104, 436 | 1.10 |

The first run's build refused 1.1% at that rate. So 2M calls/s need at most 480 of these server cores, and the target of 250 is not shown. The capacity and the faults were not measured again on this build.
No answer was wrong in any of the six rounds.

## For the whole fleet

- Storage machines with 2 cores have 20% idle time at the fleet's rate, too little for a lost zone or for twice the rate. They need 3 or 4 cores.
- One generator in ten loses half of its CPU time, and then sheds its own actions. Keep generators under a third busy.
- A generator's result is about 0.55 MB here, whatever the run's length. Fetch the results in groups.
- The preload takes 11 s, so set `--start` at least 30 s ahead.
