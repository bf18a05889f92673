package gateway

import (
	"sync"

	"github.com/kiwave/kvgate/internal/wire"
)

// Scratch memory is released by the function that acquires it, so its next use finds it in the processor's cache. A new
// allocation never is there (journal/request-path-cost.md).

// requestScratch holds a storage request until the transport has marshaled it.
type requestScratch struct {
	arena   wire.Arena
	request wire.Request
	// query keeps the capacity of its lists.
	query wire.ReadQuery
}

// responseScratch holds a storage response while its callback runs.
type responseScratch struct {
	arena  wire.Arena
	buffer wire.ResponseBuffer
}

var (
	requestScratchPool  = sync.Pool{New: func() any { return new(requestScratch) }}
	responseScratchPool = sync.Pool{New: func() any { return new(responseScratch) }}
)

func acquireRequestScratch() *requestScratch { return requestScratchPool.Get().(*requestScratch) }

func (s *requestScratch) release() {
	s.arena.Release()
	s.request = wire.Request{}
	requestScratchPool.Put(s)
}

func acquireResponseScratch() *responseScratch { return responseScratchPool.Get().(*responseScratch) }

func (s *responseScratch) release() {
	s.arena.Release()
	s.buffer = wire.ResponseBuffer{}
	responseScratchPool.Put(s)
}
