package health

import "time"

// syncHoldTime is how long an fsync that has ended outweighs faster ones. It covers the differences between the
// ends of the voters' fsyncs for one vote.
const syncHoldTime = 250 * time.Millisecond

// A syncTimer estimates the duration of an fsync from the running one and the one before it. Unlike a decaying
// maximum, it forgets a stall of any length once the disk has been fast or idle for syncHoldTime.
type syncTimer struct {
	runningTime, endedTime time.Duration
	// endedAt is when the operation of endedTime ended.
	endedAt time.Duration
}

// update takes one tick, with the time for which an operation other than a read has been blocked.
func (t *syncTimer) update(now, blockedTime time.Duration) time.Duration {
	if hasEnded := blockedTime <= t.runningTime; hasEnded && (t.runningTime >= t.endedTime || now-t.endedAt >= syncHoldTime) {
		t.endedTime, t.endedAt = t.runningTime, now
	}
	t.runningTime = blockedTime
	return max(t.runningTime, t.endedTime)
}
