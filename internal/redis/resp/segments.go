package resp

import (
	"errors"
	"maps"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxSegmentBytes bounds the segments of all connections. Past it, a session executes its calls itself.
	maxSegmentBytes = 32 << 20
	// segmentOverheadBytes covers a segment's goroutine and uncharged results, and callOverheadBytes a call and its operation.
	segmentOverheadBytes = 24 << 10
	callOverheadBytes    = 256
	// minSweepCount is the least number of sequences at which a session drops the idle ones.
	minSweepCount = 16
)

// A segment is consecutive calls of one named action. It runs on a goroutine of its own while the session reads
// on, so that the actions of one connection are concurrent. Only their replies wait for each other.
type segment struct {
	// done is closed once the replies of this segment and of all earlier ones are written, or err is set.
	done chan struct{}
	err  error
}

// waitUntilDone returns the error that has ended the connection, or nil. s may be nil.
func (s *segment) waitUntilDone() error {
	if s == nil {
		return nil
	}
	<-s.done
	return s.err
}

// isDone is true for nil.
func (s *segment) isDone() bool {
	if s == nil {
		return true
	}
	select {
	case <-s.done:
		return true
	default:
		return false
	}
}

// A sequence is a connection's commands of one action, or those outside actions. Order holds within a sequence.
type sequence struct {
	latestSegment *segment
	// unresolved and refusals are those of pipeline. They belong to the sequence's running segment, if there is one.
	unresolved *unresolvedSet
	refusals   *refusalSet
}

// sequenceTable has a connection's sequences by action ID. 0 is no action.
type sequenceTable struct {
	current    *sequence
	byActionID map[uint64]*sequence
	sweepCount int
}

// switchSequence requires that no call is pending. action may be nil.
func (s *sequencer) switchSequence(action *namedAction) {
	table := &s.sequences
	if table.byActionID == nil {
		table.byActionID = map[uint64]*sequence{0: {unresolved: s.pipeline.unresolved, refusals: s.pipeline.refusals.set}}
	}
	failure := s.sweepSequences()
	var actionID uint64
	if action != nil {
		actionID = action.id
	}
	if table.current = table.byActionID[actionID]; table.current == nil {
		table.current = &sequence{
			unresolved: &unresolvedSet{memory: s.pipeline.unresolved.memory}, refusals: &refusalSet{connectionCount: s.pipeline.refusals.set.connectionCount},
		}
		if table.byActionID[actionID] = table.current; failure != nil {
			table.current.refusals.all, table.current.refusals.lastInputNumber = failure, s.continuation.latestInputNumber.Load()
		}
	}
	s.pipeline.unresolved, s.pipeline.refusals.set = table.current.unresolved, table.current.refusals
}

// sweepSequences drops the idle sequences, if it is due. It returns a failure if they have too many
// unresolved writes, of which none can be resolved.
func (s *sequencer) sweepSequences() (failure *wire.Result) {
	table, inputNumber := &s.sequences, s.continuation.latestInputNumber.Load()
	memory := s.pipeline.unresolved.memory
	if len(table.byActionID) < max(table.sweepCount, minSweepCount) && !memory.isExceeded() {
		return nil
	}
	var unresolvedSets []*unresolvedSet
	unresolvedCount := 0
	maps.DeleteFunc(table.byActionID, func(_ uint64, candidate *sequence) bool {
		if !candidate.latestSegment.isDone() || candidate.latestSegment.waitUntilDone() != nil {
			return false
		}
		if count := len(candidate.unresolved.requestIDs); count > 0 {
			unresolvedSets, unresolvedCount = append(unresolvedSets, candidate.unresolved), unresolvedCount+count
			return false
		}
		if candidate.refusals.lastInputNumber >= inputNumber {
			return false
		}
		candidate.refusals.reset(nil)
		return true
	})
	if table.sweepCount = 2 * len(table.byActionID); !memory.isOverLimit(unresolvedCount) {
		return nil
	}
	// The action that the connection is leaving may be refused or past its deadline.
	table.sweepCount, s.pipeline.shedder.scope = 0, actionScope{}
	return s.pipeline.resolveManyWrites(unresolvedSets...)
}

// submitPending is flushPending, but need not wait for the calls of a named action.
func (s *sequencer) submitPending() {
	if len(s.pending) > 0 && (s.pipeline.shedder.scope.action == nil || !s.tryStartSegment()) {
		s.flushPending()
	}
}

// submitOutput is sendOutput, but need not wait for the replies of the segments. No call may be pending.
func (s *sequencer) submitOutput() {
	if len(s.output) > 0 && (s.latestSegment.isDone() || !s.tryStartSegment()) {
		s.sendOutput()
	}
}

// tryStartSegment passes the workspace, with its output and pending calls, to a new segment if there is memory for one.
func (s *sequencer) tryStartSegment() bool {
	sizeBytes := int64(segmentOverheadBytes + len(s.output) + s.pendingScripts.sourceBytes)
	for index := range s.pending {
		sizeBytes += int64(callOverheadBytes + len(s.pending[index].commands) + len(s.pending[index].reply))
	}
	memory := s.pipeline.unresolved.memory
	if !memory.allowsSegment(sizeBytes) || !s.server.segmentMemory.TryAcquire(sizeBytes) {
		return false
	}
	memory.segmentBytes.Add(sizeBytes)
	owned, stream, started := s.workspace, s.getReplyStream(), &segment{done: make(chan struct{})}
	executor := &pipeline{
		server: s.server, writer: &s.writer, shedder: newShedder(s.server, nil),
		ordersByPartition: s.pipeline.ordersByPartition, unresolved: s.pipeline.unresolved, refusals: s.pipeline.refusals,
		heldCharge: s.newResponseCharge(), roundBuffers: &owned.roundBuffers,
		silentSince: time.Now(), arrivedAt: s.pipeline.arrivedAt, clientTimeout: s.pipeline.clientTimeout, resends: s.pipeline.resends,
		sendReplies: func() bool {
			isSent, _ := stream.tryFlush() // The segment's last flush returns the same error.
			return isSent
		},
	}
	executor.shedder.scope, executor.shedder.password = s.pipeline.shedder.scope, s.pipeline.shedder.password
	predecessor := s.sequences.current.latestSegment
	s.latestSegment, s.sequences.current.latestSegment = started, started
	s.acquireWorkspace()
	s.server.segmentWorkers.startTask(func() {
		defer close(started.done)
		defer s.server.segmentMemory.Release(sizeBytes)
		defer memory.segmentBytes.Add(-sizeBytes)
		if started.err = executor.runSegment(predecessor, owned.pending, stream); started.err != nil {
			s.abortConnection()
			return
		}
		owned.resetPending()
		workspacePool.Put(owned)
	})
	return true
}

// runSegment executes calls after predecessor, the action's previous segment, and writes their replies.
func (p *pipeline) runSegment(predecessor *segment, calls []call, stream replyStream) error {
	err := predecessor.waitUntilDone()
	if err == nil {
		err = p.execute(calls, !p.ordersByPartition, func(finished *call) error { return stream.appendReply(finished.reply) })
		p.shedder.finishInput(false, false)
	}
	return errors.Join(err, stream.flush())
}
