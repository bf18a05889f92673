package engine

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
)

// A WriteList holds sets and deletions in the order of their commits. Each key belongs to a group, which is
// a hash that neighboring keys share.
type WriteList struct {
	pool *pagePool
	// pages have each key followed by its value. An empty value is a deletion.
	pages [][]byte
	// sizeBytes is the length of the pages, and pageBytes their capacity.
	sizeBytes, pageBytes int
	writes               []listedWrite
	// keyHashes has an element for each write.
	keyHashes []uint32
	// filter is a Bloom filter of the groups, each of which has its bits in one word.
	filter []uint64
}

type listedWrite struct {
	// order is the first byte of the key followed by most of its group. Sorting by it brings neighbors together.
	order                                     uint64
	pageIndex, keyStart, valueStart, valueEnd uint32
}

func (l *WriteList) locateGroup(group uint64) (word *uint64, mask uint64) {
	// The groups of one list can share both their high and their low bits.
	hash := (group ^ group>>32) * 0x9e3779b97f4a7c15
	return &l.filter[hash>>40*uint64(len(l.filter))>>24], 1<<(hash>>22%64) | 1<<(hash>>28%64) | 1<<(hash>>34%64)
}

func (l *WriteList) mayHaveGroup(group uint64) bool {
	if l == nil {
		return false
	}
	word, mask := l.locateGroup(group)
	return *word&mask == mask
}

// AddWrite sets key to header followed by body, or deletes it if both are empty.
func (l *WriteList) AddWrite(group uint64, key, header, body []byte) {
	word, mask := l.locateGroup(group)
	*word |= mask
	sizeBytes, last := len(key)+len(header)+len(body), len(l.pages)-1
	if last < 0 || cap(l.pages[last])-len(l.pages[last]) < sizeBytes {
		l.pages, last = append(l.pages, l.pool.takePage(sizeBytes)), last+1
		l.pageBytes += cap(l.pages[last])
	}
	start := len(l.pages[last])
	l.pages[last], l.sizeBytes = append(append(append(l.pages[last], key...), header...), body...), l.sizeBytes+sizeBytes
	l.writes = append(l.writes, listedWrite{
		order: uint64(key[0])<<56 | group>>8, pageIndex: uint32(last),
		keyStart: uint32(start), valueStart: uint32(start + len(key)), valueEnd: uint32(start + sizeBytes),
	})
	l.keyHashes = append(l.keyHashes, uint32(xxhash.Sum64(key)))
}

func (l *WriteList) getKey(write listedWrite) []byte {
	return l.pages[write.pageIndex][write.keyStart:write.valueStart]
}

func (l *WriteList) getValue(write listedWrite) []byte {
	return l.pages[write.pageIndex][write.valueStart:write.valueEnd]
}

// findValue returns the value of the last write of key. Few lookups pass the caches above and the filter, so a
// linear search costs less than an index that every write must update.
func (l *WriteList) findValue(group uint64, key []byte) (value []byte, found bool) {
	if !l.mayHaveGroup(group) {
		return nil, false
	}
	keyHash := uint32(xxhash.Sum64(key))
	for index, candidate := range slices.Backward(l.keyHashes) {
		if candidate == keyHash && bytes.Equal(l.getKey(l.writes[index]), key) {
			return l.getValue(l.writes[index]), true
		}
	}
	return nil, false
}

// writeTo adds the last write of each key to batch, in about the order of the keys. It does not change the list.
func (l *WriteList) writeTo(batch *pebble.Batch, scratch *[]listedWrite) (err error) {
	*scratch = append((*scratch)[:0], l.writes...)
	sorted := *scratch
	slices.SortFunc(sorted, func(left, right listedWrite) int {
		if left.order != right.order {
			return cmp.Compare(left.order, right.order)
		}
		return cmp.Or(bytes.Compare(l.getKey(left), l.getKey(right)), cmp.Compare(right.pageIndex, left.pageIndex), cmp.Compare(right.keyStart, left.keyStart))
	})
	for index := 0; index < len(sorted) && err == nil; index++ {
		switch key, value := l.getKey(sorted[index]), l.getValue(sorted[index]); {
		case index > 0 && bytes.Equal(key, l.getKey(sorted[index-1])):
		case len(value) == 0:
			err = batch.Delete(key, nil)
		default:
			err = batch.Set(key, value, nil)
		}
	}
	return err
}

func (l *WriteList) getAllocatedBytes() int64 {
	return int64(l.pageBytes + cap(l.writes)*int(unsafe.Sizeof(listedWrite{})) + cap(l.keyHashes)*4 + len(l.filter)*8)
}

func (l *WriteList) reset() {
	for _, page := range l.pages {
		l.pool.releasePage(page)
	}
	clear(l.pages)
	clear(l.filter)
	*l = WriteList{pool: l.pool, pages: l.pages[:0], writes: l.writes[:0], keyHashes: l.keyHashes[:0], filter: l.filter}
}

// A pagePool lets lists of any length share memory, without growing by copying.
type pagePool struct {
	pageBytes int
	pages     sync.Pool
}

// takePage returns an empty page with room for sizeBytes.
func (p *pagePool) takePage(sizeBytes int) []byte {
	if sizeBytes <= p.pageBytes {
		if page, found := p.pages.Get().(*[]byte); found {
			return (*page)[:0]
		}
	}
	return make([]byte, 0, max(sizeBytes, p.pageBytes))
}

func (p *pagePool) releasePage(page []byte) {
	if cap(page) == p.pageBytes {
		p.pages.Put(&page)
	}
}
