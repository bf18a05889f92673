package resp

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// replyWaitTolerance multiplies the controller's limit, which is meant for one request, because a wait for
	// replies spans several. With the default timeout, the limit is 125 ms. journal/sidecar-overload.md has the tuning.
	replyWaitTolerance = 4
	// minWaitingCount pipelines may always wait for the cluster. A closed loop with no more than these
	// limits itself, however slow the cluster is.
	minWaitingCount = 128
	// On a small cluster, that many named actions outlast their deadlines. So for the part of their wait beyond
	// Options.Timeout/actionWaitDivisor, only minWaitingActionCount may wait.
	actionWaitDivisor     = 8
	minWaitingActionCount = 8
	// maxProjectedRounds bounds the rounds of a projected wait. A longer pipeline is a bulk job, which gets its replies in parts.
	maxProjectedRounds = 64
	// maxThinkTime is the longest time from a reply to the next step of the same action.
	maxThinkTime = admission.RetryAfter
	// maxAdmissionAge is the age at which a busy connection draws another rank, so that the same clients are
	// not served throughout an overload.
	maxAdmissionAge = 10 * time.Second
	// keptRankRatio times the admitted fraction is the rank that an admitted connection keeps. A pool passes that rank on to
	// new actions, so with the rank of its arrival time, only a level that also refuses every later step would end it.
	keptRankRatio = 1.0 / 8
)

var (
	shedRefusal = wire.NewRefusal(wire.CodeOverloaded, admission.RetryAfter, "shedding load")
	shedReply   = encodeFailure(shedRefusal)
)

// A timestampedConnection knows when the data of its last read arrived.
type timestampedConnection interface {
	ReceivedAt() time.Time
}

// shedder admits or refuses a connection's input. Unless the client names an action, the commands that it has
// sent together are decided together, and the connection keeps its rank while the client continues promptly.
// A refusal ends the rank: a pool that reuses its latest connection would otherwise send everything to one
// that is refused. Without a rank that passes, the input is judged by its arrival time in the server's replySchedule.
type shedder struct {
	server *Server
	// scope takes over the decision and the execution while it has an action.
	scope actionScope
	// deadline, unless zero, ends each round trip before the client's timeout.
	deadline time.Time
	// password is the one that authenticated the connection. Its bytes do not change.
	password []byte
	// socket is nil unless the connection implements it.
	socket   timestampedConnection
	decision admission.Decision
	// isDecided means that decision and isRefused hold for the current input.
	isDecided, isRefused bool
	// commandCount counts the commands under the current decision.
	commandCount int
	// rank is what the connection keeps from its admission at rankedAt.
	rank                            float64
	rankedAt, decidedAt, answeredAt time.Time
	// roundCount counts the served rounds of the current input, and previousRoundCount those of the one before.
	roundCount, previousRoundCount int
}

// newShedder expects a connection to behave as the others do, because a pool opens connections during a burst.
func newShedder(server *Server, connection net.Conn) shedder {
	socket, _ := unwrapTLS(connection).(timestampedConnection)
	return shedder{server: server, socket: socket, previousRoundCount: int(server.latestRoundCount.Load())}
}

// admit reports whether commandCount commands may run. partitionKey is that of the first.
func (s *shedder) admit(partitionKey []byte, commandCount int) bool {
	if s.scope.action != nil {
		return !s.shedAction(commandCount)
	}
	if s.isDecided && s.commandCount < wire.MaxBatchOperations {
		s.commandCount += commandCount
		return !s.isRefused
	}
	now := time.Now()
	info := admission.RequestInfo{IsStandalone: true}
	shedding := s.server.admission.GetReport().Lookup(now, &info.Flow).Max(s.server.executor.FindShedding(now, partitionKey))
	admittedFraction := math.Exp(-float64(shedding.Level))
	appliedFraction, isAdmitted := s.judgeInput(now, admittedFraction, shedding.IsHotPartition)
	isAdmitted = isAdmitted && s.server.window.admits(commandCount)
	s.isDecided, s.isRefused, s.decidedAt, s.commandCount = true, !isAdmitted, now, commandCount
	// The SDK and the gateway judge the first round again, by this ID and perhaps at a higher level.
	info.ActionID = admission.MakeActionID(rand.Float64() * admittedFraction * keptRankRatio)
	s.decision = admission.Decision{ActionID: info.ActionID, Level: float32(-math.Log(appliedFraction))}
	if s.isRefused {
		s.server.executor.CountRefusedAction()
	} else {
		if shedding.Level > 0 {
			s.server.replies.claimReply()
		}
		s.server.admission.RecordWork(now, &info, admission.Work{Calls: commandCount, Timeout: replyWaitTolerance * s.server.options.Timeout, Level: s.decision.Level})
	}
	return !s.isRefused
}

