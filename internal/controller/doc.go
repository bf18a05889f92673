// Package controller is the control plane: membership, the status, and the execution of repairs, splits and moves.
//
// A Service runs on every storage node and reaches storage nodes, its own included, only through
// the transport. Any Service answers join, administration and status requests. The one on the
// metadata shard's leader also runs the control loop, in rounds: collect a report from every node,
// let package placement plan steps from them, and execute the steps.
//
// Invariants:
//   - The cluster state changes only by a conditional put on one key of the metadata shard.
//   - A shard's own Raft log is the authority on its replicas. Every change names the config_index
//     that it was planned for, so a stale or concurrent controller cannot apply it twice.
//   - An identity is retired only once it is a voter of no shard, or by TrustSurvivors. The commit is conditional
//     on the state that preceded the reports, and the promotion of a candidate changes that state first.
package controller
