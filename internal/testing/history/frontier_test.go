package history

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"
)

// generateSteps executes random requests in sequence, with exact expiry times, and gives each an
// interval around its time of execution. Some intervals span most of the history.
func generateSteps(random *rand.Rand, stepCount int) []*step {
	const interval = 10 * time.Millisecond
	requests := generator{recorder: NewRecorder(Options{Prefix: "p", ClockSlack: interval}), random: random}
	target := &partition{name: "p"}
	var state table
	steps := make([]*step, stepCount)
	for index := range steps {
		request := requests.buildRequest(target)
		if requests.drawPercent(10) {
			request = requests.buildAtomicBatch(target)
		}
		for _, write := range request.listElements() {
			if (write.Kind == KindPut || write.Kind == KindIncrement) && requests.drawPercent(50) {
				write.TTL = requests.drawDuration(8 * interval)
			}
		}
		now := time.Duration(index) * interval
		current := &step{Operation: Operation{Start: now, End: now, Request: request}, sentAt: now}
		state.deleteRows(func(key string) bool { return state.getRow(key).hasTTL && state.getRow(key).latestExpiry < now })
		current.Result = executeStep(&state, current)
		target.observeVersion(&current.Operation)

		maxDelay := []time.Duration{interval / 2, 3 * interval, 20 * interval}[random.IntN(3)]
		// Truncation produces equal timestamps, which count as concurrent.
		current.Start -= requests.drawDuration(maxDelay).Truncate(interval / 2)
		current.End += requests.drawDuration(maxDelay).Truncate(interval / 2)
		current.sentAt, steps[index] = current.Start, current
	}
	return steps
}

func executeStep(state *table, current *step) Result {
	switch request := current.Request; request.Kind {
	case KindGet:
		if stored := state.getRow(request.Key); stored.Version != 0 {
			return newSuccess(stored.Value, stored.Version)
		}
		return notFound
	case KindScan:
		page := newPage("")
		for _, stored := range state.rows {
			if request.coversKey(stored.Key) {
				page.Items = append(page.Items, stored.Item)
			}
		}
		if request.Reverse {
			slices.Reverse(page.Items)
		}
		if len(page.Items) > request.Limit {
			return newPage("cursor", page.Items[:request.Limit]...)
		}
		return page
	case KindAtomic:
		return model{}.applyAtomicBatch(state, current)
	default:
		return model{}.applyWrite(state, current, request, 0)
	}
}

// corruptSteps makes one change, after which the history may be valid or not.
func corruptSteps(random *rand.Rand, steps []*step) []*step {
	index := random.IntN(len(steps))
	changed, other := steps[index], steps[random.IntN(len(steps))]
	switch random.IntN(5) {
	case 0:
		return slices.Delete(steps, index, index+1)
	case 1:
		changed.Start, changed.End, changed.sentAt = other.Start, other.End, other.sentAt
	case 2:
		changed.Result.Version = other.Result.Version
	case 3:
		changed.Request.TTL = other.Request.TTL
	case 4:
		changed.Result = map[Kind]Result{KindGet: notFound, KindScan: newPage("")}[changed.Request.Kind]
		if changed.Request.Kind.isWrite() {
			changed.Result = conditionFailed
		}
	}
	return steps
}

func TestReducedSearchAgreesWithPlainSearch(t *testing.T) {
	const stepCount = 16
	seedCount := 2000
	if testing.Short() {
		seedCount = 500
	}
	models := []model{{}, {accurateClocks: true, clockSlack: 5 * time.Millisecond}, {ignoresExpiryRules: true}}
	var rejectedCount, reducedStateCount, plainStateCount int
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		steps := generateSteps(random, stepCount)
		for corruptionCount := range 3 {
			assignRanks(steps)
			for _, specification := range models {
				reduced, plain := search{model: specification}, search{model: specification, disablesReduction: true}
				actual, expected := reduced.findLinearization(steps), plain.findLinearization(steps)
				if actual != expected || (corruptionCount == 0 && !actual) {
					t.Fatalf("seed=%d, corruption_count=%d, model=%+v: the reduced search returned %t and the plain search %t for steps=%v",
						seed, corruptionCount, specification, actual, expected, steps)
				}
				if !actual {
					rejectedCount++
				}
				reducedStateCount, plainStateCount = reducedStateCount+reduced.stateCount, plainStateCount+plain.stateCount
			}
			steps = corruptSteps(random, steps)
			for _, current := range steps {
				current.rank = 0
			}
		}
	}
	t.Logf("rejected_count=%d, reduced_state_count=%d, plain_state_count=%d", rejectedCount, reducedStateCount, plainStateCount)
	if rejectedCount < seedCount || reducedStateCount >= plainStateCount {
		t.Errorf("expected at least %d rejected histories, and fewer states with the reduction", seedCount)
	}
}

// Each history has a step that is possible as soon as it starts, but is valid only at a later position.
func TestReductionKeepsTheOrdersOfStepsThatCanWrite(t *testing.T) {
	for name, operations := range map[string][]*Operation{
		"range delete": {
			newOperation(0, 99, Request{Kind: KindDeleteRange, RequestID: "x"}, Result{Code: CodeOK}),
			newOperation(1, 2, put1, version1), newOperation(3, 4, get, notFound),
		},
		"read that expires a row": {
			acknowledgedTTLPut, newOperation(95, 99, get, notFound), newOperation(96, 97, get, newSuccess("1", 1)),
		},
	} {
		if report := Check(newHistory(operations...)); len(report.Violations) > 0 {
			t.Errorf("history=%q has violations=%v, expected none", name, report.Violations)
		}
	}
}

// An outage leaves writes that are resolved a minute later. The search orders the range delete too
// early, and without the reduction tries every subset of the read-only writes before it backtracks.
func TestCheckDecidesHistoryWithManyLateResolutions(t *testing.T) {
	const resolvedAt = 60_000
	var operations []*Operation
	addResolvedWrite := func(write Request, result Result) {
		index := len(operations)
		write.RequestID = strconv.Itoa(index)
		outcome := &Outcome{Applied: result.Code == CodeOK, Final: true, Result: &result}
		operations = append(operations, newOperation(index, index+1, write, unknown),
			newOperation(resolvedAt+index, resolvedAt+index+1, Request{Kind: KindResolve, RequestID: write.RequestID}, Result{Code: CodeOK, Outcome: outcome}))
	}
	addResolvedWrite(Request{Kind: KindDeleteRange}, Result{Code: CodeOK})
	for range 20 {
		addResolvedWrite(Request{Kind: KindDelete, Key: "b"}, Result{Code: CodeOK})
		addResolvedWrite(Request{Kind: KindPut, Key: "a", IfVersion: 7}, conditionFailed)
	}
	operations = append(operations, newOperation(100, 101, put1, version1), newOperation(102, 103, get, notFound))
	if report := Check(newHistory(operations...)); len(report.Violations) > 0 {
		t.Errorf("the valid history has violations=%v, expected none", report.Violations)
	}
	report := Check(newHistory(append(operations, newOperation(104, 105, get, newSuccess("1", 1)))...))
	if !hasPromise(report, PromiseLinearizability) || hasPromise(report, PromiseUndecided) {
		t.Errorf("the history with a stale read has violations=%v, expected only promise=%s", report.Violations, PromiseLinearizability)
	}
}
