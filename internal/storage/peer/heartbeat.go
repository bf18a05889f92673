package peer

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/storage/lifecycle"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// heartbeatTimeout ends the wait for one heartbeat and replaces the connections, so that a
// healed partition is not prolonged by TCP's retransmission backoff.
const heartbeatTimeout = 2 * time.Second

func (p *Peer) requestHeartbeat() {
	p.probe.Notify()
}

// GetHeartbeatInterval returns Config.HeartbeatInterval.
func (s *Set) GetHeartbeatInterval() time.Duration { return s.config.HeartbeatInterval }

func (p *Peer) runHeartbeats() {
	defer func() { p.links.Load().close() }()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		// Heartbeats are due at multiples of the interval on the wall clock, so that those which a node
		// sends and those which it answers share a wake-up. Each node has few peers, so none gets a burst.
		interval := p.set.config.HeartbeatInterval
		if p.set.needsFastHeartbeats.Load() && p.IsLive() {
			interval /= health.FastHeartbeatFactor
		}
		timer.Reset(interval - time.Duration(time.Now().UnixNano())%interval)
		due := timer.C
		if p.IsIdle() {
			due = nil
			p.links.Swap(nil).close()
			p.updateState(func(state *State) { state.IsLive = false })
		} else if links := p.connect(); links != nil {
			p.exchangeHeartbeat(links)
		}
		select {
		case <-due:
		case <-p.probe:
		case <-p.set.config.Scope.Done():
			return
		}
	}
}

func (p *Peer) exchangeHeartbeat(links *linkPair) {
	ctx, cancel := context.WithTimeout(p.set.config.Scope.Context(), heartbeatTimeout)
	defer cancel()
	request, response := p.set.buildHeartbeat(p.ID), &wire.Heartbeat{}
	request.CommitNotices = p.notices.takeAll()
	sentAt := p.set.config.Scope.GetUptime()
	err := links.control.Call(ctx, wire.Method_METHOD_HEARTBEAT, request, response)
	if err != nil || response.Envelope.GetFromNodeId() != p.ID {
		p.forgetAddress(links.control.Address())
	}
	if err == nil {
		defer p.set.learnAddresses(response)
		defer p.redialIfMisrouted(links, response)
	}
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		links.control.Reset()
		links.raft.Reset()
		// Only countSilence decides on liveness: the timeout also passes while this node is starved.
		p.updateState(func(state *State) { state.IsRefused = false })
	case errors.Is(err, transport.ErrRefused), err == nil && response.Envelope.GetFromNodeId() != p.ID:
		p.updateState(func(state *State) { state.IsLive, state.IsRefused = false, true })
	case err == nil && p.set.isRetired(p.ID):
		p.updateState(func(state *State) { state.IsLive, state.IsRefused = false, true })
		p.pushClusterState(links.control.Address())
	case err == nil && response.Envelope.ClusterId == request.Envelope.ClusterId:
		links.raft.Connect()
		// A power loss sends no reset, so a snapshot chunk would wait out its timeout for the old process.
		if known := p.state.Load().Incarnation; known != 0 && known != response.Envelope.FromIncarnation {
			p.set.config.Pool.Get(links.control.Address()).Reset()
		}
		p.recordHeartbeat(links, response, sentAt)
		if response.ClusterStateVersion < request.ClusterStateVersion {
			p.pushClusterState(links.control.Address())
		}
	}
}

func (p *Peer) recordHeartbeat(links *linkPair, heartbeat *wire.Heartbeat, sentAt time.Duration) {
	p.silentTicks.Store(0)
	p.heardAtSilentTicks.Store(0)
	now := p.set.config.Scope.GetUptime()
	isRaftDisconnected, isRaftStalled := p.checkRaftChannel(links, now)
	link := p.timeLink(heartbeat, now-sentAt, isRaftStalled)
	p.updateState(func(state *State) {
		isNewProcess := state.Incarnation != heartbeat.Envelope.FromIncarnation
		if !state.IsLive || isNewProcess {
			state.Epoch++
		}
		// One retransmission can outlast the shortest silence timeout. It extends the timeout, which an outage does not.
		if isNewProcess || !state.IsLive && now-state.LiveAt > 2*health.MaxStall {
			state.PeakRoundTrip = 0
		} else {
			state.PeakRoundTrip = health.UpdatePeak(state.PeakRoundTrip, now-sentAt, now-state.LiveAt)
		}
		if isNewProcess {
			state.Incarnation, state.Witness = heartbeat.Envelope.FromIncarnation, state.Witness.addProcess(heartbeat)
		}
		state.IsLive, state.IsRefused = !heartbeat.DiskStalled && !heartbeat.CannotReachRecipient && !isRaftDisconnected, false
		state.isRaftDisconnected = isRaftDisconnected
		state.Link, state.ReverseStall = link, time.Duration(heartbeat.LinkStallUs)*time.Microsecond
		state.TypicalLink = health.LinkDelay{
			RoundTrip: time.Duration(heartbeat.TypicalRoundTripUs) * time.Microsecond, Jitter: time.Duration(heartbeat.TypicalJitterUs) * time.Microsecond,
		}
		state.WritePressure = heartbeat.WritePressure
		state.Health, state.ReportedCondition = decodeHealth(heartbeat), heartbeat.ReportedCondition
		state.MaxEntryVersion = max(heartbeat.MaxEntryVersion, wire.EntryVersion1)
		state.acceptsCommitNotices = heartbeat.AcceptsCommitNotices
		state.Clock = state.Clock.addReading(int64(heartbeat.TimeMs), sentAt, now)
		if state.IsLive {
			state.LiveAt = now
		}
	})
}

