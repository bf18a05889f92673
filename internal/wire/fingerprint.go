package wire

import "math/bits"

// MixFingerprint extends a RedisFingerprint with value.
func MixFingerprint(fingerprint, value uint64) uint64 {
	const multiplier = 0x9e3779b97f4a7c15 // Odd, so that each step is a bijection.
	return bits.RotateLeft64((fingerprint+value+1)*multiplier, 31) * multiplier
}

// MixRowFingerprint extends a fingerprint with the next row that its program has seen.
func MixRowFingerprint(fingerprint, version uint64, isLive bool) uint64 {
	mark := version << 1
	if isLive {
		mark |= 1
	}
	return MixFingerprint(fingerprint, mark)
}

// FinishCachedFingerprint takes the fingerprint of the rows of a granted partition, all of which are live. A namespace ID has each
// version of a row once, so the result needs nothing of a leader's process, and every gateway and leader computes the same one.
func FinishCachedFingerprint(rowFingerprint uint64, namespaceID uint32) uint64 {
	return MixFingerprint(rowFingerprint, uint64(namespaceID))
}
