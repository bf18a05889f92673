package cachelog

import (
	"slices"
	"sync"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxTailCost bounds a tail, and so an update, at about 128 KiB. A batch costs 1 and each invalidation 1, so a gateway keeps its
	// cache across 9 s without a cached read at 700 writes a second.
	maxTailCost = 8 << 10
	// maxTailValueBytes bounds the values, which only the newest batches keep.
	maxTailValueBytes = 32 << 10
)

// Tail is the end of the log in a storage node's memory. The zero value has no position. It is safe for concurrent use.
type Tail struct {
	mutex                sync.RWMutex
	generation, position uint64
	// batches ends at position. The batches are immutable.
	batches []*wire.CacheBatch
	pairs   *wire.NodePairs
	cost    int
	// valueBytes is the size of the values, which the first bareCount batches lack.
	valueBytes, bareCount int
}

// GetPosition returns 0 unless the tail has a position in generation.
func (t *Tail) GetPosition(generation uint64) uint64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.getPositionLocked(generation)
}

func (t *Tail) getPositionLocked(generation uint64) uint64 {
	if t.generation != generation {
		return 0
	}
	return t.position
}

// Apply retains the memory of update, and returns the resulting position in its generation. isHead means that update's last batch
// was proposed after this process had started. Without that a tail takes no first position, because an earlier process may have
// acknowledged a later one.
func (t *Tail) Apply(update *wire.CacheUpdate, isHead bool) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	position := t.getPositionLocked(update.Generation)
	if update.Generation < t.generation || update.Position <= position || position == 0 && !isHead {
		return position
	}
	batches, hasGap, isUsable := ListNewBatches(update, position)
	if !isUsable {
		return position
	}
	if hasGap {
		t.batches = nil
		t.cost = 0
		t.valueBytes = 0
		t.bareCount = 0
	}
	t.generation = update.Generation
	t.position = update.Position
	if update.Pairs != nil {
		t.pairs = update.Pairs
	}
	for _, batch := range batches {
		t.appendLocked(batch)
	}
	return t.position
}

func measureValues(batch *wire.CacheBatch) (sizeBytes int) {
	for _, row := range batch.Values {
		sizeBytes += row.SizeVT()
	}
	return sizeBytes
}

func (t *Tail) appendLocked(batch *wire.CacheBatch) {
	t.batches = append(t.batches, batch)
	t.cost += 1 + CountInvalidations(batch)
	t.valueBytes += measureValues(batch)
	for ; t.valueBytes > maxTailValueBytes; t.bareCount++ {
		oldest := t.batches[t.bareCount]
		t.valueBytes -= measureValues(oldest)
		t.batches[t.bareCount] = limitBatch(oldest, maxTailCost)
	}
	for t.cost > maxTailCost {
		t.cost -= 1 + CountInvalidations(t.batches[0])
		t.valueBytes -= measureValues(t.batches[0])
		t.batches[0] = nil
		t.batches = t.batches[1:]
		t.bareCount = max(t.bareCount-1, 0)
	}
}

// BuildUpdate returns what a holder of known lacks, or nil unless the tail has a position in generation. After a gap a gateway has
// no use for batches. A node sets includesHistory, so that it can serve gateways that are behind.
func (t *Tail) BuildUpdate(generation uint64, known *wire.CachePosition, includesHistory bool) *wire.CacheUpdate {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if t.getPositionLocked(generation) == 0 {
		return nil
	}
	update := &wire.CacheUpdate{Generation: generation, Position: t.position}
	missingCount := t.position - min(known.Position, t.position)
	hasGap := known.Generation != generation || known.Position == 0 || missingCount > uint64(len(t.batches))
	switch {
	case !hasGap:
		update.Batches = slices.Clone(t.batches[len(t.batches)-int(missingCount):])
	case includesHistory:
		update.Batches = slices.Clone(t.batches)
	}
	if hasGap || t.pairs.Position > known.Position {
		update.Pairs = t.pairs
	}
	return update
}

// TrimUpdate removes what the log has gained since a request arrived at the position arrivedAt, except the invalidations up to
// requiredPosition and the last change of the pairs. Otherwise responses would grow with a node's queue, and so lengthen it.
func TrimUpdate(update *wire.CacheUpdate, arrivedAt, requiredPosition uint64) {
	end := min(max(arrivedAt, requiredPosition, update.Pairs.GetPosition()), update.Position)
	countBatchesUpTo := func(position uint64) int {
		return len(update.Batches) - int(min(update.Position-position, uint64(len(update.Batches))))
	}
	keptCount := countBatchesUpTo(end)
	for index := countBatchesUpTo(min(arrivedAt, end)); index < keptCount; index++ {
		if batch := update.Batches[index]; len(batch.Values) > 0 {
			update.Batches[index] = limitBatch(batch, maxTailCost)
		}
	}
	update.Batches = update.Batches[:keptCount]
	update.Position = end
}

// maxValueLag is the number of batches after its invalidation from which a value is dropped unchecked.
const maxValueLag = 64

// isSuperseded reports whether an invalidation of row may follow the position invalidatedAt.
func (t *Tail) isSuperseded(row Key, invalidatedAt uint64) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	laterCount := t.position - invalidatedAt
	if invalidatedAt == 0 || invalidatedAt > t.position || laterCount > uint64(min(len(t.batches), maxValueLag)) {
		return true
	}
	later := t.batches[len(t.batches)-int(laterCount):]
	return slices.ContainsFunc(later, func(batch *wire.CacheBatch) bool { return mayInvalidate(batch, row) })
}
