package kv

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/kiwave/kvgate/internal/kv/engine"
	"github.com/kiwave/kvgate/internal/wire"
)

// An opaque request ID has no time, so only a search of the tables shows that it is new. The leader does that search before it
// proposes the write, and the replicas only check the records that were added since. See journal/opaque-request-ids.md.

// opaqueIDOptions has the fields of a wire.Request that concern opaque IDs.
type opaqueIDOptions struct {
	retentionHours  uint32
	isRejected      bool
	unrecordedIndex uint64
}

// checkOpaqueID returns nil unless the namespace rejects id, which has no record. A write that is prepared has passed this check.
func (b *Batch) checkOpaqueID(id requestID, target partition, operation *wire.Operation) *wire.Result {
	if !b.opaqueIDs.isRejected || id.Kind != wire.RequestIDOpaque || FindOwnIntent(b.state, target.namespaceID, operation) != nil {
		return nil
	}
	return wire.NewFailure(wire.CodeInvalidArgument,
		"request_id=%q has no creation time, and the namespace has opaque_request_ids=rejected; use a UUIDv7 or a ULID", id.raw)
}

// getRecordExpiryHour returns the expiryHour of a new record at address.
func (b *Batch) getRecordExpiryHour(address *recordAddress) uint32 {
	if b.opaqueIDs.retentionHours == 0 || address.key[0] != tableKeyedOpaqueRecords {
		return 0
	}
	return getHour(b.state.TimeMs) + 1 + b.opaqueIDs.retentionHours
}

// getRecordExpiryMs is record.getExpiryMs for a value of tableKeyedOpaqueRecords. It verifies a record that has an expiry
// hour, so that damage cannot remove one.
func getRecordExpiryMs(key, encoded []byte) (uint64, error) {
	if peekExpiryHour(encoded) == 0 {
		return 0, nil
	}
	decoded, err := decodeKeyedRecord(key, encoded)
	if err != nil {
		return 0, engine.MarkCorruption(fmt.Errorf("key=%x: %w", key, err))
	}
	return decoded.getExpiryMs(), nil
}

// recentRecords summarizes the records of opaque IDs that the entries after floorIndex have added. It is local to the apply
// goroutine and changes no result.
type recentRecords struct {
	floorIndex uint64
	// sets is nil until the first record.
	sets *recentSets
}

func (r *recentRecords) addRecord(key []byte, index uint64) {
	if r.sets == nil {
		r.sets = new(recentSets)
	}
	r.sets.addSummary(xxhash.Sum64(key), index)
}

// isStillUnrecorded reports whether the leader has found no record at address, and no entry can have added one since.
func (b *Batch) isStillUnrecorded(address *recordAddress) bool {
	recent, index := &b.shard.recentRecords, b.opaqueIDs.unrecordedIndex
	return address.key[0] == tableKeyedOpaqueRecords && recent.floorIndex <= index && index < b.state.AppliedIndex &&
		(recent.sets == nil || !recent.sets.mayHaveAbove(xxhash.Sum64(address.key), index))
}
