package wire

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/google/uuid"
	"github.com/oklog/ulid/v2"
)

// RequestIDKind says what a request ID reveals about itself.
type RequestIDKind uint8

// The kinds of request ID.
const (
	// RequestIDOpaque reveals nothing. Its record is kept for good.
	RequestIDOpaque RequestIDKind = iota
	// RequestIDTimed is a UUIDv7 or a ULID, which embeds its creation time. The case of its letters is not significant.
	RequestIDTimed
	// RequestIDNative comes from NewRequestID and embeds its creation time and the HashKey of its partition key.
	RequestIDNative
)

// A native ID is the prefix and 24 bytes in base64url: 6 of time, 8 of hash and 10 random.
const (
	nativeIDPrefix      = "kv1_"
	nativeIDBinaryBytes = 24
	nativeIDBytes       = len(nativeIDPrefix) + nativeIDBinaryBytes/3*4
	uuidBytes           = 36
)

// RequestIDInfo is the content of a request ID.
type RequestIDInfo struct {
	Kind RequestIDKind
	// TimeMs is the creation time in Unix milliseconds, unless the ID is opaque.
	TimeMs uint64
	// Hash is the HashKey in a native ID. It is the partition's hash only in a namespace without a shard key.
	Hash uint64
}

// NewRequestID returns a native request ID for a write to the partition key whose HashKey is keyHash.
func NewRequestID(now time.Time, keyHash uint64) []byte {
	var raw [nativeIDBinaryBytes]byte
	binary.BigEndian.PutUint64(raw[0:], uint64(now.UnixMilli())<<16)
	binary.BigEndian.PutUint64(raw[6:], keyHash)
	// The global generator is ChaCha8 with a seed from the operating system.
	binary.BigEndian.PutUint64(raw[14:], rand.Uint64())
	binary.BigEndian.PutUint16(raw[22:], uint16(rand.Uint32()))
	requestID := append(make([]byte, 0, nativeIDBytes), nativeIDPrefix...)
	return base64.RawURLEncoding.AppendEncode(requestID, raw[:])
}

// ParseRequestID classifies requestID by its bytes alone. Anything that is not recognized is opaque, and so
// is an ID of only hexadecimal digits: a random one can look like a ULID, but a ULID of our time has other letters.
func ParseRequestID(requestID []byte) RequestIDInfo {
	if len(requestID) == ulid.EncodedSize && IsHexadecimal(requestID) {
		return RequestIDInfo{Kind: RequestIDOpaque}
	}
	return ParseVersion1RequestID(requestID)
}

// IsHexadecimal reports whether text has only hexadecimal digits, of either case.
func IsHexadecimal(text []byte) bool {
	return len(bytes.TrimLeft(text, "0123456789abcdefABCDEF")) == 0
}

// ParseVersion1RequestID is the classification of EntryVersion1, for which hexadecimal digits can form a ULID.
func ParseVersion1RequestID(requestID []byte) RequestIDInfo {
	switch {
	case len(requestID) == nativeIDBytes && bytes.HasPrefix(requestID, []byte(nativeIDPrefix)):
		var raw [nativeIDBinaryBytes]byte
		size, err := base64.RawURLEncoding.Decode(raw[:], requestID[len(nativeIDPrefix):])
		if err == nil && size == len(raw) {
			return RequestIDInfo{
				Kind:   RequestIDNative,
				TimeMs: binary.BigEndian.Uint64(raw[0:]) >> 16,
				Hash:   binary.BigEndian.Uint64(raw[6:]),
			}
		}
	case len(requestID) == uuidBytes:
		parsed, err := uuid.ParseBytes(requestID)
		if err == nil && parsed.Version() == 7 && parsed.Variant() == uuid.RFC4122 {
			return RequestIDInfo{Kind: RequestIDTimed, TimeMs: binary.BigEndian.Uint64(parsed[:]) >> 16}
		}
	case len(requestID) == ulid.EncodedSize:
		// A ULID has no version field, so many ordinary 26-character strings parse as one. Only a
		// time from 2010 to 2109 is taken as evidence.
		parsed, err := ulid.ParseStrict(string(requestID))
		if err == nil && parsed.Time() >= minULIDTimeMs && parsed.Time() < maxULIDTimeMs {
			return RequestIDInfo{Kind: RequestIDTimed, TimeMs: parsed.Time()}
		}
	}
	return RequestIDInfo{Kind: RequestIDOpaque}
}

const (
	minULIDTimeMs = 1_262_304_000_000
	maxULIDTimeMs = 1 << 42
)
