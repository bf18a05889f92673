package batchorder

import (
	"slices"
	"sync"

	"github.com/kiwave/kvgate/internal/wire"
)

// A Schedule is the stages of a batch in which a read and a write share a key.
type Schedule struct {
	// SharesValues makes a derived get alias the value of its put, and the reads beyond the result limit share one
	// failure. A server sets it, since it modifies no result, and a copy for each get would be memory that no pool covers.
	SharesValues bool

	operations []*wire.Operation
	keys       keyIndex
	// stageNumbers has the stage of each operation, counted from 1.
	stageNumbers []int32
	stageCount   int32
	// sources is nil, or has for each derived get 1 + the index of the write that answers it, and otherwise 0.
	sources []int32
}

// Plan returns the schedule of operations, or nil if they can all be sent together.
func Plan(operations []*wire.Operation) *Schedule {
	footprint := NewFootprint(operations)
	defer footprint.Release()
	if footprint == nil || !slices.ContainsFunc(operations, func(operation *wire.Operation) bool {
		return isRead(operation) && footprint.MayOverlap(operation)
	}) {
		return nil
	}
	s := &Schedule{operations: operations, stageNumbers: make([]int32, len(operations))}
	s.keys.build(operations, func(index int) bool { return footprint.MayOverlap(operations[index]) })
	if s.assignStages(); s.stageCount == 1 {
		return nil
	}
	if s.stageCount > maxStagesWithoutDerivation {
		s.findSources()
		s.assignStages()
	}
	return s
}

// assignStages gives each operation its earliest stage, and each derived get the stage of its source.
func (s *Schedule) assignStages() {
	s.keys.clearMarks()
	s.stageCount = 0
	for index, operation := range s.operations {
		if source, isDerived := s.getSource(index); isDerived {
			s.stageNumbers[index] = s.stageNumbers[source]
			continue
		}
		earlier := s.keys.findMarks(index)
		stageNumber := max(earlier.read, earlier.write+1)
		if operation.IsWrite() && isRead(operation) {
			stageNumber = max(earlier.read, earlier.write) + 1
		} else if operation.IsWrite() {
			stageNumber = max(earlier.read+1, earlier.write)
		}
		s.keys.addMarks(index, newMarks(operation, stageNumber))
		s.stageNumbers[index], s.stageCount = stageNumber, max(s.stageCount, stageNumber)
	}
}

// isRead is true for a Redis write too: like a read, it can be skipped while later writes execute.
func isRead(operation *wire.Operation) bool {
	return !operation.IsWrite() || operation.Type == wire.OpRedisWrite
}

func newMarks(operation *wire.Operation, mark int32) (created marks) {
	if isRead(operation) {
		created.read = mark
	}
	if operation.IsWrite() {
		created.write = mark
	}
	return created
}

// A StageExecutor stores the final result of each operation at indexes in the results that Run was given.
// Unless maxResultBytes is 0, it stops reading at that size.
type StageExecutor func(indexes []int, maxResultBytes int)

