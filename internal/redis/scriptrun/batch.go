package scriptrun

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/redis/resp3"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// MaxAttempts bounds the runs of a script whose rows keep changing.
	MaxAttempts = 64
	// A batch takes no further job past maxBatchDuration or maxBatchBytes.
	maxBatchDuration = 20 * time.Millisecond
	maxBatchBytes    = 256 << 10
	// batchOverheadBytes covers a goroutine, a Lua state and the allocations that a script does not reserve.
	batchOverheadBytes = 48 << 10
)

var (
	deadlineRefusal = wire.NewRefusal(wire.CodeUnavailable, quota.RetryAfter, "the script could not commit before its deadline")
	memoryRefusal   = wire.NewRefusal(wire.CodeOverloaded, quota.RetryAfter, "the memory for scripts is in use")
	cacheMiss       = wire.NewFailure(wire.CodeUnavailable, "the script needs rows that are not cached")
	mixedPages      = wire.NewFailure(wire.CodeUnavailable, "the rows changed between two fetches")
)

// A batch runs jobs of one partition in sequence, and commits their writes and replies as one conditional program.
//
// A conflict leaves no request record, so a delayed duplicate of a sidecar's attempt could still apply. All attempts therefore
// have the same request ID and digest, and a batch that has sent one ends only with a record or an unknown outcome.
type batch struct {
	scheduler    *Scheduler
	limits       Limits
	partitionKey []byte
	// jobs[0] provides the deadline, the admission and any request ID.
	jobs      []*Job
	requestID []byte
	reads     *rediscmd.ReadSet
	// charge covers one run of the jobs, and readCharge the rows in reads, which later runs reuse.
	charge, readCharge quota.Charge
	// sentCount is the most jobs of an attempt that may still apply.
	sentCount int
	// observedTimeMs is no earlier than any write that the latest run has observed.
	observedTimeMs uint64
	// isCacheOnly makes a fetch fail with cacheMiss.
	isCacheOnly bool
	// runDeadline is zero without limits.RunTime.
	runDeadline time.Time
	// hasSlot is set while the batch holds one of the scheduler's slots.
	hasSlot bool
}

// runBatch finishes at least the first of jobs, and returns how many.
func (s *Scheduler) runBatch(partitionKey []byte, jobs []*Job, limits Limits) (finishedCount int) {
	b := &batch{scheduler: s, limits: limits, partitionKey: partitionKey, jobs: jobs, requestID: jobs[0].RequestID}
	b.charge, b.readCharge = b.newCharge(), b.newCharge()
	defer b.charge.Release()
	defer b.readCharge.Release()
	b.reads = rediscmd.NewReadSet(partitionKey, b.fetchRows)
	if jobs[0].IsSent {
		b.sentCount = 1
	}
	results := b.divideResult(b.commitJobs())
	for index, result := range results {
		jobs[index].finishWith(result, b.requestID, index)
	}
	return len(results)
}

// divideResult converts the result of commitJobs to those of the first jobs.
func (b *batch) divideResult(result *wire.Result) (results []*wire.Result) {
	switch {
	case result.Code == wire.CodeOutcomeUnknown:
		return slices.Repeat([]*wire.Result{result}, max(b.sentCount, 1))
	case result.Code == wire.CodeResultExpired && !b.scheduler.isOnLeader():
		// Only the replies showed how many jobs the applied attempt had. On a leader, each job has a record of its own.
		unknown := wire.NewFailure(wire.CodeOutcomeUnknown, "a purge of the partition has erased the replies of the script's commit")
		return append([]*wire.Result{result}, slices.Repeat([]*wire.Result{unknown}, max(b.sentCount-1, 0))...)
	case result.Code == wire.CodeOK && b.scheduler.isOnLeader():
		return append([]*wire.Result{{Value: result.Value}}, result.GetDetail().GetResults()...)
	case result.Code == wire.CodeOK:
		for reply, rest := resp3.CutReply(result.Value); reply != nil && len(results) < len(b.jobs); reply, rest = resp3.CutReply(rest) {
			results = append(results, &wire.Result{Value: bytes.Clone(reply)})
		}
	}
	if results == nil {
		return []*wire.Result{result}
	}
	return results
}

func (b *batch) newCharge() quota.Charge {
	holder := &b.jobs[0].Charge
	return quota.Charge{Pool: holder.Pool, Tenant: holder.Tenant, Peer: holder.Peer, IsInProgress: holder.IsInProgress}
}

// tryCharge is charge.TryAdd within the batch's limit.
func (b *batch) tryCharge(charge *quota.Charge, sizeBytes int) bool {
	return (b.limits.MemoryBytes == 0 || charge.Size()+sizeBytes <= b.limits.MemoryBytes) && charge.TryAdd(sizeBytes)
}

func (b *batch) executeOperation(operation *wire.Operation, timeout time.Duration) *wire.Result {
	for deadline := time.Now().Add(timeout); timeout > 0; timeout = time.Until(deadline) {
		result := b.jobs[0].Execute(operation, timeout)
		if operation.IsWrite() {
			// The executor assigns the automatic ID.
			b.requestID = operation.RequestId
		}
		if result.Code != wire.CodeResponseFull {
			return result
		}
	}
	return deadlineRefusal
}

