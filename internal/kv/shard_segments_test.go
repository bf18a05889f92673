package kv

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/wire"
)

// A page ends inside a partition after maxRangePauses, so the caller can measure how often the cursor pauses among its own tombstones.
func TestPausesAmongOwnTombstonesDoNotShowPrecedingForeignRow(t *testing.T) {
	// The tolerance is above 6 standard deviations of the difference.
	const tombstoneCount, pageCount, tolerance = 3 * listingSegmentKeys, 3000, 0.08
	var lowerKeys []string
	for index := 0; len(lowerKeys) < 2; index++ {
		if key := fmt.Sprint("key", index); wire.HashKey([]byte(key)) < wire.HashKey([]byte("p")) {
			lowerKeys = append(lowerKeys, key)
		}
	}
	if wire.HashKey([]byte(lowerKeys[0])) > wire.HashKey([]byte(lowerKeys[1])) {
		slices.Reverse(lowerKeys)
	}
	for _, hasEarlierOwnKey := range []bool{false, true} {
		f := newUnflushedFixture(t)
		f.apply(generateRowWrites(wire.OpPut, tombstoneCount+1)...)
		f.apply(generateRowWrites(wire.OpDelete, tombstoneCount)...)
		if hasEarlierOwnKey {
			f.apply(newPut(lowerKeys[0], "", "v"))
		}
		measureInnerEndShare := func() (share float64) {
			for range pageCount {
				if len(f.read(wire.NewKeyListing(encodeListingHash(0), 0)).Detail.ResumeAfter) > wire.ListingHashBytes {
					share += 1.0 / pageCount
				}
			}
			return share
		}
		withoutRow := measureInnerEndShare()
		f.applyInForeignNamespace(newPut(lowerKeys[1], "", "v"))
		if withRow := measureInnerEndShare(); math.Abs(withRow-withoutRow) > tolerance || withRow == 0 {
			t.Errorf("has_earlier_own_key=%t: share=%.2f of the pages ended inside the partition, and %.2f without the foreign row", hasEarlierOwnKey, withRow, withoutRow)
		}
	}
}

func TestKeyListingSeeksAtMostOncePerKey(t *testing.T) {
	const keyCount = 90
	for format, maxSeekCount := range map[string]int{"set key%d v": 1, "hset key%d a 1 b 2": 1 + keyCount, "rpush key%d a b": 1 + keyCount} {
		f := newListFixture(t)
		for index := range keyCount {
			f.apply(newProgram(0, fmt.Sprintf(format, index)))
		}
		listing := f.openKeyListing(t)
		requireNoError(t, listing.fillPage(listing.step.call.Hash, nil))
		if seekCount := listing.cursor.iterator.Stats().ForwardSeekCount[pebble.InterfaceCall]; len(listing.page.Items) != keyCount || seekCount > maxSeekCount {
			t.Errorf("format=%q: key_count=%d and seek_count=%d, expected %d and at most %d", format, len(listing.page.Items), seekCount, keyCount, maxSeekCount)
		}
	}
}
