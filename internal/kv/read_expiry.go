package kv

// observeExpiry lowers ExpiresAtMs to the expiry time of a live row. c is nil for a Redis write.
func (c *ReadCall) observeExpiry(live row) {
	if c != nil && live.expiresAtMs != 0 && (c.ExpiresAtMs == 0 || live.expiresAtMs < c.ExpiresAtMs) {
		c.ExpiresAtMs = live.expiresAtMs
	}
}
