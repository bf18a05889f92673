package resp

import (
	"bytes"
	"errors"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/redis/resend"
	"github.com/kiwave/kvgate/internal/redis/resp3"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// A program takes no further command past one of these.
	maxProgramCommands = 256
	maxProgramBytes    = 16 << 10
	// A round takes no further operation past one of these. With its last one it is still a valid request.
	maxRoundOperations = 2048
	maxRoundBytes      = 2 << 20
	// maxHeldBytes bounds the replies that wait for an earlier one. Past it, rounds have one operation.
	maxHeldBytes = 8 << 20
	// maxUnresolvedWrites bounds a connection's memory of unknown outcomes. Past it, they are resolved before any command.
	maxUnresolvedWrites = 4 * maxRoundOperations
	// A pipeline that has sent nothing for Options.Timeout/sendIntervalDivisor sends the replies that it has before it
	// waits again, so that a client's timeout for one read does not cover the whole pipeline, and a closed connection is noticed.
	sendIntervalDivisor = 100
)

var (
	malformedReply = resp3.EncodeError("ERR the storage node's reply is malformed")
	// emittedReply replaces a reply that has been emitted, which frees it and leaves its call finished.
	emittedReply = []byte{}
)

// A call is one command or transaction on one partition, or a reply that needs no operation.
type call struct {
	partitionKey []byte
	// commands is the call's part of a program.
	commands  []byte
	flags     wire.RedisFlags
	requestID []byte
	// job, if set, runs in place of the program.
	job *scriptJob
	// isPurge replaces the program with the purge of the partition.
	isPurge bool
	// needsReadProgram is set on a read whose reply was too large for a program with writes.
	needsReadProgram bool
	// next is the index of the following call of the same program.
	next int
	// readIndex is the index of the call's program in pipeline.plannedReads.
	readIndex int

	// reply is RESP3, and nil until the call is finished.
	reply                         []byte
	fingerprint, valueFingerprint uint64
}

func (c *call) isWrite() bool {
	return c.flags&wire.RedisWrites != 0
}

// isExclusive reports whether the call needs a program of its own.
func (c *call) isExclusive() bool {
	return c.requestID != nil || c.isPurge || c.flags&(wire.RedisTransaction|wire.RedisFingerprint) != 0
}

// A pipeline executes a connection's calls in rounds. A round is one request with one operation per
// partition, whose program has that partition's next calls in order.
type pipeline struct {
	server  *Server
	writer  *writer
	shedder shedder
	// sendReplies sends the replies that have been emitted, and reports whether there were any that it could send.
	sendReplies func() bool
	// checkBacklog, unless nil, returns a refusal if the current input has waited too long.
	checkBacklog func() *wire.Result
	// silentSince is when the current input or segment started, or sendReplies last sent something.
	silentSince time.Time
	// arrivedAt is when the current input arrived, from which clientTimeout counts.
	arrivedAt     time.Time
	clientTimeout clientTimeout
	resends       *resend.Tracker
	// ordersByPartition is set if commands on different partitions may take effect in any order.
	ordersByPartition bool
	// unresolved has the writes whose outcome is unknown. Such a write could
	// apply after a later command, so it is resolved before any command that must follow it.
	unresolved *unresolvedSet
	refusals   refusalView
	window     batchWindow
	heldBytes  int
	heldCharge quota.Charge

	*roundBuffers
}

// execute finishes calls and passes each to emit, in order, until emit returns an error. Unless
// isOrdered is set, calls on different partitions are concurrent.
func (p *pipeline) execute(calls []call, isOrdered bool, emit func(*call) error) error {
	if len(calls) == 0 {
		return nil
	}
	defer func() {
		p.heldBytes = 0
		p.heldCharge.Release()
	}()
	p.refuseIfShed(calls)
	p.refuseFollowingCalls(calls)
	for {
		finishedCount, err := p.emitFinishedCalls(calls, emit)
		if calls = calls[finishedCount:]; err != nil || len(calls) == 0 {
			return err
		}
		if err := p.waitForClient(calls); errors.Is(err, errClientNotReading) {
			p.refuseCalls(calls, backlogRefusal)
			continue
		} else if err != nil {
			return err
		}
		if refusal := p.prepareToWait(); refusal != nil {
			p.refuseCalls(calls, refusal)
		} else if cause := p.resolveAllWrites(&calls[0]); cause != nil {
			p.refuseCalls(calls, cause)
		} else if !isOrdered {
			p.runRound(calls, len(calls))
		} else if err := p.runOrderedStep(calls, emit); err != nil {
			return err
		}
	}
}

// emitFinishedCalls returns the number of finished calls at the start of calls. It passes each of them to emit only once.
func (p *pipeline) emitFinishedCalls(calls []call, emit func(*call) error) (count int, err error) {
	for ; count < len(calls) && calls[count].reply != nil; count++ {
		if finished := &calls[count]; len(finished.reply) > 0 {
			if err := emit(finished); err != nil {
				return count, err
			}
			p.heldBytes, finished.reply = max(p.heldBytes-len(finished.reply), 0), emittedReply
		}
	}
	return count, nil
}

