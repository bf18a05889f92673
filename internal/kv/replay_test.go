package kv

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/kiwave/kvgate/internal/wire"
)

// computeLogDigest applies a random log, and returns a hash of the results of its writes and of the final content.
func computeLogDigest(t *testing.T, entryVersion uint32, seed uint64) uint64 {
	f, digest := newFixture(t), xxhash.New()
	generator := &logGenerator{Rand: rand.New(rand.NewPCG(seed, 1)), entryVersion: entryVersion, timeMs: startTimeMs, heavyPeriod: 200}
	for range 400 {
		command := generator.drawCommand(f)
		results, err := f.commitCommand(command)
		requireNoError(t, err)
		for requestIndex, request := range command.Requests {
			for index, result := range results[requestIndex] {
				if operation := request.Operations[index]; operation.IsWrite() && operation.Type != wire.OpResolve {
					addIntegers(digest, uint64(result.Code), result.Version, result.ExpiresAtMs)
					addBytes(digest, result.Value)
				}
			}
		}
	}
	addIntegers(digest, f.computeChecksum())
	return digest.Sum64()
}

// The digests are from release v0.3.0, run with this file and log_generator_test.go. After a change to the generator,
// compute them there again. Any other difference means that an old entry has changed its meaning.
func TestEarlierEntryVersionsKeepTheirResults(t *testing.T) {
	skipIfShort(t)
	for entryVersion, expected := range map[uint32][]uint64{
		wire.EntryVersion1: {0xcbc3f23868b33955},
		wire.EntryVersion2: {0xa8f097b4d412b4c8},
		wire.EntryVersion3: {0xf9d8679cc481c08b, 0xd570076c4183752, 0xeca0f87dc23e8510, 0xf4a8e3f917013373},
	} {
		var actual []uint64
		for seed := range expected {
			actual = append(actual, computeLogDigest(t, entryVersion, uint64(seed)))
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("entry_version=%d: digests=%#x, expected %#x", entryVersion, actual, expected)
		}
	}
}
