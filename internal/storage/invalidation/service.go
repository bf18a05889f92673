// Package invalidation runs the gateway cache's state machines of package cachelog on a storage node. It marks the writes of the
// shards that the node leads, appends their invalidations, leads the log if the node leads its shard, keeps the log's tail for
// gateways, and copies the configuration's grants into the shards. See journal/gateway-cache.md.
//
// Invariants:
//   - A write that needs a mark is proposed only after its invalidations are effective, and only in the term of its marks.
//   - A write that needs none never waits for the log.
//   - Nothing is sent or proposed in a cluster that caches nothing.
package invalidation

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kiwave/kvgate/internal/cachelog"
	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/storage/lifecycle"
	"github.com/kiwave/kvgate/internal/storage/replica"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/transport/eventloop"
	"github.com/kiwave/kvgate/internal/wire"
)

// maintenanceInterval separates the checks of the grants, and of the log's leadership and its silent nodes.
const maintenanceInterval = 100 * time.Millisecond

// Writes observe the pauses of cachelog.Marks for pacingDuration after requests have waited busyQueueDelay for the node. A node with
// spare capacity serves the uncached reads instead, so its writes stay fast.
const busyQueueDelay, pacingDuration = time.Millisecond, 10 * time.Second

// Config describes the local node to its Service. Only Loops may be nil.
type Config struct {
	NodeID, Incarnation uint64
	Replicas            *replica.Set
	Store               *kv.Store
	Network             transport.Network
	Loops               *eventloop.Group
	Scope               *lifecycle.Scope
	Logger              *slog.Logger
	Metrics             Metrics
}

// Metrics are a Service's counters.
type Metrics struct {
	// Invalidations counts the keys that this node's leaders append, Batches what it commits as the log's leader, and
	// RefusedWrites the operations whose invalidations were not effective in time.
	Invalidations, Batches, RefusedWrites prometheus.Counter
	// Wait has the seconds for which a write has waited for its invalidations.
	Wait prometheus.Observer
}

// Host is what a Service needs from its node.
type Host interface {
	// ClusterState returns nil until the node belongs to a cluster.
	ClusterState() *wire.ClusterState
	FindAddress(member *wire.Node) string
	// CanAppend reports whether the disk has room for a log entry.
	CanAppend() bool
	// GetQueueDelay returns the recent mean wait of requests for the node.
	GetQueueDelay() time.Duration
	// SubmitWrite continues with a write, or the part of one, that InterceptWrite has taken.
	SubmitWrite(member *replica.Replica, write *replica.Write)
}

// Service is safe for concurrent use.
type Service struct {
	config   Config
	host     Host
	tail     cachelog.Tail
	router   router
	appender appender
	wake     lifecycle.Signal
	// marks has the *termMarks of each shard ID, and grantChanges the IDs of the shards with a change in progress.
	marks, grantChanges sync.Map
	// pacesUntil is an uptime.
	pacesUntil atomic.Int64

	leaderMutex sync.Mutex
	// leader is nil, or the last one that has started.
	leader *leader
}

// New returns a service whose goroutines end with config.Scope.
func New(config Config, host Host) *Service {
	s := &Service{config: config, host: host, wake: lifecycle.NewSignal()}
	s.router.initialize(s)
	s.appender.initialize(s)
	return s
}

// Run returns when the scope has stopped.
func (s *Service) Run() {
	defer s.router.pool.Close()
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	var config *wire.ClusterConfig
	var grants *wire.CacheGrants
	for {
		select {
		case <-ticker.C:
		case <-s.wake:
		case <-s.config.Scope.Done():
			return
		}
		state := s.host.ClusterState()
		if state.GetConfig() != config {
			config = state.Config
			grants = state.Config.BuildCacheGrants()
		}
		s.updateGrants(grants)
		if s.host.GetQueueDelay() >= busyQueueDelay {
			s.pacesUntil.Store(int64(s.config.Scope.GetUptime() + pacingDuration))
		}
		if current := s.getLeader(false); current != nil {
			current.expireWaiters(time.Now())
		}
	}
}

