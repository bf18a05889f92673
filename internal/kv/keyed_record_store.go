package kv

import (
	"crypto/sha256"

	"github.com/kiwave/kvgate/internal/kv/engine"
	"github.com/kiwave/kvgate/internal/wire"
)

// A recordReader reads the request records of one shard.
type recordReader struct {
	*view
	state *wire.ShardState
	// watermarkMs is at least that of state.
	watermarkMs uint64
}

func (b *Batch) getRecordReader() recordReader {
	return recordReader{view: &b.view, state: b.state, watermarkMs: b.state.RequestWatermarkMs}
}

// findRecord returns the record at address, or nil. Its result is whole unless that has expired or is purged.
// retried is the operation that is retried, or nil.
func (r recordReader) findRecord(address *recordAddress, retried *wire.Operation) (*record, error) {
	if !address.isKeyed {
		return r.findLegacyRecord(address.id, address.key, retried)
	}
	stored, err := r.getKeyedRecord(address.key)
	if stored == nil && err == nil && mayHaveLegacyRecord(address.id, r.state) {
		stored, err = r.findConvertedRecord(address, retried)
	}
	return stored, err
}

// getKeyedRecord is findRecord for the record at key.
func (r recordReader) getKeyedRecord(key []byte) (*record, error) {
	stored, err := r.getRecord(key)
	if stored == nil || err != nil || stored.isExpired(r.state.TimeMs) {
		return nil, err
	}
	return stored, r.completeKeyedRecord(key, stored)
}

// completeKeyedRecord gives stored, which is the record at key with its shared result, the result that a client may see.
func (r recordReader) completeKeyedRecord(key []byte, stored *record) error {
	decoded, err := decodeDataKey(key)
	if err != nil {
		return engine.MarkCorruption(err)
	}
	// The batch that advances the watermark still sees the results that it will delete.
	if !stored.isDetached {
		stored.resultHour = decoded.segment.hour
	} else if results := getKeyedResultSegment(stored.resultHour); !results.isExpired(r.watermarkMs) {
		whole, err := r.getRecord(results.replacePrefix(key))
		if whole == nil || err != nil {
			return err
		}
		stored.result, stored.owner = whole.result, whole.owner
	}
	return r.redactIfPurged(stored, decoded.namespaceID)
}

func getKeyedResultSegment(hour uint32) segment {
	return segment{table: tableKeyedResults, hour: hour}
}

// addKeyedRecord stores added, whose result has user data only if it has an owner. If key is permanent, such a result is
// detached, and expires with added.resultHour.
func (b *Batch) addKeyedRecord(key []byte, added record) error {
	added.isDetached = false
	switch {
	case !added.owner.isSet:
	case key[0] == tableKeyedOpaqueRecords:
		if results := getKeyedResultSegment(added.resultHour); !results.isExpired(b.state.RequestWatermarkMs) {
			if err := b.addRecord(results.replacePrefix(key), &added); err != nil {
				return err
			}
			added.isDetached = true
		}
		added.redact()
	case added.hasLargeReply():
		// The tag keeps the checksum, which a purge does not remove, from being that of the replies alone.
		digest := sha256.New()
		digest.Write(added.owner.tag[:])
		digest.Write(added.result.Value)
		return b.addSharedRecord(key, &added, digest.Sum(nil))
	}
	return b.addRecord(key, &added)
}

// setOwner gives the record an owner, if redaction would change its result.
func (r *record) setOwner(target partition, version uint64) {
	if r.isRedactable() {
		r.owner = newResultOwner(target, version)
	}
}
