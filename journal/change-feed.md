# The change feed

[docs/change-feed.md](../docs/change-feed.md) describes the feature, and [the storage format](../internal/kv/doc.go) its records.

## Problem

A search index, a warehouse or a second device could learn of a write only by scanning again. A second write from the application, to a queue, is lost or
reordered whenever one of the two writes fails. Continuous backup and a standby cluster need the same ordered list of writes, with their request records.

## Where the changes are stored

| Option | Outcome |
| --- | --- |
| Read the Raft log | Rejected. It has commands, not effects: an increment, a condition or a Redis program would have to run again. It is truncated within a day, stays with the parent at a split, and a snapshot does not carry it |
| Scan rows by version | Rejected. It misses deletes and overwritten values, and costs a scan per read |
| A table of the state machine, keyed by hour, hash bucket, namespace and version | Chosen. It commits with the rows, splits and moves with them, and expires by one range deletion per hour, as request records do |

A cursor is a list of hash ranges with a version each. It names no shard and no node, so a failover, a split and a move need no translation.

## What is recorded

The first plan took the changes from the batch's overlay at commit. The overlay also has what replicas do differently, such as the removal of expired rows and a hash
header's counters, so the records would have differed between replicas. The recorder is told of each effect where a write causes it. A savepoint undoes the effects of a failed
atomic batch and of a prepared batch's trial run, and a row that one write changes twice appears once.

- **Large writes.** A few bytes of a Redis program can rewrite many large values. Failing such a write as `too_large` would let `enable-feed` break an application, so a write above
  4 MiB continues in further records.
- **Lists.** Their rows are an internal layout. Consumers get `list_changed`, and the rows are in the record's details.
- **Details for a restore.** Each record also has the write's request record, in the form of a backup, and the command's later clock. A failure has only its code, because
  its wording may differ between the releases of a rolling upgrade.
- **Settings.** The configuration has the revision at which a feed was enabled, and each leader copies it through its log. A feed that is disabled and enabled again is thus a different
  feed, even on a shard that saw neither step.

## Purge

Deleting a partition's changes would mean reading up to 25 hours of its bucket in the apply path, which makes a purge's cost depend on other partitions' writes. The purge marks
that hide recorded results hide changes too, at once, and the bytes leave with their hour, the same deadline as for recorded results. `purge_version` spares the lookup of a mark
for changes after the shard's last purge.

## Lost history

After `trust-survivors`, a shard skips versions, and a consumer may have read changes that the survivors never had. Keeping the cursors below the survivors' last version looked safe.
It is not: a survivor can apply an uncommitted suffix, so one version can name two different writes. Every skip therefore invalidates all earlier cursors of that shard.

## Size of a cursor

A page that ends inside a shard leaves two positions, before and after the bucket where it ended. If the next page started again at the first bucket with a new target version, a slow
consumer's cursor would grow by a position per page, and the last buckets would starve. A read first brings the whole shard to the cursor's highest version, so a shard has at most three positions.

## Waiting

A reader of one partition waits at the shard's leader, in a table keyed by hash, and reads only once it is woken. Without waiters, that costs one uncontended lock per batch.
A reader of a namespace would be woken by nearly every batch, so it polls every 100 to 250 ms, through the slots that bound key listings.

## Checks

`make simulate FEED=true` exports at random times, follows each export's cursor and compares both with the acknowledged history. 120 seeds passed, with 657,176 changes, 848 splits and
4,407 elections. test/mutation plants 6 bugs for that check and 7 for directed tests.

## Measurements

On 32 vCPUs with 3 storage nodes, 4 gateways and the workload `chat`. The first row is the last commit without the feed, and the others ran in the order given. The host withheld 15, 16 and 126 CPU-seconds
from the first row's runs of 22 s, and 444, 166 and 178 from the other rows together, which took 146 s. A cell has million calls/s and server µs per call.

| Saturated, 10 s | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| Before the feed existed | 1.09, 17.1 | 1.22, 15.4 | 0.68, 19.4 |
| Feed off | 1.13, 15.9 | 1.27, 14.9 | 1.24, 15.2 |
| Feed on, one consumer | 1.06, 19.1 | 1.09, 18.6 | 0.81, 20.6 |
| Feed on, a consumer that pauses for 5 s after each page | 1.06, 18.3 | 1.17, 17.2 | 0.72, 21.1 |
| Feed off again | 0.98, 16.9 | 1.08, 15.9 | 1.26, 15.0 |

The consumer kept up with 50,000 changes/s, with a lag p99 of 0.3 to 1.9 s. The slow one cost no more than the one that kept up.

| 1,000 actions/s | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| Feed off: action p50 and p99, ms | 40, 73 | 45, 80 | 17, 24 |
| One consumer | 57, 120 | 15, 35 | 17, 25 |
| 10,000 viewers and 1,000 writes/s to them | 53, 146 | 16, 161 | 15, 59 |
| Their delay, p50 and p99, ms | 1.8, 134 | 1.1, 5.9 | 1.0, 283 |

