package resp

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	maxScriptAttempts = 64
	// A batch takes no further job past maxBatchDuration or maxBatchBytes.
	maxBatchDuration = 20 * time.Millisecond
	maxBatchBytes    = 256 << 10
	// batchOverheadBytes covers a goroutine, a Lua state and the allocations that a script does not reserve.
	batchOverheadBytes = 48 << 10
)

// A scriptBatch runs jobs of one partition in sequence, and commits their writes and replies as one conditional program.
//
// A conflict leaves no request record, so a delayed duplicate of that attempt could still apply. All attempts therefore
// have the same request ID and digest, and a batch that has sent one ends only with a record or an unknown outcome.
type scriptBatch struct {
	partitionKey []byte
	// jobs[0] provides the deadline, the admission and any explicit request ID.
	jobs      []*scriptJob
	requestID []byte
	reads     *rediscmd.ReadSet
	// charge covers one run of the jobs, and readCharge the rows in reads, which later runs reuse.
	charge, readCharge quota.Charge
	// sentCount is the most jobs that one attempt has sent to the log.
	sentCount int
	// observedTimeMs is no earlier than any write that the latest run has observed.
	observedTimeMs uint64
	// isCacheOnly makes a fetch fail with cacheMiss.
	isCacheOnly bool
}

// runScriptBatch finishes at least the first of jobs, and returns how many.
func runScriptBatch(partitionKey []byte, jobs []*scriptJob) (finishedCount int) {
	b := &scriptBatch{partitionKey: partitionKey, jobs: jobs, requestID: jobs[0].requestID, charge: jobs[0].charge}
	b.readCharge = quota.Charge{Pool: b.charge.Pool, Peer: b.charge.Peer}
	defer b.charge.Release()
	defer b.readCharge.Release()
	b.reads = rediscmd.NewReadSet(partitionKey, b.fetchRows)
	result := b.commitJobs()
	results := []*wire.Result{result}
	if result.Code == wire.CodeOutcomeUnknown {
		results = slices.Repeat(results, b.sentCount)
	} else if reply, rest := cutReply(result.Value); result.Code == wire.CodeOK && reply != nil {
		for results = nil; reply != nil && len(results) < len(jobs); reply, rest = cutReply(rest) {
			results = append(results, &wire.Result{Value: bytes.Clone(reply)})
		}
	}
	for index, result := range results {
		jobs[index].commitID, jobs[index].replyIndex = b.requestID, index
		jobs[index].finishWith(result)
	}
	return len(results)
}

func (b *scriptBatch) executeOperation(operation *wire.Operation, timeout time.Duration) *wire.Result {
	for deadline := time.Now().Add(timeout); timeout > 0; timeout = time.Until(deadline) {
		shedder := &b.jobs[0].shedder
		result := shedder.executeWithin(timeout, []*wire.Operation{operation}, nil)[0]
		if operation.IsWrite() {
			// The executor assigns the automatic ID.
			b.requestID = operation.RequestId
		}
		if shedder.decision.InProgress = true; result.Code != wire.CodeResponseFull {
			return result
		}
	}
	return scriptDeadlineRefusal
}

var scriptDeadlineRefusal = wire.NewRefusal(wire.CodeUnavailable, admission.RetryAfter, "the script could not commit before its deadline")

var cacheMiss = wire.NewFailure(wire.CodeUnavailable, "the script needs rows that are not cached")

var mixedPages = wire.NewFailure(wire.CodeUnavailable, "the rows changed between two fetches")

// chargeReads sets readCharge to the size of the cached rows plus arrivedBytes, and reports whether the pool covers that.
func (b *scriptBatch) chargeReads(arrivedBytes int) bool {
	growthBytes := b.reads.GetMemoryBytes() + arrivedBytes - b.readCharge.Size()
	if growthBytes < 0 {
		b.readCharge.Add(growthBytes)
		return true
	}
	return b.readCharge.TryAdd(growthBytes)
}

