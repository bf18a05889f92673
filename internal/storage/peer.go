package storage

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// heartbeatTimeout ends the wait for one heartbeat and replaces the connections, so that a
	// healed partition is not prolonged by TCP's retransmission backoff.
	heartbeatTimeout = 2 * time.Second
	// peerIdleTimeout stops the heartbeats to a node that no replica refers to any more.
	peerIdleTimeout = 30 * time.Second
)

// peerState is what the last heartbeat said about a peer. It is immutable.
type peerState struct {
	// incarnation is the peer's current process. Only a heartbeat response sets it, and heartbeats
	// are sequential, so a delayed message from an earlier process can never set it back.
	incarnation uint64
	// live means that the peer answers and that its disk works.
	live    bool
	refused bool
	// epoch counts the transitions to live. Messages may have been lost between two epochs.
	epoch         uint64
	diskFull      bool
	diskCritical  bool
	diskExhausted bool
	writePressure string
	// health is what the peer says of itself, and judgement what it says of this node.
	health    health.Status
	judgement health.Condition
	// assessment is what this node's monitor says of the peer.
	assessment health.Assessment
	// peakRoundTrip is a decaying maximum over the heartbeats that were answered while the peer was live.
	peakRoundTrip time.Duration
	clock         peerClock
	// maxEntryVersion is 0 until the peer has answered.
	maxEntryVersion uint32
	witness         witnessSighting
	// liveAt is the uptime at the last heartbeat that showed the peer live.
	liveAt time.Duration
}

// peer is another storage node: its failure detector, outbox and read confirmations.
type peer struct {
	node *Node
	id   uint64

	stateMutex sync.Mutex
	state      atomic.Pointer[peerState]
	links      atomic.Pointer[peerLinks]
	// silentTicks counts this node's ticks since the peer last answered. Counting ticks rather than
	// time keeps a node that was itself paused or starved from suspecting its peers.
	silentTicks atomic.Int64
	usedAt      atomic.Int64
	probe       chan struct{}
	// doubted is the last unverified incarnation, so that each one causes one extra heartbeat.
	doubted atomic.Uint64
	pushing atomic.Bool
	// announcedAddress is nil unless heartbeats give another address than the cluster state.
	announcedAddress atomic.Pointer[string]

	outbox    outbox
	confirmer confirmer
}

// peerLinks are the connections to one address. Heartbeats and confirmations have their own, so
// that log entries never delay them.
type peerLinks struct {
	control, raft *transport.Channel
	// redialAt belongs to the heartbeat goroutine.
	redialAt time.Duration
}

func (l *peerLinks) close() {
	if l != nil {
		l.control.Close()
		l.raft.Close()
	}
}

// peerSet publishes the peers by copy on write. A peer is never removed, only idle.
type peerSet struct {
	mutex sync.Mutex
	peers atomic.Pointer[map[uint64]*peer]
}

func (s *peerSet) load() map[uint64]*peer {
	if peers := s.peers.Load(); peers != nil {
		return *peers
	}
	return nil
}

// getPeer returns the peer for nodeID and keeps its heartbeats running.
func (n *Node) getPeer(nodeID uint64) *peer {
	remote := n.peers.load()[nodeID]
	if remote == nil {
		remote = n.addPeer(nodeID)
	}
	if now := n.getUptime(); now-time.Duration(remote.usedAt.Load()) > time.Second {
		if now-time.Duration(remote.usedAt.Swap(int64(now))) > peerIdleTimeout {
			// The idle time does not count as time for which the peer was unreachable.
			remote.updateState(func(state *peerState) { state.liveAt = now })
			remote.requestHeartbeat()
		}
	}
	return remote
}

func (n *Node) addPeer(nodeID uint64) *peer {
	n.peers.mutex.Lock()
	defer n.peers.mutex.Unlock()
	if remote := n.peers.load()[nodeID]; remote != nil {
		return remote
	}
	remote := &peer{node: n, id: nodeID, probe: make(chan struct{}, 1)}
	remote.outbox.wake = make(chan struct{}, 1)
	remote.confirmer.startTask.Run = remote.startConfirmRound
	remote.state.Store(&peerState{liveAt: n.getUptime()})
	remote.usedAt.Store(int64(n.getUptime()))
	peers := map[uint64]*peer{nodeID: remote}
	maps.Copy(peers, n.peers.load())
	n.peers.peers.Store(&peers)
	n.spawn(remote.runHeartbeats)
	n.spawn(remote.runSender)
	return remote
}

func (p *peer) isLive() bool {
	return p.state.Load().live
}

func (p *peer) isIdle() bool {
	return p.node.getUptime()-time.Duration(p.usedAt.Load()) > peerIdleTimeout
}

