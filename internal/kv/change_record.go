package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// The change table has a record for each write of a namespace with a feed. Like request records, these are ordered by hour
// and then by bucket, so a split moves none. See journal/change-feed.md.

const (
	// changeKeySuffixBytes covers the version and the partition's hash, which follow the namespace ID.
	changeKeySuffixBytes = 16
	changeKeyBytes       = 1 + hourBytes + layout.PositionBytes + layout.NamespaceBytes + changeKeySuffixBytes
	// changeFlagMutations marks a record whose change has a mutation. The other bits are reserved.
	changeFlagMutations byte = 1 << 0
	changeHeaderBytes        = crc32.Size + 1

	changePartitionKeyFieldNumber protowire.Number = 1
	changeListFieldNumber         protowire.Number = 1
)

// A changeRecord is a decoded value of the change table. Its slices alias that value.
type changeRecord struct {
	hasMutations bool
	// change is an encoded wire.Change, which a read copies as it is. details is an encoded wire.ChangeDetails.
	change, details []byte
}

func getChangeSegment(hour uint32) segment {
	return segment{table: tableChanges, hour: hour}
}

// appendChangeKey appends a key up to and including its version.
func appendChangeKey(buffer []byte, hour uint32, position uint64, namespaceID uint32, version uint64) []byte {
	return binary.BigEndian.AppendUint64(getChangeSegment(hour).appendNamespace(buffer, position, namespaceID), version)
}

// decodeChangeKey takes a key of the change table.
func decodeChangeKey(key []byte) (version, hash uint64, err error) {
	if len(key) != changeKeyBytes {
		return 0, 0, fmt.Errorf("the key of a change has %d bytes, expected %d", len(key), changeKeyBytes)
	}
	suffix := key[changeKeyBytes-changeKeySuffixBytes:]
	return binary.BigEndian.Uint64(suffix), binary.BigEndian.Uint64(suffix[8:]), nil
}

// getChangeNamespaceID takes a valid key of the change table.
func getChangeNamespaceID(key []byte) uint32 {
	return binary.BigEndian.Uint32(key[changeKeyBytes-changeKeySuffixBytes-layout.NamespaceBytes:])
}

// appendChangeRecord appends the value of the record at key.
func appendChangeRecord(buffer, key []byte, change *wire.Change, details *wire.ChangeDetails) ([]byte, error) {
	start, changeBytes := len(buffer), change.SizeVT()
	buffer = append(buffer, make([]byte, changeHeaderBytes)...)
	if len(change.Mutations) > 0 {
		buffer[start+crc32.Size] = changeFlagMutations
	}
	buffer = binary.AppendUvarint(buffer, uint64(changeBytes))
	changeEnd := len(buffer) + changeBytes
	end := changeEnd + details.SizeVT()
	buffer = slices.Grow(buffer, end-len(buffer))[:end]
	if _, err := change.MarshalToSizedBufferVT(buffer[changeEnd-changeBytes : changeEnd]); err != nil {
		return nil, err
	}
	if _, err := details.MarshalToSizedBufferVT(buffer[changeEnd:]); err != nil {
		return nil, err
	}
	binary.BigEndian.PutUint32(buffer[start:], layout.ComputeChecksum(key, buffer[start+crc32.Size:]))
	return buffer, nil
}

// decodeChangeRecord verifies the checksum.
func decodeChangeRecord(key, encoded []byte) (changeRecord, error) {
	if _, _, err := decodeChangeKey(key); err != nil {
		return changeRecord{}, err
	}
	if len(encoded) < changeHeaderBytes {
		return changeRecord{}, fmt.Errorf("change record has only %d bytes", len(encoded))
	}
	if actual, expected := layout.ComputeChecksum(key, encoded[crc32.Size:]), binary.BigEndian.Uint32(encoded); actual != expected {
		return changeRecord{}, fmt.Errorf("change record has checksum=%#x, expected %#x", actual, expected)
	}
	flags := encoded[crc32.Size]
	change, details, ok := cutSized(encoded[changeHeaderBytes:])
	if !ok || flags&^changeFlagMutations != 0 {
		return changeRecord{}, fmt.Errorf("change record with flags=%#x and %d bytes is malformed", flags, len(encoded))
	}
	return changeRecord{hasMutations: flags != 0, change: change, details: details}, nil
}

// getPartitionKey relies on the encoder, which writes the fields of a change in the order of their numbers.
func (r changeRecord) getPartitionKey() []byte {
	rest, _ := bytes.CutPrefix(r.change, []byte{byte(protowire.EncodeTag(changePartitionKeyFieldNumber, protowire.BytesType))})
	key, _, _ := cutSized(rest)
	return key
}

// appendToList extends an encoded wire.ChangeList with the record's change.
func (r changeRecord) appendToList(list []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(list, changeListFieldNumber, protowire.BytesType), r.change)
}
