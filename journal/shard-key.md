# Shard keys

## Problem

A frame census showed 132 frames per `chat` action on 3 storage nodes and 286 on 120. The three partitions of a user hash to independent shards, so each
stage asks each of their leaders and a follower of each, and each write stage makes several log entries. An unsafe prototype that took the upper hash bits
from the user gained 42% on 24 nodes. Options without numbers below were reasoned about, not built.

## The hash

| Option | Verdict |
| --- | --- |
| Hash only the field | Rejected. The row cache, the write buffer, an export's commits and a `SCAN` cursor all group by hash, so a value with a million partitions would share one cache slot and be exported as one unit |
| 14 bits from the field, as many as a split uses | Rejected. The first shards of a cluster end inside buckets, so about one value in 20 would be divided among 800 shards |
| **32 bits from the field and 32 from the whole key** | Chosen. One value in 4 billion straddles each first boundary, and a key without the field keeps its usual hash |

Two partitions of one value now collide after about 100,000 keys, so the tests search for such a pair and send it through the caches, request records,
purges, hash expiry, watches, pipelines, cursors, gateway snapshots and backups. No code needed a fix for that: it all compares whole keys, or only loses speed.

An empty field counts as absent, since it names nobody and would put all such keys on one shard. The braces of a Redis hash tag are ignored, or the value
of `{chat:42}` would be `42}`.

## How the rule reaches the state machine

| Option | Verdict |
| --- | --- |
| Each node's cached configuration | Wrong: replicas would differ |
| A log entry per shard that defines the namespace | Rejected. A new namespace would wait for every shard, and splits, snapshots and restores would carry a table |
| The whole rule in the namespace ID | Rejected, though the smallest change. It limits the separator to one byte, and leaves 18 bits for IDs that must not repeat after `trust-survivors` |
| **The rule in each request, and one bit in the ID** | Chosen. It costs about 10 bytes and one allocation per request, only in such a namespace |

The bit lets a storage node refuse a gateway of the previous release, which knows the ID and sends no rule, without consulting any cache. A backup row has
the 32 bits of its hash, so a restore needs no rule for a namespace that is not published yet. Both kinds of ID share a counter, so a drop adds both forms
of the ID to the dropped set; otherwise alternating drops would never merge into runs.

The cluster's entry version is not enough to allow the creation. It ignores nodes that have been down for 2 minutes, and such a node could return and lead a
shard that had not been raised, by the old hash. An upgraded cluster therefore needs a replica of every shard to report entry version 5. The command checks the
cluster's version as well, because a node of the previous release would store the namespace without the bit.

## What keeps the hash of the whole key

`HashKey` identifies a key and selects no shard. It stays where the namespace's rule is unknown or irrelevant:

- **Native request IDs.** The SDK creates them, also in a function without a namespace, and an earlier SDK must work. A lookup by such an ID alone therefore asks every shard.
- **Touch hashes.** They only have to agree between a write and a read, and the parser of a log entry stays one pass.
- **Admission, telemetry and the sidecar's grouping.** They mean one partition, and the client computes the same value. A busy value with many partitions is
  thus shed with its node's other load, not as a hot partition. The status names it instead.

A value with tens of thousands of partitions is dense in the hash space, so the `SCAN` of another namespace can locate its 32 bits. The security page says so.

## Measurements

Data-path frames per action, from `kvbench run steady` at 25 actions/s with 8 gateways and 34 shards per node, on three shared cores. Two runs each.
The census of the previous release had 132 for `chat` and 267 for `service` on 3 nodes; that release has no counter of its own.

| Storage nodes | `chat` | `chat-declared` | `service` | `service-declared` |
| --- | --- | --- | --- | --- |
| 3 | 129, 129 | 109, 105 | 250, 282 | 233, 244 |
| 24 | 237, 244 | 171, 170 | 379, 356 | 281, 310 |

`service` varies with the SDK's batching, which sent 25 to 38 requests per action. The remaining growth from 3 to 24 nodes is probably the shared keys, as in the census.

Saturated thousands of calls per second on a quiet 32-core AMD EPYC machine: 24 storage nodes, 24 gateways, tmpfs, 1,000 users, 200 outstanding actions for 5 s.
The builds alternated. No run had a wrong answer.

| Round | Steal time, s: before; after | `chat`, previous release | `chat` | `chat-declared` | `service`, previous release | `service` | `service-declared` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 20.3; 36.7 | 704 | 713 | 935 | 553 | 579 | 685 |
| 2 | 3.6; 9.8 | 866 | 849 | 1,000 | 602 | 616 | 673 |
| 3 | 0.8; 1.5 | 879 | 912 | 1,065 | 654 | 689 | 744 |
| Median server µs per call | | 28.7 | 29.7 | 24.3 | 37.2 | 36.9 | 31.9 |

By the medians the shard key alone gains 18% on `chat` and 11% on `service`, and the undeclared workloads stay within the previous release's range or above it.
That is less than the prototype's 42% on 16 cores, although the frames fall as much (29% against 27%).

A later profile had 12 storage nodes and 6 gateways, saturated on 4 vCPUs, and no gateway cache. The figures are µs per call, from one run of `chat` and one with the shard key.

| | 4 shards per node | 34 shards per node |
| --- | --- | --- |
| Frames per action | 193, 151 | 190, 150 |
| Storage: Raft and its log | 4.6, 3.6 | 4.4, 3.5 |
| Storage: sockets and scheduling | 6.0, 5.1 | 5.3, 4.3 |
| Storage: requests, reads and applying | 6.4, 6.2 | 6.2, 6.0 |
| Storage: heartbeats, ticks and first use of memory | 4.6, 3.5 | 4.8, 2.1 |
| Gateways | 6.5, 6.5 | 5.8, 5.8 |
| SDK and generator | 3.0, 3.2 | 2.7, 3.1 |

Only the first two cost rows follow the frames, and they are a third of the total. A gateway gains nothing, although it sends fewer frames. The fixed costs of the fourth row shrink with
any gain, and their share grows with fewer cores. That may be part of the prototype's figure, whose baseline also ranged from 273 to 410 thousand calls/s.

## Faults

`kvbench run faults` with a declared workload passed 62 faults, about half of them during a split, with 1.09 million checked operations. The simulation passed 300 seeds
with 1,577 splits. Its first campaign failed 15 of 150 seeds with lost writes. All 15 had the fault whose short-lived clients dial for themselves, and those
clients wrote the history's keys in the default namespace: an error of the harness.

A model-run test found that a separator that is not UTF-8 made every later backup fail. It is now refused.
