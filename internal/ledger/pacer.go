package ledger

import (
	"slices"
	"sync"
	"time"
)

const (
	// bytesPerDelay is how much a Pacer lets pass in the time that one small request waits for the CPU.
	bytesPerDelay = 32 << 10
	// minBytesPerSecond keeps large reads going on a server that is busy for other reasons.
	minBytesPerSecond = 32 << 20
	// After slowStartDuration without a large read, the gaps are slowStartFactor times as long, and return to
	// normal in the same time. The delay does not show the first reads yet, whose cost is mostly on the next server.
	slowStartFactor   = 16
	slowStartDuration = time.Second
	// maxRefusedBacklog is over half of the default timeout. It also bounds the retry hint.
	maxRefusedBacklog = 3 * time.Second
	// refusalLifetime is how long after a refusal its tenant may count as overloaded.
	refusalLifetime = time.Second
	// maxOverloadedWait keeps an overloaded tenant's queue short. A long one serves no more reads, uses up the
	// timeouts of the actions, and delays the refusal of the other reads in a batch.
	maxOverloadedWait = RetryAfter / 4
)

// A DelaySource knows how long a server's small requests have recently waited for its CPU.
type DelaySource interface {
	GetSmallRequestDelay(now time.Time) time.Duration
}

// A Pacer spaces a server's large reads. The pools bound their memory but not their CPU time, of which one
// read takes as much as thousands of small calls. The gap after a read is in proportion to its size and to the
// delay of small requests, so reads that delay none run at full speed. Tenants take turns. A nil Pacer delays
// nothing. It is safe for concurrent use.
type Pacer struct {
	mutex sync.Mutex
	// The gap in progress began at startedAt, and is that of sizeBytes.
	startedAt time.Time
	sizeBytes int
	// slowStartEnd is when the gaps return to normal.
	slowStartEnd time.Time
	// waiting is in the order of the turns. A timer is pending while it is not empty.
	waiting []*PacedRead
	// refusedBacklog is the time that the refused reads would have taken, less the idle time until drainedAt.
	// It grows only while the demand exceeds the pace.
	refusedBacklog time.Duration
	drainedAt      time.Time
}

// A PacedRead waits in a Pacer.
type PacedRead struct {
	Tenant    *Tenant
	SizeBytes int
	Deadline  time.Time
	// Request identifies the reads that are answered together. It is a pointer, or nil for a single read.
	Request any
	// Resume is called once, on another goroutine, if Enqueue accepts the read.
	// isTurn is false once the read has waited for half of its time.
	Resume func(isTurn bool)
	// round orders the reads. Each tenant has one read in a round.
	round     int
	expiresAt time.Time
}

// TryStart counts a read of sizeBytes if it need not wait, and reports whether it did.
func (p *Pacer) TryStart(now time.Time, source DelaySource, sizeBytes int) bool {
	if p == nil {
		return true
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.waiting) > 0 {
		return false
	}
	remainingGap := p.getRemainingGapLocked(now, source)
	if remainingGap > 0 {
		return false
	}
	p.drainBacklogLocked(now, remainingGap)
	p.startGapLocked(now, sizeBytes)
	return true
}

func (p *Pacer) startGapLocked(now time.Time, sizeBytes int) {
	if now.Sub(p.startedAt) >= slowStartDuration {
		p.slowStartEnd = now.Add(slowStartDuration)
	}
	p.startedAt, p.sizeBytes = now, sizeBytes
}

// Enqueue adds a read for which TryStart has failed. It returns false instead if the reads of other requests would delay
// it for over half of its remaining time, or for over maxOverloadedWait while its tenant is overloaded and already waits.
// The caller then refuses it with the hint of RecordRefusal.
func (p *Pacer) Enqueue(source DelaySource, read *PacedRead) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	maxWait := read.Deadline.Sub(now) / 2
	if read.expiresAt = now.Add(maxWait); len(p.waiting) > 0 {
		read.round = p.waiting[0].round
	}
	isOverloaded := p.isOverloadedLocked(now, read)
	for _, other := range p.waiting {
		if other.Tenant != read.Tenant {
			continue
		}
		if read.round = other.round + 1; isOverloaded && !read.hasSameRequest(other) {
			maxWait = min(maxWait, maxOverloadedWait)
		}
	}
	index, _ := slices.BinarySearchFunc(p.waiting, read.round+1, func(other *PacedRead, round int) int { return other.round - round })
	precedingBytes := 0
	for _, other := range p.waiting[:index] {
		if !read.hasSameRequest(other) {
			precedingBytes += other.SizeBytes
		}
	}
	if computeGap(source.GetSmallRequestDelay(now), precedingBytes) > maxWait {
		return false
	}
	if len(p.waiting) == 0 {
		time.AfterFunc(0, func() { p.dispatchReads(source) })
	}
	p.waiting = slices.Insert(p.waiting, index, read)
	return true
}

