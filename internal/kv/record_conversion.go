package kv

import (
	"bytes"

	"github.com/kiwave/kvgate/internal/kv/engine"
	"github.com/kiwave/kvgate/internal/wire"
)

// A legacy record is one from before wire.RuleKeyedRecords. Readers convert it when they find it. Those of opaque IDs are
// also converted through the log, and deleted together after the last. The others expire.

// startRecordConversion runs when the shard reaches wire.RuleKeyedRecords.
func (b *Batch) startRecordConversion() error {
	hours, err := b.listRecordHours(0, func(records segment) (lower, upper []byte) { return records.getBounds(b.state.Shard.HashRange) })
	if err != nil {
		return err
	}
	if len(hours) > 0 {
		b.state.LastLegacyRecordHour = hours[len(hours)-1]
	}
	lower, upper := opaqueRecordSegment.getBounds(b.state.Shard.HashRange)
	key, err := b.view.seekRecordKey(lower)
	b.state.RecordMigrationCursor = nil
	if key != nil && bytes.Compare(key, upper) < 0 {
		b.state.RecordMigrationCursor = opaqueRecordSegment.appendPrefix(nil)
		b.state.LastLegacyRecordHour = max(b.state.LastLegacyRecordHour, getHour(b.state.TimeMs))
	}
	return err
}

func mayHaveLegacyRecord(id requestID, state *wire.ShardState) bool {
	switch {
	case !wire.RuleKeyedRecords.IsActive(state.EntryVersion):
		return true
	case id.Kind == wire.RequestIDOpaque:
		return len(state.RecordMigrationCursor) > 0
	}
	return getHour(id.TimeMs) <= state.LastLegacyRecordHour
}

// findConvertedRecord is findRecord for the legacy record of a keyed address.
func (r recordReader) findConvertedRecord(address *recordAddress, retried *wire.Operation) (*record, error) {
	key := address.id.appendLegacyKey(nil, address.target, r.state.Shard.HashRange)
	stored, err := r.selectLegacyRecord(address.id, key, retried)
	if stored == nil || err != nil {
		return nil, err
	}
	return stored, r.convertRecord(key, stored, address)
}

// parseLegacyKey returns the keyed address that replaces key.
func (r recordReader) parseLegacyKey(key []byte) (recordAddress, error) {
	decoded, err := decodeDataKey(key)
	if err != nil {
		return recordAddress{}, engine.MarkCorruption(err)
	}
	target := locateLegacyPartition(decoded.namespaceID, decoded.suffix)
	return newRecordAddress(nil, parseRequestID(decoded.name, r.state), target, r.state), nil
}

// convertRecord makes stored, which is the legacy record at key with its shared result, what getKeyedRecord would return for address.
func (r recordReader) convertRecord(key []byte, stored *record, address *recordAddress) error {
	if stored.isFence {
		return nil
	}
	stored.digest = address.maskDigest(stored.digest)
	switch {
	case key[0] != tableOpaqueRecords:
		stored.resultHour = getHour(address.id.TimeMs)
	case !stored.isDetached:
		// Entry version 1 did not record when a result was written.
		stored.resultHour = r.state.LastLegacyRecordHour
	}
	if stored.getResultSegment().isExpired(r.watermarkMs) {
		stored.redact()
		return nil
	}
	if stored.isDetached {
		if whole, err := r.getRecord(stored.encodeResultKey(key)); err != nil {
			return err
		} else if whole != nil {
			stored.result = whole.result
		}
	}
	// Version 0 precedes every purge.
	stored.setOwner(address.target, 0)
	return r.redactIfPurged(stored, address.target.namespaceID)
}

// addConvertedRecord stores the keyed form of the legacy record at key.
func (b *Batch) addConvertedRecord(key []byte, stored *record) error {
	reader := b.getRecordReader()
	address, err := reader.parseLegacyKey(key)
	if err == nil {
		err = reader.convertRecord(key, stored, &address)
	}
	if err != nil {
		return err
	}
	return b.addKeyedRecord(address.key, *stored)
}

// isSupersededLegacyKey reports whether the record at the legacy key already has a keyed one, in a shard of wire.RuleKeyedRecords.
func isSupersededLegacyKey(key []byte, decoded dataKey, state *wire.ShardState) bool {
	if key[0] == tableOpaqueRecords {
		return bytes.Compare(key, state.RecordMigrationCursor) < 0
	}
	// See copyHexadecimalRecords.
	return wire.ParseRequestID(decoded.name).Kind == wire.RequestIDOpaque
}
