package peer

import (
	"sync/atomic"
	"time"
)

// MaxClockDifference is how far a clock may be ahead of replicated time and still start a TTL.
const MaxClockDifference = 500 * time.Millisecond

// ClockReading is this node's wall clock and uptime at one moment.
type ClockReading struct {
	WallMs, UptimeMs int64
	// JumpUptimeMs is when the wall clock was last found to have jumped ahead of the uptime. Either it was set, or the uptime
	// stood still in a pause of the machine, which puts every earlier estimate of a peer's clock behind.
	JumpUptimeMs int64
}

// A jumpDetector is safe for concurrent use.
type jumpDetector struct {
	// offsetMs is a recent wall clock minus its uptime.
	offsetMs, jumpUptimeMs atomic.Int64
}

func (d *jumpDetector) addReading(wallMs, uptimeMs int64) ClockReading {
	// Smaller changes are rounding, and would make every reading a store.
	const minChangeMs = 10
	if changeMs := wallMs - uptimeMs - d.offsetMs.Load(); changeMs > minChangeMs || changeMs < -minChangeMs {
		if changeMs > 0 {
			d.jumpUptimeMs.Store(uptimeMs)
		}
		d.offsetMs.Store(wallMs - uptimeMs)
	}
	return ClockReading{wallMs, uptimeMs, d.jumpUptimeMs.Load()}
}

// ReadClock returns the reading to which the estimates of the peers' clocks are relative.
func (s *Set) ReadClock() ClockReading {
	return s.jumps.addReading(s.config.WallClock().UnixMilli(), s.config.Scope.GetUptime().Milliseconds())
}

// Clock estimates a peer's wall clock.
type Clock struct {
	// OffsetMs is the peer's wall clock minus this node's uptime.
	OffsetMs int64
	// MaxLagMs bounds how far the estimate is behind the peer's clock.
	MaxLagMs int64
	// RequestUptimeMs is when the latest reading was requested.
	RequestUptimeMs int64
}

// GetConflictMs returns the peer's wall clock minus this node's, or 0 if they are within MaxClockDifference.
func (c Clock) GetConflictMs(now ClockReading) int64 {
	if differenceMs := now.UptimeMs + c.OffsetMs - now.WallMs; max(differenceMs, -differenceMs) > MaxClockDifference.Milliseconds() {
		return differenceMs
	}
	return 0
}

// addReading takes a reading that the peer made between the uptimes sentAt and receivedAt. The estimate
// moves only as far as the reading requires. Otherwise a response that a partition held back would set
// it back by the length of the partition, and writes would build on expired rows.
func (c Clock) addReading(wallMs int64, sentAt, receivedAt time.Duration) Clock {
	minOffsetMs, maxOffsetMs := wallMs-receivedAt.Milliseconds(), wallMs-sentAt.Milliseconds()
	offsetMs := min(max(c.OffsetMs, minOffsetMs), maxOffsetMs)
	if c.OffsetMs-maxOffsetMs > MaxClockDifference.Milliseconds() {
		// The clock stepped back, so only the lower bound is certain not to be ahead of it.
		offsetMs = minOffsetMs
	}
	return Clock{OffsetMs: offsetMs, MaxLagMs: maxOffsetMs - offsetMs, RequestUptimeMs: sentAt.Milliseconds()}
}
