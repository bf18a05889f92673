package storage

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/storage/lifecycle"
	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// nodeHealth feeds a health.Monitor and publishes its decisions.
type nodeHealth struct {
	// mutex guards monitor.
	mutex   sync.Mutex
	monitor *health.Monitor

	status     atomic.Pointer[health.Status]
	isDiskSlow atomic.Bool
	reads      readMonitor
	// peers is the ticker's buffer.
	peers []health.Peer
}

func (h *nodeHealth) initialize(config Config) {
	h.monitor = health.NewMonitor(health.Config{TickInterval: lifecycle.TickInterval, StallTimeout: config.DiskStallTimeout})
	h.status.Store(&health.Status{})
}

// getHealth returns the status as of the last tick. The caller must not modify it.
func (n *Node) getHealth() *health.Status {
	return n.health.status.Load()
}

// advanceHealth runs once per tick.
func (n *Node) advanceHealth() {
	h, now, previous := &n.health, n.scope.GetUptime(), n.getHealth()
	sample, remotes := n.sampleHealth(now), n.peers.List()
	h.peers = h.peers[:0]
	for _, remote := range remotes {
		if state := remote.GetState(); state.IsLive || !remote.IsIdle() {
			h.peers = append(h.peers, health.Peer{
				ID: remote.ID, Incarnation: state.Incarnation, IsLive: state.IsLive, Status: state.Health, ReportedCondition: state.ReportedCondition,
				Silence: remote.GetSilence(), PeakRoundTrip: state.PeakRoundTrip,
				Link: state.Link, ReverseStall: state.ReverseStall, TypicalLink: state.TypicalLink,
			})
		}
	}
	h.mutex.Lock()
	status := h.monitor.UpdateStatus(now, sample, h.peers)
	h.isDiskSlow.Store(h.monitor.IsDiskSlow())
	h.mutex.Unlock()
	n.admission.SetPeersSteady(status.ArePeersSteady)

	if status != *previous {
		h.status.Store(new(status))
		n.peers.ObserveHealth(status)
	}
	if status.IsStalled != previous.IsStalled {
		n.replicas.TickAll()
		n.logger.Warn("disk stall changed", "stalled", status.IsStalled)
	}
	if status.Condition != previous.Condition {
		n.replicas.TickAll()
		n.logger.Warn("node condition changed", "condition", status.Condition.Name())
	}
	for _, remote := range remotes {
		n.publishAssessment(remote)
	}
	n.updateFullShardIDs(h.peers)
}

func (n *Node) sampleHealth(now time.Duration) health.Sample {
	syncAge, readAge, wallTime := n.log.SyncAge(), n.health.reads.sampleAge(now), time.Now()
	sample := health.Sample{
		SyncAge: syncAge,
		ReadAge: readAge,
		// Workers wait for flushes, which never finish on a full disk although the log may still work.
		BlockedAge:        max(syncAge, n.replicas.CountBlockedTime(), n.store.StallAge()),
		QueueDelay:        n.admission.GetDelay(wallTime, admission.Queue),
		IsDemandSteady:    n.admission.IsDemandSteady(),
		HasQueuedRequests: len(n.requests) > 0,
		SheddingAge:       wallTime.Sub(n.admission.LastSheddingAt()),
		Space:             n.getSpaceLevel(),
		HasWritePressure:  n.getWritePressure() != "",
		HasBacklog:        n.store.HasBacklog(),
		GatewayCounts:     *n.gateways.observerCountsByZone.Load(),
	}
	if n.config.ReadCPUTime != nil {
		sample.CPUTime = n.config.ReadCPUTime() / time.Duration(n.config.CPUCount)
	}
	sample.IsDelayedBySnapshots = n.snapshots.SampleLatency(now, sample.CPUTime)
	return sample
}

func (n *Node) publishAssessment(remote *peer.Peer) {
	n.health.mutex.Lock()
	assessment := n.health.monitor.GetAssessment(remote.ID)
	n.health.mutex.Unlock()
	previous := remote.GetState().Assessment
	if assessment == previous {
		return
	}
	remote.SetAssessment(assessment)
	if assessment.IsSuspected != previous.IsSuspected {
		n.leadershipChanged.Notify()
	}
	if isLooping := assessment.CrashLoopStartedAt != 0; isLooping != (previous.CrashLoopStartedAt != 0) {
		n.logger.Warn("crash loop of a peer changed", "peer", n.ClusterState().FindNode(remote.ID).GetName(), "looping", isLooping)
	}
	if assessment.ReportedCondition != previous.ReportedCondition {
		n.logger.Warn("gateways' judgement of a peer changed", "peer", n.ClusterState().FindNode(remote.ID).GetName(), "condition", assessment.ReportedCondition.Name())
	}
}

func (n *Node) listSuspectedNodeIDs() (nodeIDs []uint64) {
	for _, remote := range n.peers.List() {
		if remote.GetState().Assessment.IsSuspected {
			nodeIDs = append(nodeIDs, remote.ID)
		}
	}
	return nodeIDs
}

// handleProbe answers on the connection's reader, so that the round trip includes no request queue. Only an
// observer's verdicts are votes, because the majority is one of the observers.
func (n *Node) handleProbe(call *transport.Call, probe *wire.StorageProbe) {
	call.Reply(&wire.StorageProbeResponse{})
	zone, isObserver := n.gateways.findObserverZone(probe.GatewayId)
	now := n.scope.GetUptime()
	n.health.mutex.Lock()
	defer n.health.mutex.Unlock()
	for _, verdict := range probe.Verdicts {
		if isObserver {
			n.health.monitor.RecordVerdict(now, probe.GatewayId, zone, verdict.NodeId, verdict.Verdict)
		} else {
			n.health.monitor.RecordPassiveVerdict(now, verdict.NodeId, verdict.Verdict)
		}
	}
}

// addHealth sets the fields of heartbeat that describe the disk and those that come from the monitor.
func (n *Node) addHealth(heartbeat *wire.Heartbeat) {
	space, status := n.getSpaceLevel(), n.getHealth()
	heartbeat.DiskLow, heartbeat.DiskFull = space >= health.SpaceLow, space >= health.SpaceFull
	heartbeat.DiskCritical, heartbeat.DiskExhausted = space >= health.SpaceCritical, space >= health.SpaceExhausted
	heartbeat.WritePressure = n.getWritePressure()
	heartbeat.Condition, heartbeat.DiskSlow = status.Condition, n.health.isDiskSlow.Load()
	heartbeat.DiskStalled, heartbeat.CompactionBacklog = status.IsStalled || n.scope.IsStopped(), status.HasBacklog
	heartbeat.Congested, heartbeat.Overloaded, heartbeat.Saturated = status.IsCongested, status.IsOverloaded, status.IsSaturated
	heartbeat.SlowSyncPercent, heartbeat.PeakBlockedMs = status.SlowSyncPercent, uint32(status.PeakBlockedTime.Milliseconds())
	heartbeat.SyncTimeMs = uint32(status.SyncTime.Milliseconds())
	heartbeat.DemandSteady = status.IsDemandSteady
	if recipient := n.peers.List()[heartbeat.Envelope.ToNodeId]; recipient != nil {
		state := recipient.GetState()
		heartbeat.ReportedCondition, heartbeat.LinkStallUs = state.Assessment.ReportedCondition, uint32(state.Link.Stall.Microseconds())
		typical := status.ComputeTypicalLink(state.Link)
		heartbeat.TypicalRoundTripUs, heartbeat.TypicalJitterUs = uint32(typical.RoundTrip.Microseconds()), uint32(typical.Jitter.Microseconds())
	}
}
