package rediscmd

// A clock is the time of one program. It records what the commands have depended on.
type clock struct {
	// nowMs is where a relative expiry time starts. It is from the shard's fastest clock, which can be wrong, so rows
	// expire by a time that is lagMs earlier.
	nowMs, lagMs int64
	// usesLag means that a command would have had another effect with a lagMs of 0.
	usesClock, usesLag bool
}

// HasReadClock reports whether the replies of the last program depend on its time.
func (c *clock) HasReadClock() bool { return c.usesClock }

func (c *clock) readClockMs() int64 {
	c.usesClock = true
	return c.nowMs
}

// hasPassed reports whether a row that expired at timeMs would be absent.
func (c *clock) hasPassed(timeMs int64) bool {
	isPast := timeMs <= c.readClockMs()-c.lagMs
	c.usesLag = c.usesLag || !isPast && timeMs <= c.nowMs
	return isPast
}
