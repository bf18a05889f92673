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
