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
}

// A PacedRead waits in a Pacer.
type PacedRead struct {
	Tenant    *Tenant
	SizeBytes int
	Deadline  time.Time
	// Resume is called once, on another goroutine. isTurn is false once the read has waited for half of its time.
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
	if len(p.waiting) > 0 || p.getRemainingGapLocked(now, source) > 0 {
		return false
	}
	p.startGapLocked(now, sizeBytes)
	return true
}

func (p *Pacer) startGapLocked(now time.Time, sizeBytes int) {
	if now.Sub(p.startedAt) >= slowStartDuration {
		p.slowStartEnd = now.Add(slowStartDuration)
	}
	p.startedAt, p.sizeBytes = now, sizeBytes
}

// Enqueue adds a read for which TryStart has failed.
func (p *Pacer) Enqueue(source DelaySource, read *PacedRead) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if read.expiresAt = read.Deadline.Add(-time.Until(read.Deadline) / 2); len(p.waiting) == 0 {
		time.AfterFunc(0, func() { p.dispatchReads(source) })
	} else {
		read.round = p.waiting[0].round
	}
	for _, other := range p.waiting {
		if other.Tenant == read.Tenant {
			read.round = other.round + 1
		}
	}
	index, _ := slices.BinarySearchFunc(p.waiting, read.round+1, func(other *PacedRead, round int) int { return other.round - round })
	p.waiting = slices.Insert(p.waiting, index, read)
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
	size, factor := time.Duration(p.sizeBytes), max(slowStartFactor*p.slowStartEnd.Sub(p.startedAt)/slowStartDuration, 1)
	gap := min(factor*source.GetSmallRequestDelay(now)*size/bytesPerDelay, time.Second*size/minBytesPerSecond)
	return p.startedAt.Add(gap).Sub(now)
}
