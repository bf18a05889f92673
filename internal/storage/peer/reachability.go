package peer

import (
	"context"
	"time"

	"github.com/kiwave/kvgate/internal/storage/lifecycle"
)

const (
	// pathPingBytes exceeds a jumbo frame, so that a ping fills at least one packet.
	pathPingBytes    = 10 << 10
	pathPingInterval = 5 * time.Second
	// pathTimeout leaves time for a replacement of the connection, and for several retransmissions.
	pathTimeout = 3 * pathPingInterval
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

// checkRaftChannel follows each answered heartbeat, and reports whether the Raft channel has had no usable connection, or
// one that carries nothing, during several of them. Time without answers does not count, because it stops both channels.
func (p *Peer) checkRaftChannel(links *linkPair, now time.Duration) (isDisconnected, isStalled bool) {
	isDisconnected, isStalled = !links.raft.Ready(), links.raft.HasUnansweredPing()
	elapsed := min(now-links.answeredAt, p.set.config.HeartbeatInterval)
	dropsLargePackets := p.checkLargePackets(links, elapsed)
	if links.raftOutage += elapsed; !isDisconnected && !isStalled {
		links.raftOutage = 0
	}
	links.answeredAt = now
	hasLasted := links.raftOutage > 2*p.set.config.MinSilenceTimeout
	return isDisconnected && hasLasted || dropsLargePackets, isStalled && hasLasted
}

// checkLargePackets reports whether the path to the peer passes heartbeats but no packet of the full size. The Raft channel
// cannot tell: it works until its first large entry, also after each replacement, and a follower sends none.
func (p *Peer) checkLargePackets(links *linkPair, elapsed time.Duration) (areDropped bool) {
	// A dial that fails says nothing about packet sizes, and does not stop the connections that exist.
	if links.path.Connect(); !links.path.Ready() {
		return links.pathSilence > pathTimeout
	}
	if links.pathSilence += elapsed; links.hasPathAnswer.Swap(false) {
		links.pathSilence = 0
	}
	if links.pathSilence >= pathPingInterval && !links.isPathPinged.Swap(true) {
		p.set.config.Scope.Spawn(func() {
			defer links.isPathPinged.Store(false)
			ctx, cancel := context.WithTimeout(p.set.config.Scope.Context(), pathTimeout)
			defer cancel()
			if links.path.Ping(ctx, pathPingBytes) == nil {
				links.hasPathAnswer.Store(true)
			}
		})
	}
	return links.pathSilence > pathTimeout
}
