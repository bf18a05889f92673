package kv

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/kv/cache"
	"github.com/kiwave/kvgate/internal/wire"
)

// openKeyListing returns a listing from the first hash, on an iterator that closes with the test.
func (f *fixture) openKeyListing(t *testing.T) *keyListing {
	requireNoError(t, f.shard.buffer.Drain())
	v, call := &view{db: f.store.db}, &f.newCalls(wire.NewKeyListing(encodeListingHash(0), 0))[0]
	_, err := v.openIterator()
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, v.closeIterator(nil)) })
	step := readStep{call: call, state: f.shard.State(), cacheEpoch: cache.NoFill}
	v.startRead(&step, sourceIterator)
	return newKeyListing(v, testNamespaceID, step)
}

func (f *fixture) applyInForeignNamespace(operations ...*wire.Operation) {
	command := f.newCommand(operations...)
	command.Requests[0].NamespaceId++
	_, err := f.commitCommand(command)
	requireNoError(f.t, err)
}

// generateRowWrites returns a put or a delete for each of the first rowCount sort keys of one partition.
func generateRowWrites(operationType wire.OperationType, rowCount int) []*wire.Operation {
	return generateOperations(rowCount, func(index int) *wire.Operation { return newOperation(operationType, "p", formatSortKey(index)) })
}

// More steps than the scale of the noise would show the partition in few pages. Fewer would not bound the bytes that a page loads.
func TestLargeForeignPartitionSpendsTheScaleOfTheNoise(t *testing.T) {
	const tombstoneCount = 32 * listingSegmentKeys
	largeValue := strings.Repeat("v", 1<<20)
	for name, commands := range map[string][][]*wire.Operation{
		"one large row":             {{newPut("p", "a", largeValue)}},
		"large rows":                {{newPut("p", "a", largeValue), newPut("p", "b", largeValue), newPut("p", "c", largeValue)}},
		"a small row, then a large": {{newPut("p", "a", "v"), newPut("p", "b", largeValue)}},
		"tombstones":                {generateRowWrites(wire.OpPut, tombstoneCount), generateRowWrites(wire.OpDelete, tombstoneCount)},
	} {
		t.Run(name, func(t *testing.T) {
			f := newUnflushedFixture(t)
			for _, operations := range commands {
				f.applyInForeignNamespace(operations...)
			}
			listing := f.openKeyListing(t)
			requireNoError(t, listing.fillPage(listing.step.call.Hash, nil))
			if stepCount := listing.skipped.stepCount + listing.skipped.cellStepCount; stepCount != listingNoiseSteps {
				t.Errorf("step_count=%d, expected %d", stepCount, listingNoiseSteps)
			}
		})
	}
}

// Only a geometric distribution is memoryless. With any other, a pause shows the distance to the previous live row, which can be foreign.
func TestDistanceToPauseAmongTombstonesIsGeometric(t *testing.T) {
	// The tolerance is above 6 standard deviations.
	const tombstoneCount, sampleCount, tolerance = 4 * listingSegmentKeys, 1000, 0.1
	f := newUnflushedFixture(t)
	f.apply(generateRowWrites(wire.OpPut, 1+tombstoneCount)...)
	f.apply(generateRowWrites(wire.OpDelete, 1+tombstoneCount)[1:]...)
	segments, target := f.openKeyListing(t).cursor, testNamespace.locatePartition([]byte("p"))
	encodeRowKey := func(index int) []byte { return target.appendRowKey(nil, []byte(formatSortKey(index))) }
	for name, startCount := range map[string]func(){
		"a seek":     func() { segments.startSegment(encodeRowKey(1), nil, false) },
		"a live row": segments.restartKeyCount,
	} {
		for _, distance := range []int{listingSegmentKeys / 4, listingSegmentKeys, 2 * listingSegmentKeys} {
			pauseCount := 0
			for range sampleCount {
				segments.startSegment(encodeRowKey(0), nil, false)
				_, err := segments.readNext()
				requireNoError(t, err)
				startCount()
				position, err := segments.readNext()
				if requireNoError(t, err); position.state == cursorPaused && slices.Compare(position.key, encodeRowKey(distance)) <= 0 {
					pauseCount++
				}
			}
			if share, expected := float64(pauseCount)/sampleCount, 1-math.Exp(-float64(distance)/listingSegmentKeys); math.Abs(share-expected) > tolerance {
				t.Errorf("after %s, share=%.2f of the segments paused within %d tombstones, expected %.2f", name, share, distance, expected)
			}
		}
	}
}

// This test shows a known issue of the README, and fails once that issue is gone. The caller's second namespace spends
// the mean budget below the foreign row, and the rest of it far above.
func TestExpectedFailureLargeForeignRowShiftsPageEnds(t *testing.T) {
	// The difference of the two shares has a mean of 0.037, which is 6.6 standard deviations above minShareDifference.
	const pageCount, meanBudgetRows, minShareDifference = 120_000, (minSkipSteps + maxSkipSteps) / 2 / maxRowSkipSteps, 0.025
	before, after := slices.Repeat([]uint64{1 << 45}, meanBudgetRows), slices.Repeat([]uint64{1 << 63}, meanBudgetRows)
	measureEarlyEndShare := func(foreignHashes ...uint64) (share float64) {
		for position, count := range countPageEnds(slices.Concat(before, foreignHashes, after), pageCount) {
			if position < 1<<62 {
				share += float64(count) / pageCount
			}
		}
		return share
	}
	if with, without := measureEarlyEndShare(1<<54), measureEarlyEndShare(); with-without < minShareDifference {
		t.Errorf("share=%.3f of the pages ended early with the row, and %.3f without it, expected a difference of about 0.037", with, without)
	}
}
