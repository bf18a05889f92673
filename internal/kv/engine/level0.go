package engine

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// maxExcessSublevels is how far Pebble's sublevels may exceed the overlap count. Each costs an uncached read 0.5 µs.
	maxExcessSublevels = 8
	// chainCompactionInterval keeps a compaction that fails, as on a full disk, from being repeated at once.
	chainCompactionInterval = time.Second
)

// A level0Gauge measures level 0 as Pebble does when it chooses a compaction: by the most tables that overlap at one
// key. Pebble's count of sublevels is no such measure. In a chain of tables that overlap only their neighbors, as after
// ascending keys, each takes a sublevel and Pebble compacts none (journal/bugs/false-compaction-backlog.md).
type level0Gauge struct {
	// tableCount and sizeBytes identify the content of level 0 that shape describes.
	tableCount, sizeBytes int64
	shape                 level0Shape
	// chainKeys passes the first key of a chain with too many sublevels to compactChains.
	chainKeys chan []byte
	// filters shares the listing of the tables. isOutdated requests one although level 0 is unchanged.
	filters    *filterBudget
	isOutdated atomic.Bool
}

type level0Shape struct {
	// overlapCount is the most tables that contain one key.
	overlapCount int64
	// chainKey is the first key of the largest set of tables that overlap transitively.
	chainKey []byte
}

// countOverlaps lists the tables only if level 0 has changed since the previous call.
func (g *level0Gauge) countOverlaps(db *pebble.DB, level0 *pebble.LevelMetrics) (int64, error) {
	if g.isOutdated.Swap(false) || level0.TablesCount != g.tableCount || level0.TablesSize != g.sizeBytes {
		levels, err := db.SSTables()
		if err != nil {
			return g.shape.overlapCount, err
		}
		g.tableCount, g.sizeBytes, g.shape = level0.TablesCount, level0.TablesSize, computeLevel0Shape(levels[0])
		g.filters.observeTables(levels)
	}
	if int64(level0.Sublevels) > g.shape.overlapCount+maxExcessSublevels {
		select {
		case g.chainKeys <- g.shape.chainKey:
		default:
		}
	}
	return g.shape.overlapCount, nil
}

// A tableBound is where a table's key range starts or ends.
type tableBound struct {
	key []byte
	// rank orders the bounds at one key: exclusive ends, starts, inclusive ends.
	rank    int
	isStart bool
}

func computeLevel0Shape(tables []pebble.SSTableInfo) (shape level0Shape) {
	bounds := make([]tableBound, 0, 2*len(tables))
	for _, table := range tables {
		end := tableBound{key: table.Largest.UserKey, rank: 1}
		if table.Largest.IsExclusiveSentinel() {
			end.rank = -1
		}
		bounds = append(bounds, tableBound{key: table.Smallest.UserKey, isStart: true}, end)
	}
	slices.SortFunc(bounds, func(left, right tableBound) int {
		return cmp.Or(bytes.Compare(left.key, right.key), cmp.Compare(left.rank, right.rank))
	})
	var openCount int64
	var chainStart, maxChainLength int
	for index, bound := range bounds {
		if bound.isStart {
			openCount++
			shape.overlapCount = max(shape.overlapCount, openCount)
			continue
		}
		openCount--
		if openCount > 0 {
			continue
		}
		if length := index - chainStart; length > maxChainLength {
			maxChainLength, shape.chainKey = length, bounds[chainStart].key
		}
		chainStart = index + 1
	}
	return shape
}

// compactChains runs until ctx ends. A compaction of one key of level 0 takes every table of that key's chain.
func (e *Engine) compactChains(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case key := <-e.pressure.level0.chainKeys:
			// Pebble passes a failure to handleBackgroundError, and the next sample asks again.
			_ = e.db.Compact(ctx, key, append(slices.Clip(key), 0), false)
		}
		select {
		case <-ctx.Done():
		case <-time.After(chainCompactionInterval):
		}
		// A request from before the end of the compaction may be outdated.
		select {
		case <-e.pressure.level0.chainKeys:
		default:
		}
		e.pressure.requestSample()
	}
}
