package resp

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/redis/resp3"
	"github.com/kiwave/kvgate/internal/wire"
)

// lookaheadFactor bounds the reads that a round repeats to this multiple of those that the earlier rounds
// finished on average, so that a run of n reads of changing keys costs O(n) operations.
const lookaheadFactor = 4

// parseOrdering returns a message if mode is invalid.
func parseOrdering(mode []byte) (isByPartition bool, message string) {
	if isByPartition = rediscmd.IsKeyword(mode, "partition"); !isByPartition && !rediscmd.IsKeyword(mode, "connection") {
		message = fmt.Sprintf("ERR ordering=%.64q is unknown, expected CONNECTION or PARTITION", mode)
	}
	return isByPartition, message
}

func (s *clientState) runOrdering(arguments [][]byte) {
	isByPartition, message := parseOrdering(arguments[1])
	if message != "" {
		s.reject(message)
		return
	}
	s.flushPending()
	s.settings.ordersByPartition, s.pipeline.ordersByPartition = isByPartition, isByPartition
	s.confirmState(stateOrdering)
}

// runOrderedStep executes some of the first calls, such that they take effect in order. calls[0] is
// unfinished. A write cannot be undone, so it starts only after every earlier call on another
// partition has finished, and no later one starts before it has, unless they form a preparedBatch.
func (p *pipeline) runOrderedStep(calls []call, emit func(*call) error) error {
	if p.tryRunBatch(calls) {
		return nil
	}
	readCount := countIndependentReads(calls)
	if sharedCount := countCallsOnPartition(calls); sharedCount >= readCount {
		p.runRound(calls, sharedCount)
		return nil
	}
	return p.runOrderedReads(calls, readCount, emit)
}

// countCallsOnPartition returns how many leading calls are finished or on the partition of the first.
func countCallsOnPartition(calls []call) (count int) {
	for count < len(calls) && (calls[count].reply != nil || bytes.Equal(calls[count].partitionKey, calls[0].partitionKey)) {
		count++
	}
	return count
}

// countIndependentReads returns how many calls precede the first write, without the reads that can
// join that write's program.
func countIndependentReads(calls []call) (count int) {
	for count < len(calls) && (calls[count].reply != nil || !calls[count].isWrite()) {
		count++
	}
	if count < len(calls) {
		for partitionKey := calls[count].partitionKey; count > 0 && bytes.Equal(calls[count-1].partitionKey, partitionKey); {
			count--
		}
	}
	return count
}

// runOrderedReads finishes a prefix of calls[:readCount], which are reads of several partitions.
//
// Each round runs the programs concurrently. A program with the same fingerprint as in an earlier round
// had its replies at the moment when this round started, so such reads finish at that moment. The first
// read whose program is new or changed finishes at its own, later moment, and the rest need another
// round. The earlier round may be another connection's. Unchanged keys thus take one round if the sidecar has
// read them before and otherwise two, and every round finishes a read.
func (p *pipeline) runOrderedReads(calls []call, readCount int, emit func(*call) error) error {
	end := p.planReadGroups(calls[:readCount])
	defer func() { clear(p.plannedReads) }()
	for next, lookahead, roundCount := 0, end, 0; ; roundCount++ {
		isAnswered := p.runReadRound(calls, next, min(next+lookahead, end))
		start := next
		var isComplete bool
		if next, isComplete = p.finishOrderedReads(calls[:end], next); !isAnswered || !isComplete || next == end || p.isHoldingTooMuch() {
			return nil
		}
		if _, err := p.emitFinishedCalls(calls[start:next], emit); err != nil || !p.writer.hasCapacity() || p.prepareToWait() != nil {
			return err
		}
		// The first round may stop only because a program is new.
		if scaledCount := lookaheadFactor * (next - start); roundCount == 1 {
			lookahead = scaledCount
		} else if roundCount > 1 {
			lookahead = (lookahead + scaledCount) / 2
		}
	}
}

// A plannedRead is a program of runOrderedReads. It stays the same in every round, even if some of its
// calls have finished, because only fingerprints of one program are comparable.
type plannedRead struct {
	group
	programHash uint64
	// fingerprint is from this connection's last run, and known from the table before the current one.
	fingerprint uint64
	known       knownFingerprints
	// isCurrent is set if the last round has run the program, and isUnchanged if it found the same fingerprint.
	isCurrent, isUnchanged bool
	// replies are those of the calls from replyIndex on.
	replies    []byte
	replyIndex int
}

