package storage

import (
	"cmp"
	"slices"
	"time"
)

// maxClockDifference is how far a clock may be ahead of replicated time and still start a TTL.
const maxClockDifference = 500 * time.Millisecond

// clockReading is this node's wall clock and uptime at one moment.
type clockReading struct {
	wallMs, uptimeMs int64
}

func (n *Node) readClock() clockReading {
	return clockReading{n.config.WallClock().UnixMilli(), n.getUptime().Milliseconds()}
}

// peerClock estimates a peer's wall clock.
type peerClock struct {
	// offsetMs is the peer's wall clock minus this node's uptime.
	offsetMs int64
	// maxLagMs bounds how far the estimate is behind the peer's clock.
	maxLagMs int64
}

// addReading takes a reading that the peer made between the uptimes sentAt and receivedAt. The estimate
// moves only as far as the reading requires. Otherwise a response that a partition held back would set
// it back by the length of the partition, and writes would build on expired rows.
func (c peerClock) addReading(wallMs int64, sentAt, receivedAt time.Duration) peerClock {
	minOffsetMs, maxOffsetMs := wallMs-receivedAt.Milliseconds(), wallMs-sentAt.Milliseconds()
	offsetMs := min(max(c.offsetMs, minOffsetMs), maxOffsetMs)
	if c.offsetMs-maxOffsetMs > maxClockDifference.Milliseconds() {
		// The clock stepped back, so only the lower bound is certain not to be ahead of it.
		offsetMs = minOffsetMs
	}
	return peerClock{offsetMs: offsetMs, maxLagMs: maxOffsetMs - offsetMs}
}

// hasAmbiguousTime reports whether only two clocks are known and they disagree. getTimeMs then returns
// the earlier one, which is safe for expiring rows, but a TTL that started there could end early.
func (l *leadership) hasAmbiguousTime(now clockReading) bool {
	var liveCount int
	var differenceMs int64
	for _, voter := range l.voters {
		if state := voter.peer.state.Load(); state.live {
			liveCount++
			differenceMs = now.uptimeMs + state.clock.offsetMs - now.wallMs
		}
	}
	return liveCount == 1 && max(differenceMs, -differenceMs) > maxClockDifference.Milliseconds()
}

// getTimeMs returns the second-highest clock among the live voters, so that one clock that jumps
// forward expires nothing. It returns 0 if only the leader's own clock is known.
func (l *leadership) getTimeMs(now clockReading) uint64 {
	timeMs, _ := l.getTimesMs(now)
	return timeMs
}

// getTimesMs returns the result of getTimeMs, and the time at which a TTL starts: the highest clock,
// unless it is over maxClockDifference plus a round trip ahead. The estimate of a peer's clock lags by the
// delay of its fastest heartbeat, so a TTL that started at timeMs would end early once the heartbeats became faster.
func (l *leadership) getTimesMs(now clockReading) (timeMs, ttlStartMs uint64) {
	clocks := append(make([]int64, 0, 1+maxRemoteVoters), now.wallMs)
	var maxLagMs int64
	for _, voter := range l.voters {
		if state := voter.peer.state.Load(); state.live {
			clocks = append(clocks, now.uptimeMs+state.clock.offsetMs)
			maxLagMs = max(maxLagMs, state.clock.maxLagMs)
		}
	}
	if len(clocks) < 2 {
		return 0, 0
	}
	slices.SortFunc(clocks, cmp.Compare)
	timeMs, ttlStartMs = uint64(max(clocks[len(clocks)-2], 0)), uint64(max(clocks[len(clocks)-1], 0))
	if ttlStartMs > timeMs+uint64(maxClockDifference.Milliseconds()+maxLagMs) {
		return timeMs, timeMs
	}
	return timeMs, ttlStartMs
}
