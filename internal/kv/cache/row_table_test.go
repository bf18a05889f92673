package cache

import (
	"bytes"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/cespare/xxhash/v2"
)

// The table may forget any key, but must return no value other than the latest. The ring wraps many
// times, and in the second case its position also reaches the limit of a slot.
func TestRowTableReturnsOnlyLatestValues(t *testing.T) {
	for _, firstPosition := range []uint64{0, positionMask - 8*minRowSegmentBytes} {
		table, random, expected := newRowTable(minRowSegmentBytes), rand.New(rand.NewPCG(1, 2)), map[string][]byte{}
		table.segments[0].endPosition = firstPosition
		hitCount, evictionCount, oversized := 0, 0, make([]byte, maxEntryBytes)
		for step := range 100_000 {
			key := []byte(strconv.Itoa(random.IntN(1 + random.IntN(4000))))
			hash := xxhash.Sum64(key)
			table.prefetchEntry(hash)
			value, found := table.appendValue(nil, key, hash)
			switch latest, isSet := expected[string(key)]; {
			case found && (!isSet || !bytes.Equal(value, latest)):
				t.Fatalf("step=%d: key=%s has value=%.20x, expected is_set=%v and value=%.20x", step, key, value, isSet, latest)
			case found:
				hitCount++
			case isSet:
				evictionCount++
			}
			if random.IntN(10) == 0 {
				table.setValue(key, hash, nil, oversized, true)
				delete(expected, string(key))
				continue
			}
			sizeBytes := random.IntN(200)
			if random.IntN(500) == 0 {
				sizeBytes = maxEntryBytes - entryHeaderBytes - len(key)
			}
			value, mayAdd := bytes.Repeat([]byte{byte(step)}, sizeBytes), random.IntN(2) == 0
			table.setValue(key, hash, value[:sizeBytes/2], value[sizeBytes/2:], mayAdd)
			expected[string(key)] = value
			if _, isStored := table.appendValue(nil, key, hash); isStored != (found || mayAdd) {
				t.Fatalf("step=%d: is_stored=%v after found=%v and may_add=%v", step, isStored, found, mayAdd)
			}
		}
		if ringBytes := len(table.pages) * ringPageBytes; hitCount < 10_000 || evictionCount < 10_000 || ringBytes > minRowSegmentBytes {
			t.Fatalf("hit_count=%d, eviction_count=%d, ring_bytes=%d; expected 10,000 of each within the capacity", hitCount, evictionCount, ringBytes)
		}
	}
}
