package kv

import (
	"crypto/sha256"

	"github.com/cespare/xxhash/v2"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

const strongDigestBytes = 16

// A requestDigest identifies the effect of a write. It is part of the on-disk format: a new option may contribute only
// when it is set and the entry version has it, after the present fields.
type requestDigest struct {
	// weak is an XXH64, for which collisions are easy to construct. It is all that earlier entry versions can compare.
	weak uint64
	// strong is a prefix of a SHA-256. It is zero before wire.EntryVersion4.
	strong [strongDigestBytes]byte
}

// newRequestDigest takes the result of getStrong.
func newRequestDigest(weak uint64, strong []byte) requestDigest {
	digest := requestDigest{weak: weak}
	copy(digest.strong[:], strong)
	return digest
}

// getStrong returns nil if the digest has only its weak part.
func (d *requestDigest) getStrong() []byte {
	if d.strong == [strongDigestBytes]byte{} {
		return nil
	}
	return d.strong[:]
}

// matches reports whether a record with this digest is that of the operation with retried.
func (d *requestDigest) matches(retried requestDigest) bool {
	if d.getStrong() == nil {
		return d.weak == retried.weak
	}
	return d.strong == retried.strong
}

// computeDigest leaves out the weak part unless hasWeak is set. A new keyed record does not need it.
func computeDigest(operation *wire.Operation, entryVersion uint32, hasWeak bool) (digest requestDigest) {
	var weak xxhash.Digest
	weak.Reset()
	strong, hasStrong := sha256.New(), wire.RuleStrongDigest.IsActive(entryVersion)
	var buffer [128]byte
	nested := operation.GetOptions().GetOperations()
	for index := range 1 + len(nested) {
		if index > 0 {
			operation = nested[index-1]
		}
		options, value := operation.GetOptions(), rediscmd.GetRequestContent(operation, entryVersion)
		hasMinimum := options.HasMinimum() && wire.RuleMinimum.IsActive(entryVersion)
		flags := encodeFlag(options.GetIfAbsent(), 1) | encodeFlag(options.GetIfPresent(), 2) |
			encodeFlag(options.GetPurge() && wire.RulePurge.IsActive(entryVersion), 4) | encodeFlag(hasMinimum, 8)
		header := appendIntegers(buffer[:0], uint64(operation.Type), flags,
			options.GetIfVersion(), options.GetTtlMs(), uint64(options.GetDelta()), uint64(len(operation.SortKey)), uint64(len(value)))
		for _, part := range [...][]byte{header, operation.SortKey, value} {
			if hasWeak {
				addBytes(&weak, part)
			}
			if hasStrong {
				strong.Write(part)
			}
		}
		if expiresAtMs := options.GetExpiresAtMs(); expiresAtMs != 0 {
			addIntegers(&weak, expiresAtMs)
		}
		if initialTTLMs := options.GetInitialTtlMs(); initialTTLMs != 0 && wire.RuleInitialTTL.IsActive(entryVersion) {
			addIntegers(&weak, initialTTLMs)
		}
		if hasStrong {
			strong.Write(appendIntegers(buffer[:0], options.GetExpiresAtMs(), options.GetInitialTtlMs(), encodeFlag(options.GetIsHashExpiry(), 1)))
		}
		if hasMinimum {
			addIntegers(&weak, uint64(*options.Minimum))
			strong.Write(appendIntegers(buffer[:0], uint64(*options.Minimum)))
		}
	}
	if hasWeak {
		digest.weak = weak.Sum64()
	}
	if hasStrong {
		copy(digest.strong[:], strong.Sum(buffer[:0]))
	}
	return digest
}

func encodeFlag(isSet bool, bit uint64) uint64 {
	if isSet {
		return bit
	}
	return 0
}
