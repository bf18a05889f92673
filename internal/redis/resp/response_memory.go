package resp

import (
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// unchargedResultBytes of a round are free. That is the order of a connection's own buffers, and it
	// keeps ordinary commands working whatever uses up the pool.
	unchargedResultBytes = 16 << 10
	// memoryPollInterval is how often a connection that waits for the pool tries again. The pool has no
	// queue, so that it never blocks.
	memoryPollInterval = 10 * time.Millisecond
)

var (
	responseFullResult = &wire.Result{Code: wire.CodeResponseFull}
	replyMemoryRefusal = wire.NewRefusal(wire.CodeOverloaded, quota.RetryAfter, "the sidecar's memory for replies is in use")
)

// executeOperations returns results that p.heldCharge covers. They are valid until the next call.
//
// The size of a result is unknown until it has been read once. One that the pool cannot cover is dropped.
// If it is the first or that of a write, it is fetched again after its size has been reserved; a write's
// request record then returns the same result. Any other becomes CODE_RESPONSE_FULL.
func (p *pipeline) executeOperations(operations []*wire.Operation) []*wire.Result {
	return p.executeOperationsWithin(p.server.options.Timeout, operations)
}

// executeOperationsWithin is executeOperations with timeout for the round trip.
func (p *pipeline) executeOperationsWithin(timeout time.Duration, operations []*wire.Operation) []*wire.Result {
	p.updateHeldCharge()
	p.results = p.shedder.executeRound(timeout, operations, p.results[:0])
	totalBytes := 0
	for _, result := range p.results {
		totalBytes += measureResult(result)
	}
	if totalBytes <= unchargedResultBytes || p.heldCharge.TryAdd(totalBytes) {
		return p.results
	}
	droppedSizes := make([]int, len(operations))
	for index, result := range p.results {
		switch sizeBytes := measureResult(result); {
		case result.Code != wire.CodeOK || sizeBytes <= unchargedResultBytes/len(operations):
			// A result refers to its whole frame.
			p.results[index] = result.CloneVT()
		case index == 0 || operations[index].IsWrite():
			p.results[index], droppedSizes[index] = nil, sizeBytes
		default:
			p.results[index] = responseFullResult
		}
	}
	deadline := time.Now().Add(p.shedder.limitTimeout(p.server.options.Timeout))
	for index, sizeBytes := range droppedSizes {
		if sizeBytes > 0 {
			p.results[index] = p.fetchReserved(operations[index], sizeBytes, deadline)
		}
	}
	return p.results
}

func measureResult(result *wire.Result) int {
	return len(result.Value) + result.Detail.SizeVT()
}

// fetchReserved executes operation again once sizeBytes are reserved for its result.
func (p *pipeline) fetchReserved(operation *wire.Operation, sizeBytes int, deadline time.Time) *wire.Result {
	result := replyMemoryRefusal
	for remaining := time.Until(deadline); remaining > 0 && !p.server.isStopping.Load(); remaining = time.Until(deadline) {
		if p.heldCharge.TryAdd(sizeBytes) {
			result = p.shedder.executeWithin(max(remaining, memoryPollInterval), []*wire.Operation{operation}, nil)[0]
			p.heldCharge.Add(measureResult(result) - sizeBytes)
			break
		}
		time.Sleep(memoryPollInterval)
	}
	if result.Code != wire.CodeOK && operation.IsWrite() {
		return wire.NewUnanswered(operation, "its reply could not be kept: "+result.GetDetail().GetMessage())
	}
	return result
}

// executeOperation runs an operation that is not a Redis program. The caller must release p.heldCharge.
func (p *pipeline) executeOperation(operation *wire.Operation) *wire.Result {
	if !p.admit(operation.PartitionKey, 0) {
		return shedRefusal
	}
	for {
		if refusal := p.prepareToWait(); refusal != nil {
			return refusal
		}
		result := p.executeOperations([]*wire.Operation{operation})[0]
		if clear(p.results); result.Code != wire.CodeResponseFull {
			return result
		}
	}
}

// updateHeldCharge returns to the pool what the replies that wait for an earlier one do not need.
func (p *pipeline) updateHeldCharge() {
	p.heldCharge.Add(p.heldBytes - p.heldCharge.Size())
}

// evictSlowReaders runs while the pool refuses other replies.
func (s *Server) evictSlowReaders() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for open := range s.sessions {
		open.writer.evictIfSlow(time.Now())
	}
}
