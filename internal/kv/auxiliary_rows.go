package kv

import (
	"encoding/binary"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// An auxiliaryKind is the last byte of the key of an auxiliary row, which is state about one Redis key that no client can
// read. Such a row is in the list namespace, and its sort key is that of a list's header and then this byte.
type auxiliaryKind byte

const (
	auxiliaryHashHeader auxiliaryKind = iota
	auxiliaryWatch
)

const namespaceOffset = 1 + layout.PositionBytes

// getNamespaceBit returns the bit of a namespace in the masks of wire.ShardState. Its list namespace has the same one.
func getNamespaceBit(namespaceID uint32) uint64 {
	return 1 << (namespaceID % 64)
}

// findRedisPrefix returns the length of the sort key prefix of the row's Redis key, or false if it belongs to none.
func findRedisPrefix(partitionPrefix, sortKey []byte) (prefixBytes int, found bool) {
	partitionKey, _, _ := cutSized(partitionPrefix[namespaceOffset+layout.NamespaceBytes:])
	key, prefixBytes := rediscmd.FindKeyOfRow(partitionKey, sortKey)
	return prefixBytes, len(key) > 0
}

// appendAuxiliaryKey takes the row key prefix of a partition in either namespace, and the sort key prefix of a Redis key.
func appendAuxiliaryKey(buffer, partitionPrefix, keyPrefix []byte, kind auxiliaryKind) []byte {
	buffer = append(buffer, partitionPrefix[:namespaceOffset]...)
	buffer = binary.BigEndian.AppendUint32(buffer, layout.GetNamespaceID(partitionPrefix)|wire.ListNamespaceBit)
	buffer = append(buffer, partitionPrefix[namespaceOffset+layout.NamespaceBytes:]...)
	return append(append(buffer, keyPrefix...), byte(kind))
}

func (p partition) encodeAuxiliaryKey(keyPrefix []byte, kind auxiliaryKind) []byte {
	p.namespaceID |= wire.ListNamespaceBit
	return append(p.encodeRowKey(keyPrefix), byte(kind))
}

func isAuxiliaryKey(rowKey []byte) bool {
	if !wire.IsListNamespace(layout.GetNamespaceID(rowKey)) {
		return false
	}
	partitionPrefix, sortKey := layout.SplitRowKey(rowKey)
	prefixBytes, found := findRedisPrefix(partitionPrefix, sortKey)
	return found && len(sortKey) == prefixBytes+1
}

func isHashHeaderKey(rowKey []byte) bool {
	return auxiliaryKind(rowKey[len(rowKey)-1]) == auxiliaryHashHeader && isAuxiliaryKey(rowKey)
}