// chargeReads sets readCharge to the size of the cached rows plus arrivedBytes, and reports whether the pool covers that.
func (b *batch) chargeReads(arrivedBytes int) bool {
	growthBytes := b.reads.GetMemoryBytes() + arrivedBytes - b.readCharge.Size()
	if growthBytes < 0 {
		b.readCharge.Add(growthBytes)
		return true
	}
	return b.tryCharge(&b.readCharge, growthBytes)
}

func (b *batch) fetchRows(operation *wire.Operation) *wire.Result {
	if b.isCacheOnly {
		return cacheMiss
	}
	if !b.chargeReads(0) {
		return memoryRefusal
	}
	b.releaseSlot()
	result := b.executeOperation(operation, time.Until(b.jobs[0].Deadline))
	switch {
	case result.Code != wire.CodeOK:
		return result
	case !b.chargeReads(len(result.Value)):
		return memoryRefusal
	case !b.acquireSlot():
		return slotRefusal
	}
	// The copy omits the header of the transaction's array, and does not refer to the frame.
	return &wire.Result{Value: bytes.Clone(result.Value[resp3.ParseToken(result.Value).Size:])}
}

// commitJobs returns the replies of the first jobs, an unknown outcome for b.sentCount jobs, or else the failure of the first.
func (b *batch) commitJobs() *wire.Result {
	first := b.jobs[0]
	for range MaxAttempts {
		commit, jobCount, failure := b.draftOrGiveUp()
		if b.releaseSlot(); failure == mixedPages {
			b.scheduler.CountConflict()
			continue
		}
		if failure != nil && failure.Code != wire.CodeNotLeader && b.mayDecline() {
			return newDecline(failure.GetDetail().GetMessage())
		}
		if failure != nil {
			return b.settleFailure(failure)
		}
		isWrite, hasSentWrite := len(commit.Commands) > 0 || b.requestID != nil || first.Watches != nil, b.sentCount > 0
		local := &wire.Result{Value: commit.Replies}
		if !isWrite && b.reads.IsAtomic() {
			return local
		}
		operation := b.buildOperation(commit, isWrite, jobCount)
		switch result := b.executeOperation(operation, time.Until(first.Deadline)); {
		case result.Code == wire.CodeOK && !isWrite:
			return local
		case rediscmd.IsConflict(operation, result):
			if !rediscmd.HaveHeld(first.Watches, result) {
				return &wire.Result{Value: []byte(rediscmd.NullArray)}
			}
			b.prepareRerun(commit, result)
		case result.Code != wire.CodeOK && hasSentWrite:
			return b.settleFailure(result)
		default:
			return result
		}
	}
	return b.settleFailure(wire.NewRefusal(wire.CodeUnavailable, quota.RetryAfter,
		fmt.Sprintf("the keys that the script reads changed during each of %d attempts", MaxAttempts)))
}

func (b *batch) prepareRerun(commit *rediscmd.Commit, conflict *wire.Result) {
	b.scheduler.CountConflict()
	if b.scheduler.isOnLeader() {
		// A leader proposes each attempt once, so this one has no duplicate.
		b.sentCount = 0
	}
	if detail := conflict.Detail; detail != nil && detail.FailedIndex != nil {
		// That member is a retry. It gets its recorded result as the first job of the next batch.
		b.jobs = b.jobs[:1+*detail.FailedIndex]
		return
	}
	b.reads.Refresh(commit, conflict.CloneVT())
}

// buildOperation completes commit. Unless isWrite is set, the operation only validates its conditions.
func (b *batch) buildOperation(commit *rediscmd.Commit, isWrite bool, jobCount int) *wire.Operation {
	first, operation := b.jobs[0], &wire.Operation{Type: wire.OpRedisRead, PartitionKey: b.partitionKey}
	commit.RequestDigest = rediscmd.ComputeRequestDigest(first.IsTransaction, first.Commands)
	commit.Conditions = slices.Concat(first.Watches, commit.Conditions)
	if isWrite {
		commit.Flags |= wire.RedisWrites
		operation.Type, operation.RequestId = wire.OpRedisWrite, b.requestID
		b.sentCount = max(b.sentCount, jobCount)
	} else {
		commit.Flags, commit.Replies = wire.RedisFingerprint, nil
	}
	operation.Value = rediscmd.AppendProgramHeader(nil, commit.GetFlags())
	if b.scheduler.isOnLeader() && jobCount > 1 {
		operation.Value = appendMembers(operation.Value, commit, b.jobs[1:jobCount])
	}
	operation.Value = commit.AppendCommands(operation.Value)
	return operation
}

// settleFailure returns failure if no earlier attempt can apply, and otherwise their outcome.
func (b *batch) settleFailure(failure *wire.Result) *wire.Result {
	if b.sentCount == 0 || failure.Code == wire.CodeOutcomeUnknown {
		return failure
	}
	// Only the client may fence an ID of its own.
	if first := b.jobs[0]; first.RequestID == nil || first.IsAutomaticID {
		resolve := &wire.Operation{Type: wire.OpResolve, PartitionKey: b.partitionKey, RequestId: b.requestID}
		switch result := b.executeOperation(resolve, first.Timeout/4); {
		case result.GetDetail().GetOutcome().GetApplied():
			return result.Detail.Outcome.Result
		case result.Code == wire.CodeOK:
			return failure
		}
	}
	return wire.NewFailure(wire.CodeOutcomeUnknown, "the script was not committed, and an earlier attempt may still apply; "+
		"send it again with the same request ID: %s", failure.GetDetail().GetMessage())
}