The viewers run in the load generator's process, so their start also delays the generator. On 4 cores beside 60 actions/s, two runs had a p50 of 0.8 ms and a p99 of 6 ms.
The cause of the two high p99s above is not known.

Three nodes on a tmpfs of 600 MiB, with overwrites of 64 KiB that do not fill it without the feed, refused puts intermittently for 23 s. Each moment of free space restarted the 15 s that consumers get
to finish. Now only a disk that is no longer low does, and the refusals last 16 s. Deleting at once would end them sooner, but a passing shortage would then put a gap in every continuous backup.

## A tail in memory

A consumer that keeps up polls every 100 ms. Each poll drained the shard's write buffer and took a seek per bucket and level. A replica with such a consumer now also appends its changes to pages in memory,
which take up to a 16th of the row cache. It stops once no read has come for the life of those pages. Readers of one partition, and consumers that are further behind, use the table.

| Two saturated clusters at once on 4 vCPUs, µs per action | Without the tail | With it |
| --- | --- | --- |
| Reading changes | 106, and 37 for its drains | 20 |
| All roles: with a feed and a consumer, over without | 5,819 over 5,214, with a compaction in the first only | 4,799 over 4,486, with none |

Those runs had an uncompressed level 0, which [was reverted](storage-cost.md#each-change-by-itself) because a feed then saturated the disk of the 32-vCPU machine. Compressed and without the tail, one run there had 3,430 actions/s against
4,340 to 5,000 without a feed. Of its further 1,300 µs in storage, compactions took 370, flushes 190, and reading the changes 90. **The tail by itself therefore does not reach the target of 10%**, and the final build was not timed there.

The cause is that each value is stored twice, and that every flush adds to every bucket of the current hour, so compactions keep rewriting that hour. Two designs would avoid the rewriting, and neither was built.
Keys that start with a minute instead of an hour would give a shard 1,500 segments to snapshot and to seek in. Separating only this table's values into blob files would need pacing, reclamation and erasure to know such files.

## Trimming within an hour

A full disk could only delete the whole current hour, so it first refused puts for 15 s while consumers finished. A command now deletes the changes up to a version, with one range tombstone per bucket and feed.
The leader samples its version every 5 s. On a full disk it keeps the last 30 s, at once, and on a low one the last 10 minutes. It does so only if that deletes half of the changes, because compactions rewrite the rest.

| 3 nodes on a tmpfs of 600 MiB each, 50 overwrites of 64 KiB a second for 200 s, one run each | Whole hours | Up to a version |
| --- | --- | --- |
| Periods of refused puts, s | 2.9 and 0.1 | 0.1 and 2.2 |
| A consumer that keeps up | Got `cursor_expired` | Continued |

At this rate the earlier rule refused for less than was expected: compactions freed enough for puts to resume, and the hour then went under a consumer that was no longer finishing. Changes that fill a disk within
a minute still take the earlier path. The first version made reads quadratic, because the seek in an empty bucket passed the tombstones of all later ones. Each seek now has an upper bound.

## Summary of the costs

These figures come from `kvbench run feed`, `feed-viewers` and `feed-http-viewers` on the [benchmark machine](../docs/benchmarks.md), in two or three runs of 10 to 15 s on a busy host.
The journal has each run of [the feed](change-feed.md#measurements) and of [the viewers](waiting-viewers.md#measurements).

| Figure | Measured | Target |
| --- | --- | --- |
| Saturated throughput with the feed off | 1.13 to 1.27 million calls/s; 0.68 to 1.22 million before the feed existed | Unchanged: met |
| The same with the feed and a consumer | 6%, 14% and 34% less than the preceding run, and 20% to 36% more server CPU per call | 10% less: **missed** |
| A consumer's lag at 1,000 actions/s | p50 of 65 to 80 ms, p99 of 120 to 150 ms | |
| From an acknowledgement to one of 10,000 viewers, beside that load | On four gateways, with the SDK or HTTP: p50 of 1 ms, p99 of 2 to 4.5 ms. On one gateway, in one run over HTTP: 8.5 ms and 2 s | 10 ms and 100 ms: met on four gateways |
| Those viewers arrive at once | They have their cursors within 1.4 to 2.7 s. In the first second, action p99 is 60 to 90 ms with the SDK and 200 to 600 ms with HTTP. The viewers share a process with those actions | No effect: **missed** |
| The changes of the current hour fill the disks, 600 MiB on 4 cores | If that takes two minutes, puts are refused for about 2 s and a consumer that keeps up continues. If it takes seconds, they are refused for up to 16 s. Gets continue | No effect: **missed** |
