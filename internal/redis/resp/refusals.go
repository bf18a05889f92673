package resp

import (
	"slices"
	"sync/atomic"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxRefusedPartitions bounds the refusalSets of a connection together. Past it, a set covers every partition.
	maxRefusedPartitions = 4 * maxRoundOperations
	// maxExplainedRefusals of a pipeline name their cause. A client must read the rest before its timeout, however many they are.
	maxExplainedRefusals = 100
)

// A refusalSet has the failures of a sequence that the rest of their pipeline must not overtake. The sidecar executes
// a pipeline in parts, at boundaries that its client can neither see nor control.
type refusalSet struct {
	// all, unless nil, covers every partition.
	all *wire.Result
	// partitionHashes is sorted, and partitionCause is the failure of the first of them. An idle connection keeps
	// its sets, so they hold no keys. A collision only refuses one more command.
	partitionHashes []uint32
	partitionCause  *wire.Result
	// refusedCount counts the commands that refuseAfter has answered.
	refusedCount int
	// shortReply answers those after the first maxExplainedRefusals, and has the code shortReplyCode.
	shortReply     []byte
	shortReplyCode wire.Code
	// connectionCount counts the partitionHashes of all the connection's sets.
	connectionCount *atomic.Int64
	// lastInputNumber is that of the connection's latest input at the latest failure. The client has sent a pipeline
	// that starts no later without knowing of that failure.
	lastInputNumber uint64
}

// newRefusalView returns the view of a new connection.
func newRefusalView(latestInputNumber *atomic.Uint64) refusalView {
	return refusalView{set: &refusalSet{connectionCount: &atomic.Int64{}}, latestInputNumber: latestInputNumber}
}

// reset forgets the partitions, and makes all, unless nil, cover every one.
func (s *refusalSet) reset(all *wire.Result) {
	if len(s.partitionHashes) > 0 {
		s.connectionCount.Add(-int64(len(s.partitionHashes)))
	}
	s.all, s.partitionHashes, s.partitionCause = all, nil, nil
	s.refusedCount, s.shortReply = 0, nil
}

// findPartition returns the hash of partitionKey, and its index in partitionHashes or that at which it belongs.
func (s *refusalSet) findPartition(partitionKey []byte) (hash uint32, index int, found bool) {
	hash = uint32(wire.HashKey(partitionKey))
	index, found = slices.BinarySearch(s.partitionHashes, hash)
	return hash, index, found
}

// A refusalView is a refusalSet as the commands of one pipeline see it.
type refusalView struct {
	set *refusalSet
	// firstInputNumber is that of the input in which the pipeline starts.
	firstInputNumber  uint64
	latestInputNumber *atomic.Uint64
}

// isActive reports whether a failure applies to the pipeline. It forgets those that precede it.
func (v refusalView) isActive() bool {
	if v.set.lastInputNumber < v.firstInputNumber {
		v.set.reset(nil)
	}
	return v.set.all != nil || v.set.partitionCause != nil
}

// findCause returns the failure that a command on partitionKey would overtake, or nil.
func (v refusalView) findCause(partitionKey []byte) *wire.Result {
	if !v.isActive() || v.set.all != nil {
		return v.set.all
	}
	if _, _, found := v.set.findPartition(partitionKey); found {
		return v.set.partitionCause
	}
	return nil
}

// refuseAll makes cause refuse the rest of the pipeline.
func (v refusalView) refuseAll(cause *wire.Result) {
	if !v.isActive() || v.set.all == nil {
		v.set.reset(cause.CloneVT())
	}
	v.set.lastInputNumber = v.latestInputNumber.Load()
}

// refusePartition makes cause refuse the pipeline's later commands on partitionKey.
func (v refusalView) refusePartition(partitionKey []byte, cause *wire.Result) {
	switch {
	case v.findCause(partitionKey) != nil:
	case v.set.connectionCount.Load() >= maxRefusedPartitions:
		v.refuseAll(cause)
	default:
		if v.set.partitionCause == nil {
			v.set.partitionCause = cause.CloneVT()
		}
		hash, index, _ := v.set.findPartition(partitionKey)
		v.set.partitionHashes = slices.Insert(v.set.partitionHashes, index, hash)
		v.set.connectionCount.Add(1)
	}
	v.set.lastInputNumber = v.latestInputNumber.Load()
}

// isUnserved reports whether a command that has failed with code may succeed if its client sends it again.
func isUnserved(code wire.Code) bool {
	return code.IsRetryable() && code != wire.CodeResponseFull
}

// refuseFollowingCalls refuses the unfinished calls that would overtake a failure in p.refusals. If the
// connection orders all its commands, it also refuses every call after a write that has failed in this way.
func (p *pipeline) refuseFollowingCalls(calls []call) {
	if !p.refusals.isActive() {
		return
	}
	for index := range calls {
		skipped := &calls[index]
		cause := p.refusals.findCause(skipped.partitionKey)
		if cause == nil {
			continue
		}
		if skipped.reply == nil {
			skipped.reply = p.refuseAfter(cause)
			p.refusals.refusePartition(skipped.partitionKey, cause)
		}
		if skipped.isWrite() && !p.ordersByPartition {
			p.refuseCalls(calls[index:], cause)
			return
		}
	}
}

// refuseCalls refuses every unfinished call, and the rest of the pipeline.
func (p *pipeline) refuseCalls(calls []call, cause *wire.Result) {
	p.refusals.refuseAll(cause)
	for index := range calls {
		if calls[index].reply == nil {
			calls[index].reply = p.refuseAfter(cause)
		}
	}
}

// refuseAfter returns the reply of a command that cannot run because an earlier one has failed with cause.
func (p *pipeline) refuseAfter(cause *wire.Result) []byte {
	code := wire.CodeUnavailable
	if cause.Code == wire.CodeOverloaded {
		code = cause.Code
	}
	p.server.stats.countFailure(code, 1)
	set := p.refusals.set
	if set.refusedCount++; set.refusedCount > maxExplainedRefusals {
		if set.shortReply == nil || set.shortReplyCode != code {
			set.shortReply, set.shortReplyCode = encodeFailure(wire.NewRefusal(code, cause.RetryAfter(), "an earlier command failed")), code
		}
		return set.shortReply
	}
	return encodeFailure(wire.NewRefusal(code, cause.RetryAfter(),
		"an earlier command of this connection has failed or is unresolved: "+cause.GetDetail().GetMessage()))
}
