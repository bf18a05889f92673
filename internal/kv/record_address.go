package kv

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"

	"github.com/kiwave/kvgate/internal/wire"
)

// From wire.RuleKeyedRecords on, a record has neither its request ID nor its partition key. Its name is a digest of the ID,
// keyed by the bucket, and a digest of the partition key, keyed by the ID. Neither depends on the namespace or the
// cluster, so a backup can carry them anywhere. docs/storage-format.md has the collision probabilities.
const (
	idDigestBytes        = 10
	partitionDigestBytes = 8
	recordNameBytes      = idDigestBytes + partitionDigestBytes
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
	name, mask := id.computeRecordName(target)
	key := id.getKeyedSegment().appendNamespace(buffer[:0], getBucketPosition(target.hash, state.Shard.HashRange), target.namespaceID)
	return recordAddress{id: id, target: target, key: append(key, name[:]...), isKeyed: true, mask: mask}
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

// computeIDDigest returns the same value for every spelling of the ID and every hash of a bucket.
func (id requestID) computeIDDigest(hash uint64) [sha256.Size]byte {
	var buffer [digestInputBytes]byte
	spelling := id.raw
	if id.ignoresCase {
		spelling = canonicalizeTimedID(spelling)
	}
	return sha256.Sum256(append(binary.BigEndian.AppendUint16(buffer[:0], uint16(hash/wire.BucketSize)), spelling...))
}

// computeRecordName takes the key of the second digest, and the mask, from bytes that no record stores.
func (id requestID) computeRecordName(target partition) (name [recordNameBytes]byte, mask [strongDigestBytes]byte) {
	var buffer [digestInputBytes]byte
	idDigest := id.computeIDDigest(target.hash)
	partitionDigest := sha256.Sum256(append(append(buffer[:0], idDigest[sha256.Size/2:]...), target.key...))
	copy(name[:idDigestBytes], idDigest[:])
	copy(name[idDigestBytes:], partitionDigest[:])
	copy(mask[:], partitionDigest[sha256.Size/2:])
	return name, mask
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
