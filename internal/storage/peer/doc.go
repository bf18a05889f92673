// Package peer connects a storage node to the others: heartbeats and failure detection, addresses, clock
// estimates, ordered batches of replica messages, and the confirmation of terms for reads.
//
// Invariants:
//   - A node ID names a node. An address is only where that ID may answer (address.go).
//   - Heartbeats are per node pair, whatever the number of shards (heartbeat.go).
//   - A peer is live only while each of the two nodes can send to the other (reachability.go).
//   - Messages may be lost, but are delivered in order and only from the sender's current process (inbound.go).
//   - A retired node is never live, and only its heartbeats are answered (inbound.go).
//   - A confirmation answers only a question that was sent after its caller asked. No clock decides it (confirm.go).
package peer
