package kv

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/kiwave/kvgate/internal/wire"
)

// From wire.RuleKeyedRecords on, a record has neither its request ID nor its partition key. Its name is a digest of the ID,
// which a lookup by ID alone searches for, and a digest of the partition key, keyed by the ID. Neither depends on the
// namespace or the cluster, so a backup can carry them anywhere. doc.go has the collision probabilities.
const (
	recordNameBytes     = 18
	opaqueIDDigestBytes = 10
	// shortDigestBytes is the length of the operation's digest in a permanent record.
	shortDigestBytes = 8
	// digestInputBytes is the size of a stack buffer. A longer input allocates.
	digestInputBytes = 256
)

// A recordAddress locates the record of one request ID in one partition.
type recordAddress struct {
	id     requestID
	target partition
	// key is that of a new record under the shard's rules.
	key     []byte
	isKeyed bool
	// mask encrypts the operation's digest, which could otherwise confirm a guessed sort key and value. It is zero unless isKeyed.
	mask [strongDigestBytes]byte
}

// newRecordAddress returns an address whose key reuses buffer.
func newRecordAddress(buffer []byte, id requestID, target partition, state *wire.ShardState) recordAddress {
	if !wire.RuleKeyedRecords.IsActive(state.EntryVersion) {
		return recordAddress{id: id, target: target, key: id.appendLegacyKey(buffer[:0], target, state.Shard.HashRange)}
	}
	key := id.getKeyedSegment().appendNamespace(buffer[:0], getBucketPosition(target.hash, state.Shard.HashRange), target.namespaceID)
	key, mask := id.appendRecordName(key, target)
	return recordAddress{id: id, target: target, key: key, isKeyed: true, mask: mask}
}

func (id requestID) getKeyedSegment() segment {
	switch id.Kind {
	case wire.RequestIDNative:
		return segment{table: tableKeyedNativeRecords, hour: getHour(id.TimeMs)}
	case wire.RequestIDTimed:
		return segment{table: tableKeyedTimedRecords, hour: getHour(id.TimeMs)}
	default:
		return segment{table: tableKeyedOpaqueRecords}
	}
}

// getCanonicalSpelling returns the same bytes for every spelling of the ID.
func (id requestID) getCanonicalSpelling() []byte {
	if id.ignoresCase {
		return canonicalizeTimedID(id.raw)
	}
	return id.raw
}

// appendIDDigest appends the start of the name of the ID's records in the bucket of hash. An ID that embeds a time is random and
// has no personal data, so the write path saves a SHA-256 for it. The rest of the name covers the ID again.
func (id requestID) appendIDDigest(buffer []byte, hash uint64) []byte {
	if id.Kind != wire.RequestIDOpaque {
		return binary.BigEndian.AppendUint64(buffer, xxhash.Sum64(id.getCanonicalSpelling()))
	}
	var input [digestInputBytes]byte
	digest := sha256.Sum256(append(binary.BigEndian.AppendUint16(input[:0], uint16(hash/wire.BucketSize)), id.raw...))
	return append(buffer, digest[:opaqueIDDigestBytes]...)
}

// appendRecordName also returns a mask, which is a part of the partition's digest that no record stores.
func (id requestID) appendRecordName(buffer []byte, target partition) (_ []byte, mask [strongDigestBytes]byte) {
	var input [digestInputBytes]byte
	digest := sha256.Sum256(append(appendSized(input[:0], id.getCanonicalSpelling()), target.key...))
	end := len(buffer) + recordNameBytes
	buffer = id.appendIDDigest(buffer, target.hash)
	return append(buffer, digest[:end-len(buffer)]...), [strongDigestBytes]byte(digest[sha256.Size-strongDigestBytes:])
}

// maskDigest returns digest as the record at the address has it.
func (a *recordAddress) maskDigest(digest requestDigest) requestDigest {
	if !a.isKeyed {
		return digest
	}
	masked := requestDigest{weak: digest.weak ^ binary.BigEndian.Uint64(a.mask[:])}
	strong := digest.getStrong()
	if strong != nil && a.id.Kind == wire.RequestIDOpaque {
		strong = strong[:shortDigestBytes]
	}
	subtle.XORBytes(masked.strong[:], strong, a.mask[:])
	return masked
}
