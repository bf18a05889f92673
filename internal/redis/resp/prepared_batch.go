package resp

import (
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/redis/resp3"
	"github.com/kiwave/kvgate/internal/wire"
)

// Preparing and cancelling each take at most Options.Timeout/prepareTimeDivisor, because other clients may wait for the intents.
const prepareTimeDivisor = 4

var unfinishedProgramReply = resp3.EncodeError("ERR the command was not applied, because the earlier ones on its partition reached a limit")

// A preparedBatch is the programs of pipeline.groups, which take effect at one moment; see wire.RedisPrepareEnvelope. Nobody
// can observe a partition from its preparation until its program has applied, so the calls appear in their order.
//
// The first program is the decision. Once that has applied, so will all others, with or without the sidecar.
type preparedBatch struct {
	*pipeline
	calls []call
	// groupOperations is parallel to groups. Each has the request ID of its intent.
	groupOperations []*wire.Operation
	// prepared has the result of each preparation.
	prepared []*wire.Result
}

// tryRunBatch reports whether it has finished some of calls, in order, with fewer commits than one per change of partition.
// It returns true also after an attempt that has finished none.
func (p *pipeline) tryRunBatch(calls []call) bool {
	if len(calls) < minBatchCommits || p.isHoldingTooMuch() || p.server.window.countRounds() > maxRoundsBesideBatch {
		return false
	}
	callCount := p.planBatch(calls[:min(len(calls), p.window.takeCallLimit())])
	if callCount == 0 {
		return false
	}
	b := &preparedBatch{pipeline: p, calls: calls}
	p.shedder.decision.HasIntents = true
	defer b.finish()
	switch failedIndex := b.prepareIntents(); {
	case failedIndex == 0 && b.prepared[0].Code == wire.CodeOverloaded:
		// A sequential attempt would count as admitted work in progress.
		b.cancelIntents()
		b.failGroup(0, b.prepared[0])
	case failedIndex >= 0:
		b.cancelIntents()
		p.recordBatchFailure(callCount)
	case p.prepareToWait() != nil:
		b.cancelIntents()
	default:
		b.commitPrograms(callCount)
	}
	p.refuseFollowingCalls(calls)
	return true
}

func (p *pipeline) recordBatchFailure(callCount int) {
	p.window.recordFailure(callCount)
	p.server.stats.abandonedBatchCount.Add(1)
}

func (b *preparedBatch) finish() {
	b.shedder.decision.HasIntents = false
	for _, program := range b.groupOperations {
		*program = wire.Operation{}
	}
	clear(b.results)
	if cap(b.programs) > maxRetainedBytes {
		b.programs = nil
	}
}

// prepareIntents returns the index of the first group that cannot be part of the batch, or -1.
func (b *preparedBatch) prepareIntents() (failedIndex int) {
	startedAt := time.Now()
	b.groupOperations = b.buildOperations(b.calls)
	decision := b.groupOperations[0]
	decision.RequestId = wire.NewRequestID(startedAt, wire.HashKey(decision.PartitionKey))
	preparations := make([]*wire.Operation, len(b.groupOperations))
	for index, program := range b.groupOperations {
		if job := b.calls[b.groups[index].first].job; job != nil {
			program.Value = job.EncodeProgram(wire.RedisWrites | wire.RedisAddsData)
		}
		preparations[index] = buildPreparation(program, decision)
	}
	b.prepared = slices.Clone(b.executeOperationsWithin(b.server.options.Timeout/prepareTimeDivisor, preparations))
	elapsedMs := uint64(time.Since(startedAt).Milliseconds())
	failedIndex = -1
	for index, result := range slices.Backward(b.prepared) {
		b.groupOperations[index].RequestId = preparations[index].RequestId
		if !isPrepared(&b.groups[index], result, elapsedMs) {
			failedIndex = index
		}
	}
	return failedIndex
}

func buildPreparation(program, decision *wire.Operation) *wire.Operation {
	kind := wire.PreparedRead
	if program.IsWrite() {
		kind = wire.PreparedWrite
	}
	value := rediscmd.AppendProgramHeader(nil, wire.RedisFlags(program.Value[1])|wire.RedisWrites)
	value = rediscmd.AppendCommand(value, [][]byte{[]byte(wire.RedisPrepareEnvelope), decision.PartitionKey, decision.RequestId, []byte(kind)})
	value = append(value, program.Value[wire.RedisProgramHeaderBytes:]...)
	return &wire.Operation{Type: wire.OpRedisWrite, PartitionKey: program.PartitionKey, RequestId: program.RequestId, Value: value}
}

// isPrepared reports whether all calls of planned will have a reply. A read must also have held until the whole batch was
// prepared, elapsedMs after its start, and no intent keeps a row from expiring.
func isPrepared(planned *group, result *wire.Result, elapsedMs uint64) bool {
	isWrite := planned.flags&wire.RedisWrites != 0
	if result.Code != wire.CodeOK || !isWrite && result.Version != 0 && result.Version <= elapsedMs+1 {
		return false
	}
	replyCount := 0
	for reply, rest := resp3.CutReply(result.Value); reply != nil; reply, rest = resp3.CutReply(rest) {
		replyCount++
	}
	return replyCount == planned.count || isWrite && planned.count == 1
}

