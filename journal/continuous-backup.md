# Continuous backup

[docs/continuous-backup.md](../docs/continuous-backup.md) describes the feature and its files.

## Problem

With daily backups, a bad deploy could be undone only by losing up to a day of other writes. The [change feed](change-feed.md) already has each write with its request record and commit time.

## Where the log is applied

| Option | Outcome |
| --- | --- |
| Replay the log in the target's state machine | Rejected for a restore. The order of steps then matters, so each hash range needs a replicated position to survive retries, stale workers, splits and `trust-survivors`. A replica also deletes an expired row by its own time, before the logged renewal arrives. A standby cluster would need this |
| Merge the log into the base in the `restore` process | Chosen. The result is a set of rows and records, as in an ordinary backup, so the steps stay idempotent and unordered, and the state machine has no new rule. A row that was overwritten a million times is loaded once |

The merge keeps the last effect on each row in a temporary Pebble store, because a week's log can exceed the memory. Prefix deletions and hash expiries are stored as events and
applied when a row is emitted. Applying them at once would cost a pass over a hash for each `EXPIRE` of a sliding session.

## The log

- **One stream per worker.** The first design had 256 fixed ranges, which allows any worker count. At one index per 10 s that is 2.2 million objects a day for the smallest user, so the count is fixed per location instead.
- **Numbered indexes, created conditionally.** Two processes with one worker number then make one chain, since the loser adopts the winner's cursor. A restore finds its last index by binary search, and
  later files cannot change its result, which a repeated or parallel restore depends on.
- **Rounds.** An index raises the resolved time only after every hash of the stream has been read to its end, so a restore never stops inside a write of several changes. An unavailable
  shard stalls the whole stream, which loses nothing, because a restore needs every hash.
- **The lag's metric** is exported by the storage nodes, from a report in each read. A port on the worker would have needed its own TLS, discovery and an alert on its absence.

## Purge

The feed hides a partition's changes once it is purged, so a log that lags by 10 s can lack them. A restore to a time before the purge would then return an older state without an error.
Copying the hidden changes would break the promise that no new backup has purged data. So a purge erases the partition from every restore. A hidden change reaches the log without its key
and mutations, with redacted request records and with the purge's version, and the worker writes that erasure before the index.
At first a restore only listed the erasures, so it returned purged rows if one of those files was lost. The last index now names the latest file, and each file its predecessor.

## Clocks

A commit time is the second-highest clock of a shard's voters, and with two clocks that disagree it is the earlier one. The write then happened between that and `later_clock_ms`. If the later clock
is the wrong one, that interval can be a year, so the worker's clock at the copy ends it. A restore refuses a time inside the interval. The resolved time is also at most the worker's clock,
so clocks that are ahead cannot end the log early.

## Checks

With `FEED=true`, each seed of the simulation runs two workers and a duplicate, kills them at random, and compares three restores at random times with the history and with the times of its acknowledgements.
The check passed on 119 seeds with 349 restores, and test/mutation plants 4 bugs for that check and 5 for directed tests. The check first demanded every change with a commit time up to the restore's. One that is still in flight when the log
resolves that time may be absent, since it is acknowledged later.

## Measurements

On 4 shared cores, with 8,000 puts/s, the exported lag was 11 to 18 s, which includes the 10 s until the next read reports it. The worker took 4 CPU-seconds and 150 MB for 400,000 changes in 65 MB of files.
Their restore took 5.6 s and 1 GB of memory.

Through SeaweedFS with TLS, restores of 1 and 4 million small changes took 12.5 and 41 s, and their exports equalled those of the source. They needed 2.0 and 2.2 GB, because eight log files and
16 MiB of entries for each part were decoded at once. With one file and 2 MiB, 2 million changes take 850 MB and 18 to 20 s, against 2.0 to 2.2 GB and 20 to 22 s.

Those logs had no base. A restore whose log replaces the rows of its base took 21 µs of CPU time per row with 50,000 rows, but 80 with 200,000 and 800,000. Pebble charges its memtables
to the block cache, so the temporary store's default cache of 8 MiB held no block. Once the log exceeded one memtable, each row of the base decompressed its own blocks.
These are three alternating runs on 2 cores, with 200,000 rows of 100 B that the log overwrites. A plain restore of them takes 1.6 to 2.1 s.

| | Wall time, s | The command's CPU time, s |
| --- | --- | --- |
| Before | 11.1, 11.2, 11.3 | 13.5, 14.1, 14.0 |
| A cache of 192 MiB | 5.8, 4.6, 5.2 | 5.7, 4.9, 5.1 |
| Also a seek of the open iterator in place of a `Get` | 5.1, 4.5, 4.4 | 4.1, 3.7, 3.7 |

A worker whose clock differs from the cluster's by 45 s, in either direction, restores exactly in the simulation. A clock that differs from the S3 service's has not been tried.
