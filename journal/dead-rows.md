# Dead rows, and whose expiry time a field has

## The problem

A hash has no header row, so a command finds its type and expiry time in its first live row. After 100,000 fields had been
deleted, one transaction of 10,000 `HSET` passed every tombstone 10,000 times, and the shard was down for 135 s. Expired
rows, old versions of one key, rows under a fresh range tombstone and deletions earlier in the same entry cost the same.

## Options

| Option | Why not |
| --- | --- |
| Fail a command after some number of dead keys | Replicas hold different ones, so they would diverge |
| A header row with a count and the first field | Every SDK put would have to maintain it, and rows expire without a write |
| Write a range tombstone over a dead run | Pebble steps over covered keys until their memtable is flushed, and a read cannot write one |
| **Remember dead ranges in memory, and seek past them** | Chosen. It changes no result, so it needs no entry version and also speeds up the replay of old logs |

Only the last was built. Every scan of a partition records a run that cost 64 steps or more. Steps are Pebble's own count
of internal keys, plus one per 4 KiB of values, because counting distinct keys would miss a key with many versions. A put
splits the range that contains it. Uncommitted changes have a second set of ranges, which a failed transaction rolls back
with its rows.

A read may publish a range only if no commit has touched its cache stripe meanwhile. On a busy queue that never happens, so
such a read leaves the range to the commits, which verify 4,096 keys each.

## Figures

Applying to one store in memory, on a machine with a load average of about 50, one run:

| Deleted fields | First `HSET` afterwards | Then a transaction of 10,000 `HSET` |
| --- | --- | --- |
| 0 | 0.2 ms | 95 ms |
| 100,000 | 25 ms | 113 ms |
| 1,000,000 | 123 ms | 98 ms |

On a cluster that shared 3 cores, the transaction took 144 to 236 ms with 100,000 or 1,000,000 deleted fields and 175 to 271 ms with none,
and no command on another key failed.

The bound is amortized: the first scan of a run still passes it, once per process, unless a compaction has removed it. A
shard keeps 1 MiB of ranges, about 6,000, and forgets all of them when that is full.

## Expiry

`HSET` gave a new field the first row's expiry time, even if the SDK had set that for the one row. Inheriting only a time
that all rows share does not help, since a partition can have a single row. So from entry version 2 on, `EXPIRE` sets a flag in
each row, and only a flagged time is inherited.

Hashes from before the flag cannot be told from SDK rows with equal TTLs. `TTL` and `PERSIST` treat a time that all rows
share as the key's, which is true in both cases. New fields do not inherit it, because a field that stays too long does
less harm than one that disappears.

## The limits

A range delete of up to 256 keys writes point tombstones, until the batch has deleted 16 MiB that way. Any other writes a range tombstone. A scan page passes over about 4,096
deleted or expired rows at most, so it can be short or empty and still have a cursor.

Each replica remembers, in up to 1 MiB of memory per shard, the key ranges in which a scan has passed many deleted or expired rows or old
versions. Later scans, range deletes and Redis commands seek past them, so only the first one after a start pays for those rows. When that memory is full,
the replica keeps the ranges that are costliest to scan.