// judgeInput decides on new input, at a level that admits admittedFraction of the new actions. appliedFraction is that of the
// rule by which it has decided.
func (s *shedder) judgeInput(now time.Time, admittedFraction float64, isHotPartition bool) (appliedFraction float64, isAdmitted bool) {
	replies, protectedRank := &s.server.replies, 0.0
	if admittedFraction < 1 && !isHotPartition {
		protectedRank = replies.recordFraction(now, admittedFraction)
	}
	if !s.isRefused && s.rank < admittedFraction && now.Sub(s.answeredAt) <= maxThinkTime && now.Sub(s.rankedAt) <= maxAdmissionAge {
		return admittedFraction, true
	}
	receivedAt := now
	if s.socket != nil {
		receivedAt = s.socket.ReceivedAt()
	}
	admittedFraction = max(admittedFraction, protectedRank)
	s.rank, s.rankedAt = admittedFraction*keptRankRatio, now
	return admittedFraction, admittedFraction == 1 || replies.history.computeRank(receivedAt) < admittedFraction
}

// shedAction reports whether the sidecar's own level refuses the named action, which it judges once. Otherwise it charges commandCount
// commands to the action. The gateways' levels are not enough: behind a pool of connections, the servers see a closed loop with a short delay.
func (s *shedder) shedAction(commandCount int) (isShed bool) {
	now, server, action := time.Now(), s.server, s.scope.action
	info := admission.RequestInfo{Flow: admission.Flow{Priority: action.priority}, ActionID: action.id, InProgress: true}
	action.judgment.Do(func() {
		shedding := server.admission.GetReport().Lookup(now, &info.Flow)
		info.InProgress, action.level = false, shedding.Level
		if isShed = shedding.Refuses(now, &info) || !server.window.admits(commandCount); isShed {
			action.refuse(now)
			server.executor.CountRefusedAction()
		}
	})
	if !action.isRefused(now) {
		server.admission.RecordWork(now, &info, admission.Work{Calls: commandCount, Timeout: replyWaitTolerance * server.options.Timeout, Level: action.level})
	}
	return isShed
}

// isPasswordRemoved precedes each round, because a client that does not read can delay its received commands for any time.
func (s *shedder) isPasswordRemoved() bool {
	check := s.server.options.CheckPassword
	return check != nil && !check(s.password)
}

// executeRound runs operations of admitted commands and appends their results to results.
func (s *shedder) executeRound(timeout time.Duration, operations []*wire.Operation, results []*wire.Result) []*wire.Result {
	if s.isPasswordRemoved() {
		return append(results, slices.Repeat([]*wire.Result{closingRefusal}, len(operations))...)
	}
	return s.measureRound(len(operations), func() []*wire.Result { return s.executeWithin(timeout, operations, results) })
}

