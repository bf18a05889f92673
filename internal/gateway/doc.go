// Package gateway is the stateless tier between clients and storage nodes. It admits a request,
// validates it, sends one frame to each storage node that leads one of its shards or confirms one of its
// reads, and merges the answers. A request runs to completion on transport callbacks and has no goroutine.
//
// Invariants:
//   - A write is answered with a refusal only if none of its sends can apply. After a send with an
//     unknown outcome, anything but a recorded result becomes CODE_OUTCOME_UNKNOWN.
//   - Every forwarded write has a request ID, so sending it again cannot apply it twice.
//   - The writes of one partition are forwarded in one frame, in request order, and are sent again or
//     refused together. Package batchorder relies on that.
//   - Routing is a cache. A stale route costs a redirect, never a wrong answer, and requests never
//     wait for a refresh.
package gateway
