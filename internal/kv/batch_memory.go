package kv

import (
	"slices"
	"sync"

	"github.com/kiwave/kvgate/internal/kv/cache"
	"github.com/kiwave/kvgate/internal/kv/layout"
)

// maxPooledBatchBytes keeps one large batch from pinning its memory.
const maxPooledBatchBytes = 1 << 20

// batchMemory is what a Batch needs only until its commit. No result may refer to it.
type batchMemory struct {
	// encoded holds row keys, record keys and records. Growing it leaves earlier slices valid.
	encoded      []byte
	records      recordSet
	cacheUpdate  cache.Update
	auxiliary    auxiliaryReader
	watchKey     []byte
	change       changeRecorder
	addedChanges []addedChange
	rowHeader    [layout.MaxStoredHeaderBytes]byte
}

var batchMemoryPool = sync.Pool{New: func() any { return &batchMemory{records: recordSet{sorted: newTree[[]byte]()}} }}

func (m *batchMemory) release() {
	if cap(m.encoded) <= maxPooledBatchBytes {
		m.records.reset()
		m.auxiliary.releaseReferences()
		m.encoded = m.encoded[:0]
		m.addedChanges = slices.Delete(m.addedChanges, 0, len(m.addedChanges))
		batchMemoryPool.Put(m)
	}
}

// keepAppended takes the result of appending to m.encoded, and returns the appended part.
func (m *batchMemory) keepAppended(extended []byte) []byte {
	appended := slices.Clip(extended[len(m.encoded):])
	m.encoded = extended
	return appended
}
