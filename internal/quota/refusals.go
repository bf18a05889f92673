package quota

import (
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/monotonic"
)

const (
	// refusalShareDivisor is the inverse of how many refusals a tenant may keep in the server on average. The
	// time of a refusal is mostly its wait for the CPU, so the share is thousands a second while the CPU has
	// room, and falls as the refusals begin to delay other requests.
	refusalShareDivisor = 8
	// minRefusalTime is the cost of a refusal that has not waited.
	minRefusalTime = 10 * time.Microsecond
	// enforcedRefusalTime replaces the measured time while hints are enforced. The pauses remove the queue, so
	// the measured time would shorten them until the CPU is saturated again.
	enforcedRefusalTime = time.Millisecond
	// refusalsPerServedRequest are free. Shedding controls their number through the requests that it admits,
	// so a burst of up to this many times the capacity needs no backoff.
	refusalsPerServedRequest = 10
	// maxFreeRefusals is how many of those a tenant may save. They cover the first second of a burst, in which
	// nearly all is refused. Pauses that begin then make actions of several requests time out, and so persist.
	maxFreeRefusals = 2000 * refusalsPerServedRequest
	// A refusal that takes slowRefusalTime is free only if the tenant has saved steadyFreeRefusals. A new flood
	// has not, and would otherwise keep a long queue for ten times the requests that were served before it was shed.
	slowRefusalTime    = 10 * time.Millisecond
	steadyFreeRefusals = maxFreeRefusals / 10
	// maxBackoff also bounds how long a backoff outlasts an overload.
	maxBackoff = time.Second
	// markLifetime spans a pause and the next refusal of the paused client.
	markLifetime = 2 * maxBackoff
)

// A RefusalMeter is a leaky bucket of the time that one tenant's refusals take. Once it overflows, the tenant's
// hints are enforced until it has been nearly empty for markLifetime. The zero value is empty. It is safe for
// concurrent use.
type RefusalMeter struct {
	// These are from monotonic.ConvertToNanos.
	emptyAt, enforcedUntil, escapedUntil atomic.Int64
	freeCount                            atomic.Int32
	// connectionLimit is the connectionCount above which the current enforcement has proved useless.
	connectionCount, connectionLimit atomic.Int32
}

// RecordServed counts a request that was not refused.
func (m *RefusalMeter) RecordServed() {
	if m.freeCount.Load() < maxFreeRefusals {
		m.freeCount.Add(refusalsPerServedRequest)
	}
}

// RecordRefusal counts one that took duration from its arrival.
func (m *RefusalMeter) RecordRefusal(now time.Time, duration time.Duration) {
	isEnforced := m.isEnforced(now)
	if isEnforced {
		duration = enforcedRefusalTime
	} else if count := m.freeCount.Load(); count > steadyFreeRefusals || count > 0 && duration < slowRefusalTime {
		m.freeCount.Add(-1)
		return
	}
	// A single stall must not fill the bucket.
	level := m.addCost(now, min(refusalShareDivisor*max(duration, minRefusalTime), RetryAfter))
	if level == maxBackoff && !isEnforced {
		m.connectionLimit.Store(2 * m.connectionCount.Load())
	}
	if level == maxBackoff || isEnforced && level > RetryAfter {
		m.enforcedUntil.Store(monotonic.ConvertToNanos(now.Add(markLifetime)))
	}
}

// addCost returns the new level.
func (m *RefusalMeter) addCost(now time.Time, cost time.Duration) time.Duration {
	for {
		emptyAt := m.emptyAt.Load()
		level := min(time.Duration(max(emptyAt-monotonic.ConvertToNanos(now), 0))+cost, maxBackoff)
		if m.emptyAt.CompareAndSwap(emptyAt, monotonic.ConvertToNanos(now.Add(level))) {
			return level
		}
	}
}

func (m *RefusalMeter) isEnforced(now time.Time) bool {
	return monotonic.ConvertToNanos(now) < m.enforcedUntil.Load()
}

// AddConnections changes the count of the tenant's connections. Pauses slow only callers that wait for each
// answer. Other clients open a connection for each paused call, so the enforcement ends if the count doubles.
func (m *RefusalMeter) AddConnections(delta int32) {
	if m.connectionCount.Add(delta) > m.connectionLimit.Load() {
		m.enforcedUntil.Store(0)
	}
}

// RecordReconnect notes that a client has closed a connection that carried only one refusal, before its hint had passed.
func (m *RefusalMeter) RecordReconnect(now time.Time) {
	m.escapedUntil.Store(monotonic.ConvertToNanos(now.Add(RetryAfter)))
}

// HasRecentReconnects reports whether RecordReconnect was called within RetryAfter. Such a client reconnects at once, and a
// longer mark would pause the tenant after the overload.
func (m *RefusalMeter) HasRecentReconnects(now time.Time) bool {
	return monotonic.ConvertToNanos(now) < m.escapedUntil.Load()
}

// GetBackoff returns 0 while the tenant is within its share, which includes a burst of RetryAfter. Otherwise it
// returns a hint that rises until clients that wait so long cause no more than that share. isIgnored means
// that the longest hint has recently failed to achieve that.
func (m *RefusalMeter) GetBackoff(now time.Time) (backoff time.Duration, isIgnored bool) {
	if level := time.Duration(m.emptyAt.Load() - monotonic.ConvertToNanos(now)); level > RetryAfter {
		return level, m.isEnforced(now)
	}
	return 0, false
}
