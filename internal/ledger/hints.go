package ledger

import (
	"sync/atomic"
	"time"
)

// ignoredHintsPerSecond is a tenant's share of the refusals that follow an ignored hint. An HTTP refusal
// costs about as much as a served call, so this is a few percent of a core.
const ignoredHintsPerSecond = 500

// ComputePause returns how long each of pausedCount connections must wait, so that together they stay
// within a tenant's share. It is at most a second, which bounds how long a pause outlasts an overload.
func ComputePause(pausedCount int64) time.Duration {
	return min(max(time.Duration(pausedCount)*time.Second/ignoredHintsPerSecond, RetryAfter), time.Second)
}

// A HintMeter is a leaky bucket of the retry hints that one tenant has ignored in one way. The zero value
// is empty. It is safe for concurrent use.
type HintMeter struct {
	// emptyAt is in Unix nanoseconds.
	emptyAt atomic.Int64
}

// RecordIgnoredHint counts one. The bucket holds twice the share's burst, so it forgets a flood quickly.
func (m *HintMeter) RecordIgnoredHint(now time.Time) {
	for {
		emptyAt := m.emptyAt.Load()
		next := min(max(emptyAt, now.UnixNano())+int64(time.Second/ignoredHintsPerSecond), now.Add(2*RetryAfter).UnixNano())
		if m.emptyAt.CompareAndSwap(emptyAt, next) {
			return
		}
	}
}

// IsAboveShare reports whether the tenant ignores more than ignoredHintsPerSecond, beyond a burst of RetryAfter.
func (m *HintMeter) IsAboveShare(now time.Time) bool {
	return m.emptyAt.Load() > now.Add(RetryAfter).UnixNano()
}
