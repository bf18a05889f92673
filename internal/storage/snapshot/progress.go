package snapshot

import (
	"sync/atomic"

	"github.com/kiwave/kvgate/internal/wire"
)

// Progress covers successive attempts to send a snapshot to one follower. It is safe for concurrent use.
type Progress struct {
	maxSentBytes atomic.Uint64
	isQueued     atomic.Bool
}

// BuildReport returns the progress so far.
func (p *Progress) BuildReport(followerID uint64) *wire.SnapshotProgress {
	return &wire.SnapshotProgress{ReplicaId: followerID, MaxSentBytes: p.maxSentBytes.Load(), Queued: p.isQueued.Load()}
}

// observeSentBytes takes the total of the current attempt.
func (p *Progress) observeSentBytes(sentBytes uint64) {
	p.isQueued.Store(false)
	p.maxSentBytes.Store(max(p.maxSentBytes.Load(), sentBytes))
}
