// Package readplan decides how a gateway reads: which replicas an attempt asks, what their answers prove, and what follows
// when one is late. It performs no I/O and reads no clock; package gateway sends the frames and owns the timers.
//
// A quorum read asks two replicas of a shard at once. It runs beside the leader's path, which takes over whatever it
// cannot prove. A first attempt holds its tasks back from that path until it fails, lacks a quorum replica or its
// leader is replaced. A hedge holds none. See journal/quorum-reads.md.
//
// Invariants:
//   - An attempt returns results only if wire.ProvesCurrent accepts their evidence.
//   - The reads of an attempt finish together, which keeps the reads of a key in order.
package readplan
