# Request records

## Problem

A write with a request ID needs a record that commits with it, moves with its shard and expires cheaply. The record must also be
found from the ID alone, although a shard is a range of partition hashes and only native IDs contain one.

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

## Digest and checksum

The digest hashes a fixed list of fields, because protobuf bytes are not canonical. 64 bits suffice: two operations are compared only
if a client reuses an ID within a partition, and a collision returns the first result instead of a conflict.

A recorded failure keeps its message, so that a retry returns the same body. Replica checksums cover only its code, since two releases
in a rolling upgrade may word it differently.
