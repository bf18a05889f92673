package resp

import (
	"bytes"
	"cmp"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// A prepared batch takes three commits, so it must replace minBatchCommits sequential ones.
	minBatchCommits = 5
	// Beside more than maxRoundsBesideBatch round trips, sequential writes share their commits, and a batch's locks delay the others.
	maxRoundsBesideBatch = 4
	// A prepared read goes through the log twice, so a batch has at most maxReadsPerWrite partitions that it only reads for each write.
	maxReadsPerWrite = 3
	// A connection's first batch has up to initialBatchCalls. A failed batch wastes its preparation, so later ones grow from there.
	initialBatchCalls = 32
	// A failure multiplies the sequential steps before the next batch by backoffFactor, and a success halves them. So a
	// connection stays sequential if over a quarter of its batches fail.
	backoffFactor   = 8
	maxSkippedSteps = 1024
)

// A batchWindow sizes a connection's prepared batches by how often other clients use its partitions. The zero value is ready.
type batchWindow struct {
	callLimit int
	hasFailed bool
	// skippedCount steps remain before the next batch. backoffCount is their number after the latest failure, halved for each success since.
	skippedCount, backoffCount int
}

// takeCallLimit returns the most calls of a batch in the next step, or 0 for none.
func (w *batchWindow) takeCallLimit() int {
	if w.skippedCount > 0 {
		w.skippedCount--
		return 0
	}
	return cmp.Or(w.callLimit, initialBatchCalls)
}

// recordSuccess doubles the limit until the first failure, and then adds an eighth.
func (w *batchWindow) recordSuccess(callCount int) {
	grownCount := 2 * callCount
	if w.hasFailed {
		grownCount = callCount + callCount/8 + 1
	}
	w.callLimit = min(max(cmp.Or(w.callLimit, initialBatchCalls), grownCount), maxPendingCalls)
	w.backoffCount /= 2
}

func (w *batchWindow) recordFailure(callCount int) {
	w.callLimit = max(callCount/2, 3*minBatchCommits)
	w.hasFailed = true
	w.backoffCount = min(backoffFactor*max(w.backoffCount, 1), maxSkippedSteps)
	w.skippedCount = w.backoffCount
}

// isPreparable reports whether a leader can finish the call without its sidecar, under an ID that the sidecar may fence.
func (c *call) isPreparable() bool {
	if c.requestID != nil || c.flags&(wire.RedisConditional|wire.RedisFingerprint) != 0 || c.needsReadProgram {
		return false
	}
	if c.job != nil {
		return c.job.IsPreparable()
	}
	return len(c.commands) > 0 && len(c.commands) <= wire.MaxPreparedBytes-wire.RedisProgramHeaderBytes
}

// planBatch fills p.groups with one program per partition for a prefix of calls, of which the first program writes. It
// returns the length of that prefix, or 0 if running it sequentially is as fast.
func (p *pipeline) planBatch(calls []call) (callCount int) {
	p.groups = p.groups[:0]
	clear(p.groupIndexes)
	var commitCount, readCount, batchBytes int
	var latestWrite *call
	for ; callCount < len(calls) && batchBytes < maxRoundBytes; callCount++ {
		next := &calls[callCount]
		if next.reply != nil {
			continue
		}
		hash := wire.HashKey(next.partitionKey)
		groupIndex, found := p.groupIndexes[hash]
		if !next.isPreparable() || found && !p.groups[groupIndex].tryAdd(calls, callCount) {
			break
		}
		if !found {
			if !next.isWrite() {
				readCount++
			}
			if len(p.groups) > 0 && (p.groups[0].flags&wire.RedisWrites == 0 || readCount > maxReadsPerWrite*(commitCount+1)) {
				break
			}
			p.groupIndexes[hash] = len(p.groups)
			p.groups = append(p.groups, newGroup(next, callCount))
		}
		if next.isWrite() && (latestWrite == nil || !bytes.Equal(latestWrite.partitionKey, next.partitionKey)) {
			commitCount, latestWrite = commitCount+1, next
		}
		batchBytes += len(next.partitionKey) + len(next.commands) + next.countSourceBytes()
	}
	if commitCount < minBatchCommits {
		return 0
	}
	return callCount
}

func (c *call) countSourceBytes() int {
	if c.job == nil {
		return 0
	}
	return len(c.job.Scripts[0].Source)
}