func (p *peer) requestHeartbeat() {
	signal(p.probe)
}

// signal wakes the goroutine that receives from a channel of capacity 1.
func signal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (p *peer) runHeartbeats() {
	defer func() { p.links.Load().close() }()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		// Heartbeats are due at multiples of the interval on the wall clock, so that those which a node
		// sends and those which it answers share a wake-up. Each node has few peers, so none gets a burst.
		timer.Reset(p.node.config.HeartbeatInterval - time.Duration(time.Now().UnixNano())%p.node.config.HeartbeatInterval)
		due := timer.C
		if p.isIdle() {
			due = nil
			p.links.Swap(nil).close()
			p.updateState(func(state *peerState) { state.live = false })
		} else if links := p.connect(); links != nil {
			p.exchangeHeartbeat(links)
		}
		select {
		case <-due:
		case <-p.probe:
		case <-p.node.context.Done():
			return
		}
	}
}

// connect returns the connections to the peer's current address, or nil if that is unknown.
func (p *peer) connect() *peerLinks {
	member := p.node.ClusterState().FindNode(p.id)
	if member == nil {
		return nil
	}
	address := p.selectAddress(member)
	if links := p.links.Load(); links != nil && links.control.Address() == address {
		return links
	}
	options := transport.ChannelOptions{Network: p.node.config.Network, Loops: p.node.config.Loops, OnDisconnect: p.requestHeartbeat}
	links := &peerLinks{
		control: transport.NewChannel(address, options),
		raft:    transport.NewChannel(address, options),
	}
	p.links.Swap(links).close()
	return links
}

func (p *peer) exchangeHeartbeat(links *peerLinks) {
	ctx, cancel := context.WithTimeout(p.node.context, heartbeatTimeout)
	defer cancel()
	request, response := p.node.buildHeartbeat(p.id), &wire.Heartbeat{}
	sentAt := p.node.getUptime()
	err := links.control.Call(ctx, wire.Method_METHOD_HEARTBEAT, request, response)
	if err != nil || response.Envelope.GetFromNodeId() != p.id {
		p.forgetAddress(links.control.Address())
	}
	if err == nil {
		defer p.node.learnAddresses(response)
		defer p.redialIfMisrouted(links, response)
	}
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		links.control.Reset()
		links.raft.Reset()
		// Only countSilence decides on liveness: the timeout also passes while this node is starved.
		p.updateState(func(state *peerState) { state.refused = false })
	case errors.Is(err, transport.ErrRefused), err == nil && response.Envelope.GetFromNodeId() != p.id:
		p.updateState(func(state *peerState) { state.live, state.refused = false, true })
	case err == nil && response.Envelope.ClusterId == request.Envelope.ClusterId:
		links.raft.Connect()
		// A power loss sends no reset, so a snapshot chunk would wait out its timeout for the old process.
		if known := p.state.Load().incarnation; known != 0 && known != response.Envelope.FromIncarnation {
			p.node.pool.Get(links.control.Address()).Reset()
		}
		p.recordHeartbeat(response, sentAt)
		if response.ClusterStateVersion < request.ClusterStateVersion {
			p.pushClusterState(links.control.Address())
		}
	}
}

func (p *peer) recordHeartbeat(heartbeat *wire.Heartbeat, sentAt time.Duration) {
	p.silentTicks.Store(0)
	now := p.node.getUptime()
	p.updateState(func(state *peerState) {
		if !state.live || state.incarnation != heartbeat.Envelope.FromIncarnation {
			state.epoch++
			state.peakRoundTrip = 0
		} else {
			state.peakRoundTrip = health.UpdatePeak(state.peakRoundTrip, now-sentAt, max(now-state.liveAt, p.node.config.HeartbeatInterval))
		}
		if state.incarnation != heartbeat.Envelope.FromIncarnation {
			state.incarnation, state.witness = heartbeat.Envelope.FromIncarnation, state.witness.addProcess(heartbeat)
		}
		state.live, state.refused = !heartbeat.DiskStalled, false
		state.diskFull, state.diskCritical, state.diskExhausted = heartbeat.DiskFull, heartbeat.DiskCritical, heartbeat.DiskExhausted
		state.writePressure = heartbeat.WritePressure
		state.health, state.judgement = decodeHealth(heartbeat), heartbeat.Judgement
		state.maxEntryVersion = max(heartbeat.MaxEntryVersion, wire.EntryVersion1)
		state.clock = state.clock.addReading(int64(heartbeat.TimeMs), sentAt, now)
		if state.live {
			state.liveAt = now
		}
	})
}