// timeLink counts a heartbeat as late while the Raft channel is stalled, as by a path that drops only large packets.
func (p *Peer) timeLink(heartbeat *wire.Heartbeat, roundTrip time.Duration, isRaftStalled bool) health.LinkDelay {
	if p.state.Load().Incarnation != heartbeat.Envelope.FromIncarnation {
		// This round trip includes the dial.
		p.linkTimer = health.LinkTimer{}
		return health.LinkDelay{}
	}
	if isRaftStalled {
		roundTrip += health.MaxStall
	}
	return p.linkTimer.AddRoundTrip(roundTrip, p.set.isUnusable.Load() || health.IsUnusable(heartbeat.Condition))
}

// countSilence runs once per tick.
func (p *Peer) countSilence(isLocalOverloaded bool) {
	timeout := p.state.Load().computeSilenceTimeout(p.set.config.MinSilenceTimeout, isLocalOverloaded)
	if p.silentTicks.Add(1) > int64(timeout/lifecycle.TickInterval) && p.IsLive() {
		p.updateState(func(state *State) { state.IsLive = false })
	}
}

// pushClusterState spreads the cluster state between peers, which works without the controller.
func (p *Peer) pushClusterState(address string) {
	if p.pushing.Swap(true) {
		return
	}
	p.set.config.Scope.Spawn(func() {
		defer p.pushing.Store(false)
		ctx, cancel := context.WithTimeout(p.set.config.Scope.Context(), heartbeatTimeout)
		defer cancel()
		p.set.host.SendClusterState(ctx, p.set.config.Pool.Get(address))
		p.set.config.Scope.Sleep(time.Second)
	})
}

// ReceiveHeartbeat answers with a heartbeat of the local node, and passes the commit notices to deliver, which must not block.
func (s *Set) ReceiveHeartbeat(call *transport.Call, heartbeat *wire.Heartbeat, deliver func(Message)) {
	if s.config.Scope.IsStopped() {
		call.Fail(lifecycle.ErrClosed)
		return
	}
	senderID := heartbeat.Envelope.GetFromNodeId()
	response := s.buildHeartbeat(senderID)
	if sender := s.List()[senderID]; sender != nil && s.IsAddressedHere(heartbeat.Envelope) {
		response.CannotReachRecipient = sender.recordInboundHeartbeat()
	}
	call.Reply(response)
	s.learnAddresses(heartbeat)
	state := s.host.ClusterState()
	if heartbeat.Envelope.GetClusterId() == state.GetClusterId() && heartbeat.Address != "" &&
		(s.isRetired(senderID) || state.IsDiscardedNode(senderID, heartbeat.ClusterStateVersion)) {
		// The state makes the sender quarantine its data.
		s.Get(senderID).pushClusterState(strings.Clone(heartbeat.Address))
	} else if s.IsAddressedHere(heartbeat.Envelope) {
		if sender := s.verifySender(heartbeat.Envelope); sender != nil {
			for _, notice := range heartbeat.CommitNotices {
				deliver(Message{DecodeCommitNotice(notice), sender, heartbeat.Envelope.FromIncarnation})
			}
		}
	}
}

func (s *Set) buildHeartbeat(toNodeID uint64) *wire.Heartbeat {
	heartbeat := &wire.Heartbeat{
		Envelope:             s.BuildEnvelope(toNodeID),
		Address:              s.config.Address,
		MovedNodes:           s.listMovedNodes(),
		TimeMs:               uint64(s.config.WallClock().UnixMilli()),
		ClusterStateVersion:  s.host.ClusterState().GetVersion(),
		AcceptsCommitNotices: true,
	}
	s.host.DescribeNode(heartbeat)
	return heartbeat
}
