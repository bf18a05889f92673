package rediscmd

import "encoding/binary"

// A list is a header row and one row per element, among the list rows of its partition. The header has the
// key's sort key prefix as its sort key, and an element has its position after that prefix.
const (
	positionBytes = 8
	// initialPosition leaves room for 2^63 pushes at either end.
	initialPosition = 1 << 63
)

// A ListExtent is the value of a list's header row. An element row is live only while the header is live and
// contains its position, so a list expires or shrinks without a write to each element.
type ListExtent struct {
	// Head is the position of the first element.
	Head   uint64
	Length int64
}

// DecodeListExtent returns the zero value if encoded is malformed.
func DecodeListExtent(encoded []byte) ListExtent {
	if len(encoded) != 2*positionBytes {
		return ListExtent{}
	}
	return ListExtent{binary.BigEndian.Uint64(encoded), max(int64(binary.BigEndian.Uint64(encoded[positionBytes:])), 0)}
}

func (e ListExtent) encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 2*positionBytes), e.Head), uint64(e.Length))
}

// Contains reports whether position is that of an element.
func (e ListExtent) Contains(position uint64) bool {
	return position-e.Head < uint64(e.Length)
}

// A ListRowKey is the decoded key of a list row. Its slices alias the encoded key.
type ListRowKey struct {
	// Key is the list's Redis key.
	Key           []byte
	HeaderSortKey []byte
	IsElement     bool
	Position      uint64
}

// DecodeListRowKey decodes the key of a header or an element.
func DecodeListRowKey(partitionKey, sortKey []byte) ListRowKey {
	key, prefixBytes := FindKeyOfRow(partitionKey, sortKey)
	decoded := ListRowKey{Key: key, HeaderSortKey: sortKey[:prefixBytes], IsElement: len(sortKey) == prefixBytes+positionBytes}
	if decoded.IsElement {
		decoded.Position = binary.BigEndian.Uint64(sortKey[prefixBytes:])
	}
	return decoded
}
