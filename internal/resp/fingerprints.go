package resp

import (
	"hash/maphash"
	"sync/atomic"
)

// fingerprintSlotCount makes the table 2 MiB.
const fingerprintSlotCount = 1 << 18

// fingerprintTable remembers the latest fingerprint that any connection has received for a read program. That
// answer precedes every round that starts later, so it can replace the first of the two runs that order a read.
// Programs that share a slot replace each other. A hash omits the namespace, because a server has only one.
// It is safe for concurrent use.
type fingerprintTable struct {
	// seed is secret, so that a client cannot choose programs with equal hashes.
	seed maphash.Seed
	// A slot holds the XOR of a program's hash and its fingerprint.
	slots []atomic.Uint64
}

func newFingerprintTable() fingerprintTable {
	return fingerprintTable{maphash.MakeSeed(), make([]atomic.Uint64, fingerprintSlotCount)}
}

// extendHash returns the hash of a program that continues with commands. The empty program's is 0.
func (t *fingerprintTable) extendHash(programHash uint64, commands []byte) uint64 {
	return maphash.Comparable(t.seed, [2]uint64{programHash, maphash.Bytes(t.seed, commands)})
}

// loadFingerprint returns a random value for a program that is not in the table.
func (t *fingerprintTable) loadFingerprint(programHash uint64) uint64 {
	return t.slots[programHash%fingerprintSlotCount].Load() ^ programHash
}

func (t *fingerprintTable) storeFingerprint(programHash, fingerprint uint64) {
	t.slots[programHash%fingerprintSlotCount].Store(programHash ^ fingerprint)
}
