package ledger

import (
	"sync/atomic"
	"time"
)

const (
	// refusalShareDivisor is the inverse of how many refusals a tenant may keep in the server on average. The
	// time of a refusal is mostly its wait for the CPU, so the share is thousands a second while the CPU has
	// room, and falls as the refusals begin to delay other requests.
	refusalShareDivisor = 8
	// minRefusalTime is the cost of a refusal that has not waited.
	minRefusalTime = 10 * time.Microsecond
	// refusalsPerServedRequest are free. Shedding controls their number through the requests that it admits,
	// so a burst of up to this many times the capacity needs no backoff.
	refusalsPerServedRequest = 10
	// maxFreeRefusals is how many of those a tenant may save.
	maxFreeRefusals = 100 * refusalsPerServedRequest
	// maxBackoff also bounds how long a backoff outlasts an overload.
	maxBackoff = time.Second
)

// A RefusalMeter is a leaky bucket of the time that one tenant's refusals take. The zero value is empty. It
// is safe for concurrent use.
type RefusalMeter struct {
	// emptyAt is in Unix nanoseconds.
	emptyAt   atomic.Int64
	freeCount atomic.Int32
}

// RecordServed counts a request that was not refused.
func (m *RefusalMeter) RecordServed() {
	if m.freeCount.Load() < maxFreeRefusals {
		m.freeCount.Add(refusalsPerServedRequest)
	}
}

// RecordRefusal counts one that took duration from its arrival.
func (m *RefusalMeter) RecordRefusal(now time.Time, duration time.Duration) {
	// Clients that need a backoff would be without one for as long as their free refusals last, and queue again.
	if backoff, _ := m.GetBackoff(now); backoff < maxBackoff/2 && m.freeCount.Load() > 0 {
		m.freeCount.Add(-1)
		return
	}
	// A single stall must not fill the bucket.
	cost := min(refusalShareDivisor*max(duration, minRefusalTime), RetryAfter)
	for {
		emptyAt := m.emptyAt.Load()
		next := min(max(emptyAt, now.UnixNano())+int64(cost), now.Add(2*maxBackoff).UnixNano())
		if m.emptyAt.CompareAndSwap(emptyAt, next) {
			return
		}
	}
}

// GetBackoff returns 0 while the tenant is within its share, which includes a burst of RetryAfter. Otherwise it
// returns a hint that rises until clients that wait so long cause no more than that share. isIgnored means
// that the longest hint has not achieved that.
func (m *RefusalMeter) GetBackoff(now time.Time) (backoff time.Duration, isIgnored bool) {
	if level := time.Duration(m.emptyAt.Load() - now.UnixNano()); level > RetryAfter {
		return min(level, maxBackoff), level > maxBackoff
	}
	return 0, false
}
