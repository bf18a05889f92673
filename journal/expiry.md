# Reclaiming expired rows

## Problem

The sweep read every row of every shard at 2,000 rows a second, with its cursor in memory. At 1 TB a cycle took 7 to 19 days, and a restart began it again.
Until a row was deleted, the first scan after each restart passed it: an `HSET` after 2 million expired rows took 1.6 s on the apply goroutine.

## Roofline

A node of the target writes about 830 rows with a TTL each second, and has 3 billion rows. A full scan each day is 12 MB/s and 35,000 rows a second, which is affordable,
but it is a thousand times the keys that a sweep must visit if few rows expire, and it still leaves short TTLs on the disk for a day. The floor is one seek per partition with a due row.

## Options

| Option | Verdict |
| --- | --- |
| The earliest expiry time as a property of each block and table | The first choice. Pebble passes no value to a property collector for a `SET`, so it cannot be built |
| One time per shard, or per range of hashes | It costs a write nothing. But hashes are uniform, so in `chat` every range has a due row, and everything is read |
| Let the daily checksum report dead rows | No further read at all. It depends on the controller, loses a day at a restart, and does nothing for short TTLs |
| An index by time and row key | The partition key would outlast a purge by the TTL, and every overwrite of a session would add a key |
| An index in the replicated data | Each hour of expiry would be a segment of every snapshot, and TTLs can be years |
| **Local requests by time and hash** | Built |

A sweep files a request for the rows that it leaves, so a write needs one only if no earlier one is waiting. Each shard remembers 1,024 of them, and a
session that is renewed all the time costs one request per TTL. A request is always due after the time of its commit. So the sweep, which drains the write buffer
after it has read the shard's time, never passes a request that is yet to be committed, and needs no lock.

A hash can be a partition of 5 GB with one row that expires every second. So the next sweep waits in proportion to the bytes that remain, and to their life.

A snapshot has no requests. Deriving them in the receiver would slow a repair, so the replica makes one paced pass afterwards, as it does after a split and an upgrade.
Its cursor is a local key, which counts only from entry version 5 on: before that, the previous release could run in between and write rows without requests.

## Runs of dead rows, and headers

Point tombstones only replace a step over a dead row with two steps, until a compaction. Runs of 1,024 rows or more get a range tombstone, after the apply goroutine has
read the run again. For a hash of 1,000,000 expired fields the sweep took 2.0 s of CPU on a busy machine, and the first `HSET` afterwards 10 ms, against 0.6 s before. That lasts across restarts.

**A call between the expiry and the sweep still passes the rows.** The request of a header is due within a second, and an idle leader then advances the time, so that window is some seconds.
On a store that exceeds its cache, a write passes them in its [prefetch](cold-reads.md), beside the apply goroutine.

An expired header was kept if its fields had more than 4,096 tombstones, because the check ran on the apply goroutine. It now runs in the sweep, without a limit.
A header that `PERSIST` has left, and whose last field went by an SDK delete or its own TTL, stayed for ever. `HDEL` can tell whether a live header exists, so no replica may delete it alone,
and the leader proposes that.

## Sparse rows on a cold store

`kvbench run large-data` expires 200,000 rows in 20,000 partitions, with the tables out of the page cache. On a store of 80 MB that took 67 s and 455 MB of reads, and on 792 MB it took 102 s and 821 MB. So the cost follows the
expired partitions and the levels, not the size. But each request read a block from every level. With the [scans' filter](cold-reads.md#scans-skip-the-blocks-of-other-partitions), and Bloom filters for the second read, the smaller store took 20 s and 106 MB,
which is 5 KB per partition. A later run gave 20 s and 115 MB on 95 MB, and 76 s and 532 MB on 942 MB, which is 27 KB per partition.
The larger store's index blocks do not fit in that cache of 32 MiB, which probably explains the difference. Each is one run on a busy machine.

## Space

A tombstone frees nothing, and only writes start compactions. Entering the reclamation of a low disk after each 16th of the store has expired would flush every 20 s on a busy node.
So the node counts expired bytes less written bytes, which stays at 0 while writes replace what expires.

## What broke

`TestEquallySlowReadsMoveNoLeader` failed. A node judges its slow reads by those of its peers, and the old sweep had been the only reader on a follower. A node now reads a row
four times a second while any peer reports a slow disk.

## The pace of the sweep

| Rule | Value |
| --- | --- |
| A request is due after the row's expiry by up to | A 16th of the TTL, from 1 s to 70 minutes. For the header of a hash or list it is 1 s |
| The next sweep of a hash waits for | A 16th of the time until its last expiry, or 1 s per MB of its rows if that is longer, and at most 13 hours |
| The sweep takes | A 16th of a core. That share rises once it is 10 s late or finds mostly dead rows, and has no limit on a low disk |
| 1,024 or more adjacent dead rows get | One range tombstone, which a scan seeks past |
| The node flushes and compacts for the sweep | When it has deleted a 16th of the tables' size more than has been written meanwhile. Otherwise the writes cause the compactions |
