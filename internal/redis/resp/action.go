package resp

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/monotonic"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	maxActionIDBytes = 128
	// maxActionCount bounds the admitted actions that a server remembers, and separately the others.
	maxActionCount = 16384
	// refusalLifetime is as long as an admission, and lets a client that reuses one ID recover.
	refusalLifetime = 2 * time.Minute
)

var (
	actionRefusal      = wire.NewRefusal(wire.CodeOverloaded, admission.RetryAfter, "the action was refused at its first command; start one with a new ID")
	actionPastDeadline = wire.NewFailure(wire.CodeDeadlineExceeded, "not applied: the action's deadline has passed")
)

// An ActionExecutor is Executor.ExecuteIndependent for one action, which it admits or refuses at its first call.
type ActionExecutor = func(operations []*wire.Operation, timeout time.Duration, decision admission.Decision, results []*wire.Result) []*wire.Result

// A namedAction is what the commands of one action share, on all connections.
type namedAction struct {
	id       uint64
	priority int32
	execute  ActionExecutor
	// judgment sets level, which is that of the sidecar's own admission control at the action's first command.
	judgment   sync.Once
	level      float32
	isAdmitted atomic.Bool
	// refusedUntil is from monotonic.ConvertToNanos, and counts only without isAdmitted.
	refusedUntil atomic.Int64
}

func (a *namedAction) refuse(now time.Time) {
	a.refusedUntil.Store(monotonic.ConvertToNanos(now.Add(refusalLifetime)))
}

func (a *namedAction) isRefused(now time.Time) bool {
	return !a.isAdmitted.Load() && monotonic.ConvertToNanos(now) < a.refusedUntil.Load()
}

// actionTable has the most recently used actions. It is safe for concurrent use.
type actionTable struct {
	mutex sync.Mutex
	// admitted is apart from unadmitted, so that the refusals of an overload evict no action in progress.
	admitted, unadmitted *simplelru.LRU[uint64, *namedAction]
}

func newActionTable() *actionTable {
	// NewLRU fails only for a size below 1.
	admitted, _ := simplelru.NewLRU[uint64, *namedAction](maxActionCount, nil)
	unadmitted, _ := simplelru.NewLRU[uint64, *namedAction](maxActionCount, nil)
	return &actionTable{admitted: admitted, unadmitted: unadmitted}
}

func (t *actionTable) findOrStartAction(executor Executor, id uint64, priority int32) *namedAction {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	action, found := t.admitted.Get(id)
	if !found {
		action, found = t.unadmitted.Get(id)
	}
	if !found {
		action = &namedAction{id: id, priority: priority, execute: executor.StartAction(id, priority)}
		t.unadmitted.Add(id, action)
	}
	return action
}

func (t *actionTable) recordAdmission(action *namedAction) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	action.isAdmitted.Store(true)
	t.unadmitted.Remove(action.id)
	t.admitted.Add(action.id, action)
}

// An actionScope is what one KVGATE.ACTION sets for the commands after it. The zero value is no action.
type actionScope struct {
	action *namedAction
	// deadline is zero if there is none.
	deadline time.Time
}

// executeOperations runs operations in the action, within timeout and the deadline, and appends their results to results.
func (s actionScope) executeOperations(
	table *actionTable, operations []*wire.Operation, timeout time.Duration, decision admission.Decision, results []*wire.Result,
) []*wire.Result {
	now, action := time.Now(), s.action
	if !s.deadline.IsZero() {
		timeout = shortenTimeout(timeout, s.deadline.Sub(now))
	}
	if action.isRefused(now) {
		return append(results, slices.Repeat([]*wire.Result{actionRefusal}, len(operations))...)
	}
	if timeout <= 0 {
		return append(results, slices.Repeat([]*wire.Result{actionPastDeadline}, len(operations))...)
	}
	start := len(results)
	switch results = action.execute(operations, timeout, decision, results); {
	case action.isAdmitted.Load():
	case slices.ContainsFunc(results[start:], func(result *wire.Result) bool { return result.Code != wire.CodeOverloaded }):
		table.recordAdmission(action)
	default:
		action.refuse(now)
	}
	return results
}

type actionOptions struct {
	priority          int32
	deadline          time.Time
	ordersByPartition bool
}

// parseArguments returns "" or an error reply.
func (o *actionOptions) parseArguments(now time.Time, arguments [][]byte) string {
	if len(arguments)%2 != 0 {
		return fmt.Sprintf("ERR option=%.64q has no value", arguments[len(arguments)-1])
	}
	for option := range slices.Chunk(arguments, 2) {
		name, value := option[0], option[1]
		switch number, isInteger := rediscmd.ParseInteger(value); {
		case rediscmd.IsKeyword(name, "priority"):
			if !isInteger || number < math.MinInt32 || number > math.MaxInt32 {
				return fmt.Sprintf("ERR priority=%.64q, expected a 32-bit integer", value)
			}
			o.priority = int32(number)
		case rediscmd.IsKeyword(name, "timeout"):
			if !isInteger || number < 0 || number > math.MaxInt32 {
				return fmt.Sprintf("ERR timeout=%.64q, expected 0 to %d milliseconds", value, math.MaxInt32)
			}
			o.deadline = now.Add(time.Duration(number) * time.Millisecond)
		case rediscmd.IsKeyword(name, "ordering"):
			var message string
			if o.ordersByPartition, message = parseOrdering(value); message != "" {
				return message
			}
		default:
			return fmt.Sprintf("ERR option=%.64q is unknown, expected PRIORITY, TIMEOUT or ORDERING", name)
		}
	}
	return ""
}

// runAction handles KVGATE.ACTION [action_id [PRIORITY priority] [TIMEOUT milliseconds] [ORDERING mode]].
func (s *clientState) runAction(arguments [][]byte) {
	var scope actionScope
	options := actionOptions{ordersByPartition: s.settings.ordersByPartition}
	if len(arguments) > 1 {
		actionID := arguments[1]
		if len(actionID) == 0 || len(actionID) > maxActionIDBytes {
			s.replyError("ERR action_id is %d bytes, expected 1 to %d", len(actionID), maxActionIDBytes)
			return
		}
		if message := options.parseArguments(time.Now(), arguments[2:]); message != "" {
			s.reject(message)
			return
		}
		id := wire.HashActionID(string(actionID))
		scope = actionScope{s.server.actions.findOrStartAction(s.server.executor, id, options.priority), options.deadline}
	}
	s.submitPending()
	s.enterScope(scope, options.ordersByPartition)
	s.confirmState(stateAction)
}

// enterScope requires that no call is pending.
func (s *sequencer) enterScope(scope actionScope, ordersByPartition bool) {
	if scope.action != s.pipeline.shedder.scope.action {
		s.switchSequence(scope.action)
	}
	s.pipeline.shedder.scope, s.pipeline.ordersByPartition = scope, ordersByPartition
	if scope.action != nil {
		// KVGATE.ACTION starts a pipeline, however closely it follows the previous input.
		s.pipeline.refusals.firstInputNumber = s.continuation.latestInputNumber.Load()
	}
}
