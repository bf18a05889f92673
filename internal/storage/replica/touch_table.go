package replica

import (
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kiwave/kvgate/internal/wire"
)

// maxGenerationHashes bounds a touchTable to about 100 KiB. It remembers at least the last 500 writes,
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

	mutex sync.Mutex
	// Every key counts as touched at baseIndex, and none above lastIndex. Reading lastIndex needs no mutex.
	baseIndex uint64
	lastIndex atomic.Uint64
	// olderIndex is at least the highest index in older.
	recent, older touchGeneration
	olderIndex    uint64
}

// touchGeneration maps touch hashes to log indexes. Most reads ask for no hash, so only a lookup builds the map.
type touchGeneration struct {
	indexByHash map[uint64]uint64
	// appended is more recent than indexByHash.
	appended []touch
}

type touch struct{ hash, index uint64 }

func (g *touchGeneration) countHashes() int { return len(g.indexByHash) + len(g.appended) }

func (g *touchGeneration) updateMap() map[uint64]uint64 {
	if g.indexByHash == nil {
		g.indexByHash = map[uint64]uint64{}
	}
	// An entry that replaces a truncated one may lower an index, since the log no longer has the higher one.
	for _, added := range g.appended {
		g.indexByHash[added.hash] = added.index
	}
	g.appended = g.appended[:0]
	return g.indexByHash
}

// reset forgets the keys of a log that ends at lastIndex.
func (t *touchTable) reset(lastIndex uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.baseIndex = lastIndex
	t.lastIndex.Store(lastIndex)
	t.recent, t.older, t.olderIndex = touchGeneration{}, touchGeneration{}, 0
	t.timeMs.Store(0)
}

// touchAll makes every key count as touched at index.
func (t *touchTable) touchAll(index uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.baseIndex = max(t.baseIndex, index)
	t.lastIndex.Store(max(t.lastIndex.Load(), index))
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
	if t.recent.countHashes()+len(t.footprint.Hashes) > maxGenerationHashes {
		clear(t.older.indexByHash)
		t.older.appended = t.older.appended[:0]
		t.baseIndex = max(t.baseIndex, t.olderIndex)
		t.recent, t.older, t.olderIndex = t.older, t.recent, t.lastIndex.Load()
	}
	for _, hash := range t.footprint.Hashes {
		t.recent.appended = append(t.recent.appended, touch{hash, index})
	}
	t.lastIndex.Store(max(t.lastIndex.Load(), index))
}

// findTouchIndex returns the bound for the keys of hashes, or for every key if there are none.
func (t *touchTable) findTouchIndex(hashes []uint64) uint64 {
	if len(hashes) == 0 {
		return t.lastIndex.Load()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index, recent, older := t.baseIndex, t.recent.updateMap(), t.older.updateMap()
	for _, hash := range hashes {
		index = max(index, recent[hash], older[hash])
	}
	return index
}
