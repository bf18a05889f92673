// Package controller is the control plane: bootstrap, membership, status, repair, splits and rebalancing.
//
// A Service runs on every storage node and reaches storage nodes, its own included, only through
// the transport. Any Service answers join, administration and status requests. The one on the
// metadata shard's leader also runs the control loop, in rounds: collect a report from every node,
// merge the reports into a clusterView, plan steps (a pure function), and execute them.
//
// Invariants:
//   - The cluster state changes only by a conditional put on one key of the metadata shard.
//   - A shard's own Raft log is the authority on its replicas. Every change names the config_index
//     that it was planned for, so a stale or concurrent controller cannot apply it twice.
//   - A move is recognized from the descriptor alone. The controller keeps only timers, loads, swaps and
//     checksum verdicts in memory, so a new metadata leader continues every repair and abandons a swap.
//   - An identity is retired only once it is a voter of no shard, or by TrustSurvivors. The commit is conditional
//     on the state that preceded the reports, and the promotion of a candidate changes that state first.
//   - A change leaves at least two voters, and every remaining voter was caught up when it was planned.
package controller
