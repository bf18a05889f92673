// Package placement decides where replicas and leaders belong. It performs no I/O and reads no clock.
//
// NewClusterView joins a cluster state with one round of node reports. A History keeps the timers of earlier rounds, PlanSteps
// returns the next requests to the shards, and SummarizeStatus describes the view to an operator.
//
// Invariants:
//   - A move starts and continues only while it improves the one objective in objective.go.
//   - A move is recognized from the descriptor alone. A History keeps only timers, loads and checksum verdicts,
//     so a new metadata leader continues every move.
//   - A change leaves at least two voters, and every remaining voter was caught up when it was planned.
package placement
