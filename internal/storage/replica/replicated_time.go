package replica

import (
	"cmp"
	"slices"

	"github.com/kiwave/kvgate/internal/storage/peer"
)

// HasAmbiguousTime reports whether only two clocks are known and they disagree. GetTimeMs then returns
// the earlier one, which is safe for expiring rows, but a TTL that started there could end early.
func (l *Leadership) HasAmbiguousTime(now peer.ClockReading) bool {
	var liveCount int
	var conflictMs int64
	for _, voter := range l.Voters {
		if state := voter.Peer.GetState(); state.IsLive {
			liveCount++
			conflictMs = state.Clock.GetConflictMs(now)
		}
	}
	return liveCount == 1 && conflictMs != 0
}

// mayHavePaused reports whether the leader's own clock is outvoted only by estimates from before it jumped. A TTL that
// started at those would end early by the length of a pause.
func (l *Leadership) mayHavePaused(now peer.ClockReading) bool {
	_, ttlStartMs := l.GetTimesMs(now)
	return int64(ttlStartMs) < now.WallMs && !slices.ContainsFunc(l.Voters, func(voter RemoteVoter) bool {
		state := voter.Peer.GetState()
		return state.IsLive && state.Clock.RequestUptimeMs > now.JumpUptimeMs
	})
}

// getLaterClockMs returns the highest clock among the live voters.
func (l *Leadership) getLaterClockMs(now peer.ClockReading) uint64 {
	laterMs := now.WallMs
	for _, voter := range l.Voters {
		if state := voter.Peer.GetState(); state.IsLive {
			laterMs = max(laterMs, now.UptimeMs+state.Clock.OffsetMs)
		}
	}
	return uint64(max(laterMs, 0))
}

// GetTimeMs returns the second-highest clock among the live voters, so that one clock that jumps
// forward expires nothing. It returns 0 if only the leader's own clock is known.
func (l *Leadership) GetTimeMs(now peer.ClockReading) uint64 {
	timeMs, _ := l.GetTimesMs(now)
	return timeMs
}

// GetTimesMs returns the result of GetTimeMs, and the time at which a TTL starts: the highest clock,
// unless it is over peer.MaxClockDifference plus a round trip ahead. The estimate of a peer's clock lags by the
// delay of its fastest heartbeat, so a TTL that started at timeMs would end early once the heartbeats became faster.
func (l *Leadership) GetTimesMs(now peer.ClockReading) (timeMs, ttlStartMs uint64) {
	clocks := append(make([]int64, 0, 1+maxRemoteVoters), now.WallMs)
	var maxLagMs int64
	for _, voter := range l.Voters {
		if state := voter.Peer.GetState(); state.IsLive {
			clocks = append(clocks, now.UptimeMs+state.Clock.OffsetMs)
			maxLagMs = max(maxLagMs, state.Clock.MaxLagMs)
		}
	}
	if len(clocks) < 2 {
		return 0, 0
	}
	slices.SortFunc(clocks, cmp.Compare)
	timeMs, ttlStartMs = uint64(max(clocks[len(clocks)-2], 0)), uint64(max(clocks[len(clocks)-1], 0))
	if ttlStartMs > timeMs+uint64(peer.MaxClockDifference.Milliseconds()+maxLagMs) {
		return timeMs, timeMs
	}
	return timeMs, ttlStartMs
}