// measureRound returns the results of waitForResults, and reports its duration to the sidecar's admission control.
func (s *shedder) measureRound(operationCount int, waitForResults func() []*wire.Result) []*wire.Result {
	server, startedAt := s.server, time.Now()
	round := server.window.startRound(startedAt, operationCount)
	results := waitForResults()
	s.answeredAt, s.decision.InProgress = time.Now(), true
	waitingCount := server.window.finishRound(s.answeredAt, round, server.options.Timeout, results)
	for _, result := range results {
		// The wait for a shard that does not answer says nothing about the load.
		if isUnserved(result.Code) {
			s.rankedAt = time.Time{}
			return results
		}
	}
	s.roundCount++
	// The wait is projected from each round. Measured at its end, it would be known too late.
	replyWait := s.answeredAt.Sub(startedAt) * time.Duration(min(max(s.roundCount, s.previousRoundCount), maxProjectedRounds))
	excessWait := computeExcessWait(replyWait, waitingCount, minWaitingCount)
	if s.scope.action != nil {
		excessWait = max(excessWait, computeExcessWait(replyWait-server.options.Timeout/actionWaitDivisor, waitingCount, minWaitingActionCount))
	}
	// An excess of 0 is reported too, or the controller would learn the usual delay from overloads alone.
	server.admission.ObserveDelay(s.answeredAt, admission.Reads, excessWait)
	return results
}

// computeExcessWait returns the part of wait that is due to the waiting pipelines beyond allowedCount.
func computeExcessWait(wait time.Duration, waitingCount, allowedCount int) time.Duration {
	return wait * time.Duration(max(waitingCount-allowedCount, 0)) / time.Duration(max(waitingCount, 1))
}

// limitTimeout returns timeout, or the time until s.deadline if that is less.
func (s *shedder) limitTimeout(timeout time.Duration) time.Duration {
	if s.deadline.IsZero() {
		return timeout
	}
	return shortenTimeout(timeout, time.Until(s.deadline))
}

// shortenTimeout returns the lesser of timeout and remaining. It rounds remaining down by at most a sixteenth, because only
// operations with equal timeouts share a frame.
func shortenTimeout(timeout, remaining time.Duration) time.Duration {
	if remaining >= timeout || remaining < 16*time.Millisecond {
		return min(timeout, remaining)
	}
	return remaining.Truncate(time.Millisecond << bits.Len64(uint64(remaining.Milliseconds()/32)))
}

func (s *shedder) executeWithin(timeout time.Duration, operations []*wire.Operation, results []*wire.Result) []*wire.Result {
	if timeout = s.limitTimeout(timeout); timeout <= 0 {
		return append(results, slices.Repeat([]*wire.Result{clientDeadlineRefusal}, len(operations))...)
	}
	if s.scope.action != nil {
		return s.scope.executeOperations(s.server.actions, operations, timeout, s.decision, results)
	}
	return s.server.executor.ExecuteIndependent(operations, timeout, s.decision, results)
}

// finishInput precedes the last replies to one read. isPartial means that the pipeline continues. The replies
// wait for a release only if mayWait is set.
func (s *shedder) finishInput(isPartial, mayWait bool) {
	if s.isDecided = s.isDecided && isPartial; !isPartial && s.roundCount > 0 {
		s.server.latestRoundCount.Store(int64(s.roundCount))
		s.roundCount, s.previousRoundCount = 0, s.roundCount
		if mayWait {
			s.answeredAt = s.server.replies.waitForRelease(s.answeredAt.Sub(s.decidedAt))
		}
	}
}

// admit is shedder.admit, but a refusal covers the rest of the pipeline.
func (p *pipeline) admit(partitionKey []byte, commandCount int) bool {
	isAdmitted := p.shedder.admit(partitionKey, commandCount)
	if !isAdmitted {
		p.refusals.refuseAll(shedRefusal)
	}
	return isAdmitted
}

// refuseIfShed refuses every unfinished call, unless the connection's input is admitted.
func (p *pipeline) refuseIfShed(calls []call) {
	if p.admit(calls[0].partitionKey, len(calls)) {
		return
	}
	refusedCount := 0
	for index := range calls {
		if calls[index].reply == nil {
			calls[index].reply, refusedCount = shedReply, refusedCount+1
		}
	}
	p.server.stats.countFailure(wire.CodeOverloaded, refusedCount)
}
