package kv

import (
	"bytes"
	"cmp"
	"time"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// Gateways cache the rows of granted partitions until an invalidation. So one rule covers every way to change what a client reads
// there: the state machine applies it only in a request that its leader has marked in the entry's own term. A path that does
// not mark is refused, and cannot cause a stale read. See journal/gateway-cache.md.

var unmarkedRefusal = wire.NewRefusal(wire.CodeUnavailable, 10*time.Millisecond,
	"gateways may cache the partition, and the write has not invalidated it").WithCause(wire.CauseUnmarked)

// NeedsMark reports whether operation can change what a gateway may have cached under the grants of state.
func NeedsMark(state *wire.ShardState, namespaceID uint32, operation *wire.Operation) bool {
	grants := state.GetCacheGrants()
	switch {
	case grants.IsEmpty() || !operation.IsWrite() || operation.Type == wire.OpResolve:
		return false
	case operation.Type == wire.OpRestore:
		return changesGrantedPartition(grants, operation)
	case !grants.Contains(namespaceID, operation.PartitionKey) || operation.HasRedisEnvelope(wire.RedisCancelEnvelope):
		return false
	}
	if intent, _ := operation.ParsePreparation(); intent != nil {
		return intent.IsWrite()
	}
	// No row of a partition is cached while it has a write intent, so that intent can end without the invalidation log.
	own := FindOwnIntent(state, namespaceID, operation)
	return own == nil || !own.IsWrite()
}

// changesGrantedPartition takes a restore step. Those between its start and finish change only namespaces in which every read is refused.
func changesGrantedPartition(grants *wire.CacheGrants, operation *wire.Operation) bool {
	var step wire.RestoreStep
	if step.UnmarshalVTUnsafe(operation.Value) != nil || step.GetNamespaceStep() == nil && step.GetStandbyStep() == nil {
		return true
	}
	if step.GetStandbyStep() != nil {
		keys, isComplete := ListGrantedPartitions(grants, step.GetStandbyStep())
		return len(keys) > 0 || !isComplete
	}
	start := step.GetNamespaceStep().GetStart()
	return grants.Intersects(start.GetLoadedNamespaces()) || grants.Intersects(start.GetReplacedNamespaces())
}

// MayFill reports whether gateways may cache the partition of read. state must be from after the leader has found no mark on it.
func MayFill(state *wire.ShardState, namespaceID uint32, read *wire.Operation) bool {
	return state.GetCacheGrants().Contains(namespaceID, read.PartitionKey) && !HasWriteIntent(state, namespaceID, read)
}

// isRefusedAsUnmarked also covers the reads that follow a refused write, which keeps the order of a request's operations.
func (b *Batch) isRefusedAsUnmarked(request *appliedRequest, operation *wire.Operation) bool {
	if request.isMarked || b.state.CacheGrants.IsEmpty() {
		return false
	}
	if !operation.IsWrite() {
		return request.hasUnmarkedWrite && b.state.CacheGrants.Contains(request.namespace.id, operation.PartitionKey)
	}
	needsMark := NeedsMark(b.state, request.namespace.id, operation)
	request.hasUnmarkedWrite = request.hasUnmarkedWrite || needsMark
	return needsMark
}

// applyCacheChange reports whether the change's request is marked. It replaces the fields of the state, which published states share.
func (b *Batch) applyCacheChange(change *wire.CacheChange) (isMarked bool) {
	state := b.state
	// Another leader may have served fills since the marks were set.
	if change == nil || change.Term != state.AppliedTerm || !wire.RuleCacheGrants.IsActive(state.EntryVersion) {
		return false
	}
	grants := change.Grants
	if grants.GetRevision() > state.CacheGrants.GetRevision() && (change.IsMarked || grants.Covers(state.CacheGrants)) {
		state.CacheGrants = grants.CloneVT()
	}
	if change.Log.GetPosition() == state.CacheLog.GetPosition()+1 {
		next := change.Log.CloneVT()
		next.ListedPairs = cmp.Or(next.ListedPairs, state.CacheLog.GetListedPairs())
		next.RequiredPairs = cmp.Or(next.RequiredPairs, state.CacheLog.GetRequiredPairs())
		state.CacheLog = next
	}
	return change.IsMarked
}

// maxRecordedRowCount and maxRecordedValueBytes bound what one Redis read adds to its response for the gateway's cache.
const (
	maxRecordedRowCount   = 256
	maxRecordedValueBytes = wire.MaxCachedValueBytes
)

// A RowRecorder collects the rows that a Redis read has fetched by their keys, and that a gateway may cache.
type RowRecorder struct {
	Rows      []*wire.CachedRow
	sizeBytes int
}

// reset accepts nil.
func (r *RowRecorder) reset() {
	if r != nil {
		*r = RowRecorder{}
	}
}

// recordRow takes a live row, or the zero value for an absent one. It keeps a list row only if that is absent, and so a header.
func (r *RowRecorder) recordRow(sortKey []byte, live layout.Row, isListRow bool) {
	sizeBytes := r.sizeBytes + len(live.Value)
	if live.ExpiresAtMs != 0 || isListRow && live.Version != 0 || len(r.Rows) == maxRecordedRowCount || sizeBytes > maxRecordedValueBytes {
		return
	}
	r.sizeBytes = sizeBytes
	r.Rows = append(r.Rows, &wire.CachedRow{
		SortKey: bytes.Clone(sortKey), Value: bytes.Clone(live.Value), Version: live.Version, IsListHeader: isListRow,
	})
}
