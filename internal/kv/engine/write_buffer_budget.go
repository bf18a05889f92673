package engine

import (
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"
)

const (
	// fullListCount is the number of full lists that the budget of all buffers holds.
	fullListCount    = 32
	pagesPerFullList = 32
	// listBytesPerFilterWord gives each word of a full list's filter about one group, if the writes are small.
	listBytesPerFilterWord = 512
)

// writeBuffers bounds the memory and the age of the buffers of an engine.
type writeBuffers struct {
	budgetBytes, maxAgeBytes int64
	// allocatedBytes covers the lists that buffers hold, and addedBytes counts the bytes ever added to them.
	allocatedBytes, addedBytes atomic.Int64
	lists                      sync.Pool
	pages                      pagePool
	drainMemory                spareSet[drainMemory]
	earlyDrainBudget           *rate.Limiter

	mutex sync.Mutex
	// queue has an element for each list that a buffer holds, the oldest first.
	queue []queuedList
}

type queuedList struct {
	buffer *WriteBuffer
	// startBytes is addedBytes at the list's first commit.
	startBytes int64
}

func newWriteBuffers(options Options) *writeBuffers {
	s := &writeBuffers{budgetBytes: options.getWriteBufferBytes(), maxAgeBytes: options.getMemTableBytes() / 2}
	s.earlyDrainBudget = newEarlyDrainBudget(options.CPUCount)
	s.pages.pageBytes = s.getFullListBytes() / pagesPerFullList
	return s
}

func (s *writeBuffers) getFullListBytes() int {
	return int(s.budgetBytes / fullListCount)
}

func (s *writeBuffers) startList(buffer *WriteBuffer) *WriteList {
	list, _ := s.lists.Get().(*WriteList)
	if list == nil {
		list = &WriteList{pool: &s.pages, filter: make([]uint64, s.getFullListBytes()/listBytesPerFilterWord+1)}
	}
	s.allocatedBytes.Add(list.getAllocatedBytes())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queue = append(s.queue, queuedList{buffer, s.addedBytes.Load()})
	return list
}

// finishList takes the oldest list of buffer.
func (s *writeBuffers) finishList(buffer *WriteBuffer, list *WriteList) {
	s.allocatedBytes.Add(-list.getAllocatedBytes())
	// Among many buffers, a list with far more capacity than they fill would use up the budget.
	isReusable := 4*len(list.writes) >= cap(list.writes) || s.allocatedBytes.Load() < s.budgetBytes*3/4
	if list.reset(); isReusable {
		s.lists.Put(list)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.queue, func(queued queuedList) bool { return queued.buffer == buffer })
	s.queue = slices.Delete(s.queue, index, index+1)
}

// findOverdue returns a buffer that must be drained, or nil. The limit on the age lets a flush include the
// buffers that get few writes, so that a restart replays little more than the memtables held.
func (s *writeBuffers) findOverdue() *WriteBuffer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.queue) > 0 && (s.allocatedBytes.Load() > s.budgetBytes || s.addedBytes.Load()-s.queue[0].startBytes > s.maxAgeBytes) {
		return s.queue[0].buffer
	}
	return nil
}

// DrainBuffers is WriteBuffer.Drain for every buffer.
func (e *Engine) DrainBuffers() error {
	e.buffers.mutex.Lock()
	queue := slices.Clone(e.buffers.queue)
	e.buffers.mutex.Unlock()
	for _, queued := range queue {
		if err := queued.buffer.Drain(); err != nil {
			return err
		}
	}
	return nil
}
