package kv

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// An expiry request asks for a sweep of one key prefix at a replicated time: the rows of a hash, or the records of opaque IDs of
// a namespace in a bucket. It has no partition key, which would outlast a purge. Requests are local to a replica. See journal/expiry.md.
//
// Invariant: below the shard's index cursor, each key that expires has a request for its prefix that is due at most
// maxSweepDelayMs, and one rounding, after that. A sweep replaces its request with one for the keys that it leaves.

const (
	// A request is due up to a 16th of the key's remaining life after its expiry, so that the keys of that time share it.
	sweepsPerLifetime = 16
	// The bounds of that rounding are about a second and an hour.
	minSweepRoundingMs, maxSweepRoundingMs = 1 << 10, 1 << 22
	// filedRequestCount is the number of prefixes whose request a shard remembers.
	filedRequestCount = 1024
	// expiryRequestHeaderBytes covers the table, the shard ID and the due time.
	expiryRequestHeaderBytes = 17
	// recordPrefixBytes and rowPrefixBytes are the lengths of the two kinds of prefix.
	rowPrefixBytes    = 1 + layout.PositionBytes
	recordPrefixBytes = rowPrefixBytes + layout.NamespaceBytes
)

// expiryRequestValue is not empty, because a write buffer takes an empty value for a deletion.
var expiryRequestValue = []byte{0}

// An expiryQueue is what a shard keeps in memory of its expiry requests.
type expiryQueue struct {
	// nextDueMs is at most the due time of every committed request that the sweep has not taken.
	nextDueMs atomic.Uint64
	// The other fields belong to the apply goroutine. filed is nil until the first request.
	filed *[filedRequestCount]filedRequest
	// uncommittedDueMs is the earliest due time since the last publishRequests, or 0.
	uncommittedDueMs uint64
	keyBuffer        []byte
}

type filedRequest struct {
	prefix [recordPrefixBytes]byte
	dueMs  uint64
}

// encodeIndexCursorKey returns the key of the shard's index cursor, which is the prefix of its requests.
func encodeIndexCursorKey(shardID uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{tableExpiryRequests}, shardID)
}

// getSweepPrefix returns the prefix of a request for key, which is that of a row or of an opaque ID's record.
func getSweepPrefix(key []byte) []byte {
	if key[0] == tableRows {
		return key[:rowPrefixBytes]
	}
	return key[:recordPrefixBytes]
}

// roundSweepTime returns the first time from timeMs on of a grid whose step is a power of two of at most stepMs. Each shard has
// its own grid, so that the shards of a node are not due together.
func roundSweepTime(state *wire.ShardState, timeMs, stepMs uint64) uint64 {
	mask := uint64(1)<<(bits.Len64(max(stepMs, minSweepRoundingMs))-1) - 1
	offsetMs := state.Shard.ShardId * 0x9e3779b97f4a7c15 >> 32
	return timeMs + (offsetMs-timeMs)&mask
}

// getSweepTimeMs returns the due time of a request for the stored key with expiresAtMs, or 0 if that needs none. It is after the
// time of state, so the sweep has not passed it.
func getSweepTimeMs(state *wire.ShardState, key []byte, expiresAtMs uint64) uint64 {
	namespaceID := layout.GetNamespaceID(key)
	isHeader := wire.IsListNamespace(namespaceID)
	// An element that a restore loads may turn out to have no header.
	if isHeader && state.IsRestoring(namespaceID) {
		expiresAtMs, isHeader = state.TimeMs+hourMs, false
	}
	if expiresAtMs == 0 {
		return 0
	}
	// The expiry of a standby's row is final later, by about the lag.
	lagMs := min(state.TimeMs-state.GetFinalTimeMs(namespaceID), hourMs)
	expiresAtMs = min(max(expiresAtMs, state.TimeMs+1+lagMs), math.MaxInt64)
	if isHeader {
		// It can end millions of rows at once, which every scan passes until they are deleted.
		return roundSweepTime(state, expiresAtMs, minSweepRoundingMs)
	}
	return roundSweepTime(state, expiresAtMs, min((expiresAtMs-state.TimeMs)/sweepsPerLifetime, maxSweepRoundingMs))
}

