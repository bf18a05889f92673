package snapshot

import (
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/wire"
)

// estimateInterval separates the estimates of a transfer's remaining bytes, which read index blocks.
const estimateInterval = 250 * time.Millisecond

// Progress covers successive attempts to send a snapshot to one follower. It is safe for concurrent use.
type Progress struct {
	maxSentBytes atomic.Uint64
	isQueued     atomic.Bool
	// attempt is nil between attempts.
	attempt atomic.Pointer[attemptProgress]
}

// An attemptProgress is immutable. Its sizes are estimates of bytes on disk.
type attemptProgress struct {
	startedAt, estimatedAt  time.Time
	totalBytes, copiedBytes uint64
}

// BuildReport returns the progress so far.
func (p *Progress) BuildReport(followerID uint64) *wire.SnapshotProgress {
	report := &wire.SnapshotProgress{ReplicaId: followerID, MaxSentBytes: p.maxSentBytes.Load(), Queued: p.isQueued.Load()}
	if attempt := p.attempt.Load(); attempt != nil {
		report.CopiedBytes = attempt.copiedBytes
		// The rate of a stalled transfer falls. The usual wait for one message is no stall.
		duration := max(attempt.estimatedAt.Sub(attempt.startedAt), time.Since(attempt.startedAt)-2*targetRoundTrip, estimateInterval)
		report.BytesPerSecond = uint64(float64(attempt.copiedBytes) / duration.Seconds())
	}
	return report
}

// observeSentBytes takes the total of the current attempt.
func (p *Progress) observeSentBytes(sentBytes uint64) {
	p.isQueued.Store(false)
	p.maxSentBytes.Store(max(p.maxSentBytes.Load(), sentBytes))
}

// observePosition takes the snapshot of the current attempt after each chunk.
func (p *Progress) observePosition(snapshot *kv.Snapshot) error {
	previous, now := p.attempt.Load(), time.Now()
	if previous != nil && now.Sub(previous.estimatedAt) < estimateInterval {
		return nil
	}
	remainingBytes, err := snapshot.EstimateRemainingBytes()
	if err != nil {
		return err
	}
	next := attemptProgress{startedAt: now, totalBytes: remainingBytes}
	if previous != nil {
		next = *previous
	}
	next.estimatedAt = now
	// Writes and compactions change the estimate too.
	next.copiedBytes = max(next.copiedBytes, next.totalBytes-min(remainingBytes, next.totalBytes))
	p.attempt.Store(&next)
	return nil
}
