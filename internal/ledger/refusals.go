package ledger

import (
	"sync/atomic"
	"time"
)

const (
	// refusalsPerSecond is a tenant's share of a server's HTTP refusals. One costs about as much as a
	// served call, so this is a few percent of a core.
	refusalsPerSecond = 500
	// maxBackoff also bounds how long a backoff outlasts an overload.
	maxBackoff = time.Second
)

// A RefusalMeter is a leaky bucket of one tenant's refusals. The zero value is empty. It is safe for
// concurrent use.
type RefusalMeter struct {
	// emptyAt is in Unix nanoseconds.
	emptyAt atomic.Int64
}

// RecordRefusal counts one.
func (m *RefusalMeter) RecordRefusal(now time.Time) {
	for {
		emptyAt := m.emptyAt.Load()
		next := min(max(emptyAt, now.UnixNano())+int64(time.Second/refusalsPerSecond), now.Add(maxBackoff).UnixNano())
		if m.emptyAt.CompareAndSwap(emptyAt, next) {
			return
		}
	}
}

// GetBackoff returns 0 while the tenant is within its share, which includes a burst of RetryAfter. Otherwise
// it returns the bucket's level, which rises until clients that wait so long cause no more than that share.
func (m *RefusalMeter) GetBackoff(now time.Time) time.Duration {
	if level := time.Duration(m.emptyAt.Load() - now.UnixNano()); level > RetryAfter {
		return level
	}
	return 0
}
