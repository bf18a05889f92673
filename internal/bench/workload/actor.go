package workload

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/kiwave/kvgate/internal/bench/check"
	"github.com/kiwave/kvgate/internal/bench/target"
)

// Outcome is the result of an action.
type Outcome struct {
	// Status is OK if every call was answered. Otherwise the action ended at the first stage with an
	// unanswered call, and Status is Refused if all such calls were refused, or else Unknown.
	Status target.Status
	// Err is the error of an unanswered call.
	Err       error
	CallCount int
	// LastStageDuration is the latency of the final stage executed, such as the refused one.
	LastStageDuration time.Duration
}

// Actor runs one action at a time, reusing its buffers.
type Actor struct {
	workload *Workload
	executor target.Executor
	source   *rand.PCG
	random   *rand.Rand
	// nextKeys walks each table of the user, so that an action repeats no key until it wraps.
	nextKeys [tableCount]int

	calls   []target.Call
	tickets []check.Ticket
	values  []byte
}

// NewActor returns an actor that sends its calls to store.
func (w *Workload) NewActor(store target.Target) *Actor {
	source := rand.NewPCG(0, 0)
	return &Actor{workload: w, executor: store.NewExecutor(), source: source, random: rand.New(source)}
}

// RunAction executes the stages of action in order, until one fails.
func (a *Actor) RunAction(ctx context.Context, action Action) Outcome {
	w, shape := a.workload, &a.workload.spec.Action
	a.source.Seed(action.Seed, w.seed)
	for id := range a.nextKeys {
		a.nextKeys[id] = a.random.IntN(max(w.tables[id].keyCount, 1))
	}
	scale := 1 - shape.TailFraction + shape.TailFraction*a.random.ExpFloat64()
	getCount := roundRandomly(a.random, shape.Gets*scale)
	scanCount := roundRandomly(a.random, shape.Scans*scale)
	writeCount := roundRandomly(a.random, shape.Writes*scale)

	ctx = a.executor.BeginAction(ctx, action.User)
	outcome := Outcome{Status: target.OK}
	writeStage := 0
	for stage := 0; stage < shape.Stages && outcome.Status == target.OK; stage++ {
		a.resetStage()
		for range splitEvenly(getCount, shape.Stages, stage) {
			a.addRandomCall(&w.gets, action.User)
		}
		// The stages are counted backwards, so that scans come early and writes late.
		for range splitEvenly(scanCount, shape.Stages, shape.Stages-1-stage) {
			a.addCall(&operation{table: messagesTable, kind: target.Scan}, action.User, 0)
		}
		if splitEvenly(shape.WriteStages, shape.Stages, stage) > 0 {
			for range splitEvenly(writeCount, shape.WriteStages, writeStage) {
				a.addRandomCall(&w.writes, action.User)
			}
			writeStage++
		}
		a.executeStage(ctx, &outcome)
	}
	return outcome
}

func (a *Actor) resetStage() {
	a.calls, a.tickets, a.values = a.calls[:0], a.tickets[:0], a.values[:0]
}

func (a *Actor) addRandomCall(choices *mix, user int) {
	op := choices.drawOperation(a.random)
	if op.table == sharedTable {
		a.addCall(op, user, a.workload.sharedKeys.drawIndex(a.random))
		return
	}
	key := a.nextKeys[op.table] + 1
	if key >= a.workload.tables[op.table].keyCount {
		key = 0
	}
	a.nextKeys[op.table] = key
	a.addCall(op, user, key)
}

func (a *Actor) addCall(op *operation, user, key int) {
	a.calls = append(a.calls, target.Call{Kind: op.kind})
	a.tickets = append(a.tickets, check.Ticket{Condition: op.condition})
	call, table := &a.calls[len(a.calls)-1], &a.workload.tables[op.table]
	table.addressCall(call, &a.tickets[len(a.tickets)-1], user, key)
	switch op.kind {
	case target.Put:
		call.Value = a.allocateValue(table.size.drawSize(a.random))
	case target.Scan:
		call.Limit = a.workload.spec.Action.ScanLimit
	}
}

// allocateValue returns a buffer that is valid until resetStage.
func (a *Actor) allocateValue(size int) []byte {
	if len(a.values)+size > cap(a.values) {
		a.values = make([]byte, 0, max(size, 2*cap(a.values)))
	}
	start := len(a.values)
	a.values = a.values[:start+size]
	return a.values[start : start+size : start+size]
}

// executeStage sends the calls added since resetStage, checks their results and updates outcome.
func (a *Actor) executeStage(ctx context.Context, outcome *Outcome) {
	if len(a.calls) == 0 {
		return
	}
	checker := a.workload.checker
	startedAt := time.Since(a.workload.origin)
	for index := range a.calls {
		checker.Begin(&a.calls[index], &a.tickets[index], startedAt)
	}
	a.executor.ExecuteStage(ctx, a.calls)
	finishedAt := time.Since(a.workload.origin)
	for index := range a.calls {
		call := &a.calls[index]
		checker.Finish(call, &a.tickets[index], finishedAt)
		if !call.Result.Status.IsAnswer() && outcome.Status != target.Unknown {
			outcome.Status, outcome.Err = call.Result.Status, call.Result.Err
		}
	}
	outcome.CallCount += len(a.calls)
	outcome.LastStageDuration = finishedAt - startedAt
}
