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
	// markLifetime spans a pause and the next refusal of the paused client.
	markLifetime = 2 * maxBackoff
)

// A RefusalMeter is a leaky bucket of the time that one tenant's refusals take. The zero value is empty. It
// is safe for concurrent use.
type RefusalMeter struct {
	// These are in Unix nanoseconds.
	emptyAt, ignoredUntil, escapedUntil atomic.Int64
	freeCount                           atomic.Int32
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
	if now.UnixNano() >= m.ignoredUntil.Load() && m.freeCount.Load() > 0 {
		m.freeCount.Add(-1)
		return
	}
	// A single stall must not fill the bucket.
	cost := min(refusalShareDivisor*max(duration, minRefusalTime), RetryAfter)
	for {
		emptyAt := m.emptyAt.Load()
		next, fullAt := max(emptyAt, now.UnixNano())+int64(cost), now.Add(maxBackoff).UnixNano()
		if m.emptyAt.CompareAndSwap(emptyAt, min(next, fullAt)) {
			if next > fullAt {
				m.ignoredUntil.Store(now.Add(markLifetime).UnixNano())
			}
			return
		}
	}
}

// RecordEscape notes that a client has closed a connection that carried only one refusal, before its hint had passed.
func (m *RefusalMeter) RecordEscape(now time.Time) {
	m.escapedUntil.Store(now.Add(markLifetime).UnixNano())
}

// HasEscapes reports whether RecordEscape was called recently.
func (m *RefusalMeter) HasEscapes(now time.Time) bool { return now.UnixNano() < m.escapedUntil.Load() }

// GetBackoff returns 0 while the tenant is within its share, which includes a burst of RetryAfter. Otherwise it
// returns a hint that rises until clients that wait so long cause no more than that share. isIgnored means
// that the longest hint has recently failed to achieve that.
func (m *RefusalMeter) GetBackoff(now time.Time) (backoff time.Duration, isIgnored bool) {
	if level := time.Duration(m.emptyAt.Load() - now.UnixNano()); level > RetryAfter {
		return level, now.UnixNano() < m.ignoredUntil.Load()
	}
	return 0, false
}
