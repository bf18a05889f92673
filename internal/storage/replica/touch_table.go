package replica

import (
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kiwave/kvgate/internal/wire"
)

// maxGenerationHashes bounds a touchTable to about 70 KiB. It remembers the last 500 to 1,000 writes,
// which is far more than a shard has in flight.
const maxGenerationHashes = 1024

// touchTable gives an upper bound on the highest index in a replica's log that touches a key. An entry is
// recorded before it is appended, and so before it is acknowledged or applied. A truncation removes
// nothing, which leaves the bound too high until the log has grown again.
type touchTable struct {
	// timeMs is the highest time of a recorded command.
	timeMs atomic.Uint64
	// footprint is a buffer of recordEntries.
	footprint wire.CommandFootprint

	mutex sync.RWMutex
	// Every key counts as touched at baseIndex, and none above lastIndex.
	baseIndex, lastIndex uint64
	// recent and older map touch hashes to indexes. olderIndex is at least the highest one in older.
	recent, older map[uint64]uint64
	olderIndex    uint64
}

// reset forgets the keys of a log that ends at lastIndex.
func (t *touchTable) reset(lastIndex uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.baseIndex, t.lastIndex, t.recent, t.older, t.olderIndex = lastIndex, lastIndex, nil, nil, 0
	t.timeMs.Store(0)
}

// touchAll makes every key count as touched at index.
func (t *touchTable) touchAll(index uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.baseIndex, t.lastIndex = max(t.baseIndex, index), max(t.lastIndex, index)
}

func (t *touchTable) recordEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		switch {
		case entry.GetType() != raftpb.EntryNormal:
			// A later entry may be committed by another quorum, or in another shard.
			t.touchAll(entry.GetIndex())
		case isFragment(entry):
			// A fragment cannot be parsed by itself.
			t.touchAll(entry.GetIndex())
		default:
			t.recordCommand(entry)
		}
	}
}

func (t *touchTable) recordCommand(entry *raftpb.Entry) {
	index := entry.GetIndex()
	_, encoded := cutVersionHeader(entry.Data)
	t.footprint.Parse(encoded)
	t.timeMs.Store(max(t.timeMs.Load(), t.footprint.TimeMs))
	if t.footprint.TouchesAll || len(t.footprint.Hashes) > maxGenerationHashes {
		t.footprint = wire.CommandFootprint{}
		t.touchAll(index)
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.recent)+len(t.footprint.Hashes) > maxGenerationHashes {
		clear(t.older)
		t.baseIndex = max(t.baseIndex, t.olderIndex)
		t.recent, t.older, t.olderIndex = t.older, t.recent, t.lastIndex
	}
	if t.recent == nil {
		t.recent = map[uint64]uint64{}
	}
	// An entry that replaces a truncated one may lower an index, since the log no longer has the higher one.
	for _, hash := range t.footprint.Hashes {
		t.recent[hash] = index
	}
	t.lastIndex = max(t.lastIndex, index)
}

// findTouchIndex returns the bound for the keys of hashes, or for every key if there are none.
func (t *touchTable) findTouchIndex(hashes []uint64) uint64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if len(hashes) == 0 {
		return t.lastIndex
	}
	index := t.baseIndex
	for _, hash := range hashes {
		index = max(index, t.recent[hash], t.older[hash])
	}
	return index
}
