# A linearizable gateway cache

## Problem

With a shard key, a stage of `chat` asks one leader for the user's rows, and still asks two or three more for shared keys, each with a follower.
So an action took about 102 frames on 3 nodes and 171 on 24, and the leaders of the hottest keys set the cluster's capacity. The snapshots of
[hot partitions](quorum-reads.md) cover one partition such as flags, not 10,000 keys in as many partitions, and each costs two validations.

## Options

| Option | Verdict |
| --- | --- |
| Leases on rows, or on leaderships | Rejected. A pause that stops a clock gives a stale read |
| Validate each row at its replicas | That is the hot-partition snapshot. It saves the read, and no frame |
| Gateways acknowledge invalidations | Rejected. One paused gateway of 600 would block every write |
| Validate the whole cache at a quorum of one log | Simple, but two more frames a stage, all on three nodes |
| Push the log to every node, and validate at any two nodes that share a shard | Chosen. A stage asks such a pair anyway |

[The manual](../docs/gateway-cache.md#how-it-works) describes the protocol.

## Where the code differs from the model

**The log is no Raft group of its own.** A new group would need placement, repair and status. The first data shard never loses hash 1 in a
split, so it has the log. Its state keeps only the position, the pairs and the last batch, because a node that lacks earlier batches can report a gap.
Values never enter a Raft entry, so a purge need not know of them. A log in memory alone would save a commit per write, but each election
would then empty every cache, during the failure that needs them most, and a deposed leader would need fencing of its own.

**Required pairs replace the inherited effective position.** A removed pair stays required until one of its nodes has acknowledged the removal,
and that set is replicated. A new leader needs nothing else from its predecessor.

**A restarted node gets its position from a handshake.** It answers a push with its process's ID. The leader commits one more batch and names
that ID in the next push. A batch that commits after the process has started is beyond anything that an earlier process has acknowledged.
That push has the whole tail. With only the head, each restart would give a gap to every gateway that is a batch behind.

**The state machine checks the mark's term.** The request in the entry names the term of its marks, and counts as marked only in an entry of that term.
So nothing in the proposal queue, the clock probe, the prefetch or the fragments has to know of marks.

**A restore marks instead of withdrawing.** The start of a restore is a write under a mark on the whole shard. Every read of a namespace
that it loads or replaces is refused from then on, so nothing fills. A withdrawal would never come for a published namespace that is loaded again
after `trust-survivors`. A drop does wait for the withdrawal, because the configuration no longer has the namespace.

**An intent ends without the log.** Preparing a write invalidates its partition, and no fill succeeds while the intent exists. So the write
that ends it needs no mark, and an outage of the log cannot leave a partition locked.

**A published value replaces only a row that the gateway has had.** An invalidated row stays as a placeholder. Otherwise every written key
would displace read ones. A cache that is under a quarter full now takes the others too: one gateway of 600 reads 310 shared keys a second and hears of 700, so it warms up three times as fast. Values get a batch of their own only if there are more gateways than nodes, and otherwise wait for the next one.

**Bursts are detected by each leader alone.** A signal from the log's leader would know the cluster's total, but would stop caching in
every shard that has a write, not only in those of the burst.

## Redis reads

The gateway runs the program over its cached rows. Caching the reply under the program's bytes would have been simpler and would cover `HGETALL`, but
each write would invalidate the whole partition, and two `HMGET` of different fields would share nothing. The leader does not know a program's rows before it
runs, so it fills only if the partition has no mark at all. 
A sidecar orders a pipeline across partitions by comparing the fingerprints of two reads, and a leader's fingerprint had its term and its process's count of removals.
At first those reads were all uncached, which left out the default pipeline. A fingerprint of live rows needs only their versions and the namespace ID, so
in a granted partition leaders and gateways now compute that one, and always agree. An absent row needs the count of removals. Gateways could keep the count of their
fill, but each would have another one, and a pipeline would take up to four rounds instead of one or two. Every hash read sees the absent string row, so those stay uncached
in such a pipeline.

A review found that the gateway answered the stamp of a `WATCH` with an error instead of a miss, if the same program also read a cached row.

## Measurements

**Frames per action** at 40 actions a second, where few frames merge. One gateway, 110 s of warm-up, and 99% hits:
`kvbench run steady --workload chat-declared --storage 24 --gateways 1 --rate 40 --users 300 --warmup 110s`.

| Workload | Before, 3 nodes | Before, 24 | Now, 3 | Now, 24 | Target |
| --- | --- | --- | --- | --- | --- |
| `chat-declared` | 101 to 104 | 171 | 85 | 85 | 90 |
| `service-declared` | 140 to 152 | 296 | 161 | 167 | 200 |

`service-declared` takes 6.6 to 6.8 frames per client request, and the number of those depends on how the SDK merges calls: 24 here, and 22 to 23 on a busier machine, which gave 150 to 154
frames. So this shows no gain for it on 3 nodes.

**Saturated**, on one 32-vCPU machine with 4 gateways, 1,000 users and 200 outstanding actions. Both sides are the same code with the shard key, without and with `cached_prefixes`.
The figures are medians and ranges of three alternating runs of 5 s. The vCPUs waited for the host for 3 to 11% of their CPU time.

| Workload, nodes | Actions/s without | With | Server µs per call without | With | Frames without | With | Hits |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `chat-declared`, 3 | 4,081 (2,838 to 4,355) | 4,248 (4,116 to 4,632) | 14.4 (14.2 to 16.2) | 13.6 (13.4 to 13.7) | 86 | 74 | 99% |
| `chat-declared`, 24 | 2,865 (2,269 to 3,133) | 3,574 (3,527 to 3,708) | 23.7 (22.6 to 27.7) | 18.8 (18.2 to 19.4) | 167 | 83 | 99% |
| `service-declared`, 24 | 2,211 (2,046 to 2,283) | 2,521 (2,422 to 2,584) | 27.2 (27.1 to 28.7) | 23.5 (22.9 to 23.7) | 244 | 148 | 98% |

**Without prefixes**, `chat` took 92 frames before and after the cache's first commits. Its CPU per call was 14.17 µs (14.07 to 14.17) before and 14.30 (14.28 to 14.45) after,
and its actions a second 4,140 (4,081 to 4,165) and 4,033 (4,029 to 4,091). The later build always ran second. In a later profile of `chat` on 3 nodes and 2 gateways, the cache's functions had
0.04 s of 25.6 s of the servers' samples, nearly all for the position in a confirmation. So its code explains at most 0.2%, and nothing was changed.

**Disturbances** on that machine, with 6 nodes and about 3,000 actions a second, which is 70% of what saturates 3 nodes. No action failed in three runs.
The figures are the action p99 of the worst half second, which is otherwise 26 to 56 ms.

| Event | Without prefixes | With |
| --- | --- | --- |
| Every cache is emptied by removing a prefix | | 33 to 50 ms |
| One of 4 gateways is paused for 2 s | 51 to 60 ms | 49 to 56 ms |
| One storage node is paused for 2 s | 206 to 262 ms | 213 to 252 ms |

A hot set of 10,000 keys refills quickly through 4 gateways. The simulation has a fifth of the target, with its rates per node and per gateway, 700 writes a second and 40 µs per packet:
`-cache.storage=24 -cache.gateways=120 -cache.packet-cost=40us -cache.round-trip=2ms -cache.duration=2s -cache.loss-phases=4`. When every cache is emptied, hits fall from 85% to 39% in the first 2 s, and
reach 55, 60 and 63% in the next three periods. The median node sends 43% more frames at first, and the reads' p99 stays at 10.5 ms. Those nodes were about a third busy.

**700 writes a second** to 10,000 shared keys that are read and written with one Zipf distribution, in the simulation's virtual time:
`go test ./internal/testing/sim -run SharedWrites -v -cache.gateways=200 -cache.storage=12 -cache.duration=5s`. Every read's version is checked.

| Gateways | Nodes | Hits | With a paused node and gateway | Read stage p99 | Write p50 | Write p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 6 | 4 | 91% | 91% | 3.3 ms | 7.4 ms | 9.6 ms |
| 200 | 12 | 91% | 91% | 3.7 ms | 7.1 ms | 8.7 ms |
| 6 | 120 | 90% | 89% | 3.3 ms | 9.0 ms | 11.8 ms |

On a busy real machine, a Redis `SET` took 8.4 ms in a cached partition and 4.7 ms in another.

## Pushes in groups

The figures above give a message no CPU time. At 700 writes a second the leader commits a batch every 5 ms, and with 120 nodes it then made 24,000 round trips a second. That is twice what a whole
storage machine of [the fleet's runs](scaling.md) can do, and the node also leads 34 other shards. The same test showed it once each read and write of a connection cost a node 50 µs:
`-cache.gateways=10 -cache.stages=1000 -cache.storage=120 -cache.packet-cost=50us -cache.round-trip=2ms`. Each row is one run, and 10,000 frames a second saturate such a node.

| Nodes | Pushes | Frames a second from the busiest node | From the median node | Write p50 | Write p99 |
| --- | --- | --- | --- | --- | --- |
| 24 | To each node | 9,400 | 1,780 | 17 ms | 21 ms |
| 24 | To groups | 3,800 | 1,880 | 20 ms | 26 ms |
| 120 | To each node | 10,400 | 660 | 56 ms | 69 ms |
| 120 | To groups | 3,400 | 930 | 22 ms | 34 ms, and 25 in the second phase |
| 120, with free messages and a round trip of 0.75 ms | To groups | 3,500 | 930 | 10 ms | 13 ms, from 12 |

So a write pays one more round trip, and the leader is no longer the cluster's busiest node by a factor of 16. The groups change only who carries a push: the leader still records each node's own
position and process, so the model's rules are as before.

| Option | Verdict |
| --- | --- |
| Fewer batches | Rejected. A spacing of 20 ms alone uses up the target for a write's p99, and 360 nodes would need 60 |
| Push at once only to two zones, which cover every pair | Rejected. It saves a third, and any slow node of those zones then delays a write |
| A fixed node for each group | Rejected. Six nodes would double their frames, in place of 10% more for all |
| Groups without a pair, and a random node for each push | Chosen. One slow group leaves a node of every pair. Two slow groups delay a write, by up to 125 ms and once in 5 s for each node |

The seeded simulation has too few nodes for groups. A build that groups from two recipients on passed its directed tests and 40 seeds with the cache.

## The key that is always being written

On 24 storage machines with 700 writes a second, the cache hit only 51 to 65%, and the busiest node sent 3,000 packets a second more than the mean. The first guess was cold caches, but those explain
about 17% of misses. Reads and writes have one Zipf distribution, so the first key is written 68 times a second, and a write kept it invalid for 30 to 80 ms there. The first five keys were therefore hardly ever cached.
At the target that sends 17,000 requests a second to one node, and those machines saturate at about 9,000 packets.

| Option | Verdict |
| --- | --- |
| Read the key at any two replicas | Rejected. It divides the load by 1.5 |
| Merge a gateway's concurrent reads of the key | Rejected. A gateway has 28 a second, which rarely overlap |
| Make the log the point of commit, with the value in the invalidation | Not built. A second batch must still say that the first is effective, so the key would be invalid 40% of the time. It needs a new model |
| Space the writes of a key by the reads that its last mark turned away | Chosen. Waiting writes share the next mark, so their throughput stays. It is only a delay before a write starts, so no rule changes |

The test had the target's 80,000 requests a second and 120 nodes, with 60 gateways in place of 600: `-cache.gateways=60 -cache.stages=1340 -cache.storage=120`. The median node sends 2,200 frames a second.
A cell has both phases of one run.

| Round trip, cost of a packet | Pauses | Frames a second from the busiest node | Hits | Read p99 | Write p50 | Write p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 2 ms, 40 µs | None | 14,300, 13,700, which saturate it | 87%, 88% | 14 ms | 23 ms | 41, 35 ms |
| | Always | 4,800, 5,400 | 93%, 94% | 11 ms | 23 ms | 254, 215 ms |
| | On a busy node | 5,800, 4,800 | 92%, 93% | 12 ms | 22 ms | 257, 176 ms |
| 0.75 ms, 5 µs | None | 9,600, 8,800 | 91%, 93% | 3.6 ms | 10 ms | 14, 13 ms |
| | Always | 5,600, 6,900 | 93%, 94% | 3.5 ms | 10 ms | 163, 33 ms |
| | On a busy node | 9,200, 8,900 | 91%, 93% | 3.6 ms | 10 ms | 14, 13 ms |

The first version always paused, and missed the target of 25 ms where no node needed relief. So a node now pauses only for 10 s after its requests have waited 1 ms. On a slow network that gives up
the write's target for the few most popular keys, in favor of every action that reads them.

On the whole fleet this rule failed, and [was changed](fleet-run.md#the-pauses-between-a-hot-keys-writes-did-not-form).

Every response to a request repeats the values that its gateway lacked when it sent the request. By count that is a quarter of the bytes from storage at 700 writes a second, and decoding them was 4% of a gateway's profile.
One frame of a request could fetch them for all, if a gateway could store a value after later batches. That was not built, because those machines are bound by packets.

Writes that share a row's mark no longer count towards a burst, which would have left the first key uncached for 2 s whenever its writes doubled.

## Checks, and what they found

`test/model/gatewaycache` has the model, and a counterexample for the removal of each rule. `make simulate CACHE=true` changes the prefixes and audits the
caches during all faults, and `test/mutation` plants bugs for it and for the directed tests. `kvbench run faults` on `service-declared` passed 72 faults with 1.09 million checked operations.

- **The follower that a leader asks did not count.** In a stage with a write, the leader confirms its own term, so the gateway saw one node and added an empty request.
  The confirmation now carries the follower's position, which took `chat-declared` from 91 to 93 frames to 85.
- **Dropped flows refused writes for 6 s.** The log has its own connections, mostly idle, and each found the drop only on its next use: first an append, then its relay, then the
  pushes of a new leader. A change of any peer's state now checks all of them.
- **Two node losses 1.2 s apart blocked cached writes for good,** although the shard had been repaired in between. The second node had not acknowledged the removal of their pair.
  Four failed pushes now remove a node's pairs, which takes about 30 ms from the first push to a stopped process. Closer losses still block, because the two nodes
  might only be cut off, together with a gateway that validates at them.

## The protocol as built

**Grants.** Each leader copies the prefixes into its shard's replicated state. From then on the state machine refuses any change of a granted
partition that its leader has not marked in the same term, so no way to write can bypass the cache.

**The log.** The leader of the first data shard orders the invalidations of the whole cluster in batches. It commits each batch in that
shard, and then pushes it to every storage node, through a third node if a link is cut. Each node keeps the recent batches in memory. The log also lists
the pairs of nodes that share a shard. A batch is *effective* once one node of every listed pair has acknowledged it. The pairs of a node that is silent for 1 s, or refuses connections, are removed.
Gateways acknowledge nothing, so none can delay a write.

With more than 13 storage nodes, the leader pushes to a few groups instead, and a random node of each passes the push on and collects the acknowledgements. No group has both nodes
of a pair, so one slow node delays no write. A node that fails its group gets pushes of its own for 5 s.

**A write.** The shard's leader marks the keys in memory, appends their invalidation, and proposes the write once that is effective. It
releases the mark when the write has applied. It then publishes a row of up to 1 KiB in the log, which saves each gateway a read. A gateway that has never read the row
stores it only while its cache is less than a quarter full.

**A read.** The gateway looks up its rows and then sends the request's other operations. Every response has the batches that the gateway lacks. Once
it has applied those of both nodes of a listed pair, it has every effective invalidation, and returns the rows that remain. A leader and its follower are such
a pair, whether the gateway or the leader asks that follower, so a stage that reads anything else needs no further frame. Otherwise the gateway adds one or two empty requests. They carry the caller's
credential, so a hit does not outlast a [revocation](../docs/security.md#tokens).

**A fill.** After a miss, the leader says whether the row may be cached: its partition is granted, and has no mark and no
[write intent](../docs/architecture.md#ordered-redis-writes). The gateway stores the row if a follower has confirmed that leader's term, and no invalidation of
it has arrived since the read was sent. A gap in the log empties the cache.
