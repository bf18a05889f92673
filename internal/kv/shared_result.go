package kv

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/kiwave/kvgate/internal/kv/engine"
	"github.com/kiwave/kvgate/internal/wire"
)

// GETEX returns a value without changing it, so every one would store the value again in its request
// record. A large result is therefore stored once per hour and partition, as a record whose ID is the
// result's SHA-256. No request has an ID of that length in an hourly table. Being in the same segment as
// the records that refer to it, it moves and expires with them.

// minSharedResultBytes is the size from which a Redis program's replies are shared.
const minSharedResultBytes = 1 << 10

// isSharedResult reports whether the key holds a shared result instead of the record of a request.
func (k dataKey) isSharedResult() bool {
	return k.segment.holdsSharedResults() && len(k.name) == sha256.Size
}

func (s segment) holdsSharedResults() bool {
	return s.table == tableNativeRecords || s.table == tableTimedRecords
}

func encodeSharedResultKey(recordKey, checksum []byte) ([]byte, error) {
	decoded, err := decodeDataKey(recordKey)
	key := binary.BigEndian.AppendUint32(decoded.segment.appendPosition(nil, decoded.position), decoded.namespaceID)
	return append(appendSized(key, checksum), decoded.suffix...), err
}

func (b *Batch) isShareable(key []byte, added *record) bool {
	return added.operationType == wire.OpRedisWrite && len(added.result.GetValue()) >= minSharedResultBytes &&
		segment{table: key[0]}.holdsSharedResults() && wire.RuleSharedResults.IsActive(b.state.EntryVersion)
}

// addSharedRecord is addRecord for a record that isShareable.
func (b *Batch) addSharedRecord(key []byte, added *record) error {
	checksum := sha256.Sum256(added.result.Value)
	sharedKey, err := encodeSharedResultKey(key, checksum[:])
	if err != nil {
		return err
	}
	_, exists, err := b.view.getEncodedRecord(sharedKey)
	if err == nil && !exists {
		err = b.addRecord(sharedKey, &record{result: added.result})
	}
	if err != nil {
		return err
	}
	return b.addRecord(key, &record{operationType: added.operationType, digest: added.digest, isShared: true, result: &wire.Result{Value: checksum[:]}})
}

// loadSharedResult replaces the checksum in the record at key with the result that it names.
func (r *record) loadSharedResult(key []byte, getRecord func(key []byte) (*record, error)) error {
	if !r.isShared {
		return nil
	}
	sharedKey, err := encodeSharedResultKey(key, r.result.Value)
	if err != nil {
		return engine.MarkCorruption(err)
	}
	shared, err := getRecord(sharedKey)
	if err != nil {
		return err
	}
	if shared == nil {
		return engine.MarkCorruption(fmt.Errorf("key=%x refers to the missing shared result with key=%x", key, sharedKey))
	}
	r.result, r.isShared = shared.result, false
	return nil
}
