package rediscmd

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

// maxTaggedKeyBytes leaves room in a sort key for the key's length.
const maxTaggedKeyBytes = wire.MaxKeyBytes - 2

// findHashTag returns the hash tag of key with its braces, or nil. The rule is Redis Cluster's.
func findHashTag(key []byte) []byte {
	start := bytes.IndexByte(key, '{')
	if start < 0 {
		return nil
	}
	length := bytes.IndexByte(key[start:], '}')
	if length <= 1 {
		return nil
	}
	return key[start : start+length+1]
}

// GetPartitionKey returns the partition of key: its hash tag with the braces, or else key itself.
// No key without a tag equals a tag with braces, so the two kinds never share a partition.
func GetPartitionKey(key []byte) []byte {
	if tag := findHashTag(key); tag != nil {
		return tag
	}
	return key
}

// AppendSortKeyPrefix appends the prefix of the sort keys of key's rows. A string is the row with
// exactly this sort key, and a hash field is the row with the field's name after it.
func AppendSortKeyPrefix(buffer, key []byte) []byte {
	if findHashTag(key) == nil {
		return buffer
	}
	return appendSized(buffer, key)
}

// FindKeyOfRow is the inverse of GetPartitionKey and AppendSortKeyPrefix. It returns nil for a row that no
// Redis key maps to, which other interfaces can write.
func FindKeyOfRow(partitionKey, sortKey []byte) (key []byte, prefixBytes int) {
	if findHashTag(partitionKey) == nil {
		return partitionKey, 0
	}
	key, suffix, ok := cutSized(sortKey)
	prefixBytes = len(sortKey) - len(suffix)
	// AppendSortKeyPrefix never writes a length whose last byte is 0.
	if !ok || sortKey[prefixBytes-len(key)-1] == 0 || !bytes.Equal(findHashTag(key), partitionKey) {
		return nil, 0
	}
	return key, prefixBytes
}

// findTaggedPrefix returns the prefix that sortKey has if it belongs to a key with a hash tag, or nil.
func findTaggedPrefix(sortKey []byte) []byte {
	_, suffix, ok := cutSized(sortKey)
	if !ok {
		return nil
	}
	return sortKey[:len(sortKey)-len(suffix)]
}

// ValidateKey returns "" or the error reply for a key that cannot be stored.
func ValidateKey(key []byte) string {
	limitBytes := wire.MaxKeyBytes
	if len(key) > maxTaggedKeyBytes && findHashTag(key) != nil {
		limitBytes = maxTaggedKeyBytes
	}
	if len(key) == 0 || len(key) > limitBytes {
		return fmt.Sprintf("ERR key is %d bytes, expected 1 to %d", len(key), limitBytes)
	}
	return ""
}

func appendSized(buffer, data []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}

// cutSized reverses appendSized.
func cutSized(input []byte) (data, rest []byte, ok bool) {
	length, size := binary.Uvarint(input)
	if size <= 0 || length > uint64(len(input)-size) {
		return nil, nil, false
	}
	return slices.Clip(input[size : size+int(length)]), input[size+int(length):], true
}
