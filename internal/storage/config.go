package storage

import (
	"cmp"
	"errors"
	"log/slog"
	"math"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"go.opentelemetry.io/otel/trace"

	"github.com/kiwave/kvgate/internal/ackstate"
	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/transport/eventloop"
	"github.com/kiwave/kvgate/internal/wire"
)

// Config describes a storage node. Only Name, Address and DataDir are required.
type Config struct {
	Name string
	Zone string
	// Address is where other processes reach this node.
	Address string
	DataDir string
	// Seeds are addresses of storage nodes through which this node joins the cluster.
	Seeds []string

	// CacheBytes is the state machine's memory budget.
	CacheBytes int64
	// MemTableBytes and UsesZstandard are those of kv.Options.
	MemTableBytes int64
	UsesZstandard bool
	// LogSegmentBytes and LogRetainBytes size the Raft log. A follower that falls further behind
	// than LogRetainBytes needs a snapshot. Their defaults follow the size of the file system.
	LogSegmentBytes int64
	LogRetainBytes  int64
	// MaxEntryBytes bounds the requests in one log entry. A larger request is replicated in fragments.
	MaxEntryBytes int
	// MaxEntryVersion is the highest entry version that the node announces and applies. The default is
	// wire.MaxEntryVersion; a lower one simulates an earlier release.
	MaxEntryVersion uint32
	// DiskReserveBytes is the free space below which the node takes no writes that add data. The
	// default follows the size of the store and of the file system; see minDiskReserveBytes.
	DiskReserveBytes uint64
	// SnapshotBytesPerSecond limits the outgoing snapshots together. The default is no limit. Foreground latency lowers
	// the rate, down to 16 MiB/s or an eighth of this one.
	SnapshotBytesPerSecond int
	// CallSampleStride is the number of calls per sample of a shard's load.
	CallSampleStride int
	// CPUCount is the number of CPUs that the node may use. The default is GOMAXPROCS.
	CPUCount int
	// ReadCPUTime, if set, returns the CPU time that the node has used.
	ReadCPUTime func() time.Duration
	// WorkerCount sizes the Raft and request worker pools.
	WorkerCount int

	HeartbeatInterval time.Duration
	// PeerTimeout is the silence after which a peer's shards elect other leaders. Load extends it
	// by up to 8 times.
	PeerTimeout time.Duration
	// DiskStallTimeout is the duration of one fsync, or of a write stall of the state machine, after
	// which the node gives up its leaderships. Load extends it by up to 8 times.
	DiskStallTimeout time.Duration

	// Admission.Disabled also turns off Limits.
	Admission admission.Config
	// Limits bounds the calls and bytes of requests. A zero field selects that of quota.StorageLimits.
	Limits quota.Limits
	// OnConfig, if set, receives each cluster configuration before it is published, one at a time.
	OnConfig func(*wire.ClusterConfig)

	// OpenWitness, if set, returns the node's memory that outlasts the process and ends with the machine's boot.
	OpenWitness func(nodeID uint64) (ackstate.Memory, error)

	FS      vfs.FS
	Network transport.Network
	// Loops is that of the server that calls Handle, or nil.
	Loops *eventloop.Group
	// WallClock supplies the time that TTLs use. Timeouts use the monotonic clock.
	WallClock  func() time.Time
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// Tracer records the spans of sampled requests. It may be nil.
	Tracer trace.Tracer
}

func (c Config) withDefaults() (Config, error) {
	if c.Name == "" || c.Address == "" || c.DataDir == "" {
		return c, errors.New("storage: Name, Address and DataDir are required")
	}
	c.CacheBytes = cmp.Or(c.CacheBytes, 1<<30)
	c.MaxEntryBytes = cmp.Or(c.MaxEntryBytes, 1<<20)
	c.MaxEntryVersion = cmp.Or(c.MaxEntryVersion, wire.MaxEntryVersion)
	c.SnapshotBytesPerSecond = cmp.Or(c.SnapshotBytesPerSecond, math.MaxInt)
	c.CallSampleStride = cmp.Or(c.CallSampleStride, 32)
	c.CPUCount = cmp.Or(c.CPUCount, runtime.GOMAXPROCS(0))
	c.WorkerCount = cmp.Or(c.WorkerCount, max(4, c.CPUCount))
	c.HeartbeatInterval = cmp.Or(c.HeartbeatInterval, 50*time.Millisecond)
	c.PeerTimeout = cmp.Or(c.PeerTimeout, 200*time.Millisecond)
	c.DiskStallTimeout = cmp.Or(c.DiskStallTimeout, time.Second)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	if c.FS == nil {
		c.FS = vfs.Default
	}
	if c.Network == nil {
		c.Network = transport.TCP
	}
	if c.WallClock == nil {
		c.WallClock = time.Now
	}
	c.Limits = c.Limits.WithDefaults(quota.StorageLimits)
	c.Limits.Disabled = c.Admission.Disabled
	return c, c.Limits.Validate()
}
