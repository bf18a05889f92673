package quota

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
	paceMargin        = 1.5
	// paceTimeConstant smooths the gaps, in units of computeMaxGap.
	paceTimeConstant = time.Second
	// transferAllowance is the time that a read keeps after its wait, if that is at most half of its timeout.
	transferAllowance = 250 * time.Millisecond
	// maxOverdueDebt bounds the reads that start out of turn at once, to 8 MiB and one more read.
	maxOverdueDebt = time.Second / 4
)

// MaxQueueWait is the longest predicted wait for one turn that is accepted at any timeout. It is the accepted wait at the
// sidecar's default timeout, so callers with longer ones cannot starve those reads, or leave a queue that outlasts their burst.
const MaxQueueWait = 1500 * time.Millisecond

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
	// meanGapRatio averages the gaps before the waiting reads, as fractions of computeMaxGap.
	meanGapRatio float64
	// overdueUntil is when the gaps of the reads that have started out of turn would end.
	overdueUntil time.Time
}

// A PacedRead waits in a Pacer.
type PacedRead struct {
	Tenant    *Tenant
	SizeBytes int
	Deadline  time.Time
	// Resume is called once, on another goroutine. isTurn is false if the read could not start within computeMaxWait.
	Resume func(isTurn bool)
	// round orders the reads. Each tenant has one read in a round.
	round     int
	expiresAt time.Time
}

// computeMaxWait returns the wait after which a Pacer gives up a read's turn. The read may already have
// waited on a gateway, so an eighth of its remaining timeout could be too little for the transfer.
func computeMaxWait(timeout time.Duration) time.Duration {
	return timeout - max(timeout/8, min(timeout/2, transferAllowance))
}

// ComputeAcceptedWait returns the longest predicted wait at which a request's large reads are accepted. The margin to computeMaxWait
// keeps them from being refused after they have waited. Refusals do not affect it, so they cannot sustain themselves.
func ComputeAcceptedWait(timeout time.Duration) time.Duration { return timeout / 4 * 3 }

// ComputePacingHint returns the retry hint of a read that is refused because of wait. It exceeds the read's
// timeout, because a retry would only delay the refusal.
func ComputePacingHint(wait time.Duration) time.Duration { return wait/2*3 + RetryAfter }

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
		p.slowStartEnd, p.meanGapRatio = now.Add(slowStartDuration), 1
	}
	p.startedAt, p.sizeBytes = now, sizeBytes
}

// PredictWait returns how long a read of tenant would wait for the reads in the queue. It assumes gaps of paceMargin
// times the recent ones, up to computeMaxGap, because the delay of small requests can rise at any time.
func (p *Pacer) PredictWait(tenant *Tenant) time.Duration {
	if p == nil {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index, _ := p.findTurnLocked(tenant)
	var wait time.Duration
	for _, read := range p.waiting[:index] {
		wait += computeMaxGap(read.SizeBytes)
	}
	return time.Duration(float64(wait) * max(min(paceMargin*p.meanGapRatio, 1), p.meanGapRatio))
}

// findTurnLocked returns the index in p.waiting and the round of a further read of tenant.
func (p *Pacer) findTurnLocked(tenant *Tenant) (index, round int) {
	if len(p.waiting) > 0 {
		round = p.waiting[0].round
	}
	for _, other := range p.waiting {
		if other.Tenant == tenant {
			round = other.round + 1
		}
	}
	index, _ = slices.BinarySearchFunc(p.waiting, round+1, func(other *PacedRead, round int) int { return other.round - round })
	return index, round
}

// Enqueue adds a read for which TryStart has failed.
func (p *Pacer) Enqueue(source DelaySource, read *PacedRead) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if read.expiresAt = time.Now().Add(computeMaxWait(time.Until(read.Deadline))); len(p.waiting) == 0 {
		time.AfterFunc(0, func() { p.dispatchReads(source) })
	}
	index, round := p.findTurnLocked(read.Tenant)
	read.round, p.waiting = round, slices.Insert(p.waiting, index, read)
}

// dispatchReads starts the next read if the gap has ended, and starts or gives up those that have waited too long.
func (p *Pacer) dispatchReads(source DelaySource) {
	var started, expired []*PacedRead
	p.mutex.Lock()
	now := time.Now()
	gap := p.getRemainingGapLocked(now, source)
	for len(p.waiting) > 0 && gap <= 0 {
		read := p.waiting[0]
		p.waiting, started = slices.Delete(p.waiting, 0, 1), append(started, read)
		p.recordGapLocked(now)
		p.startGapLocked(now, read.SizeBytes)
		gap = p.getRemainingGapLocked(now, source)
	}
	// The delay may fall meanwhile, so a long gap is computed again.
	gap = min(gap, RetryAfter/4)
	p.waiting = slices.DeleteFunc(p.waiting, func(read *PacedRead) bool {
		switch {
		case !now.After(read.expiresAt):
			return false
		case p.tryStartOverdueLocked(now, read.SizeBytes):
			started = append(started, read)
		default:
			expired = append(expired, read)
		}
		return true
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

// recordGapLocked adds the gap that ends now to meanGapRatio.
func (p *Pacer) recordGapLocked(now time.Time) {
	maxGap := computeMaxGap(p.sizeBytes)
	// The gap includes the timer's lateness, but not a pause of the process.
	gap := min(now.Sub(p.startedAt), 2*maxGap)
	p.meanGapRatio += (float64(gap) - p.meanGapRatio*float64(maxGap)) / float64(max(paceTimeConstant, maxGap))
}

// tryStartOverdueLocked lets reads that have waited too long start out of turn, at up to minBytesPerSecond.
// A node's queue can grow while a read waits on its gateway, and a refusal would then come too late.
func (p *Pacer) tryStartOverdueLocked(now time.Time, sizeBytes int) bool {
	debt := max(p.overdueUntil.Sub(now), 0)
	if debt > maxOverdueDebt {
		return false
	}
	p.overdueUntil = now.Add(debt + computeMaxGap(sizeBytes))
	return true
}

func (p *Pacer) getRemainingGapLocked(now time.Time, source DelaySource) time.Duration {
	size, factor := time.Duration(p.sizeBytes), max(slowStartFactor*p.slowStartEnd.Sub(p.startedAt)/slowStartDuration, 1)
	gap := min(factor*source.GetSmallRequestDelay(now)*size/bytesPerDelay, computeMaxGap(p.sizeBytes))
	return p.startedAt.Add(gap).Sub(now)
}

func computeMaxGap(sizeBytes int) time.Duration {
	return time.Second * time.Duration(sizeBytes) / minBytesPerSecond
}