func (b *scriptBatch) fetchRows(operation *wire.Operation) *wire.Result {
	if b.isCacheOnly {
		return cacheMiss
	}
	if !b.chargeReads(0) {
		return replyMemoryRefusal
	}
	result := b.executeOperation(operation, time.Until(b.jobs[0].deadline))
	if result.Code != wire.CodeOK {
		return result
	}
	if !b.chargeReads(len(result.Value)) {
		return replyMemoryRefusal
	}
	// The copy omits the header of the transaction's array, and does not refer to the frame.
	return &wire.Result{Value: bytes.Clone(result.Value[parseToken(result.Value).size:])}
}

// commitJobs returns the replies of the first jobs, an unknown outcome for b.sentCount jobs, or else the failure of the first.
func (b *scriptBatch) commitJobs() *wire.Result {
	first := b.jobs[0]
	for range maxScriptAttempts {
		commit, jobCount, failure := b.draftCommit()
		if failure == mixedPages {
			first.shedder.server.stats.scriptConflictCount.Add(1)
			continue
		}
		if failure != nil {
			return b.settleFailure(failure)
		}
		isWrite, hasSentWrite := len(commit.Commands) > 0 || b.requestID != nil || first.watches != nil, b.sentCount > 0
		local := &wire.Result{Value: commit.Replies}
		if !isWrite && b.reads.IsAtomic() {
			return local
		}
		operation := b.buildOperation(commit, isWrite, jobCount)
		switch result := b.executeOperation(operation, time.Until(first.deadline)); {
		case result.Code == wire.CodeOK && !isWrite:
			return local
		case rediscmd.IsConflict(operation, result):
			if !rediscmd.HaveHeld(first.watches, result) {
				return &wire.Result{Value: abortedReply}
			}
			first.shedder.server.stats.scriptConflictCount.Add(1)
			b.reads.Refresh(commit, result.CloneVT())
		case result.Code != wire.CodeOK && hasSentWrite:
			return b.settleFailure(result)
		default:
			return result
		}
	}
	return b.settleFailure(wire.NewRefusal(wire.CodeUnavailable, admission.RetryAfter,
		fmt.Sprintf("the keys that the script reads changed during each of %d attempts", maxScriptAttempts)))
}

// buildOperation completes commit. Unless isWrite is set, the operation only validates its conditions.
func (b *scriptBatch) buildOperation(commit *rediscmd.Commit, isWrite bool, jobCount int) *wire.Operation {
	first, operation := b.jobs[0], &wire.Operation{Type: wire.OpRedisRead, PartitionKey: b.partitionKey}
	commit.RequestDigest, commit.Conditions = rediscmd.ComputeRequestDigest(first.isTransaction, first.commands), slices.Concat(first.watches, commit.Conditions)
	if isWrite {
		commit.Flags |= wire.RedisWrites
		operation.Type, operation.RequestId, b.sentCount = wire.OpRedisWrite, b.requestID, max(b.sentCount, jobCount)
	} else {
		commit.Flags, commit.Replies = wire.RedisFingerprint, nil
	}
	operation.Value = commit.AppendCommands(rediscmd.AppendProgramHeader(nil, commit.GetFlags()))
	return operation
}

// settleFailure returns failure if no earlier attempt can apply, and otherwise their outcome.
func (b *scriptBatch) settleFailure(failure *wire.Result) *wire.Result {
	if b.sentCount == 0 || failure.Code == wire.CodeOutcomeUnknown {
		return failure
	}
	// Only the client may fence an ID of its own.
	if first := b.jobs[0]; first.requestID == nil {
		resolve := &wire.Operation{Type: wire.OpResolve, PartitionKey: b.partitionKey, RequestId: b.requestID}
		first.shedder.scope.deadline = time.Time{}
		switch result := b.executeOperation(resolve, first.shedder.server.options.Timeout/4); {
		case result.GetDetail().GetOutcome().GetApplied():
			return result.Detail.Outcome.Result
		case result.Code == wire.CodeOK:
			return failure
		}
	}
	return wire.NewFailure(wire.CodeOutcomeUnknown, "the script conflicted with other writes and was not committed; send it again with the same request ID")
}
