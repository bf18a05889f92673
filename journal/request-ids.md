# Request records

## Problem

A write with a request ID needs a record that commits with it, moves with its shard and expires cheaply. The record must also be
found from the ID alone, although a shard is a range of partition hashes and only native IDs contain one.

[erasure.md](erasure.md) has the later change from IDs and keys to digests of them.

## Finding a record by ID

Only the last option was built.

| Option | Drawback |
| --- | --- |
| Key by (hash, ID) only | A lookup seeks once per partition |
| A node-wide index, ID first | A shard's entries are scattered. Destroying a shard, expiring an hour and installing a snapshot stop being range operations, and each write needs a second key |
| An index under the shard ID | A split rewrites it |
| Key by (fixed hash bucket, ID) | Shard boundaries fall inside buckets, so two shards would share a key range |
| Key by (max(bucket, shard's first hash), ID) | A lookup seeks once per bucket |

The last needs no second key, and every key lies in its shard's range, so snapshots, checksums and deletion treat records like rows.
A split must be at a bucket boundary, or rewrite the records of one bucket.

The bucket count trades lookup cost against the number of free split points. 16,384 is four times the shard count at the target
size. With 500,000 records, a lookup over the whole hash range took 29–34 ms, which the shards of a cluster share. Gateways must
rate-limit it. Native IDs have their own table, or they would make every bucket non-empty.

## Expiry

Records are grouped by the hour in the ID, and a shard deletes each hour with one range tombstone per table. The hours are
discovered on disk rather than computed from the retention, so a later release can change the retention.

A reader that loads the shard's state and then opens an iterator can see a deletion without the watermark that caused it, and would
report an applied write as not applied. Loading the state after the iterator is not enough either, because it is published after
the commit. A separate watermark is raised before the commit and loaded after the iterator opens.

## The cost of checking a fresh ID

The guess was that Bloom filters make the check nearly free. In a profile of single 1 KB puts it took 43% of the time, and 60% of
that was the skiplist seek in the memtables, which have no filter.

Each shard now keeps the fingerprints of its last 2,048 to 4,096 IDs that embed a time, and a floor above the time of every ID that
it has dropped. An ID at or above the floor whose fingerprint is absent has no record, and needs no iterator.

| µs per put, one per batch, alternating runs on a loaded machine | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Always seek | 16.1 | 17.2 | 17.3 |
| Recent fingerprints | 11.8 | 14.6 | 12.8 |

The shard's state stores a bound on the times of its IDs, from which the floor starts after a restart, a snapshot or a split
([large-data.md](large-data.md)). A client whose clock is ahead raises the floor for the others, which costs only the seek.

The two Go maps of that design missed the processor's caches twice per write. Each ID now goes to one cache line, which keeps the eight highest pairs of time and
fingerprint. The lowest of them is that line's floor. The check is still about 4% of applying, and the change was not measured by itself.

## Digest and checksum

The digest hashes a fixed list of fields, because protobuf bytes are not canonical. 64 bits suffice: two operations are compared only
if a client reuses an ID within a partition, and a collision returns the first result instead of a conflict. That was reversed: see bugs/request-digest-collision.md.

A recorded failure keeps its message, so that a retry returns the same body. Replica checksums cover only its code, since two releases
in a rolling upgrade may word it differently.

## Spellings

A UUIDv7 in upper and in lower case applied twice, and resolving one spelling answered a final `not_applied` for a write that the other
had applied. Existing records can have any mixture of cases, so probing an upper and a lower key would miss some.

The first fix kept each spelling as written and always searched: it seeks to the least spelling, and from each key that it finds to the
next spelling above it. That needs no new state, but costs a seek for each letter that the ID shares with its neighbors, without Bloom
filters. The second stores one spelling, and searches only for IDs from before the upgrade plus the allowed clock skew.

| µs per retried put, 48,000 UUIDs in batches of 16, on a loaded machine | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Exact match, as before | 10.0 | 9.2 | 10.0 |
| Always search | 29.9 | 33.7 | 42.3 |
| Exact match, measured again | 12.2 | 13.7 | 12.3 |
| One stored spelling | 12.9 | 13.2 | 13.2 |

## Hexadecimal IDs

Random IDs of 26 hexadecimal digits that start with `01`, `02` or `03` parsed as ULIDs, and were rejected as expired or as from the future.
Treating a ULID with an implausible time as opaque would let an expired ULID apply again, so the rule depends on the bytes alone. From
2022 until 2039 the first five characters of a real ULID always include a letter above F. No record of a hexadecimal ID can have been
stored as a ULID in those years; for other clocks the upgrade copies such records to the opaque table.

## Results of opaque IDs

The permanent record of `KVGATE.ONCE order-7 GETDEL draft` kept the deleted text for good. A time in the record plus a sweep would scan all
opaque records forever. Instead the result moves to a table that is grouped by hour, and the existing range deletion expires it. That
costs a second key: an increment with an opaque ID took 2.7 to 3.6 µs to apply, against 1.4 to 2.0 µs. Puts, deletes and `+OK` need none.

Old records have no time, so they are converted after the upgrade and kept for a day from then. The conversion goes through the log, 500
records per entry, which took 3 to 4 ms. A local sweep would have needed snapshots, checksums and backups to hide its progress.

A range deletion only hides bytes, so the batch also leaves a local request to compact the range. On three real nodes whose clocks were
moved 26 hours ahead, the value was in three table files before and in none a minute afterwards. The Raft log still had the `SET` that
wrote it, since the log is truncated by size.

## Wrong clocks

A client whose clock was 3 hours ahead had every write rejected, for the ID that the SDK had generated itself.

- Accepting any future time would let one client create any number of hours, each of which costs a seek whenever segments are listed. It
  also does nothing for a clock that is a day behind.
- Retrying with a new ID is safe only once every hedge has been answered, and it would reorder a batch.
- So IDs take the cluster's time from the start. Storage nodes give gateways the time that a write would get, which one wrong clock does
  not affect, and gateways pass it on with the gateway list. A local clock within a minute of it is still used, because an ID that lags
  behind those of other clients falls below the floor of the recent fingerprints.