// cancelIntents requires that the decision never applies. A leader ends the intents that this misses.
func (b *preparedBatch) cancelIntents() {
	var cancellations []*wire.Operation
	for index, program := range b.groupOperations {
		// After any other result, a hedge may have prepared the intent.
		if code := b.prepared[index].Code; !code.IsRefusal() && code != wire.CodeInvalidArgument {
			cancellations = append(cancellations, wire.NewCancellation(program.PartitionKey, program.RequestId))
		}
	}
	timeout := b.server.options.Timeout / prepareTimeDivisor
	for deadline := time.Now().Add(timeout); len(cancellations) > 0 && time.Now().Before(deadline); {
		var skipped []*wire.Operation
		for index, result := range b.shedder.executeWithin(timeout, cancellations, nil) {
			if result.Code == wire.CodeResponseFull {
				skipped = append(skipped, cancellations[index])
			}
		}
		cancellations = skipped
	}
}

// commitPrograms requires that every intent is prepared. Unless the decision is fenced, it finishes the first call.
func (b *preparedBatch) commitPrograms(callCount int) {
	readBytes := 0
	for _, result := range b.prepared {
		readBytes += len(result.Value)
	}
	b.heldBytes += readBytes
	decision := b.executeOperations(b.groupOperations[:1])[0]
	b.heldBytes -= readBytes
	switch {
	case decision.Code == wire.CodeOK || decision.Code == wire.CodeResultExpired:
		// The latter is the retry of a decision that has applied, after a purge of its partition.
		b.finishGroup(0, decision)
		b.releaseIntents()
		b.window.recordSuccess(callCount)
		b.server.stats.batchCount.Add(1)
	case decision.Code == wire.CodeOutcomeUnknown || decision.Code == wire.CodeConditionFailed:
		// The latter is a declined script, whose intent is gone. It says nothing about the other attempts.
		unknown := wire.NewUnanswered(b.groupOperations[0], decision.GetDetail().GetMessage())
		for index := range b.groups {
			b.failGroup(index, unknown)
		}
	case decision.Code.IsRefusal():
		b.cancelIntents()
		b.failGroup(0, decision)
	default:
		b.cancelIntents()
		b.recordBatchFailure(callCount)
	}
}

// releaseIntents requires that the decision has applied. A write that is refused now still applies, so its outcome is unknown.
func (b *preparedBatch) releaseIntents() {
	var indexes []int
	for index := 1; index < len(b.groups); index++ {
		if program := b.groupOperations[index]; !program.IsWrite() {
			b.finishGroup(index, b.prepared[index])
			cancellation := wire.NewCancellation(program.PartitionKey, program.RequestId)
			program.Type, program.Value = cancellation.Type, cancellation.Value
		}
		indexes = append(indexes, index)
	}
	for deadline := time.Now().Add(b.server.options.Timeout); len(indexes) > 0; {
		var operations []*wire.Operation
		for _, index := range indexes {
			operations = append(operations, b.groupOperations[index])
		}
		var skippedIndexes []int
		for position, result := range b.executeOperations(operations) {
			switch index := indexes[position]; {
			case result.Code == wire.CodeResponseFull && time.Now().Before(deadline):
				skippedIndexes = append(skippedIndexes, index)
			case b.groups[index].flags&wire.RedisWrites == 0:
			case result.Code == wire.CodeOK || result.Code == wire.CodeResultExpired || result.Code == wire.CodeTooLarge:
				b.finishGroup(index, result)
			default:
				b.failGroup(index, wire.NewUnanswered(b.groupOperations[index], result.GetDetail().GetMessage()))
			}
		}
		indexes = skippedIndexes
	}
}

// finishGroup leaves no call of the group to a later round, in which it would follow the batch's later calls.
func (b *preparedBatch) finishGroup(groupIndex int, result *wire.Result) {
	if result.Code != wire.CodeOK {
		b.failGroup(groupIndex, result)
		return
	}
	planned := &b.groups[groupIndex]
	b.distributeReplies(b.calls, planned, result)
	for index, remaining := planned.first, planned.count; remaining > 0; index, remaining = b.calls[index].next, remaining-1 {
		if b.calls[index].reply == nil {
			b.calls[index].reply = unfinishedProgramReply
		}
	}
}

func (b *preparedBatch) failGroup(index int, failure *wire.Result) {
	planned, program := &b.groups[index], b.groupOperations[index]
	if failure.Code == wire.CodeOutcomeUnknown && planned.flags&wire.RedisWrites == 0 {
		failure = wire.NewFailure(wire.CodeDeadlineExceeded, "%s", failure.GetDetail().GetMessage())
	}
	if !b.applyResult(b.calls, planned, program, failure) {
		b.refusals.refusePartition(program.PartitionKey, failure)
	}
}
