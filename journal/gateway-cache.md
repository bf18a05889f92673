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
would displace read ones. Values get a batch of their own only if there are more gateways than nodes, and otherwise wait for the next one.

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
