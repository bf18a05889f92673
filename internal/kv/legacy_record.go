package kv

import (
	"crypto/sha256"

	"github.com/kiwave/kvgate/internal/wire"
)

// These are the rules for records before wire.RuleKeyedRecords, whose keys have the request ID and the partition key.
//
// The record of an opaque ID is permanent, but the user data in its result must not be. Such a result is
// detached: it is stored under the hour of the write, and so expires as the records of other IDs do.

func (r *record) getResultSegment() segment {
	return segment{table: tableOpaqueResults, hour: r.resultHour}
}

// encodeResultKey returns the key of the detached result of the legacy record at recordKey.
func (r *record) encodeResultKey(recordKey []byte) []byte {
	return r.getResultSegment().replacePrefix(recordKey)
}

// addLegacyRecord is addRecord for a write that was applied at timeMs.
func (b *Batch) addLegacyRecord(key []byte, added *record, timeMs uint64) error {
	entryVersion := b.state.EntryVersion
	if key[0] != tableOpaqueRecords && added.hasLargeReply() && wire.RuleSharedResults.IsActive(entryVersion) {
		checksum := sha256.Sum256(added.result.Value)
		return b.addSharedRecord(key, added, checksum[:])
	}
	if key[0] != tableOpaqueRecords || !wire.RuleDetachedResults.IsActive(entryVersion) || added.isFence || !hasUserData(added.result) {
		return b.addRecord(key, added)
	}
	code, value := added.getRedactedResult(wire.RuleRedactedReplies.IsActive(entryVersion))
	redacted := &record{
		operationType: added.operationType, digest: added.digest, result: &wire.Result{Code: code, Value: value},
		isDetached: true, resultHour: getHour(timeMs),
	}
	// A backup's record can be redacted already, although this cluster's watermark is still below its hour.
	if !redacted.getResultSegment().isExpired(b.state.RequestWatermarkMs) && !added.result.EqualVT(redacted.result) {
		if err := b.addRecord(redacted.encodeResultKey(key), added); err != nil {
			return err
		}
	}
	return b.addRecord(key, redacted)
}

// findLegacyRecord is findRecord in a shard without keyed records. The ID's own spelling has key.
func (r recordReader) findLegacyRecord(id requestID, key []byte, retried *wire.Operation) (*record, error) {
	stored, err := r.selectLegacyRecord(id, key, retried)
	// The batch that advances the watermark still sees the results that it will delete.
	if err != nil || stored == nil || !stored.isDetached || stored.getResultSegment().isExpired(r.watermarkMs) {
		return stored, err
	}
	if whole, err := r.getRecord(stored.encodeResultKey(key)); whole != nil || err != nil {
		return whole, err
	}
	return stored, nil
}

// selectLegacyRecord returns the record of id, whose own spelling has key, or nil. It does not load a detached result.
func (r recordReader) selectLegacyRecord(id requestID, key []byte, retried *wire.Operation) (*record, error) {
	if !id.ignoresCase {
		return r.getRecord(key)
	}
	var digest requestDigest
	if retried != nil {
		digest = computeDigest(retried, r.state.EntryVersion, true)
	}
	return r.findRecordOfAnySpelling(id, key, digest)
}
