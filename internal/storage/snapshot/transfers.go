// Package snapshot copies a shard's applied state to another node in chunks, at a rate that yields to
// foreground traffic.
//
// Invariants:
//   - A transfer has at most maxWindowCount messages in flight, each with a chunk or a part of one. They are written in order, once each.
//   - A transfer outlasts a broken connection, and any other failure ends it. Nothing is installed before its last chunk.
//   - A node has at most maxOutgoingCount and maxIncomingCount repairs, and as many moves. The outgoing ones share one rate.
//   - A repair never waits for a move's slot, and the moves beside it run at the minimum rate.
package snapshot

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/storage/lifecycle"
	"github.com/kiwave/kvgate/internal/storage/peer"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	maxOutgoingCount = 4
	maxIncomingCount = 8
	// maxWindowCount messages let the sender, the link and the receiver work at the same time.
	maxWindowCount = 4
	// chunkTimeout ends a stalled transfer, on both sides.
	chunkTimeout = 20 * time.Second
)

// Config has the resources of a node's transfers. Every field is required.
type Config struct {
	// BytesPerSecond limits the outgoing transfers together.
	BytesPerSecond int
	CPUCount       int

	Store  *kv.Store
	Peers  *peer.Set
	Scope  *lifecycle.Scope
	Logger *slog.Logger

	SentSnapshots, SentBytes prometheus.Counter
}

// Host is what Transfers needs from its node.
type Host interface {
	// IsCongested reports whether background work should yield to requests.
	IsCongested() bool
	// HasShardData reports whether a snapshot of shardID would replace stored rows.
	HasShardData(shardID uint64) bool
	// CheckSpace returns nil if the disk has room for a chunk of chunkBytes.
	CheckSpace(chunkBytes int, isNewReplica bool) error
	// MeasureRoom returns the free space above the reserve and the node's projected growth, and the error that a size may have.
	MeasureRoom() (roomBytes, marginBytes int64)
	// InstallSnapshot takes the finished receiver of the transfer that began with first. It may block.
	InstallSnapshot(first *wire.SnapshotChunk, receiver *kv.SnapshotReceiver) error
}

// Transfers is the snapshot traffic of one node. It is safe for concurrent use.
type Transfers struct {
	config Config
	host   Host

	repairSlots, moveSlots chan struct{}
	pacer                  *ratePacer
	latency                latencyMonitor
	restores               restorePacer
	// overdueStepCount is the number of incoming transfers that have waited chunkTimeout for the disk, and still do.
	overdueStepCount atomic.Int32

	mutex    sync.Mutex
	incoming map[uint64]*incomingTransfer
	// refusedMoves has the last errMoveLacksSpace of each shard ID.
	refusedMoves map[uint64]refusedMove
	// storeError is the last file system error of an incoming transfer.
	storeError   string
	storeErrorAt time.Time
}

// NewTransfers returns an idle instance. Its goroutines end with config.Scope.
func NewTransfers(config Config, host Host) *Transfers {
	return &Transfers{
		config:       config,
		host:         host,
		repairSlots:  make(chan struct{}, maxOutgoingCount),
		moveSlots:    make(chan struct{}, maxOutgoingCount),
		pacer:        newRatePacer(config.BytesPerSecond),
		restores:     restorePacer{limiter: NewYieldLimiter(config.BytesPerSecond)},
		incoming:     make(map[uint64]*incomingTransfer),
		refusedMoves: make(map[uint64]refusedMove),
	}
}

// CountOutgoing returns the number of snapshots that are being sent.
func (t *Transfers) CountOutgoing() int { return len(t.repairSlots) + len(t.moveSlots) }

// HandleReadError takes an error from reading a kv.Snapshot, and stops the node unless the snapshot was only revoked.
func (t *Transfers) HandleReadError(err error) {
	if !errors.Is(err, kv.ErrSnapshotRevoked) {
		t.config.Scope.Fail(err)
	}
}

func (t *Transfers) isTransferring() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.CountOutgoing() > 0 || len(t.incoming) > 0
}
