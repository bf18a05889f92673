package compare

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// The names of types, as in the reply of Redis's TYPE. A row is a StringType.
const (
	StringType = "string"
	HashType   = "hash"
	ListType   = "list"
)

// A Value is what a store has for one key. The zero value is an absent key.
type Value struct {
	Type string
	// Content is a string's value, a hash's fields and values in turn and in the fields' byte order, or a list's elements.
	Content [][]byte
	// ExpiresAtMs is 0 for no expiry.
	ExpiresAtMs int64
	// FieldExpiries has the expiry time, or 0, of the fields of a hash that do not have ExpiresAtMs.
	FieldExpiries map[string]int64
}

func (v Value) getFieldExpiryMs(field []byte) int64 {
	if timeMs, isListed := v.FieldExpiries[string(field)]; isListed {
		return timeMs
	}
	return v.ExpiresAtMs
}

// hasSameExpiry takes values with the same content. It compares hashes by their fields, because kvgate reports a time
// that all fields share as the hash's.
func (o Options) hasSameExpiry(expected, actual Value) bool {
	isClose := func(a, b int64) bool {
		return (a == 0) == (b == 0) && max(a-b, b-a) <= o.ExpiryTolerance.Milliseconds()
	}
	if expected.Type != HashType {
		return isClose(expected.ExpiresAtMs, actual.ExpiresAtMs)
	}
	for pair := range slices.Chunk(expected.Content, 2) {
		if !isClose(expected.getFieldExpiryMs(pair[0]), actual.getFieldExpiryMs(pair[0])) {
			return false
		}
	}
	return true
}

// Classify says how actual, the cluster's value, differs from expected. A key that is about to expire may be absent from either.
func (o Options) Classify(expected, actual Value, nowMs int64) Kind {
	toleranceMs := o.ExpiryTolerance.Milliseconds()
	isGone := func(v Value) bool { return v.Type == "" || v.ExpiresAtMs != 0 && v.ExpiresAtMs <= nowMs+toleranceMs }
	switch {
	case isGone(expected) && isGone(actual):
		return Equal
	case actual.Type == "":
		return Missing
	case expected.Type == "" || expected.ExpiresAtMs != 0 && expected.ExpiresAtMs <= nowMs:
		return Extra
	case expected.Type != actual.Type || !slices.EqualFunc(expected.Content, actual.Content, bytes.Equal):
		return OtherValue
	case !o.hasSameExpiry(expected, actual):
		return OtherExpiry
	}
	return Equal
}

// ComputeDigest returns the digest for Suspect.RecordCheck. It covers only whether expected expires, because a source
// that reports a TTL gives a slightly different time in each read.
func ComputeDigest(expected, actual Value) uint64 {
	expected.ExpiresAtMs = min(expected.ExpiresAtMs, 1)
	digest := xxhash.New()
	var buffer []byte
	for _, value := range []Value{expected, actual} {
		buffer = binary.AppendVarint(append(buffer[:0], value.Type...), value.ExpiresAtMs)
		buffer = binary.AppendUvarint(buffer, uint64(len(value.Content)))
		for _, part := range value.Content {
			buffer = binary.AppendUvarint(buffer, xxhash.Sum64(part))
		}
		_, _ = digest.Write(buffer) // It never fails.
	}
	return digest.Sum64()
}