// prepareToWait precedes each round trip, and any other wait of a command. It sends the replies that are due. If the
// connection is closing or its commands have waited too long, it refuses the rest of the pipeline and returns that
// refusal, which the command must answer with.
func (p *pipeline) prepareToWait() *wire.Result {
	if time.Since(p.silentSince) >= p.server.options.Timeout/sendIntervalDivisor && p.sendReplies() {
		p.silentSince = time.Now()
	}
	refusal := p.applyClientTimeout()
	if refusal == nil && p.checkBacklog != nil {
		refusal = p.checkBacklog()
	}
	if p.server.isDrainOver.Load() || p.shedder.isPasswordRemoved() || p.writer.getError() != nil {
		refusal = closingRefusal
	}
	if refusal != nil {
		p.refusals.refuseAll(refusal)
	} else if p.clientTimeout.duration != 0 {
		p.resends.RecordRoundTrip(p.shedder.deadline)
	}
	return refusal
}

// waitForClient blocks while the client has too many unread replies. It returns an error once the client is gone.
func (p *pipeline) waitForClient(calls []call) error {
	if p.updateHeldCharge(); p.writer.hasCapacity() {
		return p.writer.getError()
	}
	// A reply refers to its whole frame, which no charge covers.
	for index := range calls {
		calls[index].reply = bytes.Clone(calls[index].reply)
	}
	return p.writer.waitForCapacity()
}

// runRound runs calls[:callCount], concurrently across partitions.
func (p *pipeline) runRound(calls []call, callCount int) {
	p.planGroups(calls[:callCount])
	p.executeGroups(calls, func(sent *group, operation *wire.Operation, result *wire.Result) bool {
		return p.applyResult(calls, sent, operation, result)
	})
}

// executeGroups sends p.groups and passes each result to apply, which returns what applyResult does.
func (p *pipeline) executeGroups(calls []call, apply func(*group, *wire.Operation, *wire.Result) bool) {
	operations := p.buildOperations(calls)
	hasFailed := false
	for index, result := range p.executeOperationsAndJobs(calls, operations) {
		if operation := operations[index]; !apply(&p.groups[index], operation, result) {
			p.refusals.refusePartition(operation.PartitionKey, result)
			hasFailed = true
		}
		*operations[index] = wire.Operation{}
	}
	clear(p.results)
	if cap(p.programs) > maxRetainedBytes {
		p.programs = nil
	}
	if hasFailed {
		p.refuseFollowingCalls(calls)
	}
}

func (p *pipeline) isHoldingTooMuch() bool {
	return p.heldBytes > maxHeldBytes || p.heldCharge.Pool.IsHeavy(nil, p.heldCharge.Peer)
}

// applyResult finishes the calls that result answers. It returns false if the partition is not
// answering, in which case its remaining calls must not each wait for a timeout of their own.
func (p *pipeline) applyResult(calls []call, sent *group, operation *wire.Operation, result *wire.Result) bool {
	code := result.Code
	if code == wire.CodeResponseFull {
		return true
	}
	if len(p.unresolved.requestIDs) > 0 && isResolved(operation.RequestId, result) {
		p.unresolved.deleteWrite(operation.PartitionKey)
	}
	switch {
	case sent.fenceID != nil:
		return isResolved(operation.RequestId, result)
	case code == wire.CodeOK && calls[sent.first].isPurge:
		calls[sent.first].reply = okReply
		return true
	case code == wire.CodeOK:
		p.distributeReplies(calls, sent, result)
		return true
	case rediscmd.IsConflict(operation, result):
		calls[sent.first].reply = abortedReply
		return true
	case code == wire.CodeReadOnly:
		p.failLeadingWrites(calls, sent, operation, result)
		return true
	case code == wire.CodeOutcomeUnknown:
		p.unresolved.addWrite(operation.PartitionKey, operation.RequestId)
	}
	p.failCalls(calls, sent, operation, result)
	// The client sends a fenced write again under a new ID, which its later commands must not overtake.
	return !isUnserved(code) && code != wire.CodeRequestFenced
}

// distributeReplies leaves the calls after the last reply to the next round.
func (p *pipeline) distributeReplies(calls []call, sent *group, result *wire.Result) {
	replies := result.Value
	p.heldBytes += len(replies)
	for index, position := sent.first, 0; position < sent.count; index, position = calls[index].next, position+1 {
		answered := &calls[index]
		if answered.reply, replies = resp3.CutReply(replies); answered.reply != nil {
			answered.fingerprint, answered.valueFingerprint = result.Version, result.ValueFingerprint
			continue
		}
		answered.needsReadProgram = !answered.isWrite()
		// Only a read at the start of a program with writes can leave the program without any reply.
		if len(replies) > 0 || position == 0 && (!answered.needsReadProgram || sent.flags&wire.RedisWrites == 0) {
			answered.reply = malformedReply
			continue
		}
		return
	}
}

func (p *pipeline) failCalls(calls []call, sent *group, operation *wire.Operation, failure *wire.Result) {
	p.server.stats.countFailure(failure.Code, sent.count)
	reply := encodeFailure(failure)
	if failure.Code == wire.CodeOutcomeUnknown {
		reply = encodeFailure(&wire.Result{Code: wire.CodeDeadlineExceeded, Detail: failure.Detail})
	}
	for index, position := sent.first, 0; position < sent.count; index, position = calls[index].next, position+1 {
		failed := &calls[index]
		if failed.reply != nil {
			continue
		}
		if failed.job != nil {
			position = failed.job.replyIndex
		}
		if failed.reply = reply; failure.Code == wire.CodeOutcomeUnknown && failed.isWrite() {
			failed.reply = encodeUnknownOutcome(failure, operation.RequestId, position)
		}
	}
}