// RecordRefusal counts a refused read toward the backlog, and returns its retry hint. That of an overloaded
// tenant ends after read.Deadline, because a retry would only delay the refusal.
func (p *Pacer) RecordRefusal(now time.Time, source DelaySource, read *PacedRead) (retryAfter time.Duration) {
	if p == nil || read.SizeBytes <= MaxSmallBytes {
		return RetryAfter
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.drainBacklogLocked(now, p.getRemainingGapLocked(now, source))
	p.refusedBacklog = min(p.refusedBacklog+computeGap(source.GetSmallRequestDelay(now), read.SizeBytes), maxRefusedBacklog)
	if read.Tenant.readRefusedAt = now; p.isOverloadedLocked(now, read) {
		return max(2*p.refusedBacklog, RetryAfter)
	}
	return RetryAfter
}

// drainBacklogLocked subtracts the idle time since the end of the gap, which remainingGap gives as a negative duration.
func (p *Pacer) drainBacklogLocked(now time.Time, remainingGap time.Duration) {
	if idleDuration := min(now.Sub(p.drainedAt), -max(remainingGap, -maxRefusedBacklog)); idleDuration > 0 {
		p.refusedBacklog, p.drainedAt = max(p.refusedBacklog-idleDuration, 0), now
	}
}

// isOverloadedLocked reports whether the refused reads would take over half of read's remaining time, and its tenant has a recent one.
func (p *Pacer) isOverloadedLocked(now time.Time, read *PacedRead) bool {
	return p.refusedBacklog > read.Deadline.Sub(now)/2 && now.Sub(read.Tenant.readRefusedAt) < refusalLifetime
}

func (r *PacedRead) hasSameRequest(other *PacedRead) bool {
	return r.Request != nil && r.Request == other.Request
}

// dispatchReads starts the next read if the gap has ended, and gives up those that have waited too long.
func (p *Pacer) dispatchReads(source DelaySource) {
	var started, expired []*PacedRead
	p.mutex.Lock()
	now := time.Now()
	gap := p.getRemainingGapLocked(now, source)
	for len(p.waiting) > 0 && gap <= 0 {
		read := p.waiting[0]
		p.waiting, started = slices.Delete(p.waiting, 0, 1), append(started, read)
		p.startGapLocked(now, read.SizeBytes)
		gap = p.getRemainingGapLocked(now, source)
	}
	// The delay may fall meanwhile, so a long gap is computed again.
	gap = min(gap, RetryAfter/4)
	p.waiting = slices.DeleteFunc(p.waiting, func(read *PacedRead) bool {
		isExpired := now.After(read.expiresAt)
		if isExpired {
			expired = append(expired, read)
		}
		return isExpired
	})
	if len(p.waiting) > 0 {
		time.AfterFunc(gap, func() { p.dispatchReads(source) })
	}
	p.mutex.Unlock()
	for _, read := range started {
		read.Resume(true)
	}
	for _, read := range expired {
		read.Resume(false)
	}
}

func (p *Pacer) getRemainingGapLocked(now time.Time, source DelaySource) time.Duration {
	factor := max(slowStartFactor*p.slowStartEnd.Sub(p.startedAt)/slowStartDuration, 1)
	return p.startedAt.Add(computeGap(factor*source.GetSmallRequestDelay(now), p.sizeBytes)).Sub(now)
}

// computeGap returns the time that reads of sizeBytes take while small requests wait for delay.
func computeGap(delay time.Duration, sizeBytes int) time.Duration {
	size := float64(sizeBytes)
	return time.Duration(min(float64(delay)*size/bytesPerDelay, float64(time.Second)*size/minBytesPerSecond))
}
