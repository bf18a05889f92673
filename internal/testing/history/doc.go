// Package history records the operations of concurrent clients and checks the record against the
// cluster's guarantees. It runs against real processes and inside a testing/synctest bubble.
//
// A Recorder runs a seeded workload while the caller injects faults. After the faults have ended,
// Recorder.Settle determines the outcome of every write and reads all data back. Check then
// examines each partition on its own: first the answers about each request ID, and then, with
// porcupine, the reads and the executed writes against a sequential model.
//
// Recorders on several machines can share partitions; see Sharing and Merge.
//
// Invariants:
//   - A recorder's timestamps are unique, and ordered like the events, also when the clock does not advance.
//   - Every write has its own request ID, and every put its own value.
//   - The operations per partition are bounded, in total and in flight, which bounds the search.
//   - A check that cannot be completed is a violation.
package history
