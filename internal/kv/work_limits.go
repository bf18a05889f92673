package kv

import (
	"fmt"
	"math"

	"github.com/kiwave/kvgate/internal/wire"
)

// A short write can load, rewrite or return megabytes, so the size of an entry does not bound its cost. These limits do.
// They are rules of wire.EntryVersion4, like the costs of wire.WorkMeter.
const (
	// Once an entry has cost sharedEntryWorkBytes, each of its requests may spend only its own allowance. That keeps one
	// tenant from getting the small writes of others refused.
	sharedEntryWorkBytes = 32 << 20
	allowanceBaseBytes   = 64 << 10
	allowanceSizeFactor  = 16
)

// These limits are local to a leader, and change no stored result.
const (
	// MaxEntryRequests is the most requests that a leader may merge into one entry, since each has an allowance.
	MaxEntryRequests = 256
	// Past maxBatchResultBytes, a batch skips reads and withholds the results above maxSmallResultBytes.
	maxBatchResultBytes = 64 << 20
	maxSmallResultBytes = 1 << 10
)

// entryProgress is all that the remaining operations of an entry depend on, apart from the shard's state and content. Its
// fields are stored in the entry's cursor, in this order.
type entryProgress struct {
	// OperationCount is the number of operations that have started, over all requests.
	OperationCount int64
	EntryWorkBytes int64
	// The other fields are those of the current request.
	RequestWorkBytes int64
	RedisBudgetBytes int64
	// CopiedValueBytes is the size of the values whose TTL has changed.
	CopiedValueBytes int64
}

func (p *entryProgress) startRequest(request *wire.Request) {
	p.RequestWorkBytes, p.RedisBudgetBytes, p.CopiedValueBytes = 0, int64(request.ResponseBudget()), 0
}

// An appliedRequest is the request that a batch is applying.
type appliedRequest struct {
	namespace      namespace
	allowanceBytes int64
	needsResults   bool
	// isMarked lets the request change granted partitions. hasUnmarkedWrite is set once a write has been refused for lack of that.
	isMarked, hasUnmarkedWrite bool
	// budget covers the results of reads and resolves.
	budget responseBudget
}

func newAppliedRequest(request *wire.Request, needsResults bool) appliedRequest {
	sizeBytes := 0
	for _, operation := range request.Operations {
		sizeBytes += operation.CallCount()*wire.StepWorkBytes + operation.PayloadBytes()
	}
	return appliedRequest{
		namespace:      namespace{request.NamespaceId, request.ShardKey},
		allowanceBytes: allowanceBaseBytes + allowanceSizeFactor*int64(sizeBytes),
		needsResults:   needsResults, budget: responseBudget{remainingBytes: request.ResponseBudget()},
	}
}

// applyOperation returns nil for a read unless the request needs results.
func (b *Batch) applyOperation(request *appliedRequest, operation *wire.Operation) (*wire.Result, error) {
	if b.isRefusedAsUnmarked(request, operation) {
		return unmarkedRefusal, nil
	}
	if len(b.state.Intents) > 0 {
		return b.applyBesideIntents(request, operation)
	}
	return b.applyUnlockedOperation(request, operation)
}

// applyUnlockedOperation is applyOperation if no intent excludes operation.
func (b *Batch) applyUnlockedOperation(request *appliedRequest, operation *wire.Operation) (*wire.Result, error) {
	switch {
	case wire.RuleShardKeys.IsActive(b.state.EntryVersion) && wire.HasShardKey(request.namespace.id) && request.namespace.shardKey == nil:
		return wire.NewFailure(wire.CodeInvalidArgument, "the entry lacks the shard key of namespace_id=%d", request.namespace.id), nil
	case operation.IsWrite():
		result, err := b.applyMeteredWrite(request, operation)
		if err != nil || !request.needsResults {
			return result, err
		}
		if result.Code == wire.CodeOK && operation.HasRedisEnvelope(wire.RedisPrepareEnvelope) {
			return b.readPrepared(request, operation, result)
		}
		return b.limitWriteResult(request, operation, result), nil
	case !request.needsResults:
		return nil, nil
	case b.resultBytes > maxBatchResultBytes:
		return &wire.Result{Code: wire.CodeResponseFull}, nil
	}
	remainingBytes := request.budget.remainingBytes
	result, err := b.applyRead(request.namespace, operation, &request.budget)
	b.resultBytes += remainingBytes - request.budget.remainingBytes
	return result, err
}