// planReadGroups fills p.plannedReads for a prefix of calls, whose length it returns.
func (p *pipeline) planReadGroups(calls []call) int {
	p.plannedReads = p.plannedReads[:0]
	clear(p.groupIndexes)
	maxGroupCount, roundBytes := p.getMaxGroupCount(), 0
	for index := range calls {
		next := &calls[index]
		if next.reply != nil {
			continue
		}
		if roundBytes += len(next.partitionKey) + len(next.commands); roundBytes >= maxRoundBytes && index > 0 {
			return index
		}
		hash := wire.HashKey(next.partitionKey)
		groupIndex, found := p.groupIndexes[hash]
		if !found || !p.plannedReads[groupIndex].tryAdd(calls, index) {
			if groupIndex = len(p.plannedReads); groupIndex == maxGroupCount {
				return index
			}
			p.groupIndexes[hash] = groupIndex
			p.plannedReads = append(p.plannedReads, plannedRead{group: newGroup(next, index)})
			p.plannedReads[groupIndex].flags |= wire.RedisFingerprint
		}
		planned := &p.plannedReads[groupIndex]
		next.readIndex, planned.programHash = groupIndex, p.server.fingerprints.extendHash(planned.programHash, next.commands)
	}
	return len(calls)
}

// runReadRound runs the programs of the unfinished calls from start up to end. It returns false if one failed.
func (p *pipeline) runReadRound(calls []call, start, end int) (isAnswered bool) {
	for index := range p.plannedReads {
		p.plannedReads[index].isCurrent, p.plannedReads[index].replies = false, nil
	}
	p.groups = p.groups[:0]
	for _, unfinished := range calls[start:end] {
		// The readIndex of a finished call may belong to an earlier plan.
		if unfinished.reply != nil {
			continue
		}
		if planned := &p.plannedReads[unfinished.readIndex]; !planned.isCurrent {
			planned.isCurrent, planned.known = true, p.server.fingerprints.loadFingerprints(planned.programHash)
			p.groups = append(p.groups, planned.group)
		}
	}
	isAnswered = true
	p.executeGroups(calls, func(sent *group, operation *wire.Operation, result *wire.Result) bool {
		planned := &p.plannedReads[calls[sent.first].readIndex]
		if result.Code != wire.CodeOK {
			planned.isCurrent = false
			isAnswered = isAnswered && result.Code == wire.CodeResponseFull
			return p.applyResult(calls, sent, operation, result)
		}
		isKnown := slices.Contains(planned.known[:], result.Version)
		if !isKnown {
			p.server.fingerprints.addFingerprint(planned.programHash, result.Version)
		}
		planned.isUnchanged = result.Version != 0 && (isKnown || result.Version == planned.fingerprint)
		planned.fingerprint, planned.replies, planned.replyIndex = result.Version, result.Value, sent.first
		return true
	})
	return isAnswered
}

// finishOrderedReads finishes the calls from next on that the last round proves to be in order, and
// returns the index after them. isComplete is false if another round of the same programs might finish none.
func (p *pipeline) finishOrderedReads(calls []call, next int) (_ int, isComplete bool) {
	var changed *plannedRead
	for start := next; next < len(calls); next++ {
		answered := &calls[next]
		if answered.reply != nil {
			continue
		}
		planned := &p.plannedReads[answered.readIndex]
		if !planned.isCurrent || changed != nil && planned != changed {
			return next, next > start
		}
		if answered.reply = planned.takeReply(calls, next); answered.reply == nil {
			// The program stopped early, which it never does before its first command.
			if next == planned.first {
				answered.reply = malformedReply
			}
			return next, false
		}
		if p.heldBytes += len(answered.reply); !planned.isUnchanged {
			changed = planned
		}
	}
	return next, true
}

// takeReply returns the reply of the call at index, or nil if the program did not reach it.
func (r *plannedRead) takeReply(calls []call, index int) (reply []byte) {
	for isFound := false; !isFound; r.replyIndex = calls[r.replyIndex].next {
		reply, r.replies = resp3.CutReply(r.replies)
		isFound = r.replyIndex == index
	}
	return reply
}
