package workload

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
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
	// HasRetryHint is true if Err says when to try again.
	HasRetryHint bool
	// IsLate is true if the action ended after its timeout. The caller of RunAction sets it.
	IsLate bool
	// HasAnswer is true if the store answered any call.
	HasAnswer bool
	// HasAppliedWrite is true if a write was acknowledged, and HasUnknownWrite if one has no known outcome.
	HasAppliedWrite, HasUnknownWrite bool
}

// mergeOutcome adds calls that ran after, or concurrently with, those of o.
func (o *Outcome) mergeOutcome(other *Outcome) {
	if o.Status == target.OK || (o.Status == target.Refused && other.Status == target.Unknown) {
		o.Status, o.Err, o.HasRetryHint, o.LastStageDuration = other.Status, other.Err, other.HasRetryHint, other.LastStageDuration
	}
	o.CallCount += other.CallCount
	o.HasAnswer = o.HasAnswer || other.HasAnswer
	o.HasAppliedWrite = o.HasAppliedWrite || other.HasAppliedWrite
	o.HasUnknownWrite = o.HasUnknownWrite || other.HasUnknownWrite
}

// Actor runs one action at a time, reusing its buffers.
type Actor struct {
	workload *Workload
	store    target.Target
	executor target.Executor
	// goroutineExecutors has an element for each of ActionSpec.Goroutines.
	goroutineExecutors []target.Executor
	source             *rand.PCG
	random             *rand.Rand
	// nextKeys walks each table of the user, so that an action repeats no key until it wraps.
	nextKeys [tableCount]int
	// tenants has the tenants through which the action passes, in order.
	tenants []int

	calls   []target.Call
	tickets []check.Ticket
	values  []byte
}

// NewActor returns an actor that sends its calls to store.
func (w *Workload) NewActor(store target.Target) *Actor {
	source := rand.NewPCG(0, 0)
	return &Actor{workload: w, store: store, executor: store.NewExecutor(), source: source, random: rand.New(source)}
}

// RunAction executes the calls of action until one fails.
func (a *Actor) RunAction(ctx context.Context, action Action) Outcome {
	w, shape := a.workload, &a.workload.spec.Action
	a.source.Seed(action.Seed, w.seed)
	for id := range a.nextKeys {
		// Without flags, a seed gives the same traffic as in builds that have no such table.
		if id != int(flagsTable) || w.spec.Flags.Keys > 0 {
			a.nextKeys[id] = a.random.IntN(max(w.tables[id].keyCount, 1))
		}
	}
	scale := 1 - shape.TailFraction + shape.TailFraction*a.random.ExpFloat64()
	counts := callCounts{roundRandomly(a.random, shape.Gets*scale), roundRandomly(a.random, shape.Scans*scale), roundRandomly(a.random, shape.Writes*scale)}
	a.drawTenants(action.Tenant)

	ctx = a.executor.BeginAction(ctx, w.GetClientKey(action))
	outcome := Outcome{Status: target.OK}
	if shape.StartsWithWrite {
		a.resetStage()
		a.addCall(&operation{table: countersTable, kind: target.Increment}, action.User, 0)
		a.executeCalls(ctx, a.executor, 0, 1, &outcome)
	}
	if shape.Goroutines > 0 && outcome.Status == target.OK {
		a.resetStage()
		for stage := range shape.Stages {
			a.addStage(counts, stage, action.User)
		}
		outcome.mergeOutcome(a.executeOnGoroutines(ctx, action))
		return outcome
	}
	for stage := 0; stage < shape.Stages && outcome.Status == target.OK; stage++ {
		a.resetStage()
		a.addStage(counts, stage, action.User)
		if len(a.tenants) > 1 {
			a.selectClient(ctx, a.executor, action, stage, shape.Stages)
		}
		a.executeCalls(ctx, a.executor, 0, len(a.calls), &outcome)
	}
	return outcome
}

// callCounts has the totals of one action.
type callCounts struct{ gets, scans, writes int }

