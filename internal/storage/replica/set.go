package replica

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kiwave/kvgate/internal/ackstate"
	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/raftlog"
	"github.com/kiwave/kvgate/internal/storage/lifecycle"
	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/storage/snapshot"
	"github.com/kiwave/kvgate/internal/transport/eventloop"
	"github.com/kiwave/kvgate/internal/wire"
)

// Config has the settings and resources that the replicas of a node share. Only Witness and Loops may be nil.
type Config struct {
	// Incarnation identifies the local process.
	NodeID, Incarnation uint64
	// MaxEntryBytes bounds the requests in one log entry. A larger request is replicated in fragments.
	MaxEntryBytes int
	// MaxEntryVersion is the highest entry version that the node applies.
	MaxEntryVersion uint32
	WorkerCount     int

	Store     *kv.Store
	Witness   *ackstate.File
	Peers     *peer.Set
	Snapshots *snapshot.Transfers
	Loops     *eventloop.Group
	Scope     *lifecycle.Scope
	Logger    *slog.Logger
	Metrics   Metrics
}

// Metrics counts the work of all replicas.
type Metrics struct {
	Proposals, AppliedEntries, Elections, SnapshotsInstalled, ExpiredKeys prometheus.Counter
}

// Host is what replicas need to know of their node. None of its methods blocks.
type Host interface {
	// GetCachePosition returns the node's position in the invalidation log, or nil.
	GetCachePosition() *wire.CachePosition
	// ClusterState returns nil until the node belongs to a cluster.
	ClusterState() *wire.ClusterState
	// GetHealth returns the status as of the last tick. The caller must not modify it.
	GetHealth() *health.Status
	// IsReclaimingSpace reports whether the node frees the space of dead rows early.
	IsReclaimingSpace() bool
	// CanAppend reports whether the node may add entries to its log.
	CanAppend() bool
	// CanFit reports whether entries of sizeBytes fit in what is left of the disk's reserve.
	CanFit(sizeBytes int) bool
	// ObserveLeadershipChange follows each change in the result of Set.ListLeaderships.
	ObserveLeadershipChange()
}

// Set is the replicas of one node. After Load it is safe for concurrent use.
type Set struct {
	config     Config
	host       Host
	log        *raftlog.Store
	scheduler  scheduler
	inlineTask eventloop.Task
	prefetches chan writePrefetch
	// namespaceIndex is nil until the first proposal.
	namespaceIndex atomic.Pointer[namespaceIndex]
	// sizePass holds the latest pass over a shard, or nil, except while a goroutine runs a step of it.
	sizePass chan *namespaceSizes
	// inboxBytes is the size of the received entries that the replicas have not processed.
	inboxBytes atomic.Int64
	// unpairedLogs has the logs without a replica, by shard ID. It is nil outside Load.
	unpairedLogs map[uint64]*raftlog.Log

	// mutex serializes the replacements of table, which is published by copy on write.
	mutex sync.Mutex
	table atomic.Pointer[Table]
}

// NewSet returns an empty set. Load and Start must follow.
func NewSet(config Config, host Host) *Set {
	s := &Set{config: config, host: host, prefetches: make(chan writePrefetch, maxQueuedPrefetches)}
	s.sizePass = make(chan *namespaceSizes, 1)
	s.sizePass <- nil
	s.scheduler.initialize()
	s.inlineTask.Run = s.runInlinePasses
	s.table.Store(&Table{})
	return s
}

// Start runs the workers and the background tasks until the scope stops.
func (s *Set) Start() {
	scope := s.config.Scope
	context.AfterFunc(scope.Context(), s.scheduler.close)
	for range s.config.WorkerCount {
		scope.Spawn(s.runRaftWorker)
	}
	for range prefetchWorkerCount {
		scope.Spawn(s.runPrefetchWorker)
	}
	scope.Spawn(s.runExpiry)
	scope.Spawn(s.runRowChecksums)
	scope.Spawn(s.runUsageMonitor)
	scope.Spawn(s.runNamespaceSizes)
}

// GetTable returns the current replicas.
func (s *Set) GetTable() *Table { return s.table.Load() }

// ListLeaderships returns the shards that the node serves, in hash order.
func (s *Set) ListLeaderships() (leaders []*wire.ShardLeader) {
	for _, member := range s.GetTable().ByHash {
		if current := member.leadership.Load(); current != nil {
			leaders = append(leaders, &wire.ShardLeader{
				ShardId: member.ShardID, HashRange: current.Descriptor.HashRange, Term: current.Term, NodeId: s.config.NodeID,
			})
		}
	}
	return leaders
}
