package kv

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/kv/engine"
	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// The permanent records of earlier entry versions are converted through the log, so every replica has the same
// ones at each index. One step ends at either limit.
const (
	maxMigratedRecords    = 500
	maxMigratedValueBytes = 1 << 20
)

// startRecordMigration runs when the shard reaches wire.EntryVersion2.
func (b *Batch) startRecordMigration() error {
	b.state.RecordMigrationCursor = opaqueRecordSegment.appendPrefix(nil)
	b.state.CanonicalIdStartMs = b.state.TimeMs + uint64(wire.MaxRequestIDClockSkew.Milliseconds()) + 1
	for next := []byte{tableTimedRecords}; ; {
		key, err := b.view.seekRecordKey(next)
		if err != nil || len(key) == 0 || key[0] != tableTimedRecords {
			return err
		}
		decoded, err := decodeDataKey(key)
		if err != nil {
			return engine.MarkCorruption(err)
		}
		hour := decoded.segment
		if !hour.isExpired(b.state.RequestWatermarkMs) && mayHaveHexadecimalULID(hour) {
			if err := b.copyHexadecimalRecords(hour); err != nil {
				return err
			}
		}
		next = layout.GetPrefixEnd(hour.appendPrefix(nil))
	}
}

// mayHaveHexadecimalULID reports whether the first five characters of a ULID of the hour can be hexadecimal
// digits. That is false from 2022 until 2039, so an upgrade in those years has nothing to copy.
func mayHaveHexadecimalULID(hour segment) bool {
	// A character encodes five bits, and is a hexadecimal digit if the highest of them is 0.
	const highBits = 0b10000_10000_10000_10000 << 25
	return (hour.getEndMs()-hourMs)&highBits == 0 || (hour.getEndMs()-1)&highBits == 0
}

// copyHexadecimalRecords stores the records of the IDs that are now opaque as such. The originals expire.
func (b *Batch) copyHexadecimalRecords(hour segment) error {
	lower, upper := hour.getBounds(b.state.Shard.HashRange)
	_, err := b.visitRecords(lower, upper, func(key []byte, stored *record) (bool, error) {
		decoded, err := decodeDataKey(key)
		if err != nil || !wire.IsHexadecimal(decoded.name) {
			return true, err
		}
		return true, b.addLegacyRecord(append(opaqueRecordSegment.appendPrefix(nil), key[1+hourBytes:]...), stored, b.state.TimeMs)
	})
	return err
}

// migrateRecords converts the next legacy records of opaque IDs. Before wire.RuleKeyedRecords it only detaches their
// results, whose age is unknown, so they are kept as long as those of new writes.
func (b *Batch) migrateRecords() (err error) {
	cursor := b.state.RecordMigrationCursor
	if len(cursor) == 0 {
		return nil
	}
	lower, upper := opaqueRecordSegment.getBounds(b.state.Shard.HashRange)
	if bytes.Compare(cursor, lower) > 0 {
		lower = cursor
	}
	isKeyed := wire.RuleKeyedRecords.IsActive(b.state.EntryVersion)
	recordCount, valueBytes := 0, 0
	b.state.RecordMigrationCursor, err = b.visitRecords(lower, upper, func(key []byte, stored *record) (_ bool, err error) {
		if isKeyed {
			err = b.addConvertedRecord(key, stored)
		} else if !stored.isDetached && hasUserData(stored.result) {
			err = b.addLegacyRecord(key, stored, b.state.TimeMs)
		}
		recordCount++
		valueBytes += len(stored.result.GetValue())
		return recordCount < maxMigratedRecords && valueBytes < maxMigratedValueBytes, err
	})
	if len(b.state.RecordMigrationCursor) == 0 {
		b.compactedPrefixes = append(b.compactedPrefixes, opaqueRecordSegment.appendPrefix(nil))
		if isKeyed {
			b.convertedRange = b.state.Shard.HashRange
		}
	}
	return err
}

// writeConvertedDeletion deletes the legacy records of opaque IDs, if the batch has converted the last one.
func (b *Batch) writeConvertedDeletion(batch *pebble.Batch) error {
	if b.convertedRange == nil {
		return nil
	}
	b.shard.hasDeletedLegacyRecords.Store(true)
	lower, upper := opaqueRecordSegment.getBounds(b.convertedRange)
	return batch.DeleteRange(lower, upper, nil)
}

// visitRecords calls visit, which may add records, for each one from lower up to but excluding upper. If
// visit returns false, it returns the lower bound of the rest.
func (b *Batch) visitRecords(lower, upper []byte, visit func(key []byte, stored *record) (bool, error)) (next []byte, err error) {
	for mayContinue := true; mayContinue; {
		key, err := b.view.seekRecordKey(lower)
		if err != nil || key == nil || bytes.Compare(key, upper) >= 0 {
			return nil, err
		}
		key = bytes.Clone(key)
		stored, err := b.view.getRecord(key)
		if err == nil {
			mayContinue, err = visit(key, stored)
		}
		if err != nil {
			return nil, err
		}
		lower = layout.GetSuccessor(key)
	}
	return lower, nil
}
