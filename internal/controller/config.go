package controller

import (
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// LocalNode is the storage node in the Service's process.
type LocalNode interface {
	// ClusterState returns the cached, immutable state, or nil until the node belongs to a cluster.
	ClusterState() *wire.ClusterState
	IsMetadataLeader() bool
	// FindAddress returns where member answers, which the cluster state may not have yet.
	FindAddress(member *wire.Node) string
}

// Config configures a Service. Only Node is required; other fields that are not positive or are nil
// take their defaults.
type Config struct {
	Node LocalNode
	// NodeName names Node in the status.
	NodeName string
	Network  transport.Network
	Logger   *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer

	// PollInterval separates the rounds of the control loop in a stable cluster. Default: 1 s.
	PollInterval time.Duration
	// ActivePollInterval separates the rounds while work is in progress. Default: 100 ms.
	ActivePollInterval time.Duration
	// ReportTimeout is how long a node may take to report before it counts as down. Default: 500 ms.
	ReportTimeout time.Duration
	// StepTimeout bounds the execution of one round's steps. Default: 2 s.
	StepTimeout time.Duration
	// ShardSyncInterval separates the updates of ClusterState.shards during moves. Default: 5 s.
	ShardSyncInterval time.Duration

	// DemoteRefusedDelay is how long a voter's port must refuse connections before the voter becomes a
	// learner. Default: 10 s.
	DemoteRefusedDelay time.Duration
	// DemoteSilentDelay is the same for a voter that does not answer. Default: 30 s.
	DemoteSilentDelay time.Duration
	// ReplaceRefusedDelay is how long a replica's port must refuse connections before another node gets
	// a replacement. Default: 30 s.
	ReplaceRefusedDelay time.Duration
	// ReplaceSilentDelay is the same for a replica that does not answer. It is also how long
	// replacements stay suspended after a zone or cluster outage. Default: 2 min.
	ReplaceSilentDelay time.Duration
	// LearnerTimeout is how long a reachable learner may make no progress. Default: 30 min.
	LearnerTimeout time.Duration
	// StableDelay is how long a node must be healthy before rebalancing gives it leaders or replicas,
	// and the least time between two leadership transfers of a shard. Default: 3 s.
	StableDelay time.Duration
	// ChecksumInterval is the period in which every shard's replicas are compared once. Default: 24 h.
	ChecksumInterval time.Duration
	// MaxMovesPerNode bounds the new learners that a node receives at once, and those that it sends
	// snapshots to. Default: 8.
	MaxMovesPerNode int
}

func (c Config) withDefaults() Config {
	if c.Network == nil {
		c.Network = transport.TCP
	}
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	setDefault(&c.PollInterval, time.Second)
	setDefault(&c.ActivePollInterval, 100*time.Millisecond)
	setDefault(&c.ReportTimeout, 500*time.Millisecond)
	setDefault(&c.StepTimeout, 2*time.Second)
	setDefault(&c.ShardSyncInterval, 5*time.Second)
	setDefault(&c.DemoteRefusedDelay, 10*time.Second)
	setDefault(&c.DemoteSilentDelay, 30*time.Second)
	setDefault(&c.ReplaceRefusedDelay, 30*time.Second)
	setDefault(&c.ReplaceSilentDelay, 2*time.Minute)
	setDefault(&c.LearnerTimeout, 30*time.Minute)
	setDefault(&c.StableDelay, 3*time.Second)
	setDefault(&c.ChecksumInterval, 24*time.Hour)
	setDefault(&c.MaxMovesPerNode, 8)
	return c
}

func setDefault[Value time.Duration | int](field *Value, defaultValue Value) {
	if *field <= 0 {
		*field = defaultValue
	}
}
