// Package storage is one storage node: its data directory, membership, disk and health, and the requests
// that it serves. It wires together the packages replica, peer and snapshot (wiring.go).
//
// A request is split into its reads and one set of writes per shard (execute.go). The writes go to the
// shard's replica. The reads are served from the leader's applied state while a quorum confirms the leader's
// term (read.go), or by any voter together with evidence that the gateway checks (quorum_read.go).
//
// Invariants:
//   - Node.Handle never blocks. Work that may wait for the disk runs on a worker (request_queue.go).
//   - A write is refused only before it is proposed.
//   - No result of a read is released without a confirmation or evidence from after the request's arrival.
//   - The cluster ID is durable before any replica exists (membership.go).
package storage
