package health

import "time"

// SpaceLevel classifies a disk's free space, in the order in which a filling disk passes the levels.
type SpaceLevel uint8

const (
	// SpaceAmple restricts nothing.
	SpaceAmple SpaceLevel = iota
	// SpaceLow is close to the reserve.
	SpaceLow
	// SpaceFull means that the node does not count toward the quorum of a write that adds data.
	SpaceFull
	// SpaceCritical means that the node proposes no such write, and is sent only the entries that need its vote.
	SpaceCritical
	// SpaceExhausted means that the node takes no write of a client.
	SpaceExhausted
)

// hasMoreSpace reports whether a leadership should move from a disk at level own to one at level peer. Equal disks cross
// a threshold at different times, and each compaction takes them across it and back, so adjacent levels count as
// equal. The exception is an exhausted leader, which cannot propose the deletes that a peer can.
func hasMoreSpace(peer, own SpaceLevel) bool {
	return peer+1 < own || own == SpaceExhausted && peer < own
}

// compareSpace returns Assessment.HasMoreSpace. Nodes sample their disks at different times, so a difference
// counts only after minFaultDuration.
func (r *peerRecord) compareSpace(now time.Duration, peer, own SpaceLevel) bool {
	return !r.similarSpace.update(now, !hasMoreSpace(peer, own), minFaultDuration)
}
