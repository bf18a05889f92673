package storage

import (
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/storage/invalidation"
	"github.com/kiwave/kvgate/internal/storage/replica"
	"github.com/kiwave/kvgate/internal/wire"
)

// These limits bound the rows that the Redis reads of one request return for the gateway's cache.
const (
	maxRecordedReadCount = 64
	maxReportedRowBytes  = 2 * wire.MaxCachedValueBytes
)

func (n *Node) newInvalidationService() *invalidation.Service {
	return invalidation.New(invalidation.Config{
		NodeID:      n.id,
		Incarnation: n.incarnation,
		Replicas:    n.replicas,
		Store:       n.store,
		Network:     n.config.Network,
		Loops:       n.config.Loops,
		Scope:       n.scope,
		Logger:      n.logger,
		Metrics:     n.metrics.invalidations,
	}, invalidationHost{n})
}

// invalidationHost implements invalidation.Host.
type invalidationHost struct{ *Node }

func (n invalidationHost) CanAppend() bool { return n.canAppend() }

func (n invalidationHost) GetQueueDelay() time.Duration {
	return n.admission.GetDelay(time.Now(), admission.Queue)
}

func (n invalidationHost) SubmitWrite(member *replica.Replica, write *replica.Write) {
	member.SubmitWrite(write)
}

// fillReport is what a request's reads tell the gateway's cache. Only its readSet changes it.
type fillReport struct {
	wire.CacheReport
	recordedReadCount, rowBytes int
	// arrivedAt is this node's position when the request arrived, and confirmedAt the position of ConfirmingNodeId. Each can be nil.
	arrivedAt, confirmedAt *wire.CachePosition
}

// prepareFill must precede the read of the last call that s.add has added.
func (s *readSet) prepareFill() {
	e, last := s.execution, len(s.calls)-1
	call, target := &s.calls[last], &s.targets[last]
	read, isProgram := &s.shards[target.shardIndex], call.Operation.Type == wire.OpRedisRead
	if read.leadership == nil || !call.Operation.IsCacheableRead() || isProgram && e.fills.recordedReadCount == maxRecordedReadCount {
		return
	}
	target.mayFill = e.node.invalidations.MayFill(read.replica, e.request.NamespaceId, call.Operation)
	if target.mayFill && isProgram {
		call.Recorder = &kv.RowRecorder{}
		e.fills.recordedReadCount++
	}
}

// recordFill follows the release of the result of the call at index.
func (s *readSet) recordFill(index int) {
	call, target, fills := &s.calls[index], s.targets[index], s.execution.fills
	switch {
	case !target.mayFill || s.shards[target.shardIndex].superseded:
	case call.Recorder == nil && call.Result.IsCacheable():
		fills.CacheableIndexes = append(fills.CacheableIndexes, uint32(target.operationIndex))
	case call.Recorder != nil && call.Result.Code == wire.CodeOK:
		for _, row := range call.Recorder.Rows {
			row.OperationIndex = uint32(target.operationIndex)
			fills.rowBytes += row.SizeVT()
			if fills.rowBytes <= maxReportedRowBytes {
				fills.Rows = append(fills.Rows, row)
			}
		}
	}
}

// recordConfirmingNode lets a follower's confirmation validate the gateway's cache too, which saves a request with writes an empty
// frame. The follower has sampled position after the request arrived. The caller holds s.mutex.
func (s *readSet) recordConfirmingNode(nodeID uint64, position *wire.CachePosition) {
	if fills := s.execution.fills; fills != nil && !s.finished && position != nil {
		fills.ConfirmingNodeId = nodeID
		fills.confirmedAt = position
	}
}

// completeCacheReport samples the node's position for a request that has a cache position.
func (n *Node) completeCacheReport(fills *fillReport, request *wire.Request) *wire.CacheReport {
	fills.NodeId = n.id
	fills.Update = n.invalidations.BuildUpdate(request.CachePosition, fills.arrivedAt, fills.confirmedAt)
	if !fills.Update.Reaches(fills.confirmedAt) {
		fills.ConfirmingNodeId = 0
	}
	return &fills.CacheReport
}
