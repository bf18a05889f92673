package kv

import (
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/kv/cache"
	"github.com/kiwave/kvgate/internal/kv/layout"
)

const (
	// unlimitedKeyCount is the key budget of a scan that must not pause.
	unlimitedKeyCount = math.MaxInt - 1
	// valueBytesPerStep makes a few large dead values, whose blocks must be read, count as many keys.
	valueBytesPerStep = 4 << 10
)

// A rowScanner iterates over the rows of a view within one partition, at a cost that does not grow with
// the dead rows that earlier scans have passed. It may omit any row that is not live.
type rowScanner struct {
	store           *Store
	auxiliary       *auxiliaryReader
	stored          storedSegments
	committedRanges cache.CommittedDeadRanges
	committed       skippingCursor
	// layers[:layerCount] add the view's overlays to committed, the parent first.
	layers     [2]overlayLayer
	layerCount int
	// top is &committed, or the cursor of the last layer.
	top        *skippingCursor
	startSteps uint64
}

// An overlayLayer applies one overlay to the rows of the cursor below it.
type overlayLayer struct {
	merged   mergedCursor
	skipping skippingCursor
}

// A scanRange is the argument of view.startScan.
type scanRange struct {
	lower, upper []byte
	reverse      bool
	// maxKeyCount is the number of stored keys after which the scan pauses.
	maxKeyCount int
	// ignoresPendingRows selects the committed rows alone.
	ignoresPendingRows bool
	// includesExpiredRows skips only the ranges that have no row at all.
	includesExpiredRows bool
}

// startScan returns the view's scanner, which must be stopped before the view is used again. It reads
// the shard at the time of step.state, as step.batch if that is set and otherwise as of step.cacheEpoch.
func (v *view) startScan(shard *Shard, step readStep, keys scanRange) (*rowScanner, error) {
	if err := v.drainPartition(keys.lower); err != nil {
		return nil, err
	}
	if _, err := v.openIterator(); err != nil {
		return nil, err
	}
	if v.scanner == nil {
		v.scanner = &rowScanner{}
	}
	s, epoch := v.scanner, step.cacheEpoch
	if step.batch != nil {
		// The batch's own commit may have made the epoch odd, but has changed nothing yet.
		epoch = shard.cache.GetEpoch(layout.GetPartitionHash(keys.lower)) &^ 1
	}
	s.stored.storedCursor, v.cursor.remainingKeyCount = &v.cursor, keys.maxKeyCount+1
	s.store = shard.store
	s.auxiliary = v.auxiliary
	timeMs := step.state.GetFinalTimeMs(layout.GetNamespaceID(keys.lower))
	if keys.includesExpiredRows {
		timeMs = 0
	}
	s.committedRanges.SelectPartition(shard.cache, keys.lower, step.batch != nil)
	s.committed.reset(&s.stored, &s.committedRanges, s.auxiliary, epoch, timeMs)
	if s.top, s.layerCount = &s.committed, 0; !keys.ignoresPendingRows {
		s.addLayers(v.pendingRows, timeMs)
	}
	s.startSteps = s.top.countSteps()
	s.top.startSegment(keys.lower, keys.upper, keys.reverse)
	return s, nil
}

func (s *rowScanner) addLayers(pending *overlay, timeMs uint64) {
	if pending == nil {
		return
	}
	s.addLayers(pending.parent, timeMs)
	layer := &s.layers[s.layerCount]
	layer.merged = mergedCursor{stored: s.top, pending: pending}
	layer.skipping.reset(&layer.merged, &pending.deadRanges, s.auxiliary, 0, timeMs)
	s.top, s.layerCount = &layer.skipping, s.layerCount+1
}

// readNext returns each row with its effective version and expiry time.
func (s *rowScanner) readNext() (cursorPosition, error) {
	position, err := s.readNextStored()
	position.row = s.auxiliary.resolveRowAt(position.key, position.row)
	return position, err
}

func (s *rowScanner) readNextStored() (cursorPosition, error) {
	return s.top.readNext()
}

// countSteps returns about the number of keys and versions that the scan has passed, live ones included.
func (s *rowScanner) countSteps() int {
	return int(s.top.countSteps() - s.startSteps)
}

func (s *rowScanner) stop() {
	s.store.scanStepCount.Add(uint64(s.countSteps()))
	for index := range s.layerCount {
		s.layers[index].skipping.finishRun()
	}
	s.committed.finishRun()
	s.stored.stop()
}

// releaseReferences must be called when the view closes its iterator.
func (s *rowScanner) releaseReferences() {
	s.store, s.committedRanges = nil, cache.CommittedDeadRanges{}
	for index := range s.layers {
		s.layers[index].merged = mergedCursor{}
		s.layers[index].skipping.reset(nil, nil, nil, 0, 0)
	}
}

// storedSegments is a storedCursor whose key budget covers all its segments.
type storedSegments struct {
	*storedCursor
}

func (s *storedSegments) startSegment(lower, upper []byte, reverse bool) {
	s.start(lower, upper, reverse, max(s.remainingKeyCount-1, 1))
}

func (s *storedSegments) countSteps() uint64 {
	if s.filtered.iterator != nil {
		return countIteratorSteps(s.iterator) + countIteratorSteps(s.filtered.iterator)
	}
	return countIteratorSteps(s.iterator)
}

func countIteratorSteps(iterator *pebble.Iterator) uint64 {
	stats := iterator.Stats().InternalStats
	return stats.PointCount + stats.ValueBytes/valueBytesPerStep
}