// computeSilenceTimeout returns the silence after which the peer is no longer live.
func (s *peerState) computeSilenceTimeout(minTimeout time.Duration, isLocalOverloaded bool) time.Duration {
	return health.ScaleTimeout(minTimeout, s.peakRoundTrip, s.health.IsOverloaded || isLocalOverloaded)
}

// countSilence runs once per tick.
func (p *peer) countSilence() {
	timeout := p.state.Load().computeSilenceTimeout(p.node.config.PeerTimeout, p.node.getHealth().IsOverloaded)
	if p.silentTicks.Add(1) > int64(timeout/tickResolution) && p.isLive() {
		p.updateState(func(state *peerState) { state.live = false })
	}
}

func (p *peer) updateState(change func(*peerState)) {
	p.stateMutex.Lock()
	previous := p.state.Load()
	state := *previous
	change(&state)
	p.state.Store(&state)
	p.stateMutex.Unlock()

	if state.getCondition() != previous.getCondition() {
		p.node.tickAllReplicas()
	}
	if state.live == previous.live && state.incarnation == previous.incarnation &&
		state.diskFull == previous.diskFull && state.diskCritical == previous.diskCritical && state.diskExhausted == previous.diskExhausted {
		return
	}
	p.node.logger.Info("peer changed", "peer", p.node.ClusterState().FindNode(p.id).GetName(),
		"live", state.live, "refused", state.refused, "disk_full", state.diskFull)
	if !state.live {
		p.abortConfirmations()
	}
	p.node.tickAllReplicas()
}

// pushClusterState spreads the cluster state between peers, which works without the controller.
func (p *peer) pushClusterState(address string) {
	if p.pushing.Swap(true) {
		return
	}
	p.node.spawn(func() {
		defer p.pushing.Store(false)
		ctx, cancel := context.WithTimeout(p.node.context, heartbeatTimeout)
		defer cancel()
		p.node.sendClusterState(ctx, p.node.pool.Get(address))
		p.node.sleep(time.Second)
	})
}

func (n *Node) buildEnvelope(toNodeID uint64) *wire.Envelope {
	return &wire.Envelope{
		ClusterId: n.ClusterState().GetClusterId(), FromNodeId: n.id, FromIncarnation: n.incarnation, ToNodeId: toNodeID,
	}
}

// isAddressedHere reports whether a message comes from a member of this cluster and is meant for
// this identity, rather than for an earlier one at the same address.
func (n *Node) isAddressedHere(envelope *wire.Envelope) bool {
	state := n.ClusterState()
	return state != nil && envelope.GetClusterId() == state.ClusterId && envelope.ToNodeId == n.id && !n.isStopped()
}

func (n *Node) buildHeartbeat(toNodeID uint64) *wire.Heartbeat {
	witnessID, witnessGeneration := n.witness.GetIdentity()
	return n.addHealth(&wire.Heartbeat{
		Envelope:            n.buildEnvelope(toNodeID),
		Address:             n.config.Address,
		MovedNodes:          n.listMovedNodes(),
		WitnessId:           witnessID,
		WitnessGeneration:   witnessGeneration,
		TimeMs:              uint64(n.config.WallClock().UnixMilli()),
		ClusterStateVersion: n.ClusterState().GetVersion(),
		MaxEntryVersion:     n.config.MaxEntryVersion,
		DiskFull:            n.disk.full.Load(),
		DiskCritical:        n.estimateFreeBytes() < n.disk.getBudget().getCriticalBytes(),
		DiskExhausted:       n.disk.exhausted.Load(),
		WritePressure:       n.getWritePressure(),
	})
}

func (n *Node) handleHeartbeat(call *transport.Call, heartbeat *wire.Heartbeat) {
	if n.isStopped() {
		call.Fail(errClosed)
		return
	}
	call.Reply(n.buildHeartbeat(heartbeat.Envelope.GetFromNodeId()))
	n.learnAddresses(heartbeat)
	if n.isAddressedHere(heartbeat.Envelope) {
		n.verifySender(heartbeat.Envelope)
	}
}

// verifySender returns the sending peer if the envelope is from its current incarnation. Otherwise
// it returns nil and asks the peer which incarnation is current.
func (n *Node) verifySender(envelope *wire.Envelope) *peer {
	remote := n.peers.load()[envelope.FromNodeId]
	if remote == nil {
		if n.ClusterState().FindNode(envelope.FromNodeId) != nil {
			n.getPeer(envelope.FromNodeId)
		}
		return nil
	}
	if remote.state.Load().incarnation != envelope.FromIncarnation {
		if remote.doubted.Swap(envelope.FromIncarnation) != envelope.FromIncarnation {
			n.getPeer(remote.id).requestHeartbeat()
		}
		return nil
	}
	return remote
}
