//go:build race

package engine

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// EstimateDiskUsage lists all tables, which is too slow for a large store. The EstimateDiskUsage of Pebble v2.1.7 races with
// Pebble's own compaction picker on a cache of sums, which can at worst lower an estimate (journal/bugs/pebble-annotation-race.md).
func (e *Engine) EstimateDiskUsage(start, end []byte) (sizeBytes uint64, err error) {
	levels, err := e.db.SSTables(pebble.WithKeyRangeFilter(start, end), pebble.WithApproximateSpanBytes())
	for _, table := range slices.Concat(levels...) {
		sizeBytes += table.ApproximateSpanBytes
	}
	return sizeBytes, err
}
