# The expiry of a Redis hash

## The problem

`EXPIRE` rewrote every field. A chat history that sent `HSET` and `EXPIRE` for each message was quadratic, and past 8 MiB `EXPIRE` and `PERSIST` failed while
`HSET` still worked, so the active history expired. Unlike the elements of a list, fields are rows that the SDK reads, writes and gives TTLs of their own.

## The design

The hash gets a header next to where [a list has one](redis-lists.md). The header has the version of the last `EXPIRE`, so it can govern rows that were written
before it without touching them. Readers resolve a stored field into the row that the rewrite would have left, with its version changed too. Nothing above the
store changed: Redis commands, gateways, quorum reads and backups see the same rows as before. Restore and import store an expiry time in each field, as earlier
releases did, and the next `EXPIRE` covers those with a header like any other row.

The options were compared by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Which reads look for a header | A flag in each field: the first `EXPIRE` of a large hash would have to set it | Those in a namespace that has had one in the shard, by a mask of 64 bits in its state |
| Small hashes | Rewrite them as before. It saves their reads a lookup, but leaves two mechanisms and a step in the cost | A header for all |
| A row with its own TTL | Never extend it, as Redis 7.4 does. The docs promise the opposite, and hashes of entry version 1 could not be renewed | It is governed if it was live at the first `EXPIRE` after its write |
| The times of those `EXPIRE` commands | One per command grows without bound, and the last one alone would lose rows that an earlier one had extended | The header notes the earliest own expiry time since the last checkpoint, and adds one only if that has passed. After 256, own TTLs stay |
| A new header over an expired one | Delete the old fields first: unbounded work in one entry. Reclaim headers through the log: replicas could no longer sweep alone | The new header keeps the old one's version as its dead version. Replicas differ in it, but only if they also differ in having those fields |

## What assumed that a row expires by itself

- The sweep left expired rows in the caches. A cached field would be live again once its header is deleted, so the sweep now updates the caches.
- A range delete skipped known dead ranges, and so could delete a header but not its expired fields. It now skips only ranges without rows, in namespaces with headers.
- Dead ranges are shared with concurrent readers, so a scan records none for fields whose header has an uncommitted change.
- A scan of the partition cache holds the lock that a lookup needs. It loads one header before it starts, so an SDK scan over several hashes of one hash tag is never cached.

The model test runs one log on a shard of entry version 4 and on one with headers. It caught eight of ten bugs that were planted to check it, counting one that
the determinism test caught. The other two, the uncommitted header and the deletion of a list that hides fields, have tests of their own.

## Measurements

`EXPIRE` through a sidecar on three local nodes, as the median of 21 calls in one run on a busy machine:

| Fields | Before | After |
| --- | --- | --- |
| 10 | 1.3 ms | 1.1 ms |
| 50,000 | 260 ms | 1.2 ms |
| 1,000,000 | An error after 90 ms | 1.4 ms |

In the store alone it takes 15 µs for 10 and for 1,000,000 fields. A single cached get takes 0.2 to 0.3 µs, and 0.4 to 0.5 µs with a header; the gets of one partition
in a request share the lookup. `BenchmarkRead` and `BenchmarkApply` have the same allocation counts as before, and their times differ by less than between two runs.
The reader of headers first was a field of each batch, which added 380 bytes to every commit, and is now pooled.

The first read after a hash of 1,000,000 fields has expired takes 0.6 s, because it passes them all once. That is the cost of [any dead rows](dead-rows.md).

## Exact rules that the manual leaves out

`EXPIRE` and `PERSIST` replace the TTL of every row of a hash and change its version, at a constant cost. Fields that Redis commands add later inherit
that expiry, as long as the first row still has it. A TTL that the SDK or the HTTP API sets belongs to one row: `HSET` removes it, and `HINCRBY` keeps it. For a hash with only such TTLs, `TTL` reports the time that
its first 65,536 rows share, or -1. Once such TTLs have ended between two `EXPIRE` or `PERSIST` commands on 256 occasions, those commands no longer extend or remove them in that hash.