// applyMeteredWrite refuses every write of a request after the first that it has refused, which keeps their order in a resend.
func (b *Batch) applyMeteredWrite(request *appliedRequest, operation *wire.Operation) (result *wire.Result, err error) {
	progress := &b.progress
	b.meter = wire.WorkMeter{LimitBytes: wire.MaxOperationWorkBytes}
	if !wire.RuleWorkLimits.IsActive(b.state.EntryVersion) {
		b.meter.LimitBytes = math.MaxInt
	} else if progress.EntryWorkBytes > sharedEntryWorkBytes {
		b.meter.LimitBytes = int(min(request.allowanceBytes-progress.RequestWorkBytes, wire.MaxOperationWorkBytes))
	}
	switch {
	case progress.CopiedValueBytes > maxCopiedValueBytes:
		return newCopyLimitRefusal(), nil
	case b.meter.IsExceeded():
		return b.newWorkLimitResult(), nil
	case b.state.Feeds != nil:
		b.startChange(request.namespace, operation)
	}
	if operation.Type == wire.OpRedisWrite {
		result, err = b.applyBudgetedRedisWrite(request.namespace, operation)
	} else {
		result, err = b.applyWrite(request.namespace.locatePartition(operation.PartitionKey), operation)
	}
	if b.change != nil && err == nil {
		err = b.finishChange()
	}
	progress.EntryWorkBytes += int64(b.meter.SpentBytes)
	progress.RequestWorkBytes += int64(b.meter.SpentBytes)
	return result, err
}

// hasReducedWorkLimit reports whether the current write could spend more in another entry.
func (b *Batch) hasReducedWorkLimit() bool {
	return b.meter.LimitBytes < wire.MaxOperationWorkBytes
}

// newWorkLimitResult returns the result of a write that has exceeded its meter. A refusal leaves no record.
func (b *Batch) newWorkLimitResult() *wire.Result {
	if b.hasReducedWorkLimit() {
		return wire.NewRefusal(wire.CodeOverloaded, 0, entryWorkLimitMessage).WithCause(wire.CauseEntryWorkLimit)
	}
	return wire.NewFailure(wire.CodeTooLarge, "the rows to load and write exceed the work limit of %d bytes; use fewer operations", wire.MaxOperationWorkBytes)
}

// IsWorkLimitRefusal reports whether result is that of a write for which its entry had no work left. So are the results
// of all later writes of its request, and another entry can apply them.
func IsWorkLimitRefusal(result *wire.Result) bool {
	return result.HasCause(wire.CauseEntryWorkLimit)
}

var entryWorkLimitMessage = fmt.Sprintf("earlier writes to the shard have used up the work limit of %d bytes per log entry", sharedEntryWorkBytes)

// measureWork returns the cost of loading the record, which may be nil. Replicas can differ in the message of a failure.
func (r *record) measureWork() int {
	if r == nil {
		return 0
	}
	workBytes := len(r.result.GetValue())
	for _, nested := range r.result.GetDetail().GetResults() {
		workBytes += wire.StepWorkBytes
		if wire.IsSequenceKey(nested.Value) {
			workBytes += len(nested.Value)
		}
	}
	return workBytes
}

// limitWriteResult returns result, or what the sender gets instead if the leader cannot hold it. The write has taken effect in any case.
func (b *Batch) limitWriteResult(request *appliedRequest, operation *wire.Operation, result *wire.Result) *wire.Result {
	sizeBytes := len(result.Value)
	if outcome := result.Detail.GetOutcome(); outcome != nil {
		sizeBytes = (&record{result: outcome.Result}).measureWork()
		budget := &request.budget
		if sizeBytes > maxSmallResultBytes && (b.resultBytes > maxBatchResultBytes || budget.hasServedRead && budget.remainingBytes <= 0) {
			return &wire.Result{Code: wire.CodeResponseFull}
		}
		if sizeBytes > maxSmallResultBytes {
			budget.chargeResult(result)
		}
	}
	// From wire.EntryVersion4 on, the meter bounds the results of writes.
	if sizeBytes > maxSmallResultBytes && b.resultBytes > maxBatchResultBytes && !wire.RuleWorkLimits.IsActive(b.state.EntryVersion) && result.Code == wire.CodeOK {
		return wire.NewUnanswered(operation, "the results of concurrent writes to the shard are too large to return")
	}
	b.resultBytes += sizeBytes
	return result
}
