// Package backup copies a running cluster to an object store, verifies such a copy, restores it, and drops namespaces.
// docs/backup.md gives the guarantees, and this comment specifies the files.
//
// Invariants:
//   - A part is one snapshot of a hash range, so a partition's rows and request records agree.
//   - An export outputs a partition only after it has read all of it from one snapshot.
//   - A file is written after the files that it lists, and the manifest last.
//   - No byte of a file is used before its checksum has been verified.
//   - A restore loads only namespace IDs that it has reserved, and publishes their names once every shard has all entries.
//   - Workers share only the store and the cluster, and each of their steps may be repeated.
//   - A continuous backup has one log per worker, whose indexes only one process can create. Its erasures precede their index.
//   - Memory is proportional to the parallelism and the part count, not to the data.
//
// # Files of a backup
//
// Each JSON file is {"format_version": 4, "sha256": "...", "content": {...}}, where sha256 covers the exact bytes of
// content. The parts cover the hashes from 1 to 2^64 - 1, each from its first_hash to its last_hash. PART is
// first_hash-snapshot_id. The files are written in this order:
//
//   - backup.json has backup_id, cluster_id, started_at, the namespace if one is selected, and the namespace_ids at the
//     start.
//   - data/PART/NNNNNN.zst is one Zstandard frame with about 16 MiB of wire.BackupEntries. Entries carry the namespace
//     IDs of config, and a reader skips those in its dropped_namespaces. Lists are stored as their rows.
//   - index/PART.json has backup_id, the part, and the sha256, stored_bytes, row_count and record_count of each of its
//     files.
//   - workers/N-of-COUNT.json has backup_id, and the parts of that worker's share.
//   - manifest.json has the IDs, both times, the totals, the config as protobuf JSON, and the parts. Without it the
//     backup is incomplete.
//
// Version 3 covers entry versions 3 and 4. Version 2 has no Redis lists, and version 1 also lacks the expiry times of
// request records' results and the marks of Redis hashes' expiry.
//
// # Files of a continuous backup
//
// These files have format version 4. N is a worker's number, and SEQUENCE is the number of an index in its log.
//
//   - continuous.json has backup_id, cluster_id, the namespace with its namespace_id and shard_key, and the
//     worker_count.
//   - streams/N/log/SEQUENCE.json is an index. It has the feed's cursor, the resolved_time_ms up to which the log is
//     complete, the worker's written_time_ms, the history_start since which the log has no gap, the sha256 of its
//     changes, and the latest erasures_name. The files that it names are written first.
//   - streams/N/changes/SEQUENCE-SHA.zst is one Zstandard frame with up to about 16 MiB of wire.ChangeLog.
//   - streams/N/bases/SEQUENCE/ has the index and data directories of an ordinary backup of the worker's hashes, read
//     after that index was written.
//   - streams/N/manifests/SEQUENCE.json has the base's parts, config, history_start and the time_ms of its latest part.
//     Without it the base is incomplete.
//   - streams/N/erasures/ has the purges, and erasures/ has the results of "kvgate backup erase". An erasure is a
//     partition's hash, 8 bytes of its key's SHA-256 as the tag, and the version below which it is erased. A stream's
//     file has the previous_name, so a missing one fails the restore. No file lists those in erasures/.
package backup
