package kv

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// A keyed record has these flags, besides recordFlagFence, recordFlagDetached and recordFlagShared.
const (
	// keyedFlagLongDigest marks a whole requestDigest.strong. Without a flag the digest is its first shortDigestBytes.
	keyedFlagLongDigest byte = 1 << 3
	// keyedFlagWeakDigest marks a requestDigest.weak.
	keyedFlagWeakDigest byte = 1 << 4
	// keyedFlagOwner marks a record with a resultOwner.
	keyedFlagOwner byte = 1 << 5
	// keyedFlagExpiry marks a record with an expiryHour. The highest bit is reserved.
	keyedFlagExpiry byte = 1 << 6
)

const partitionTagBytes = 8

// A resultOwner relates a result that has user data to the purges of its partition. Its digests are not keyed, so only
// records that expire have one.
type resultOwner struct {
	isSet bool
	hash  uint64
	// tag tells apart the partitions that share a hash.
	tag [partitionTagBytes]byte
	// version is the shard's last version when the record was written.
	version uint64
}

func newResultOwner(target partition, version uint64) resultOwner {
	digest := sha256.Sum256(target.key)
	return resultOwner{isSet: true, hash: target.hash, tag: [partitionTagBytes]byte(digest[:]), version: version}
}

// appendKeyedDigest appends the one part of the digest that a keyed record keeps, and returns its flag.
func (d *requestDigest) appendKeyedDigest(buffer []byte) (_ []byte, flag byte) {
	switch {
	case d.getStrong() == nil:
		return binary.BigEndian.AppendUint64(buffer, d.weak), keyedFlagWeakDigest
	case binary.BigEndian.Uint64(d.strong[shortDigestBytes:]) == 0:
		return append(buffer, d.strong[:shortDigestBytes]...), 0
	}
	return append(buffer, d.strong[:]...), keyedFlagLongDigest
}

// decodeKeyedDigest is the inverse of appendKeyedDigest. encoded has at least shortDigestBytes.
func decodeKeyedDigest(encoded []byte, isWeak bool) requestDigest {
	if isWeak {
		return requestDigest{weak: binary.BigEndian.Uint64(encoded)}
	}
	return newRequestDigest(0, encoded)
}

// appendKeyedEncoding appends the value of the record at key.
func (r *record) appendKeyedEncoding(buffer, key []byte) (_ []byte, err error) {
	start := len(buffer)
	buffer = append(buffer, make([]byte, crc32.Size+1)...)
	var flags byte
	if r.expiryHour != 0 {
		flags |= keyedFlagExpiry
		buffer = binary.BigEndian.AppendUint32(buffer, r.expiryHour)
	}
	if r.owner.isSet {
		flags |= keyedFlagOwner
		buffer = append(binary.BigEndian.AppendUint64(buffer, r.owner.hash), r.owner.tag[:]...)
		buffer = binary.AppendUvarint(buffer, r.owner.version)
	}
	if r.isFence {
		flags |= recordFlagFence
	} else {
		var digestFlag byte
		buffer, digestFlag = r.digest.appendKeyedDigest(append(buffer, byte(r.operationType)))
		flags |= digestFlag
		if r.isShared {
			flags |= recordFlagShared
		} else if r.isDetached {
			flags |= recordFlagDetached
			buffer = binary.BigEndian.AppendUint32(buffer, r.resultHour)
		}
		resultOffset, resultBytes := len(buffer), r.result.SizeVT()
		buffer = slices.Grow(buffer, resultBytes)[:resultOffset+resultBytes]
		_, err = r.result.MarshalToSizedBufferVT(buffer[resultOffset:])
	}
	buffer[start+crc32.Size] = flags
	binary.BigEndian.PutUint32(buffer[start:], layout.ComputeChecksum(key, buffer[start+crc32.Size:]))
	return buffer, err
}

// decodeKeyedRecord verifies the checksum, and returns a record that does not alias encoded.
func decodeKeyedRecord(key, encoded []byte) (*record, error) {
	if err := verifyKeyedRecord(key, encoded); err != nil {
		return nil, err
	}
	flags, rest := encoded[crc32.Size], encoded[crc32.Size+1:]
	decoded := &record{isFence: flags&recordFlagFence != 0, isDetached: flags&recordFlagDetached != 0, isShared: flags&recordFlagShared != 0}
	isValid := flags < keyedFlagExpiry<<1
	if flags&keyedFlagExpiry != 0 {
		decoded.expiryHour = peekExpiryHour(encoded)
		isValid = isValid && decoded.expiryHour != 0
		rest = rest[min(hourBytes, len(rest)):]
	}
	if isValid && flags&keyedFlagOwner != 0 {
		decoded.owner, rest, isValid = cutResultOwner(rest)
	}
	if isValid && decoded.isFence {
		return decoded, nil
	}
	digestEnd := 1 + shortDigestBytes
	if flags&keyedFlagLongDigest != 0 {
		digestEnd = 1 + strongDigestBytes
	}
	resultOffset := digestEnd
	if decoded.isDetached {
		resultOffset += hourBytes
	}
	if !isValid || len(rest) < resultOffset {
		return nil, fmt.Errorf("request record with flags=%#x and %d bytes is malformed", flags, len(encoded))
	}
	decoded.operationType = wire.OperationType(rest[0])
	decoded.digest = decodeKeyedDigest(rest[1:digestEnd], flags&keyedFlagWeakDigest != 0)
	if decoded.isDetached {
		decoded.resultHour = binary.BigEndian.Uint32(rest[digestEnd:])
	}
	decoded.result = &wire.Result{}
	if err := decoded.result.UnmarshalVT(rest[resultOffset:]); err != nil {
		return nil, fmt.Errorf("decode the result of a request record: %w", err)
	}
	return decoded, nil
}

// peekExpiryHour returns the expiryHour of an encoded keyed record, without verifying it.
func peekExpiryHour(encoded []byte) uint32 {
	if len(encoded) < crc32.Size+1+hourBytes || encoded[crc32.Size]&keyedFlagExpiry == 0 {
		return 0
	}
	return binary.BigEndian.Uint32(encoded[crc32.Size+1:])
}

func cutResultOwner(encoded []byte) (owner resultOwner, rest []byte, ok bool) {
	if len(encoded) < layout.PositionBytes+partitionTagBytes {
		return resultOwner{}, nil, false
	}
	owner = resultOwner{isSet: true, hash: binary.BigEndian.Uint64(encoded), tag: [partitionTagBytes]byte(encoded[layout.PositionBytes:])}
	owner.version, rest, ok = layout.CutUvarint(encoded[layout.PositionBytes+partitionTagBytes:])
	return owner, rest, ok
}

// verifyKeyedRecord checks that encoded is what a replica has encoded for key, without an allocation.
func verifyKeyedRecord(key, encoded []byte) error {
	if len(encoded) <= crc32.Size {
		return fmt.Errorf("request record has only %d bytes", len(encoded))
	}
	if actual, expected := layout.ComputeChecksum(key, encoded[crc32.Size:]), binary.BigEndian.Uint32(encoded); actual != expected {
		return fmt.Errorf("request record has checksum=%#x, expected %#x", actual, expected)
	}
	return nil
}
