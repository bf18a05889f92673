// Package kv is the deterministic state machine of all shards of a node, stored in one Pebble
// database. docs/storage-format.md gives an overview, and this comment specifies the keys and values.
//
// Invariants:
//
//   - Pebble's write-ahead log is disabled, because the caller replays the Raft log. A Batch commits
//     its rows, request records and wire.ShardState together, to Pebble or to the shard's write buffer.
//     Buffers are drained and memtables flushed whole and in order, so after a crash every shard is at the
//     end of one of its batches, or of a part of a large entry.
//   - The results of writes and the logical content of a shard depend only on the applied commands.
//     A row that is expired by replicated time is absent, whether or not it is still on disk.
//   - From wire.EntryVersion4 on, the work of an entry is bounded by a constant plus a multiple of its size. A limit that
//     changes the result of a write counts only the log and live data.
//   - A shard owns exactly the keys whose position is in its hash range.
//   - One goroutine at a time, the apply goroutine, modifies a shard. Reads use any goroutine.
//
// # Keys
//
// In this comment, fixed-size integers are big-endian and have their size in bytes in parentheses. sized(x) is the
// length of x as a varint, and then x. A key starts with the byte of its table:
//
//   - 0x01. Value: the format version, as a varint.
//   - 0x02, shard ID (8). Value: ShardState, protobuf.
//   - 0x03, shard ID (8), replica ID (8). Value: Tombstone, protobuf.
//   - 0x04, a key prefix, shard ID (8), applied index (8). Value: that prefix, of expired records which this node has
//     yet to compact.
//   - 0x05, hour (4), then as in 0x04. Value: sized(lower key) and the upper key of a range that this node compacts in
//     that hour: a purged hash, or a replica that it has deleted or replaced.
//   - 0x06, shard ID (8). Value: the least key that may lack an expiry request.
//   - 0x06, shard ID (8), due time (8), a key prefix. This is an expiry request. Value: the byte 0x00.
//   - 0x10, hash (8), namespace ID (4), sized(partition key), sort key. Value: a row.
//   - 0x20 to 0x23 have the legacy records, which are described below.
//   - 0x24, hour (4), bucket (8), namespace ID (4), name (18). Value: record of a native (kv1_) ID.
//   - 0x25, then as in table 0x24. Value: record of a UUIDv7 or ULID.
//   - 0x26, bucket (8), namespace ID (4), name (18). Value: record of an opaque ID.
//   - 0x27, hour (4), bucket (8), namespace ID (4), name (18) or SHA-256 (32). Value: record with a detached or a
//     shared result.
//   - 0x28, hour (4), bucket (8), namespace ID (4), partition tag (8). Value: purge mark.
//   - 0x29, hour (4), bucket (8), namespace ID (4), version (8), hash (8). Value: a change.
//
// The parts of these keys are:
//
//   - hash is the XXH64 of the partition key. Hash 0 is reserved for the metadata shard's empty key.
//   - A namespace ID with bit 30 has a shard key, and the upper 32 bits of hash are then those of the XXH64 of its
//     value. Each request in the log has the shard key, and each row in a backup has those 32 bits. Native request IDs
//     and touch hashes use the XXH64 of the whole key in every namespace.
//   - hour is the time embedded in the ID, or for a detached result and a change the time of the write, in hours since
//     the Unix epoch.
//   - bucket is the hash with its low 50 bits cleared, or the first hash of the shard's range if that is higher.
//
// A shard owns one key range per table and hour. No data key contains a shard ID, so dividing a hash range at a
// multiple of 2^50 moves no key. Pebble uses the bytewise comparer and FormatValueSeparation.
//
// The format version is 2, 3 or 4 once the store has a shard of entry version 2, 4 or 5. An entry that is committed in
// parts raises it to 3. Creating a shard, destroying one and installing a snapshot are atomic and durable at once,
// whereas a split is replayed like a write.
//
// # Shard state
//
// These fields of ShardState hold what is not a row. The sections below name the others.
//
//   - is_corrupt: this replica differs from the others. It is not replicated, and the child of a split inherits it.
//   - pending_reconfiguration: a forced reconfiguration that the node must finish before it starts.
//   - intents: from entry version 5 on, up to 1,024 prepared Redis programs of 2 MiB in all.
//   - roles: the role of each namespace that is or was a standby or the source of a switchover, and a standby's
//     positions in its source's feed.
//   - namespaces: the progress of each restore, and the dropped namespace IDs, whose keys count as absent.
//   - drop_cursor: how far this replica has deleted those keys.
//   - restore: up to entry version 4, a restore's lock on the whole shard.
//   - cache_grants: the cached prefixes. A write to one, or the withdrawal of a grant, needs cache_change.is_marked
//     with its entry's term.
//   - cache_log: in the first data shard, the invalidation log's position, its pairs of nodes and the hashes of its
//     last batch.
//   - hash_header_namespaces, watch_namespaces: the namespaces that can have hash headers or watches.
//   - request_id_end_ms: a time above that of every recorded ID, or 0 if unknown. Replicas may differ in it.
//
// Backups contain no intents, cache state, watches or changes.
//
// # Entries
//
// An entry of version 1 is a Command in protobuf. A later one has the byte 0x01 and its version in one byte before the
// Command. Under version 1, a write with an unknown type or Redis command fails with invalid_argument. Later leaders
// never propose such a write, and a replica that finds one stops. A shard that has written under version 3 skips 2^32
// key versions when it leaves that version. A leader raises its shard to the cluster's entry version, unless one of its
// live replicas does not know that version.
//
// # Commits in parts
//
// A batch that reaches 48 MiB within one entry is committed in parts, each with the previous entry's index and a cursor
// at which a replay continues. The cursor is the row with namespace ID 2^32 - 1, the shard's first hash and empty keys.
// Its version is the entry's index, and its value is five 8-byte integers: the operations applied, the work of the
// entry and of the request, and the request's Redis budget and copied bytes.
//
// # Work limits
//
// Every replica must reach the same result, so the limits on a write's work count only live rows and records.
//
// Each access has this cost in bytes:
//
//   - Read of a row, start of a scan, or a step of one: 64, plus a 16th of the key and of the live value. A value is
//     free if the same program has put it, or if it has at least 256 KiB and the program's previous access has read it.
//   - Put, delete or range delete: 64, plus the key and the value. A program's further put of a row counts only the
//     growth of its value.
//   - Request ID: 64, plus the record's key. If it has a record, also the result's value and 64 per nested result.
//   - Redis command: the length of its reply. In all at least what it counts toward its own limit.
//
// An operation may cost 64 MiB. Once an entry has cost 32 MiB, each of its requests may cost in all 64 KiB plus 16
// times its size: its keys, values and request IDs, and 64 bytes per operation. A leader puts at most 256 requests in
// an entry. Restore steps are free.
//
// # Rows
//
// A row has these fields:
//
//   - Checksum, which is optional: the byte 0xf0, then the CRC-32C (4) of the key and of the fields below.
//   - Flags: 1 byte. Bit 0: the row expires. Bit 1: that expiry is the whole Redis hash's, or without bit 0, the row
//     inherits that of the hash's header. The other bits are reserved and 0.
//   - Version: varint, from the shard's counter.
//   - Expiry time: varint, Unix milliseconds. Present only with bit 0.
//   - Value: the remaining bytes.
//
// Every read from Pebble verifies the checksum. Rows from before entry version 4 lack it, so each replica adds it in
// one pass when its shard reaches version 5. That pass covers up to 40,000 rows and 16 MiB a second per node, and
// ShardState.row_checksum_cursor is its position.
//
// # Expiry
//
// A row is absent once the shard's replicated time reaches its expiry time, and snapshots and checksums skip it. Each
// replica deletes such rows on its own schedule.
//
// A commit that stores an expiring row also stores an expiry request for the row's hash, unless an earlier one is
// waiting. When the request is due, the replica sweeps that hash: it deletes the dead rows and stores a request for the
// rest. Records with a retention have one request per bucket and namespace. Requests are local, so a replica reads its
// rows once to rebuild them after a snapshot, a split or an upgrade. Releases before entry version 5 ignore them.
//
// A request is due after the expiry by up to a 16th of the TTL, from 1 s to 70 minutes. Two sweeps of one hash can be
// up to 13 hours apart. A standby keeps an expired row until its source's commit time has passed the expiry, because a
// renewal can still arrive. It stages large writes as rows for up to an hour.
//
// # Redis lists
//
// The rows of a list have the namespace ID with bit 31 set, which no request can name, and the partition key of the
// Redis key.
//
// A list has two kinds of rows:
//
//   - Header. Sort key: that of a string with the same key. Value: the position of the first element (8), the length
//     (8). It alone has the list's expiry time.
//   - Element. Sort key: the same, then its position (8). A new list starts at 2^63. Value: the element.
//
// An element row is absent unless its header is live and contains its position. Replicas delete absent elements like
// expired rows, and snapshots, checksums and backups skip them. While a restore loads its namespace, every element
// counts as present.
//
// # Redis hashes
//
// From entry version 5 on, EXPIRE and PERSIST write only the hash's header. It is an auxiliary row: it has the key of a
// list's header and then one byte, here 0x00. Its expiry time is the hash's, and its value is 8-byte integers.
//
// The integers are, in order:
//
//   - Dead version: the fields up to it expired with an earlier header. It is 0 on a replica that had deleted that
//     header, so checksums leave it out.
//   - First version: the version with which the header was created. An inheriting field below it, or without a header,
//     is absent.
//   - Own expiry: the earliest expiry time that a field has got for itself since the last checkpoint, or 0.
//   - Up to 256 checkpoints: each is a version and a time. A field with an expiry time of its own keeps it, and is
//     absent, if that is not after the time of the first checkpoint from its version on. Past the last checkpoint, it
//     has the earlier of both expiry times.
//
// Any other field that inherits, or whose version is below the header's, has the header's expiry time and at least its
// version. Every read applies that, and so do backups and exports, which contain no header. Their fields have both
// flags and an expiry time, like those of earlier entry versions, until the next EXPIRE. A replica deletes an expired
// header after the fields that it has ended. A header without an expiry time that has lost its last field is found by
// the sweep, and the leader deletes it through the log. ShardState.hash_header_namespaces spares the other namespaces
// the lookup.
//
// # Watches and conditional programs
//
// A watch is the auxiliary row 0x01 of a Redis key, without a value. Its version is a token from the shard's key
// versions, and it expires 24 hours after the key's last WATCH. A put or delete of any row of the key deletes it. EXEC
// compares the token and the key's count of live rows, up to 65,536. Under entry versions 3 and 4, watches are in
// ShardState.watches, at most 256 and for 60 s. A put removes one.
//
// A script or a watched transaction reaches the log as a conditional program, whose format is in
// internal/redis/rediscmd/conditional.go. Its request record has the digest of the client's request, not of the
// program. If its conditions fail, it leaves no record. From entry version 5 on, an envelope
// (internal/wire/redis_envelope.go) can give that program the request IDs and replies of further scripts, each of which
// gets its own record.
//
// # Request records
//
// A record has neither its request ID nor its partition key. Its name is two digests, which depend on neither the
// namespace nor the cluster. A UUIDv7 counts in lower case and a ULID in upper case. Let H be the SHA-256 of
// sized(request ID) and the partition key.
//
// The digests are:
//
//   - Digest of the ID: for an opaque ID, the first 10 bytes of the SHA-256 of the bucket's number (2) and the ID; for
//     other IDs, the XXH64 of the ID (8).
//   - Digest of the partition key: for an opaque ID, the first 8 bytes of H; for other IDs, the first 10 bytes of H.
//
// A record has these fields:
//
//   - Checksum: the CRC-32C (4) of the key and of the fields below.
//   - Flags: 1 byte. Bit 0: a fence, which ends after the owner. Bit 1: the result is detached. Bit 2: it is shared.
//     Bit 3: the digest is long. Bit 4: it is weak. Bit 5: the record has an owner. Bit 6: it has an expiry hour. Bit 7
//     is reserved and 0.
//   - Expiry hour: 4 bytes, present only with bit 6. The record is absent from the start of that hour.
//   - Owner, present only with bit 5: the partition's hash (8), its tag (8), which starts the SHA-256 of its key, and
//     the shard's last key version as a varint.
//   - Operation type: 1 byte.
//   - Digest of the operation: 16 bytes with bit 3, and otherwise 8, as in every permanent record. It is XORed with the
//     second half of H.
//   - Hour: 4 bytes, the hour of the whole result in table 0x27. Present only with bit 1.
//   - Result: Result, protobuf. Failures are recorded too.
//
// The digest of the operation is the start of a SHA-256 over the operation, followed by each operation of an atomic
// batch. Each contributes, in this order:
//
//  1. Seven 8-byte integers: the type, the flags, if_version, ttl_ms, delta, the sort key's length and the value's
//     length. The flags are 1 for if_absent, 2 for if_present, 4 for purge and 8 for a minimum.
//  2. The sort key and the value.
//  3. The integers expires_at_ms, initial_ttl_ms and is_hash_expiry, and minimum if it is set.
//
// A weak digest comes from before entry version 4. It is the XXH64 of the same input, without is_hash_expiry and
// without the other two where they are 0.
//
// With 10^12 permanent records in a namespace, collisions have these effects and probabilities:
//
//   - Two IDs have one name: a new write is taken for a recorded one. 3 * 10^-36 per write.
//   - One ID has one name in two partitions of a bucket: a new write is taken for a recorded one. 5 * 10^-20 per write
//     and per partition of the bucket that has used the ID.
//   - Two IDs have one digest: a lookup by ID alone finds another write. 8 * 10^-13 per lookup.
//   - Two operations have one digest: a reused ID gets the first result instead of request_id_conflict. 5 * 10^-20 per
//     reuse.
//
// The shard's watermark is replicated time minus 24 hours, rounded down to an hour. The hours below it are deleted, and
// an ID from before it gets request_id_expired. The record of an opaque ID is permanent, unless its namespace has a
// retention. For a put it takes about 45 bytes on each replica.
//
// A result can have three special forms:
//
//   - Detached, for the result of an opaque ID that has user data. Stored form: redacted in table 0x26, and whole in
//     table 0x27 until the watermark passes its hour.
//   - Redacted, for a detached or purged result. Stored form: the code of a failure, or result_expired for a success. A
//     single Redis reply of null, 0 or an error stays, the error without its message.
//   - Shared, for Redis replies (RESP3) of 1 KiB or more, in tables 0x24 and 0x25. Stored form: the SHA-256 of the
//     partition's tag and the replies, under which table 0x27 has them.
//
// Only a record whose result has user data has an owner. A purge takes a new key version, and writes it in a mark for
// each hour that can have such a record. A mark is a fence with an owner. Every reader redacts a result whose owner has
// a lower version than the mark of its hour.
//
// A lookup without a partition key takes one seek for a native ID, and otherwise one per non-empty bucket, at most
// about 16,384 in the cluster. If two shards share a bucket, a restore gives both its records that have no owner.
//
// # Legacy records
//
// Before entry version 5, a record's key ended with sized(request ID) and the partition key in place of the name.
// Tables 0x20, 0x21 and 0x22 correspond to 0x24, 0x25 and 0x26, except that table 0x20 has the hash in place of the
// bucket. Table 0x23 has the detached results, and a shared result is a record whose ID is the SHA-256 of the replies.
// The value has no checksum and no owner, and its digests are not XORed: it has the weak one, and then with bit 3 the
// long one.
//
// Retries, lookups and backups convert a legacy record when they read it. When a shard reaches entry version 5, its
// leader also converts table 0x22, 500 records per log entry, and the last entry deletes that table's part.
// ShardState.record_migration_cursor tracks the progress. The other tables expire, at the latest with
// ShardState.last_legacy_record_hour. So do the results of entry version 1, which have no time of their own.
//
// An ID from before ShardState.canonical_id_start_ms may have legacy records in any spelling, and all of them are
// searched. If there are several, one that was applied takes precedence over a fence. For that reason, a restore stores
// an old backup's record of a UUIDv7 or ULID as a legacy record unless it has a long digest.
//
// # Changes
//
// A write to a namespace with a change feed stores one record if it has changed a row or added a request record, and
// one more for each further 4 MiB. The record takes the shard's last version if the write has advanced that, and
// otherwise a new one.
//
// The record has these fields:
//
//   - Checksum: the CRC-32C (4) of the key and of the fields below.
//   - Flags: 1 byte. Bit 0: the change has a mutation. The other bits are reserved and 0.
//   - Change: sized(Change), protobuf: what a consumer gets.
//   - Details: ChangeDetails, protobuf: the rows of lists, the request records, with only the code of a failure, and
//     the command's later clock.
//
// The watermark deletes these hours too, and a command can delete them earlier. ShardState.feeds lists the namespaces
// with a feed, the last version of each retained hour, and the versions below which a cursor is expired or invalid.
// Readers skip a change whose version is below the purge mark of its partition and hour.
//
// # Snapshot chunks
//
// A chunk has these fields:
//
//   - Format version: 1 byte, which is 2, or 1 for a shard of entry version 1.
//   - Flags: 1 byte. Bit 0: the last chunk.
//   - Entries: sized(key), sized(value), repeated in key order.
//   - Checksum: XXH64 of shard ID (8), applied index (8), chunk number (8) and the fields above.
//
// The receiver validates every entry, builds SSTables that replace the shard's key ranges, and ingests them together
// with the shard's state. It refuses a snapshot that overlaps another stored shard until that shard has caught up or is
// removed. A transfer can resume for 20 s after a broken connection, and starts again if either node restarts.
package kv
