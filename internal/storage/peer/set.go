package peer

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/storage/lifecycle"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/transport/eventloop"
	"github.com/kiwave/kvgate/internal/wire"
)

// Config describes the local node to its Set. Only Loops may be nil.
type Config struct {
	// Incarnation identifies the local process.
	NodeID, Incarnation uint64
	Address             string

	HeartbeatInterval time.Duration
	// MinSilenceTimeout is the silence after which a peer is no longer live, unless load extends it.
	MinSilenceTimeout time.Duration
	WallClock         func() time.Time

	Network transport.Network
	Loops   *eventloop.Group
	// Pool carries the traffic that has no connection of its own.
	Pool   *transport.Pool
	Scope  *lifecycle.Scope
	Logger *slog.Logger
	// ConfirmRounds counts the rounds of confirmations.
	ConfirmRounds prometheus.Counter
}

// Host is what a Set needs from its node.
type Host interface {
	// ClusterState returns nil until the node belongs to a cluster.
	ClusterState() *wire.ClusterState
	// SendClusterState updates a peer whose version is older. It may block until ctx ends.
	SendClusterState(ctx context.Context, channel *transport.Channel)
	// DescribeNode adds the node's health and capabilities to a heartbeat that has its envelope.
	DescribeNode(heartbeat *wire.Heartbeat)
	// ObservePeerChange follows a change of a peer's liveness, process, disk space or condition.
	ObservePeerChange()
}

// Set is the peers of one node. A peer is never removed, only idle. It is safe for concurrent use.
type Set struct {
	config Config
	host   Host

	// mutex serializes the replacements of peers, which is published by copy on write.
	mutex sync.Mutex
	peers atomic.Pointer[map[uint64]*Peer]
	jumps jumpDetector
	// retiredIDs is nil until the first call of ObserveClusterState.
	retiredIDs atomic.Pointer[map[uint64]bool]
	// needsFastHeartbeats and isUnusable follow the local node's health.Status.
	needsFastHeartbeats, isUnusable atomic.Bool
}

// NewSet returns an empty set. Its goroutines end with config.Scope.
func NewSet(config Config, host Host) *Set {
	return &Set{config: config, host: host}
}

// List returns the peers by node ID. The caller must not modify the map.
func (s *Set) List() map[uint64]*Peer {
	if peers := s.peers.Load(); peers != nil {
		return *peers
	}
	return nil
}

// ObserveClusterState makes the set ignore the nodes that state has retired. Such a node may have been declared
// lost while it ran, and then has entries that its shards have discarded.
func (s *Set) ObserveClusterState(state *wire.ClusterState) {
	retiredIDs := map[uint64]bool{}
	for _, node := range state.GetNodes() {
		if node.IsRetired() {
			retiredIDs[node.Id] = true
		}
	}
	s.retiredIDs.Store(&retiredIDs)
}

// ObserveHealth takes each change of the local node's status.
func (s *Set) ObserveHealth(status health.Status) {
	s.needsFastHeartbeats.Store(status.NeedsFastHeartbeats)
	s.isUnusable.Store(health.IsUnusable(status.Condition))
}

func (s *Set) isRetired(nodeID uint64) bool {
	retiredIDs := s.retiredIDs.Load()
	return retiredIDs != nil && (*retiredIDs)[nodeID]
}

// ListStates returns the latest state of each peer.
func (s *Set) ListStates() (states []*State) {
	for _, remote := range s.List() {
		states = append(states, remote.GetState())
	}
	return states
}

// Get returns the peer for nodeID and keeps its heartbeats running.
func (s *Set) Get(nodeID uint64) *Peer {
	remote := s.List()[nodeID]
	if remote == nil {
		remote = s.addPeer(nodeID)
	}
	if now := s.config.Scope.GetUptime(); now-time.Duration(remote.usedAt.Load()) > time.Second {
		if now-time.Duration(remote.usedAt.Swap(int64(now))) > idleTimeout {
			// The idle time does not count as time for which the peer was unreachable.
			remote.updateState(func(state *State) { state.LiveAt = now })
			remote.requestHeartbeat()
		}
	}
	return remote
}

func (s *Set) addPeer(nodeID uint64) *Peer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if remote := s.List()[nodeID]; remote != nil {
		return remote
	}
	remote := &Peer{set: s, ID: nodeID, probe: lifecycle.NewSignal(), catchUpSlots: make(chan struct{}, maxCatchUpReadCount)}
	remote.outbox.wake = lifecycle.NewSignal()
	remote.confirmer.startTask.Run = remote.startConfirmRound
	remote.state.Store(&State{LiveAt: s.config.Scope.GetUptime()})
	remote.usedAt.Store(int64(s.config.Scope.GetUptime()))
	peers := map[uint64]*Peer{nodeID: remote}
	maps.Copy(peers, s.List())
	s.peers.Store(&peers)
	s.config.Scope.Spawn(remote.runHeartbeats)
	s.config.Scope.Spawn(remote.runSender)
	return remote
}

// BuildEnvelope identifies the local process to the node toNodeID.
func (s *Set) BuildEnvelope(toNodeID uint64) *wire.Envelope {
	return &wire.Envelope{
		ClusterId: s.host.ClusterState().GetClusterId(), FromNodeId: s.config.NodeID, FromIncarnation: s.config.Incarnation, ToNodeId: toNodeID,
	}
}

// Tick drives the failure detector and the hedging of confirmations. It runs once per lifecycle.TickInterval.
func (s *Set) Tick(isLocalOverloaded bool) {
	for _, remote := range s.List() {
		remote.countSilence(isLocalOverloaded)
		remote.hedgeLateConfirmations()
		if s.isFailing(remote) {
			s.Get(remote.ID)
		}
	}
}

// isFailing reports whether remote is a member with a fault that only heartbeats show. Such a peer does not become idle when
// its replicas have moved, because the controller would then see a healthy, empty node.
func (s *Set) isFailing(remote *Peer) bool {
	state := remote.GetState()
	return (!state.IsLive && !state.IsRefused || state.Assessment.CrashLoopStartedAt != 0) && !remote.IsIdle() &&
		!s.isRetired(remote.ID) && s.host.ClusterState().FindNode(remote.ID) != nil
}
