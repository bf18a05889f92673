# Erasure and keyed request records

## Problem

A model-run trial wrote to the partition `email:alice...` with the ID `signup-1187`, deleted the partition and took a new backup. The backup had the
address, because a record's key ended with the ID and the partition key, and the record of an opaque ID is permanent. Recent records also had values, such as
the reply of `GETDEL`. A retry must still never apply twice, so the records cannot be deleted. Permanent records also took 80 bytes each.

## What keys the digests

| Option | Drawback |
| --- | --- |
| No key | One hash of an address tells whether it was ever a partition |
| A secret per cluster or namespace | A backup must carry it, or a restore loses at-most-once. It then protects nothing in the backup, and the state machine needs it before any write |
| The request ID | The ID's own digest cannot have that key, since a lookup by ID alone must compute it |

The last was built. A guess needs both the ID and the key, which is what a lookup needs too. The digest of an opaque ID also covers the bucket, so that a
dictionary costs 16,384 times as much. The operation's digest is masked with unused bytes of the same SHA-256, or it would confirm a guessed value.

A record without its key cannot be hashed again, so it cannot follow a copy into a namespace with another shard key. No form can do that for an erased key.

## Removing recent results

| Option | Drawback |
| --- | --- |
| Find the partition's records and rewrite them | Those of UUIDv7 IDs are mixed with the whole bucket's. One busy counter has millions, too many for a log entry |
| Keep every value under a second key, ordered by partition | A second key cost 1.3 to 1.6 µs per increment when detached results were built, and every Redis write would pay it |
| Order records by partition first | A lookup by ID alone would seek once per partition |
| Encrypt results with a key per partition and hour, and delete that | Every write would read or create that key |
| A mark that makes readers redact earlier results | The bytes stay in the tables until they expire |

Only the mark was built. Its drawback changes no bound, because the Raft log keeps the same bytes for a day. A mark has to outlive the records that it covers,
so there is one per hour, and it expires with that hour. Writing all 27 without looking is cheaper than seeking which hours have records.
On three real nodes, 1,000 purges in one batch took 49 ms among 900,000 records.

The order of a result and a mark comes from the shard's key version, which splits inherit. A backup has no marks, since it has the results already redacted.

## Removing the rows from the tables

At first each purge had its hash compacted within a minute. A compaction rewrites whole tables, and hashes are uniform, so a few purges reach every table.
On a real node with 1 GB, 2 purges a second for 130 s deleted 13 MB and wrote 2,982 MB. Plain deletes at that rate wrote under 1 MB in 40 s.

| Option | Drawback |
| --- | --- |
| Pause between compactions | The backlog has no bound, so the erasure has no deadline |
| Compact all purges once a day | One rewrite of the store, in one burst |
| Give each 1/24 of the hashes its own hour | A row stays for up to a day |

The last was built. The bound on the whole erasure stays, since the Raft log has the same bytes for a day. The same run then wrote under 1 MB, since no hour ended in it, and the computed cost of a day is one rewrite
of the rows, plus the tables at the edges of each hour's hashes. On a real node with 280 MB those were all tables: 200 purged values were all still there two minutes
before the hour, and all gone two minutes after it. Requests with less than a table between them share a compaction, because new flushes would make each rewrite the same tables.

Two cases left the bytes behind although the compaction had run:

- A range delete skips the expired rows that a scan has passed, and a compaction drops only what has a tombstone. A purge now deletes those too.
- A compaction during a backup or a checksum keeps the row for that snapshot, and puts it into the last level with its tombstone, where no manual compaction starts.
  The pass now waits for the open snapshots, and then marks the tables that have pinned keys. It also marks those with tombstones, which have the partition key:
  Pebble moves a table without rewriting it if nothing below overlaps, and that failed `TestPurgedBytesLeaveTheTables` in 2 of 40 runs.

## A record knows only its bucket

The first design assumed that shards end at bucket boundaries. Splits do, but the shards of a bootstrap do not: 12 shards divide 8 buckets. Storing the
partition's hash would have been an unkeyed digest. So a restore gives such a record to both shards, and the gateway counts two matches with one name once.
The extra copy would not see a purge mark, so a record with user data does carry the hash, for its one day, and goes to one shard only.

## Old records

The conversion goes through the log, like the earlier one. It deletes nothing until its last entry deletes the whole range, which needs no tombstone per record
and lets readers ignore the cursor. A lookup that had loaded the state before the switch could then see neither form, so it is refused in that window.

Old records of timed IDs are not rewritten: they are 12 GB a node and expire within a day. Readers convert them.

Merging the spellings of a version 1 backup into one keyed record failed `TestFormat1BackupRestoresWhole`, in which two spellings were both applied and
each retry expects its own result. Those records are therefore restored in the old form.

## Size and speed

`go test ./internal/kv -run '^$' -bench BenchmarkRecords` applies batches of 16 writes. A put has 208 bytes. Sizes are table bytes after a compaction.

| Bytes per record | Entry version 4 | Entry version 5 |
| --- | --- | --- |
| Put, UUIDv4 | 84 | 43 |
| Put, native ID | 61 | 52 |
| Increment, native ID | 73 | 71 |

The first measurement showed 54 against 48, because all its operations were equal and their digests compressed. Of the 43 bytes, 18 are the name, 8 the operation's digest
and 4 the checksum. A partition digest of 6 bytes was rejected: if 10^10 partitions all used the ID `init`, about 10 writes would be taken for another's.

The first version took two SHA-256 per name. That added 0.37 µs to applying a put, against the 0.1 µs that dropping the weak digest saves. A timed ID is random, so its
digest is now an XXH64, and the one SHA-256 covers the ID again. Three alternating runs of 960,000 writes with native IDs, on a loaded machine:

| | Entry version 4 | Entry version 5 |
| --- | --- | --- |
| Put, CPU seconds of the process | 7.3, 8.6, 8.5 | 6.8, 7.3, 8.3 |
| Put, of these in `Batch.Apply` | 1.03, 1.14, 1.26 | 1.22, 1.09, 1.34 |
| Increment, CPU seconds of the process | 7.1, 8.1, 9.5 | 7.4, 8.8, 9.2 |
| Increment, of these in `Batch.Apply` | 2.25, 2.43, 2.80 | 2.51, 2.91, 3.06 |

Allocations are equal. An increment pays about 0.3 µs more in `Batch.Apply`, for the name, the checksum and a second SHA-256 for the partition's tag. An XXH64 as the
tag would let a crafted key purge the results of another.
