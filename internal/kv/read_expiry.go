package kv

import "github.com/kiwave/kvgate/internal/kv/layout"

// SelectEarlierExpiry returns the earlier of two expiry times, in which 0 means never.
func SelectEarlierExpiry(leftMs, rightMs uint64) uint64 {
	if leftMs == 0 || rightMs == 0 {
		return max(leftMs, rightMs)
	}
	return min(leftMs, rightMs)
}

func (c *ReadCall) observeExpiry(live layout.Row) {
	c.ExpiresAtMs = SelectEarlierExpiry(c.ExpiresAtMs, live.ExpiresAtMs)
}

// checkExpiryTimes must follow the reads. A read judges its rows by a time from before it loaded them, so it could
// return a row together with one that a commit has written after the first had expired.
func checkExpiryTimes(calls []ReadCall) {
	for index := range calls {
		if call := &calls[index]; call.ExpiresAtMs != 0 && call.ExpiresAtMs <= call.Shard.commitTimeMs.Load() {
			call.NeedsLog = true
		}
	}
}
