// Package cachelog has the state machines of the gateway cache's invalidation log: the marks of a shard's leader, the sequencer that
// orders invalidations, and the tail that each storage node keeps. It performs no I/O and reads no clock. Time decides only when
// caching stops or a pair is removed, never a result. See journal/gateway-cache.md.
//
// Invariants:
//   - Only committed batches leave the sequencer.
//   - A position is effective once one node of every pair that a gateway may use has reached it. So a gateway that has caught
//     up with both nodes of a listed pair has applied every effective invalidation.
//   - A node reports no position below one that it, or an earlier process of it, has acknowledged in the same generation.
//   - A key stays marked from before its invalidation is appended until its write has applied or cannot apply.
package cachelog
