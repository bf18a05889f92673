package wire

import (
	"slices"
	"strconv"
)

// OpAppend stores a row whose sort key is the operation's prefix, sequenceMarker, and a sequence number: the version
// of the new row in sequenceDigits decimal digits. This format is stored, so it never changes.
const OpAppend = OperationType_OPERATION_TYPE_APPEND

const (
	// sequenceMarker is the last printable ASCII character, so appended rows follow those with UUIDs, dates or numbers
	// under the same prefix. A URL needs no escape for it.
	sequenceMarker = '~'
	sequenceDigits = 20
	// SequenceSuffixBytes is the length that an append adds to its prefix.
	SequenceSuffixBytes = 1 + sequenceDigits
	// MaxAppendPrefixBytes keeps an assigned sort key within MaxKeyBytes.
	MaxAppendPrefixBytes = MaxKeyBytes - SequenceSuffixBytes
)

// FormatSequenceKey returns the sort key of the row with sequence under prefix, in a new slice.
func FormatSequenceKey(prefix []byte, sequence uint64) []byte {
	sortKey := slices.Concat(prefix, make([]byte, SequenceSuffixBytes))
	sortKey[len(prefix)] = sequenceMarker
	for index := len(sortKey) - 1; index > len(prefix); index-- {
		sortKey[index] = '0' + byte(sequence%10)
		sequence /= 10
	}
	return sortKey
}

// ParseSequenceKey returns the sequence number at the end of sortKey. ok is false unless FormatSequenceKey can return sortKey.
func ParseSequenceKey(sortKey []byte) (sequence uint64, ok bool) {
	markerIndex := len(sortKey) - SequenceSuffixBytes
	if markerIndex < 0 || sortKey[markerIndex] != sequenceMarker {
		return 0, false
	}
	sequence, err := strconv.ParseUint(string(sortKey[markerIndex+1:]), 10, 64)
	return sequence, err == nil
}

// IsSequenceKey reports whether the value of a write's result is the sort key of an append. No other write returns such a
// value, which matters to a lookup of an atomic batch: it has the results without their operations.
func IsSequenceKey(value []byte) bool {
	_, ok := ParseSequenceKey(value)
	return ok
}