// getUnusedHeaderDueMs returns the due time of a request for a hash that may have a header without fields.
func getUnusedHeaderDueMs(state *wire.ShardState) uint64 {
	return roundSweepTime(state, state.TimeMs+maxSweepDelayMs, maxSweepRoundingMs)
}

// fileRequest returns the key of a request that the caller must commit, which is valid until the next call. It returns nil if dueMs
// is 0, or if an earlier request for prefix has yet to become due. publishRequests must follow the commit.
func (q *expiryQueue) fileRequest(state *wire.ShardState, prefix []byte, dueMs uint64) []byte {
	if dueMs == 0 {
		return nil
	}
	if q.filed == nil {
		q.filed = new([filedRequestCount]filedRequest)
	}
	request := filedRequest{dueMs: dueMs}
	copy(request.prefix[:], prefix)
	hash := (layout.GetPartitionHash(prefix) + uint64(layout.GetNamespaceID(request.prefix[:]))) * 0x9e3779b97f4a7c15
	index, _ := bits.Mul64(hash, filedRequestCount)
	if previous := &q.filed[index]; previous.prefix == request.prefix && state.TimeMs < previous.dueMs && previous.dueMs <= dueMs {
		return nil
	}
	q.filed[index] = request
	q.uncommittedDueMs = SelectEarlierExpiry(q.uncommittedDueMs, dueMs)
	q.keyBuffer = append(appendBigEndian(append(q.keyBuffer[:0], tableExpiryRequests), state.Shard.ShardId, dueMs), prefix...)
	return q.keyBuffer
}

// fileRowRequest is fileRequest for a row that the batch commits.
func (b *Batch) fileRowRequest(key []byte, pending layout.Row) []byte {
	if pending.Version == 0 {
		return nil
	}
	return b.shard.expiry.fileRequest(b.state, getSweepPrefix(key), getSweepTimeMs(b.state, key, pending.ExpiresAtMs))
}

// fileRecordRequest is fileRequest for a request record that the batch commits.
func (b *Batch) fileRecordRequest(key, encoded []byte) []byte {
	if key[0] != tableKeyedOpaqueRecords {
		return nil
	}
	return b.shard.expiry.fileRequest(b.state, getSweepPrefix(key), getSweepTimeMs(b.state, key, uint64(peekExpiryHour(encoded))*hourMs))
}

// writeExpiryRequest takes a result of fileRequest.
func writeExpiryRequest(batch *pebble.Batch, key []byte) error {
	if key == nil {
		return nil
	}
	return batch.Set(key, expiryRequestValue, nil)
}

func (q *expiryQueue) publishRequests() {
	if q.uncommittedDueMs != 0 {
		q.lowerNextDue(q.uncommittedDueMs)
		q.uncommittedDueMs = 0
	}
}

func (q *expiryQueue) lowerNextDue(dueMs uint64) {
	for previous := q.nextDueMs.Load(); dueMs < previous && !q.nextDueMs.CompareAndSwap(previous, dueMs); {
		previous = q.nextDueMs.Load()
	}
}

// IsExpiryWaitingForTime reports whether rows could be deleted if the shard's replicated time were nowMs.
func (sh *Shard) IsExpiryWaitingForTime(nowMs uint64) bool {
	dueMs := sh.expiry.nextDueMs.Load()
	return sh.State().TimeMs < dueMs && dueMs <= nowMs
}

// decodeExpiryRequest returns a prefix that aliases key.
func decodeExpiryRequest(key []byte) (dueMs uint64, prefix []byte, ok bool) {
	if len(key) < expiryRequestHeaderBytes {
		return 0, nil, false
	}
	prefix = key[expiryRequestHeaderBytes:]
	ok = len(prefix) == rowPrefixBytes && bytes.HasPrefix(prefix, allRowsPrefix) ||
		len(prefix) == recordPrefixBytes && prefix[0] == tableKeyedOpaqueRecords
	return binary.BigEndian.Uint64(key[expiryRequestHeaderBytes-8:]), prefix, ok
}

// deleteExpiryRequests deletes the shard's requests and its index cursor.
func deleteExpiryRequests(batch *pebble.Batch, shardID uint64) error {
	lower := encodeIndexCursorKey(shardID)
	return batch.DeleteRange(lower, layout.GetPrefixEnd(lower), nil)
}
