package raftlog

import "go.etcd.io/raft/v3/raftpb"

const (
	// entryOverheadBytes approximates the memory of a cached entry beyond its data.
	entryOverheadBytes = 160
	// maxCachedAppendCount bounds the objects in the cache, which the garbage collector marks in every cycle.
	maxCachedAppendCount = 1024
)

// cacheReference accounts for the entries that one Append added to its log's cache.
type cacheReference struct {
	log       *Log
	lastIndex uint64
	sizeBytes int64
}

func makeCacheReference(l *Log, entries []*raftpb.Entry) cacheReference {
	reference := cacheReference{log: l, lastIndex: entries[len(entries)-1].GetIndex()}
	for _, entry := range entries {
		reference.sizeBytes += int64(len(entry.GetData())) + entryOverheadBytes
	}
	return reference
}

// cache evicts the durable entries of all logs in the order of their arrival. The writer owns it.
type cache struct {
	references []cacheReference
	sizeBytes  int64
}

func (c *cache) addReferences(references []cacheReference) {
	c.references = append(c.references, references...)
	for _, reference := range references {
		c.sizeBytes += reference.sizeBytes
	}
}

func (c *cache) evictEntries(limitBytes int64, durableEnd position) {
	for c.sizeBytes > limitBytes || len(c.references) > maxCachedAppendCount {
		oldest := c.references[0]
		c.references[0] = cacheReference{}
		c.references = c.references[1:]
		c.sizeBytes -= oldest.sizeBytes
		oldest.log.evictThrough(oldest.lastIndex, durableEnd)
	}
}

// evictThrough stops at an entry that is not durable: it replaced the one that the reference
// counted, and has a reference of its own.
func (l *Log) evictThrough(lastIndex uint64, durableEnd position) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := l.firstCachedIndexLocked()
	for index <= lastIndex && l.index.contains(index) && l.index.getPosition(index) < durableEnd {
		index++
	}
	l.uncacheBeforeLocked(index)
}

func (l *Log) firstCachedIndexLocked() uint64 {
	return l.index.lastIndex() + 1 - uint64(len(l.cached))
}

func (l *Log) uncacheBeforeLocked(index uint64) {
	if first := l.firstCachedIndexLocked(); index > first {
		clear(l.cached[:index-first])
		l.cached = l.cached[index-first:]
	}
}

func (l *Log) uncacheAfterLocked(index uint64) {
	first := l.firstCachedIndexLocked()
	keptCount := max(index+1, first) - first
	clear(l.cached[keptCount:])
	l.cached = l.cached[:keptCount]
}
