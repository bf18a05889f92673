package resp

import (
	"hash/maphash"
	"math/rand/v2"
	"sync/atomic"
)

// The table takes 2 MiB.
const (
	fingerprintBucketCount = 1 << 16
	fingerprintsPerBucket  = 4
)

// fingerprintTable remembers fingerprints that connections have received for read programs. Such an answer precedes
// every round that starts later, so it can replace the first of the two runs that order a read. A program's hash
// omits the namespace, because a server has only one. It is safe for concurrent use.
type fingerprintTable struct {
	// seed is secret, so that a client cannot choose programs with equal hashes.
	seed maphash.Seed
	// An entry is the XOR of a program's hash and its fingerprint.
	buckets [][fingerprintsPerBucket]atomic.Uint64
}

// knownFingerprints has the fingerprints of one program in the table. Its other elements are random.
type knownFingerprints [fingerprintsPerBucket]uint64

func newFingerprintTable() fingerprintTable {
	return fingerprintTable{maphash.MakeSeed(), make([][fingerprintsPerBucket]atomic.Uint64, fingerprintBucketCount)}
}

// extendHash returns the hash of a program that continues with commands. The empty program's is 0.
func (t *fingerprintTable) extendHash(programHash uint64, commands []byte) uint64 {
	return maphash.Comparable(t.seed, [2]uint64{programHash, maphash.Bytes(t.seed, commands)})
}

func (t *fingerprintTable) loadFingerprints(programHash uint64) (known knownFingerprints) {
	for index := range known {
		known[index] = t.buckets[programHash%fingerprintBucketCount][index].Load() ^ programHash
	}
	return known
}

// addFingerprint replaces a random entry of the program's bucket.
func (t *fingerprintTable) addFingerprint(programHash, fingerprint uint64) {
	t.buckets[programHash%fingerprintBucketCount][rand.N(fingerprintsPerBucket)].Store(programHash ^ fingerprint)
}
