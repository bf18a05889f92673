// Package replica runs the Raft replicas of one storage node: proposals, the log, applying, elections,
// recovery, configuration changes and splits.
//
// A write is queued on its shard's replica, proposed, persisted by raftlog, applied by kv and then
// answered (proposal.go, ready.go, apply.go). A replica knows its node only through Config and Host.
//
// Invariants:
//   - A replica's Raft state belongs to the one goroutine that is in its pass (pass.go), which is a
//     worker or an event loop (inline_pass.go). Other goroutines use its atomically published fields.
//   - Only the leader answers a write, and only after applying it, so the leader's applied state
//     contains every acknowledged write and a read never waits for an apply.
//   - A write is refused only before it is proposed. Afterwards its result is the applied one or
//     CODE_OUTCOME_UNKNOWN.
//   - Every start is treated as a start from an older copy of the disk: a replica takes no part in
//     Raft until it knows its floor (floor.go, recovery.go). Without a reboot it can prove that its
//     own log is that floor (witness.go).
//   - A shard that continues without lost nodes reuses none of their terms, key versions or replica IDs (generation.go).
//   - The hash ranges of a node's replicas with data never overlap. Every replica whose log has a
//     committed split applies it, so a majority holds the child's data (split.go).
//   - The failure detector of package peer starts elections (package election), and package health decides
//     who may lead (eviction.go). No clock decides whether a read is current (read_evidence.go).
package replica