func (a *Actor) addStage(counts callCounts, stage, user int) {
	w, shape := a.workload, &a.workload.spec.Action
	for range splitEvenly(counts.gets, shape.Stages, stage) {
		a.addRandomCall(&w.gets, user)
	}
	// The stages are counted backwards, so that scans come early and writes late.
	for range splitEvenly(counts.scans, shape.Stages, shape.Stages-1-stage) {
		a.addCall(&operation{table: messagesTable, kind: target.Scan}, user, 0)
	}
	if splitEvenly(shape.WriteStages, shape.Stages, stage) > 0 {
		for range splitEvenly(counts.writes, shape.WriteStages, shape.WriteStages*stage/shape.Stages) {
			a.addRandomCall(&w.writes, user)
		}
	}
}

func (a *Actor) drawTenants(first int) {
	spec := &a.workload.spec.Tenants
	a.tenants = append(a.tenants[:0], first)
	if spec.MultiTenantFraction == 0 || a.random.Float64() >= spec.MultiTenantFraction {
		return
	}
	for len(a.tenants) < spec.TenantsPerAction {
		tenant := a.workload.tenants.drawIndex(a.random)
		for slices.Contains(a.tenants, tenant) {
			tenant = (tenant + 1) % spec.Count
		}
		a.tenants = append(a.tenants, tenant)
	}
}

// selectClient gives each tenant of the action an equal part of stepCount consecutive steps.
func (a *Actor) selectClient(ctx context.Context, executor target.Executor, action Action, step, stepCount int) {
	action.Tenant = a.tenants[step*len(a.tenants)/stepCount]
	target.JoinAction(ctx, executor, a.workload.GetClientKey(action))
}

// executeOnGoroutines makes the calls added since resetStage one by one. After a failure no goroutine
// starts another call.
func (a *Actor) executeOnGoroutines(ctx context.Context, action Action) *Outcome {
	for len(a.goroutineExecutors) < a.workload.spec.Action.Goroutines {
		a.goroutineExecutors = append(a.goroutineExecutors, a.store.NewExecutor())
	}
	var group sync.WaitGroup
	var hasFailed atomic.Bool
	var mutex sync.Mutex
	total := &Outcome{Status: target.OK}
	for first, executor := range a.goroutineExecutors {
		group.Go(func() {
			outcome := Outcome{Status: target.OK}
			for index := first; index < len(a.calls) && !hasFailed.Load(); index += len(a.goroutineExecutors) {
				a.selectClient(ctx, executor, action, index, len(a.calls))
				if a.executeCalls(ctx, executor, index, index+1, &outcome); outcome.Status != target.OK {
					hasFailed.Store(true)
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			total.mergeOutcome(&outcome)
		})
	}
	group.Wait()
	return total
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

// executeCalls sends the calls [start, end) as one stage, checks their results and updates outcome.
func (a *Actor) executeCalls(ctx context.Context, executor target.Executor, start, end int, outcome *Outcome) {
	if start == end {
		return
	}
	checker, calls, tickets := a.workload.checker, a.calls[start:end], a.tickets[start:end]
	startedAt := time.Since(a.workload.origin)
	for index := range calls {
		checker.Begin(&calls[index], &tickets[index], startedAt)
	}
	executor.ExecuteStage(ctx, calls)
	finishedAt := time.Since(a.workload.origin)
	for index := range calls {
		call := &calls[index]
		checker.Finish(call, &tickets[index], finishedAt)
		status := call.Result.Status
		if status.IsAnswer() {
			outcome.HasAnswer = true
		} else if outcome.Status != target.Unknown {
			outcome.Status, outcome.Err, outcome.HasRetryHint = status, call.Result.Err, call.Result.HasRetryHint
		}
		if call.Kind.IsWrite() {
			outcome.HasAppliedWrite = outcome.HasAppliedWrite || status == target.OK
			outcome.HasUnknownWrite = outcome.HasUnknownWrite || status == target.Unknown
		}
	}
	outcome.CallCount += len(calls)
	outcome.LastStageDuration = finishedAt - startedAt
}
