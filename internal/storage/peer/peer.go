package peer

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/storage/lifecycle"
	"github.com/kiwave/kvgate/internal/transport"
)

// idleTimeout stops the heartbeats to a node that no replica refers to any more.
const idleTimeout = 30 * time.Second

// Peer is another storage node: its failure detector, outbox and read confirmations.
type Peer struct {
	set *Set
	ID  uint64

	stateMutex sync.Mutex
	state      atomic.Pointer[State]
	links      atomic.Pointer[linkPair]
	// silentTicks counts this node's ticks since the peer last answered. Counting ticks rather than
	// time keeps a node that was itself paused or starved from suspecting its peers.
	silentTicks atomic.Int64
	// heardAtSilentTicks is silentTicks at the first heartbeat from a peer that does not answer, or 0.
	heardAtSilentTicks atomic.Int64
	// linkTimer belongs to the heartbeat goroutine.
	linkTimer health.LinkTimer
	usedAt    atomic.Int64
	probe     lifecycle.Signal
	// doubted is the last unverified incarnation, so that each one causes one extra heartbeat.
	doubted atomic.Uint64
	pushing atomic.Bool
	// announcedAddress is nil unless heartbeats give another address than the cluster state.
	announcedAddress atomic.Pointer[string]

	outbox    outbox
	notices   noticeQueue
	inbound   inboundPosition
	confirmer confirmer
	// catchUpSlots is the semaphore of RunCatchUpRead.
	catchUpSlots chan struct{}
}

// linkPair is the connections to one address. Heartbeats and confirmations have their own, so
// that log entries never delay them.
type linkPair struct {
	control, raft *transport.Channel
	// The times belong to the heartbeat goroutine. raftOutage is how long raft has not worked while control has.
	redialAt, answeredAt, raftOutage time.Duration
}

func (l *linkPair) close() {
	if l != nil {
		l.control.Close()
		l.raft.Close()
	}
}

// IsLive reports whether messages pass in both directions and the peer's disk works.
func (p *Peer) IsLive() bool {
	return p.state.Load().IsLive
}

// IsIdle reports whether the heartbeats have stopped because no caller has used Set.Get for the peer.
func (p *Peer) IsIdle() bool {
	return p.set.config.Scope.GetUptime()-time.Duration(p.usedAt.Load()) > idleTimeout
}

// connect returns the connections to the peer's current address, or nil if that is unknown.
func (p *Peer) connect() *linkPair {
	member := p.set.host.ClusterState().FindNode(p.ID)
	if member == nil {
		return nil
	}
	address := p.selectAddress(member)
	if links := p.links.Load(); links != nil && links.control.Address() == address {
		return links
	}
	options := transport.ChannelOptions{Network: p.set.config.Network, Loops: p.set.config.Loops, OnDisconnect: p.requestHeartbeat}
	links := &linkPair{
		control: transport.NewChannel(address, options),
		raft:    transport.NewChannel(address, options),
	}
	p.links.Swap(links).close()
	return links
}

func (p *Peer) updateState(change func(*State)) {
	p.stateMutex.Lock()
	previous := p.state.Load()
	state := *previous
	change(&state)
	p.state.Store(&state)
	p.stateMutex.Unlock()

	if state.GetCondition() != previous.GetCondition() || state.Assessment.HasMoreSpace != previous.Assessment.HasMoreSpace {
		p.set.host.ObservePeerChange()
	}
	if state.IsLive == previous.IsLive && state.Incarnation == previous.Incarnation &&
		max(state.Health.Space, health.SpaceLow) == max(previous.Health.Space, health.SpaceLow) {
		return
	}
	p.set.config.Logger.Info("peer changed", "peer", p.set.host.ClusterState().FindNode(p.ID).GetName(),
		"live", state.IsLive, "refused", state.IsRefused, "disk_full", state.Health.Space >= health.SpaceFull)
	if !state.IsLive {
		p.abortConfirmations()
	}
	p.set.host.ObservePeerChange()
}

// GetState returns the latest state. The caller must not modify it.
func (p *Peer) GetState() *State { return p.state.Load() }

// GetSilence returns the time for which the peer has not answered, as counted in ticks.
func (p *Peer) GetSilence() time.Duration {
	return time.Duration(p.silentTicks.Load()) * lifecycle.TickInterval
}

// SetAssessment publishes what the local health monitor says of the peer.
func (p *Peer) SetAssessment(assessment health.Assessment) {
	p.updateState(func(state *State) { state.Assessment = assessment })
}

// GetBulkChannel returns a channel whose traffic delays no heartbeat or entry, or nil unless the peer is live.
func (p *Peer) GetBulkChannel() *transport.Channel {
	if current := p.links.Load(); current != nil && p.IsLive() {
		return p.set.config.Pool.Get(current.control.Address())
	}
	return nil
}
