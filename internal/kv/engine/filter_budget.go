package engine

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

const (
	levelCount = len(pebble.Options{}.Levels)
	// maxFilterBits per key give 1% of false positives.
	maxFilterBits = 10
)

// A filterBudget keeps the Bloom filters that reads use within a quarter of the block cache. A table's filter is one block of up to
// megabytes, so reading it costs far more than the data block that it may save (journal/cold-reads.md).
//
// The upper levels come first, because each of their filters saves as many reads with fewer bytes. The last level's filters are
// always written whole, and are ignored while they do not fit.
type filterBudget struct {
	budgetBits uint64
	// bitsPerKey is that of the next tables of each level.
	bitsPerKey       [levelCount]atomic.Int32
	ignoresLastLevel atomic.Bool
}

func newFilterBudget(options Options) *filterBudget {
	budget := &filterBudget{budgetBits: 8 * uint64(max(options.getBlockCacheBytes()-2*options.getMemTableBytes(), 0)/4)}
	budget.divideBudget([levelCount]uint64{})
	return budget
}

// observeTables takes the tables of each level.
func (b *filterBudget) observeTables(levels [][]pebble.SSTableInfo) {
	var keyCounts [levelCount]uint64
	for level, tables := range levels {
		for _, table := range tables {
			keyCounts[level] += table.TableStats.NumEntries
		}
	}
	b.divideBudget(keyCounts)
}

func (b *filterBudget) divideBudget(keyCounts [levelCount]uint64) {
	remainingBits := b.budgetBits
	for level, keyCount := range keyCounts[:levelCount-1] {
		bits := uint64(maxFilterBits)
		if keyCount*bits > remainingBits {
			bits = max(remainingBits/keyCount, 1)
		}
		b.bitsPerKey[level].Store(int32(bits))
		remainingBits -= min(keyCount*bits, remainingBits)
	}
	b.bitsPerKey[levelCount-1].Store(maxFilterBits)
	b.ignoresLastLevel.Store(keyCounts[levelCount-1]*maxFilterBits > remainingBits)
}

// A budgetedFilterPolicy writes Pebble's own filters, which record their size.
type budgetedFilterPolicy struct {
	bloom.FilterPolicy
	bitsPerKey *atomic.Int32
}

// NewWriter implements pebble.FilterPolicy.
func (p budgetedFilterPolicy) NewWriter(filterType pebble.FilterType) pebble.FilterWriter {
	return bloom.FilterPolicy(p.bitsPerKey.Load()).NewWriter(filterType)
}

// UsesLastLevelFilters returns the value for pebble.IterOptions.UseL6Filters.
func (e *Engine) UsesLastLevelFilters() bool {
	return !e.pressure.level0.filters.ignoresLastLevel.Load()
}
