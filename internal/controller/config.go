package controller

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kiwave/kvgate/internal/placement"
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

	placement.Policy
}

func (c Config) withDefaults() Config {
	if c.Network == nil {
		c.Network = transport.TCP
	}
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	c.PollInterval = cmp.Or(max(c.PollInterval, 0), time.Second)
	c.ActivePollInterval = cmp.Or(max(c.ActivePollInterval, 0), 100*time.Millisecond)
	c.ReportTimeout = cmp.Or(max(c.ReportTimeout, 0), 500*time.Millisecond)
	c.StepTimeout = cmp.Or(max(c.StepTimeout, 0), 2*time.Second)
	c.ShardSyncInterval = cmp.Or(max(c.ShardSyncInterval, 0), 5*time.Second)
	c.Policy = c.WithDefaults()
	return c
}
