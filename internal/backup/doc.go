// Package backup copies a running cluster to an object store, verifies such a copy, restores it, and drops namespaces.
// docs/backup.md specifies the format and the guarantees.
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
package backup
