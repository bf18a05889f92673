package cache

import (
	"encoding/binary"
	"slices"

	"github.com/kiwave/kvgate/internal/kv/layout"
)

// A record is a row with its sort key: a header of fixed size, the sort key and the value. Other
// records may follow it in the slice. It is immutable, so a result may refer to it at any time.
type record []byte

// The offsets of the header's fields.
const (
	versionOffset     = 0
	expiryOffset      = 8
	keyLengthOffset   = 16
	valueLengthOffset = 20
	flagsOffset       = 24
	recordHeaderBytes = 25
)

const (
	flagHashExpiry byte = 1 << iota
	// flagOmittedValue marks a record that lacks its row's value. It still has the length of that.
	flagOmittedValue
)

func selectStoredValue(stored layout.Row, isMetadata bool) []byte {
	if len(stored.Value) > MaxValueBytes || isMetadata && len(stored.Value) > maxMetadataValueBytes {
		return nil
	}
	return stored.Value
}

func appendRecord(buffer, sortKey []byte, stored layout.Row, isMetadata bool) []byte {
	var header [recordHeaderBytes]byte
	value := selectStoredValue(stored, isMetadata)
	if len(value) < len(stored.Value) {
		header[flagsOffset] = flagOmittedValue
	}
	if stored.IsHashExpiry {
		header[flagsOffset] |= flagHashExpiry
	}
	binary.LittleEndian.PutUint64(header[versionOffset:], stored.Version)
	binary.LittleEndian.PutUint64(header[expiryOffset:], stored.ExpiresAtMs)
	binary.LittleEndian.PutUint32(header[keyLengthOffset:], uint32(len(sortKey)))
	binary.LittleEndian.PutUint32(header[valueLengthOffset:], uint32(len(stored.Value)))
	return append(append(append(buffer, header[:]...), sortKey...), value...)
}

func (r record) getSortKey() []byte {
	end := recordHeaderBytes + binary.LittleEndian.Uint32(r[keyLengthOffset:])
	return r[recordHeaderBytes:end:end]
}

func (r record) getValueBytes() int {
	return int(binary.LittleEndian.Uint32(r[valueLengthOffset:]))
}

func (r record) getSizeBytes() int {
	sizeBytes := recordHeaderBytes + int(binary.LittleEndian.Uint32(r[keyLengthOffset:]))
	if r[flagsOffset]&flagOmittedValue == 0 {
		sizeBytes += r.getValueBytes()
	}
	return sizeBytes
}

func (r record) isAbsent() bool {
	return binary.LittleEndian.Uint64(r[versionOffset:]) == 0
}

// decodeRow reports whether decoded has its value.
func (r record) decodeRow(decoded *layout.Row) (isKnown bool) {
	start := recordHeaderBytes + int(binary.LittleEndian.Uint32(r[keyLengthOffset:]))
	end := r.getSizeBytes()
	decoded.Version, decoded.ExpiresAtMs = binary.LittleEndian.Uint64(r[versionOffset:]), binary.LittleEndian.Uint64(r[expiryOffset:])
	decoded.IsHashExpiry, decoded.Value = r[flagsOffset]&flagHashExpiry != 0, r[start:end:end]
	return r[flagsOffset]&flagOmittedValue == 0
}

// A RowList collects the rows of one partition for a Range.
type RowList struct {
	records []byte
	offsets []uint32
	// isMetadata omits the values above maxMetadataValueBytes.
	isMetadata bool
}

// Reset removes all rows and keeps the memory.
func (l *RowList) Reset() *RowList {
	*l = RowList{records: l.records[:0], offsets: l.offsets[:0]}
	return l
}

// ResetForMetadata is Reset for a list that keeps only short values, as do the rows that are built from it.
func (l *RowList) ResetForMetadata() *RowList {
	l.Reset().isMetadata = true
	return l
}

// AppendRow copies a row that is not absent.
func (l *RowList) AppendRow(sortKey []byte, stored layout.Row) {
	l.offsets = append(l.offsets, uint32(len(l.records)))
	l.records = appendRecord(l.records, sortKey, stored, l.isMetadata)
}

// Len returns the number of rows.
func (l *RowList) Len() int {
	return len(l.offsets)
}

// GetSizeBytes returns the size of the sort keys and values.
func (l *RowList) GetSizeBytes() int {
	return len(l.records) - len(l.offsets)*recordHeaderBytes
}

// GetLastSortKey requires a row.
func (l *RowList) GetLastSortKey() []byte {
	return record(l.records[l.offsets[len(l.offsets)-1]:]).getSortKey()
}

// Reverse sorts rows that were appended in descending order.
func (l *RowList) Reverse() {
	slices.Reverse(l.offsets)
}

// BuildIndex returns a copy of the rows, which must be in ascending order.
func (l *RowList) BuildIndex() IndexedRows {
	return indexRecords(slices.Clone(l.records), l.offsets, l.isMetadata)
}