// ObserveLeadershipChange lets a new leader of the log start at once. It does not block.
func (s *Service) ObserveLeadershipChange() { s.wake.Notify() }

// CheckConnections finds dropped flows among the log's idle connections. Otherwise an append, its relay and the pushes of a new
// leader would each wait for their own detection. It does not block.
func (s *Service) CheckConnections() { s.router.pool.CheckLiveness() }

// BuildUpdate returns what a gateway at known lacks, or nil while the node has no position. Unless arrivedAt is nil, the update
// ends at that result of GetPosition, or at required if that is later.
func (s *Service) BuildUpdate(known, arrivedAt, required *wire.CachePosition) *wire.CacheUpdate {
	update := s.tail.BuildUpdate(s.host.ClusterState().GetGeneration(), known, false)
	if update.Reaches(arrivedAt) {
		cachelog.TrimUpdate(update, arrivedAt.Position, required.GetPosition())
	}
	return update
}

// GetPosition returns the node's position in the log, or nil.
func (s *Service) GetPosition() *wire.CachePosition {
	generation := s.host.ClusterState().GetGeneration()
	if position := s.tail.GetPosition(generation); position != 0 {
		return &wire.CachePosition{Generation: generation, Position: position}
	}
	return nil
}

// Handle serves wire.Method_METHOD_CACHE_LOG. It reads only memory, so it bypasses admission, and does not block.
func (s *Service) Handle(call *transport.Call) {
	request := &wire.CacheLogRequest{}
	if err := request.UnmarshalVT(call.Payload); err != nil {
		call.Fail(err)
		call.CloseConnection()
		return
	}
	s.serve(request, func(response *wire.CacheLogResponse) { call.Reply(response) })
}

// serve calls reply once.
func (s *Service) serve(request *wire.CacheLogRequest, reply func(*wire.CacheLogResponse)) {
	state := s.host.ClusterState()
	switch {
	case state == nil || request.ClusterId != state.ClusterId || request.Generation != state.GetGeneration() ||
		state.FindNode(request.FromNodeId).IsRetired():
		reply(&wire.CacheLogResponse{})
	case request.ToNodeId != s.config.NodeID:
		s.router.forward(request, reply)
	case request.Push.GetGeneration() == request.Generation && request.Push != nil:
		s.appender.observeLeader(request.FromNodeId, request.Term)
		if request.IsRelayed {
			s.router.preferRelay(request.FromNodeId, true)
		}
		position := s.tail.Apply(request.Push, request.Incarnation == s.config.Incarnation)
		if response := (&wire.CacheLogResponse{Position: position, Incarnation: s.config.Incarnation}); len(request.GroupNodeIds) > 0 {
			s.router.pushToGroup(request, response, reply)
		} else {
			reply(response)
		}
	case request.Append != nil && cachelog.IsValidBatch(request.Append):
		s.serveAppend(request, reply)
	default:
		reply(&wire.CacheLogResponse{})
	}
}

func (s *Service) serveAppend(request *wire.CacheLogRequest, reply func(*wire.CacheLogResponse)) {
	if current := s.getLeader(true); current != nil && current.generation == request.Generation && current.append(request.Append, reply) {
		return
	}
	response := &wire.CacheLogResponse{}
	if member := s.findLogReplica(); member != nil {
		response.LeaderNodeId = member.BuildNotLeader().GetDetail().GetLeader().GetNodeId()
	}
	reply(response)
}

// findLogReplica returns this node's replica of the log's shard, or nil.
func (s *Service) findLogReplica() *replica.Replica {
	table := s.config.Replicas.GetTable()
	if position := table.FindByHash(wire.CacheLogHash); position >= 0 {
		return table.ByHash[position]
	}
	return nil
}
