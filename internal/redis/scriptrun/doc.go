// Package scriptrun runs Redis scripts on the rows of a partition and commits their writes, in a sidecar or on a shard's leader.
// It does no I/O of its own. See journal/redis-scripts.md.
//
// Invariants:
//   - No script runs in the state machine. A commit applies only if the rows that its scripts have read are unchanged.
//   - A Scheduler runs one batch at a time per partition, so its scripts do not conflict with each other.
//   - Every attempt at a script has the same request ID and digest, wherever it runs, so at most one applies.
//   - A leader spends little on one script. It declines the others, which their sidecar then runs.
package scriptrun
