package kv

import (
	"iter"
	"slices"
	"sync"

	"github.com/RaduBerinde/btreemap"

	"github.com/kiwave/kvgate/internal/kv/cache"
)

// maxPooledBatchBytes keeps one large batch from pinning its memory.
const maxPooledBatchBytes = 1 << 20

// batchMemory is what a Batch needs only until its commit. No result may refer to it.
type batchMemory struct {
	// encoded holds row keys, record keys and records. Growing it leaves earlier slices valid.
	encoded     []byte
	records     recordTree
	cacheUpdate cache.Update
}

var batchMemoryPool = sync.Pool{New: func() any { return &batchMemory{records: recordTree{newTree[[]byte]()}} }}

func (m *batchMemory) release() {
	if cap(m.encoded) <= maxPooledBatchBytes {
		m.records.Clear(true)
		m.encoded = m.encoded[:0]
		batchMemoryPool.Put(m)
	}
}

// keepAppended takes the result of appending to m.encoded, and returns the appended part.
func (m *batchMemory) keepAppended(extended []byte) []byte {
	appended := slices.Clip(extended[len(m.encoded):])
	m.encoded = extended
	return appended
}

// A recordTree maps keys to encoded request records. Its order makes the memtable inserts of a commit
// share most of their search path. The zero value is empty and read-only.
type recordTree struct {
	*btreemap.BTreeMap[[]byte, []byte]
}

func (t recordTree) getRecord(key []byte) (encoded []byte, found bool) {
	if t.BTreeMap != nil {
		_, encoded, found = t.Get(key)
	}
	return encoded, found
}

// seekKey returns the least key at or above lower, or nil.
func (t recordTree) seekKey(lower []byte) []byte {
	if t.BTreeMap != nil {
		for key := range t.Ascend(btreemap.GE(lower), btreemap.Max[[]byte]()) {
			return key
		}
	}
	return nil
}

func (t recordTree) listRecords() iter.Seq2[[]byte, []byte] {
	if t.BTreeMap == nil {
		return func(func(key, encoded []byte) bool) {}
	}
	return t.Ascend(btreemap.Min[[]byte](), btreemap.Max[[]byte]())
}
