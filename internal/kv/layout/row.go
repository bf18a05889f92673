package layout

import (
	"encoding/binary"
	"fmt"
)

// The other bits of a row's flags byte are reserved.
const (
	// rowFlagExpires marks a row with an expiry time.
	rowFlagExpires byte = 1 << iota
	// rowFlagHashExpiry is Row.IsHashExpiry. It requires wire.EntryVersion2, and without rowFlagExpires wire.RuleHashHeader.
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

// InheritsExpiry reports whether a stored row has no expiry time but that in the header of its Redis hash.
func (r Row) InheritsExpiry() bool {
	return r.IsHashExpiry && r.ExpiresAtMs == 0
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
	var flags byte
	if r.IsHashExpiry {
		flags = rowFlagHashExpiry
	}
	if r.ExpiresAtMs == 0 {
		return binary.AppendUvarint(append(buffer, flags), r.Version)
	}
	return binary.AppendUvarint(binary.AppendUvarint(append(buffer, flags|rowFlagExpires), r.Version), r.ExpiresAtMs)
}

// DecodeRow returns a row whose value aliases encoded.
func DecodeRow(encoded []byte) (Row, error) {
	if len(encoded) == 0 || encoded[0]&^(rowFlagExpires|rowFlagHashExpiry) != 0 {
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
