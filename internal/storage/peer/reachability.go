package peer

import (
	"time"

	"github.com/kiwave/kvgate/internal/storage/lifecycle"
)

// Every Raft message, a reply too, travels on a connection that its sender opens. So a node that answers heartbeats may
// still be unable to take part in any shard. Each response says so, and the pair then counts as cut in both directions.

// recordInboundHeartbeat reports whether the local node cannot send to the peer, although the peer reaches it. After
// a restart or a partition either direction may work first, so the other one gets MinSilenceTimeout to follow.
func (p *Peer) recordInboundHeartbeat() (isUnreachable bool) {
	silentTicks, timeoutTicks := p.silentTicks.Load(), int64(p.set.config.MinSilenceTimeout/lifecycle.TickInterval)
	state := p.state.Load()
	if p.IsIdle() || state.IsLive || silentTicks <= timeoutTicks {
		p.heardAtSilentTicks.Store(0)
		return !p.IsIdle() && state.isRaftDisconnected
	}
	p.heardAtSilentTicks.CompareAndSwap(0, silentTicks)
	return state.isRaftDisconnected || silentTicks-p.heardAtSilentTicks.Load() >= timeoutTicks
}

// checkRaftChannel follows each answered heartbeat, and reports whether the Raft channel has had no connection, or
// one that carries nothing, during several of them. Time without answers does not count, because it stops both channels.
func (p *Peer) checkRaftChannel(links *linkPair, now time.Duration) (isDisconnected, isStalled bool) {
	isDisconnected, isStalled = !links.raft.Ready(), links.raft.HasUnansweredPing()
	if links.raftOutage += min(now-links.answeredAt, p.set.config.HeartbeatInterval); !isDisconnected && !isStalled {
		links.raftOutage = 0
	}
	links.answeredAt = now
	hasLasted := links.raftOutage > 2*p.set.config.MinSilenceTimeout
	return isDisconnected && hasLasted, isStalled && hasLasted
}
