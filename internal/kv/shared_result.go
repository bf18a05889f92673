package kv

import (
	"crypto/sha256"
	"fmt"

	"github.com/kiwave/kvgate/internal/kv/engine"
	"github.com/kiwave/kvgate/internal/wire"
)

// GETEX returns a value without changing it, so every one would store the value again in its request record. A large result
// is therefore stored once per hour and partition, under its SHA-256. It has the hour and the position of the records that
// refer to it, so it moves and expires with them.

// minSharedResultBytes is the size from which a Redis program's replies are shared.
const minSharedResultBytes = 1 << 10

// isSharedResult reports whether a legacy key holds a shared result. No request has an ID of that length in an hourly table.
func (k dataKey) isSharedResult() bool {
	return (k.segment.table == tableNativeRecords || k.segment.table == tableTimedRecords) && len(k.name) == sha256.Size
}

func encodeSharedResultKey(recordKey, checksum []byte) ([]byte, error) {
	decoded, err := decodeDataKey(recordKey)
	if decoded.segment.isKeyed() {
		return append(getKeyedResultSegment(decoded.segment.hour).appendNamespace(nil, decoded.position, decoded.namespaceID), checksum...), err
	}
	return append(appendSized(decoded.segment.appendNamespace(nil, decoded.position, decoded.namespaceID), checksum), decoded.suffix...), err
}

func (r *record) hasLargeReply() bool {
	return r.operationType == wire.OpRedisWrite && len(r.result.GetValue()) >= minSharedResultBytes
}

// addSharedRecord is addRecord for an hourly record that hasLargeReply.
func (b *Batch) addSharedRecord(key []byte, added *record, checksum []byte) error {
	sharedKey, err := encodeSharedResultKey(key, checksum)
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
	reference := *added
	reference.isShared, reference.result = true, &wire.Result{Value: checksum}
	return b.addRecord(key, &reference)
}

// decodeWithSharedResult decodes the record at key, and replaces its checksum, if it has one, with the result that this names.
func (v *view) decodeWithSharedResult(key, encoded []byte) (*record, error) {
	decoded, err := decodeRecord(key, encoded)
	if err != nil {
		return nil, engine.MarkCorruption(fmt.Errorf("key=%x: %w", key, err))
	}
	if !decoded.isShared {
		return decoded, nil
	}
	sharedKey, err := encodeSharedResultKey(key, decoded.result.GetValue())
	if err != nil {
		return nil, engine.MarkCorruption(err)
	}
	shared, err := v.getRecord(sharedKey)
	if err != nil {
		return nil, err
	}
	if shared == nil {
		return nil, engine.MarkCorruption(fmt.Errorf("key=%x refers to the missing shared result with key=%x", key, sharedKey))
	}
	decoded.result, decoded.isShared = shared.result, false
	return decoded, nil
}
