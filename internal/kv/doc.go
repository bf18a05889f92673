// Package kv is the deterministic state machine of all shards of a node, stored in one Pebble
// database. docs/storage-format.md describes the keys and values.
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
package kv
