package httpapi

import (
	"container/list"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// unchargedBytes of each body are free. That is the order of a connection's own buffers, and it
	// keeps ordinary requests working whatever uses up the pool.
	unchargedBytes = 16 << 10
	// operationOverheadBytes is the memory of a batch's operation and its result, besides their payloads.
	operationOverheadBytes = 256
)

// transfer is the memory of one request body or response body.
type transfer struct {
	// set is nil if the transfer does not wait for the client.
	set        *transferSet
	connection *connection
	charge     quota.Charge
	totalBytes int
	// element is the transfer's entry in set, or nil.
	element *list.Element
}

// openTransfers charges e.tenant for the bodies.
func (e *exchange) openTransfers() {
	s, isInProgress := e.server, e.call.ActionInProgress
	e.upload = transfer{set: &s.uploads, connection: e.connection,
		charge: quota.Charge{Pool: s.options.Limiter.Requests, Tenant: &e.tenant.Requests, IsInProgress: isInProgress}}
	e.download = transfer{set: &s.downloads, connection: e.connection,
		charge: quota.Charge{Pool: s.options.Limiter.Responses, Tenant: &e.tenant.Responses, IsInProgress: isInProgress}}
}

// tryAdd records sizeBytes more if the pool covers them, and reports whether it did.
func (t *transfer) tryAdd(sizeBytes int) bool {
	if !t.charge.TryAdd(t.countChargedBytes(sizeBytes)) {
		return false
	}
	t.recordBytes(sizeBytes)
	return true
}

// add records sizeBytes more, whatever the pool.
func (t *transfer) add(sizeBytes int) {
	t.charge.Add(t.countChargedBytes(sizeBytes))
	t.recordBytes(sizeBytes)
}

func (t *transfer) countChargedBytes(sizeBytes int) int {
	return min(max(t.totalBytes+sizeBytes-unchargedBytes, 0), sizeBytes)
}

func (t *transfer) recordBytes(sizeBytes int) {
	t.totalBytes += sizeBytes
	if sizeBytes > 0 && t.charge.Size() > 0 && t.set != nil {
		t.set.updateTransfer(t)
	}
}

// finish ends the wait for the client, and keeps the charge.
func (t *transfer) finish() {
	if t.element != nil {
		t.set.removeTransfer(t)
	}
}

func (t *transfer) release() {
	t.finish()
	t.charge.Release()
	t.totalBytes = 0
}

// transferSet has the transfers that hold a charge while they wait for their clients.
type transferSet struct {
	mutex sync.Mutex
	// oldest lists *waitingTransfer, oldest first.
	oldest list.List
}

type waitingTransfer struct {
	connection *connection
	// charge is a copy, because the exchange changes the original without a lock.
	charge    quota.Charge
	startedAt time.Time
}

// updateTransfer lists t, or records its new size.
func (s *transferSet) updateTransfer(t *transfer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if t.element == nil {
		t.element = s.oldest.PushBack(&waitingTransfer{connection: t.connection, startedAt: time.Now()})
	}
	t.element.Value.(*waitingTransfer).charge = t.charge
}

func (s *transferSet) removeTransfer(t *transfer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.oldest.Remove(t.element)
	t.element = nil
}

// evictSlowConnections runs while the pool refuses other transfers. It spares the tenants that hold little.
func (s *transferSet) evictSlowConnections() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var evictedBytes int64
	for element := s.oldest.Front(); element != nil; element = element.Next() {
		waiting := element.Value.(*waitingTransfer)
		pool := waiting.charge.Pool
		if time.Since(waiting.startedAt) < quota.EvictionInterval || evictedBytes >= pool.GetEvictionSize() {
			return
		}
		if pool.IsHeavy(waiting.charge.Tenant, nil) {
			evictedBytes += int64(waiting.charge.Size())
			_ = waiting.connection.Close() // An error means that the connection is already closed.
		}
	}
}

func newBufferRefusal(bodyKind string) *problem {
	return newResultProblem(wire.NewRefusal(wire.CodeOverloaded, quota.RetryAfter, "too many large "+bodyKind+" bodies are in transfer"), nil)
}
