package layout

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// Pebble computes its checksums when it writes a table, and so takes whatever a memtable, a cached block or a compaction has
// damaged for correct. A row's own checksum is computed once, when the row is applied.
const (
	// checksumMarker precedes the checksum. It differs from every valid flags byte in at least four bits.
	checksumMarker      byte = 0xf0
	checksumPrefixBytes      = 1 + crc32.Size
	// MaxStoredHeaderBytes bounds the result of Row.AppendStoredHeader.
	MaxStoredHeaderBytes = checksumPrefixBytes + MaxRowHeaderBytes
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// AppendStoredHeader is AppendHeader, after a checksum of key and the row if hasChecksum is set.
func (r Row) AppendStoredHeader(buffer, key []byte, hasChecksum bool) []byte {
	if !hasChecksum || r.Version == 0 {
		return r.AppendHeader(buffer)
	}
	start := len(buffer)
	buffer = r.AppendHeader(append(buffer, checksumMarker, 0, 0, 0, 0))
	checksum := crc32.Update(ComputeChecksum(key, buffer[start+checksumPrefixBytes:]), castagnoliTable, r.Value)
	binary.BigEndian.PutUint32(buffer[start+1:], checksum)
	return buffer
}

// ComputeChecksum returns the CRC-32C of key followed by encoded.
func ComputeChecksum(key, encoded []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoliTable), castagnoliTable, encoded)
}

// HasChecksum reports whether a stored row has a checksum.
func HasChecksum(stored []byte) bool {
	return len(stored) > checksumPrefixBytes && stored[0] == checksumMarker
}

// TrimChecksum returns the part of a stored row that is equal on all replicas.
func TrimChecksum(stored []byte) []byte {
	if HasChecksum(stored) {
		return stored[checksumPrefixBytes:]
	}
	return stored
}

// DecodeStoredRow is DecodeRow for the stored row of key, and verifies its checksum if it has one.
func DecodeStoredRow(key, stored []byte) (Row, error) {
	encoded := TrimChecksum(stored)
	if len(encoded) < len(stored) {
		if actual, expected := ComputeChecksum(key, encoded), binary.BigEndian.Uint32(stored[1:]); actual != expected {
			return Row{}, fmt.Errorf("row has checksum=%#x, expected %#x", actual, expected)
		}
	}
	return DecodeRow(encoded)
}
