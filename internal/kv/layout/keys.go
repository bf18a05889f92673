// Package layout has the encodings that the state machine shares with its caches: rows, and the parts
// and bounds of keys. The documentation of package kv specifies them.
package layout

import (
	"bytes"
	"encoding/binary"
	"math"
)

// The sizes of the fields that follow the table byte in a row key.
const (
	PositionBytes  = 8
	NamespaceBytes = 4
)

// GetPartitionHash accepts a row key, or a prefix of one that includes the hash.
func GetPartitionHash(rowKey []byte) uint64 {
	return binary.BigEndian.Uint64(rowKey[1:])
}

// GetNamespaceID accepts a row key, or a prefix of one that includes the namespace ID.
func GetNamespaceID(rowKey []byte) uint32 {
	return binary.BigEndian.Uint32(rowKey[1+PositionBytes:])
}

// GetPrefixEnd returns the least key above all keys with prefix. No table byte is 0xFF, so it exists.
func GetPrefixEnd(prefix []byte) []byte {
	length := len(prefix)
	for prefix[length-1] == math.MaxUint8 {
		length--
	}
	end := bytes.Clone(prefix[:length])
	end[length-1]++
	return end
}

// GetSuccessor returns the least key above key.
func GetSuccessor(key []byte) []byte {
	return append(key[:len(key):len(key)], 0)
}

// CutUvarint rejects padded encodings, so that each value has exactly one.
func CutUvarint(buffer []byte) (value uint64, rest []byte, ok bool) {
	value, size := binary.Uvarint(buffer)
	if size <= 0 || size > 1 && buffer[size-1] == 0 {
		return 0, nil, false
	}
	return value, buffer[size:], true
}

// IsSuccessor reports whether candidate is the least key above key.
func IsSuccessor(candidate, key []byte) bool {
	return len(candidate) == len(key)+1 && candidate[len(key)] == 0 && bytes.HasPrefix(candidate, key)
}

// SplitRowKey returns the part of rowKey that identifies its partition, and the sort key.
func SplitRowKey(rowKey []byte) (prefix, sortKey []byte) {
	const lengthOffset = 1 + PositionBytes + NamespaceBytes
	length, size := binary.Uvarint(rowKey[lengthOffset:])
	end := lengthOffset + size + int(length)
	return rowKey[:end], rowKey[end:]
}
