package layout

import (
	"encoding/binary"
	"fmt"
)

// The other bits of a row's flags byte are reserved.
const (
	// rowFlagExpires marks a row with an expiry time.
	rowFlagExpires byte = 1 << iota
	// rowFlagHashExpiry is row.isHashExpiry. It requires rowFlagExpires and wire.EntryVersion2.
	rowFlagHashExpiry
)

// MaxRowHeaderBytes bounds the result of Row.AppendHeader.
const MaxRowHeaderBytes = 1 + 2*binary.MaxVarintLen64

// A Row is the state of one key. The zero value is an absent key.
type Row struct {
	Version uint64
	// ExpiresAtMs is the replicated time from which the row is absent, or 0 for no expiry.
	ExpiresAtMs uint64
	// IsHashExpiry is rediscmd.Row.IsHashExpiry.
	IsHashExpiry bool
	Value        []byte
}

// IsExpired reports whether the row has an expiry time of at most timeMs.
func (r Row) IsExpired(timeMs uint64) bool {
	return r.ExpiresAtMs != 0 && r.ExpiresAtMs <= timeMs
}

// IsLive reports whether the row is present at timeMs.
func (r Row) IsLive(timeMs uint64) bool {
	return r.Version != 0 && !r.IsExpired(timeMs)
}

// AppendHeader appends the part of the encoding that precedes the value. An absent row has none.
func (r Row) AppendHeader(buffer []byte) []byte {
	if r.Version == 0 {
		return buffer
	}
	if r.ExpiresAtMs == 0 {
		return binary.AppendUvarint(append(buffer, 0), r.Version)
	}
	flags := rowFlagExpires
	if r.IsHashExpiry {
		flags |= rowFlagHashExpiry
	}
	return binary.AppendUvarint(binary.AppendUvarint(append(buffer, flags), r.Version), r.ExpiresAtMs)
}

// DecodeRow returns a row whose value aliases encoded.
func DecodeRow(encoded []byte) (Row, error) {
	if len(encoded) == 0 || encoded[0]&^rowFlagExpires != 0 && encoded[0] != rowFlagExpires|rowFlagHashExpiry {
		return Row{}, fmt.Errorf("row has invalid flags=%x", encoded[:min(len(encoded), 1)])
	}
	decoded := Row{IsHashExpiry: encoded[0]&rowFlagHashExpiry != 0}
	var ok bool
	decoded.Version, decoded.Value, ok = CutUvarint(encoded[1:])
	if ok && encoded[0]&rowFlagExpires != 0 {
		decoded.ExpiresAtMs, decoded.Value, ok = CutUvarint(decoded.Value)
	}
	if !ok || decoded.Version == 0 {
		return Row{}, fmt.Errorf("row of %d bytes has an invalid version or expiry time", len(encoded))
	}
	return decoded, nil
}
