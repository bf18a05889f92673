package kv

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// The other bits of a row's flags byte are reserved.
const (
	// rowFlagExpires marks a row with an expiry time.
	rowFlagExpires byte = 1 << iota
	// rowFlagHashExpiry is row.isHashExpiry. It requires rowFlagExpires and wire.EntryVersion2.
	rowFlagHashExpiry
)

const maxRowHeaderBytes = 1 + 2*binary.MaxVarintLen64

// A row is the state of one key. The zero value is an absent key.
type row struct {
	version uint64
	// expiresAtMs is the replicated time from which the row is absent, or 0 for no expiry.
	expiresAtMs uint64
	// isHashExpiry is rediscmd.Row.IsHashExpiry.
	isHashExpiry bool
	value        []byte
}

func (r row) isExpired(timeMs uint64) bool {
	return r.expiresAtMs != 0 && r.expiresAtMs <= timeMs
}

func (r row) isLive(timeMs uint64) bool {
	return r.version != 0 && !r.isExpired(timeMs)
}

// writeTo adds the row, or its deletion if it is absent, to batch.
func (r row) writeTo(batch *pebble.Batch, key []byte) error {
	if r.version == 0 {
		return batch.Delete(key, nil)
	}
	var buffer [maxRowHeaderBytes]byte
	header := r.appendHeader(buffer[:0])
	operation := batch.SetDeferred(len(key), len(header)+len(r.value))
	copy(operation.Key, key)
	copy(operation.Value, header)
	copy(operation.Value[len(header):], r.value)
	return operation.Finish()
}

// appendHeader appends the part of the encoding that precedes the value.
func (r row) appendHeader(buffer []byte) []byte {
	if r.expiresAtMs == 0 {
		return binary.AppendUvarint(append(buffer, 0), r.version)
	}
	flags := rowFlagExpires
	if r.isHashExpiry {
		flags |= rowFlagHashExpiry
	}
	return binary.AppendUvarint(binary.AppendUvarint(append(buffer, flags), r.version), r.expiresAtMs)
}

// decodeRow returns a row whose value aliases encoded.
func decodeRow(encoded []byte) (row, error) {
	if len(encoded) == 0 || encoded[0]&^rowFlagExpires != 0 && encoded[0] != rowFlagExpires|rowFlagHashExpiry {
		return row{}, fmt.Errorf("row has invalid flags=%x", encoded[:min(len(encoded), 1)])
	}
	decoded := row{isHashExpiry: encoded[0]&rowFlagHashExpiry != 0}
	var ok bool
	decoded.version, decoded.value, ok = cutUvarint(encoded[1:])
	if ok && encoded[0]&rowFlagExpires != 0 {
		decoded.expiresAtMs, decoded.value, ok = cutUvarint(decoded.value)
	}
	if !ok || decoded.version == 0 {
		return row{}, fmt.Errorf("row of %d bytes has an invalid version or expiry time", len(encoded))
	}
	return decoded, nil
}

// readRow decodes the row at the iterator's position. Its value is valid until the iterator moves.
func readRow(iterator *pebble.Iterator) (row, error) {
	encoded, err := iterator.ValueAndErr()
	if err != nil {
		return row{}, err
	}
	decoded, err := decodeRow(encoded)
	if err != nil {
		return row{}, markCorruption(fmt.Errorf("key=%x: %w", iterator.Key(), err))
	}
	return decoded, nil
}