// Run executes the stages in turn and fills results, which is parallel to the operations. An operation
// that has a result already is left out. Unless maxResultBytes is 0, the reads of the stages that start
// beyond that size of results get CODE_TOO_LARGE.
func (s *Schedule) Run(results []*wire.Result, maxResultBytes int, executeStage StageExecutor) {
	stages, derivedGets := make([][]int, s.stageCount), make([][]int, s.stageCount)
	for index, stageNumber := range s.stageNumbers {
		if results[index] == nil {
			results[index] = wire.ValidateOperation(s.operations[index])
		}
		switch _, isDerived := s.getSource(index); {
		case results[index] != nil:
		case isDerived:
			derivedGets[stageNumber-1] = append(derivedGets[stageNumber-1], index)
		default:
			stages[stageNumber-1] = append(stages[stageNumber-1], index)
		}
	}
	// From here on, a mark is 1 + the index of an unfinished operation.
	s.keys.clearMarks()
	resultBytes := 0
	getLimitFailure := func() *wire.Result { return NewResultLimitFailure(maxResultBytes) }
	if s.SharesValues {
		getLimitFailure = sync.OnceValue(getLimitFailure)
	}
	for stageIndex, stage := range stages {
		remainingBytes := max(maxResultBytes-resultBytes, 0)
		stage = slices.DeleteFunc(stage, func(index int) bool {
			results[index] = s.findRefusal(results, index)
			if results[index] == nil && maxResultBytes > 0 && remainingBytes == 0 && !s.operations[index].IsWrite() {
				results[index] = getLimitFailure()
			}
			s.recordResult(index, results[index])
			return results[index] != nil
		})
		if len(stage) > 0 {
			executeStage(stage, remainingBytes)
		}
		for _, index := range stage {
			s.recordResult(index, results[index])
			resultBytes += results[index].SizeVT()
		}
		for _, index := range derivedGets[stageIndex] {
			if maxResultBytes > 0 && resultBytes >= maxResultBytes {
				results[index] = getLimitFailure()
			} else {
				results[index] = s.deriveResult(results, index)
				resultBytes += results[index].SizeVT()
			}
		}
	}
}

// recordResult blocks the later operations on the keys of one that may still apply, or that its caller
// has to send again. result may be nil.
func (s *Schedule) recordResult(index int, result *wire.Result) {
	if code := result.GetCode(); code.IsRetryable() || code == wire.CodeTooLarge {
		s.keys.addMarks(index, newMarks(s.operations[index], int32(index+1)))
	}
}

// findRefusal returns nil unless an unfinished operation conflicts with the one at index.
func (s *Schedule) findRefusal(results []*wire.Result, index int) *wire.Result {
	unfinished := s.keys.findMarks(index)
	mark := unfinished.write
	if s.operations[index].IsWrite() {
		mark = max(mark, unfinished.read)
	}
	if mark == 0 {
		return nil
	}
	return newRefusal(int(mark-1), results[mark-1])
}

// newRefusal returns the result of an operation that had to follow the one at causeIndex.
func newRefusal(causeIndex int, cause *wire.Result) *wire.Result {
	code := wire.CodeUnavailable
	if cause.Code == wire.CodeOverloaded {
		code = cause.Code
	}
	refusal := wire.NewFailure(code, "not sent, because operations[%d] shares a key with it and ended as %s", causeIndex, cause.Code.Name())
	refusal.Detail.RetryAfterMs = max(cause.GetDetail().GetRetryAfterMs(), 1)
	return refusal
}

// NewResultLimitFailure returns the result of a read that is left out because its batch's results have
// reached maxResultBytes.
func NewResultLimitFailure(maxResultBytes int) *wire.Result {
	return wire.NewFailure(wire.CodeTooLarge, "the batch's results exceed the limit of %d bytes; send this read in another batch", maxResultBytes)
}

// FindOvertakenWrites returns the indexes of the failed writes in one response that must not be sent
// again, because a later write to one of their keys has executed or may have. That takes a server that
// answered the writes of one partition differently. A nil result excludes its operation, which may be nil too.
func FindOvertakenWrites(operations []*wire.Operation, results []*wire.Result) (indexes []int) {
	const possiblyExecuted, executed = 1, 2
	isWrite := func(index int) bool { return results[index] != nil && operations[index].IsWrite() }
	var keys keyIndex
	keys.build(operations, isWrite)
	for index, result := range slices.Backward(results) {
		if !isWrite(index) {
			continue
		}
		switch later := keys.findMarks(index).write; {
		case !result.Code.IsRetryable():
			keys.addMarks(index, marks{write: executed})
		case later == executed || later == possiblyExecuted && result.Code.IsRefusal():
			// Its outcome may be unknown, so it can in turn have overtaken an earlier write.
			keys.addMarks(index, marks{write: executed})
			indexes = append(indexes, index)
		case !result.Code.IsRefusal():
			keys.addMarks(index, marks{write: possiblyExecuted})
		}
	}
	return indexes
}
