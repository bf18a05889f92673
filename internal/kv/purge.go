package kv

import (
	"bytes"
	"math"
	"slices"

	"github.com/kiwave/kvgate/internal/kv/engine"
	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// A purge cannot visit its partition's records: they are ordered by request ID, and a busy counter has millions. It leaves a
// mark in each hour that can have one. Retries, lookups and backups then see the earlier results only in redacted form,
// and the marks expire together with those results. See journal/erasure.md.

// purgeWorkBytes is the cost of a purge's marks, of which there are usually 27.
const purgeWorkBytes = 32 * 2 * wire.StepWorkBytes

// encodePurgeMarkKey returns the key of the mark that covers the results of owner in one hour.
func encodePurgeMarkKey(hour, namespaceID uint32, owner *resultOwner, shardRange *wire.HashRange) []byte {
	key := segment{table: tablePurgeMarks, hour: hour}.appendNamespace(nil, getBucketPosition(owner.hash, shardRange), namespaceID)
	return append(key, owner.tag[:]...)
}

// applyPurge deletes the partition, and covers every result that it has recorded so far.
func (b *Batch) applyPurge(target partition, operation *wire.Operation) (*wire.Result, error) {
	if !b.meter.ChargeWrite(purgeWorkBytes) {
		return b.newWorkLimitResult(), nil
	}
	result, err := b.applySingleMutation(target, operation)
	if err != nil || result.Code != wire.CodeOK {
		return result, err
	}
	// Records can have later hours than this only if a clock was wrong, or if they are from a backup.
	lastHour := getHour(b.state.TimeMs + uint64(wire.MaxRequestIDClockSkew.Milliseconds()))
	// Replicas can differ in the records of other namespaces, which may be dropped.
	hours, err := b.listRecordHours(lastHour+1, func(records segment) (lower, upper []byte) {
		position := getBucketPosition(target.hash, b.state.Shard.HashRange)
		if records.table == tableNativeRecords {
			position = target.hash
		}
		lower = records.appendNamespace(nil, position, target.namespaceID)
		return lower, layout.GetPrefixEnd(lower)
	})
	if err != nil {
		return nil, err
	}
	if b.state.LastLegacyRecordHour > lastHour {
		hours = append(hours, b.state.LastLegacyRecordHour)
	}
	for hour := getHour(b.state.RequestWatermarkMs); hour <= lastHour; hour++ {
		hours = append(hours, hour)
	}
	b.state.LastVersion++
	mark := &record{isFence: true, owner: newResultOwner(target, b.state.LastVersion)}
	for _, hour := range hours {
		if err := b.addRecord(encodePurgeMarkKey(hour, target.namespaceID, &mark.owner, b.state.Shard.HashRange), mark); err != nil {
			return nil, err
		}
	}
	if b.purgedHashes == nil {
		b.purgedHashes = map[uint64]bool{}
	}
	b.purgedHashes[target.hash] = true
	return result, nil
}

// redactIfPurged redacts stored if a purge has followed it.
func (r recordReader) redactIfPurged(stored *record, namespaceID uint32) error {
	if !stored.owner.isSet {
		return nil
	}
	mark, err := r.getRecord(encodePurgeMarkKey(stored.resultHour, namespaceID, &stored.owner, r.state.Shard.HashRange))
	if mark != nil && stored.owner.version < mark.owner.version {
		stored.redact()
	}
	return err
}

// listRecordHours returns, in order, the unexpired hours from firstHour on with a record of a timed or native ID within getBounds.
func (b *Batch) listRecordHours(firstHour uint32, getBounds func(segment) (lower, upper []byte)) (hours []uint32, err error) {
	for _, table := range []byte{tableNativeRecords, tableTimedRecords, tableKeyedNativeRecords, tableKeyedTimedRecords} {
		// The batch that advances the watermark still sees the hours that it will delete.
		for current := (segment{table: table, hour: max(firstHour, getHour(b.state.RequestWatermarkMs))}); current.hour < math.MaxUint32; {
			lower, upper := getBounds(current)
			key, err := b.view.seekRecordKey(lower)
			if err != nil {
				return nil, err
			}
			if len(key) == 0 || key[0] != table {
				break
			}
			if bytes.Compare(key, upper) < 0 {
				hours = append(hours, current.hour)
			}
			decoded, err := decodeDataKey(key)
			if err != nil {
				return nil, engine.MarkCorruption(err)
			}
			current.hour = max(current.hour+1, decoded.segment.hour)
		}
	}
	slices.Sort(hours)
	return slices.Compact(hours), nil
}
