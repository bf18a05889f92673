package kv

import (
	"bytes"

	"github.com/kiwave/kvgate/internal/kv/cache"
	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
)

// prefetchedRows is one lookup of several rows in the caches. Only a cached read has any, so no write changes them.
type prefetchedRows struct {
	namespaceID uint32
	gets        [rediscmd.MaxPrefetchCount]cache.Get
	// gets[:addedCount] await FinishPrefetch. After it, gets[nextIndex:fetchedCount] have not been taken.
	addedCount, nextIndex, fetchedCount int
	sortKeys                            []byte
	// buffers is apart from the view's, which each lookup of another row overwrites.
	buffers cache.Buffers
}

func (p *prefetchedRows) reset() {
	clear(p.gets[:max(p.addedCount, p.fetchedCount)])
	p.addedCount, p.nextIndex, p.fetchedCount, p.sortKeys = 0, 0, 0, p.sortKeys[:0]
}

// takeRow returns the next get if it is for the row, and otherwise nil.
func (p *prefetchedRows) takeRow(namespaceID uint32, sortKey []byte) *cache.Get {
	if p.nextIndex == p.fetchedCount || p.namespaceID != namespaceID || !bytes.Equal(p.gets[p.nextIndex].SortKey, sortKey) {
		return nil
	}
	p.nextIndex++
	return &p.gets[p.nextIndex-1]
}

// AddPrefetch implements rediscmd.Prefetcher.
func (r *redisRows) AddPrefetch(sortKey []byte) {
	if !r.isCacheOnly {
		return
	}
	p := &r.view.redis.prefetched
	if p.addedCount == 0 {
		p.reset()
	}
	start := len(p.sortKeys)
	p.sortKeys = append(p.sortKeys, sortKey...)
	p.gets[p.addedCount].SortKey = p.sortKeys[start:]
	p.addedCount++
}

// FinishPrefetch implements rediscmd.Prefetcher.
func (r *redisRows) FinishPrefetch() {
	r.fetchAddedRows(r.target)
}

func (l redisListRows) AddPrefetch(sortKey []byte) { l.rows.AddPrefetch(sortKey) }
func (l redisListRows) FinishPrefetch()            { l.rows.fetchAddedRows(l.getPartition()) }

func (r *redisRows) fetchAddedRows(target partition) {
	state := r.view.redis
	p := &state.prefetched
	// After any miss the program reads all of its rows from the database, so the hits count too.
	if p.addedCount > r.step.load.getCount {
		r.step.load = partitionLoad{target.namespaceID, p.addedCount}
	}
	if p.addedCount == 0 || r.isVoid() {
		p.reset()
		return
	}
	p.namespaceID, p.fetchedCount, p.addedCount = target.namespaceID, p.addedCount, 0
	state.keyBuffer = target.appendRowKey(state.keyBuffer[:0], nil)
	r.shard.cache.GetRows(state.keyBuffer, p.gets[:p.fetchedCount], &p.buffers)
}

// findKnownRow returns a row that has been prefetched, or loaded with its partition.
func (r *redisRows) findKnownRow(namespaceID uint32, sortKey []byte) (stored layout.Row, isKnown bool) {
	if get := r.view.redis.prefetched.takeRow(namespaceID, sortKey); get != nil {
		return get.Row, get.IsHit
	}
	if loaded := r.step.loaded; loaded != nil && loaded.IsComplete && r.step.load.namespaceID == namespaceID {
		return loaded.Rows.GetRow(sortKey)
	}
	return layout.Row{}, false
}
