package history

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

const testClockSlack = 10

// newOperation takes times in milliseconds.
func newOperation(start, end int, request Request, result Result) *Operation {
	request.Partition = "p"
	return &Operation{Start: time.Duration(start) * time.Millisecond, End: time.Duration(end) * time.Millisecond, Request: &request, Result: result}
}

func newHistory(operations ...*Operation) *History {
	return &History{ClockSlack: testClockSlack * time.Millisecond, IsSettled: true, Operations: operations}
}

func newPut(key, value string) Request {
	return Request{Kind: KindPut, RequestID: "put" + value, Key: key, Value: value}
}

func newTTLPut(key, value string, ttlMs int) Request {
	put := newPut(key, value)
	put.TTL = time.Duration(ttlMs) * time.Millisecond
	return put
}

func newSuccess(value string, version uint64) Result {
	return Result{Code: CodeOK, Value: value, Version: version}
}

func newPage(cursor string, items ...Item) Result {
	return Result{Code: CodeOK, Cursor: cursor, Items: items}
}

func newApplied(result Result) Result {
	return Result{Code: CodeOK, Outcome: &Outcome{Applied: true, Final: true, Result: &result}}
}

var (
	put1, put2 = newPut("a", "1"), newPut("a", "2")
	get        = Request{Kind: KindGet, Key: "a"}
	readBack   = Request{Kind: KindGet, Key: "a", IsReadBack: true}
	scan       = Request{Kind: KindScan, Limit: 10}
	lookup1    = Request{Kind: KindLookup, RequestID: put1.RequestID}
	resolve1   = Request{Kind: KindResolve, RequestID: put1.RequestID}
	increment  = Request{Kind: KindIncrement, RequestID: "increment", Key: "a", Delta: 5}
	atomicPuts = Request{Kind: KindAtomic, RequestID: "atomic", Writes: []*Request{{Kind: KindPut, Key: "a", Value: "1"}, {Kind: KindPut, Key: "b", Value: "2"}}}

	version1, version2 = newSuccess("", 1), newSuccess("", 2)
	atomicResult       = Result{Code: CodeOK, Results: []Result{version1, version2}}
	itemA, itemB       = Item{"a", "1", 1}, Item{"b", "2", 2}
	notFound           = Result{Code: CodeNotFound}
	conditionFailed    = Result{Code: CodeConditionFailed}
	unknown            = Result{Code: CodeOutcomeUnknown}
	refused            = Result{Code: CodeOverloaded}
	fenced             = Result{Code: CodeOK, Outcome: &Outcome{Final: true}}
	pending            = Result{Code: CodeOK, Outcome: &Outcome{}}

	// These end at 1 ms.
	acknowledgedPut    = newOperation(0, 1, put1, version1)
	acknowledgedAtomic = newOperation(0, 1, atomicPuts, atomicResult)
	acknowledgedTTLPut = newOperation(0, 1, newTTLPut("a", "1", 100), version1)
	unknownPut         = newOperation(0, 1, put1, unknown)
	refusedPut         = newOperation(0, 1, put1, refused)
)

// checkCase is a history with two possible last operations, so that each violation is shown to come
// from that one answer.
type checkCase struct {
	name           string
	promise        Promise
	prefix         []*Operation
	start          int
	request        Request
	valid, invalid Result
}

var linearizabilityCases = []checkCase{
	{"stale read", PromiseLinearizability, []*Operation{acknowledgedPut, newOperation(2, 3, put2, version2)}, 4, get, newSuccess("2", 2), newSuccess("1", 1)},
	{"read goes backwards during a write", PromiseLinearizability,
		[]*Operation{newOperation(0, 99, put1, version1), newOperation(2, 3, get, newSuccess("1", 1))}, 4, get, newSuccess("1", 1), notFound},
	{"read of a future write", PromiseLinearizability, []*Operation{newOperation(8, 9, put1, version1)}, 4, get, notFound, newSuccess("1", 1)},
	{"wrong value", PromiseLinearizability, []*Operation{acknowledgedPut}, 4, get, newSuccess("1", 1), newSuccess("7", 1)},
	{"wrong version", PromiseLinearizability, []*Operation{acknowledgedPut}, 4, get, newSuccess("1", 1), newSuccess("1", 2)},
	{"version reused after a delete", PromiseLinearizability,
		[]*Operation{acknowledgedPut, newOperation(2, 3, Request{Kind: KindDelete, RequestID: "delete", Key: "a"}, version1)}, 4, put2, version2, version1},
	{"version decreases", PromiseLinearizability, []*Operation{newOperation(0, 1, put1, version2)}, 4, put2, newSuccess("", 9), version1},
	{"increment applied twice", PromiseLinearizability, []*Operation{acknowledgedPut}, 4, increment, newSuccess("6", 2), newSuccess("11", 3)},
	{"increment of a large value", PromiseLinearizability,
		[]*Operation{newOperation(0, 1, newPut("a", "1*999"), version1)}, 4, increment, Result{Code: CodeNotAnInteger}, newSuccess("5", 2)},
	{"if_absent ignored", PromiseLinearizability, []*Operation{acknowledgedPut}, 4,
		Request{Kind: KindPut, RequestID: "x", Key: "a", IfAbsent: true}, conditionFailed, version2},
	{"if_present ignored", PromiseLinearizability, nil, 4, Request{Kind: KindPut, RequestID: "x", Key: "a", IfPresent: true}, conditionFailed, version1},
	{"if_version fails although it holds", PromiseLinearizability, []*Operation{acknowledgedPut}, 4,
		Request{Kind: KindPut, RequestID: "x", Key: "a", IfVersion: 1}, version2, conditionFailed},
	{"if_version ignored", PromiseLinearizability, []*Operation{acknowledgedPut}, 4,
		Request{Kind: KindPut, RequestID: "x", Key: "a", IfVersion: 7}, conditionFailed, version2},
	{"half of an atomic batch", PromiseLinearizability, []*Operation{newOperation(0, 99, atomicPuts, atomicResult)}, 4, scan, newPage(""), newPage("", itemA)},
	{"effect of a failed atomic batch", PromiseLinearizability, []*Operation{newOperation(0, 1, Request{
		Kind: KindAtomic, RequestID: "atomic", Writes: []*Request{atomicPuts.Writes[0], {Kind: KindDelete, Key: "b", IfPresent: true}},
	}, conditionFailed)}, 4, get, notFound, newSuccess("1", 1)},
	{"half of a range delete", PromiseLinearizability,
		[]*Operation{acknowledgedAtomic, newOperation(2, 99, Request{Kind: KindDeleteRange, RequestID: "x"}, Result{Code: CodeOK})},
		4, scan, newPage(""), newPage("", itemB)},
	{"batch read misses the batch's write", PromiseBatchOrder, []*Operation{acknowledgedPut, newOperation(4, 5, put2, version2)}, 4, get, newSuccess("2", 2), newSuccess("1", 1)},
	{"batch writes are reordered", PromiseBatchOrder, []*Operation{newOperation(4, 5, put1, version2)}, 4, put2, newSuccess("", 3), version1},
	{"page skips a key", PromiseLinearizability, []*Operation{acknowledgedAtomic}, 4, scan, newPage("cursor", itemA), newPage("cursor", itemB)},
	{"page exceeds its limit", PromiseLinearizability, []*Operation{acknowledgedAtomic}, 4,
		Request{Kind: KindScan, Limit: 1}, newPage("cursor", itemA), newPage("", itemA, itemB)},
	{"page ignores reverse", PromiseLinearizability, []*Operation{acknowledgedAtomic}, 4,
		Request{Kind: KindScan, Limit: 9, Reverse: true}, newPage("", itemB, itemA), newPage("", itemA, itemB)},
	{"page ignores its cursor", PromiseLinearizability, []*Operation{acknowledgedAtomic}, 4,
		Request{Kind: KindScan, Limit: 9, After: "a"}, newPage("", itemB), newPage("", itemA, itemB)},
}

var requestCases = []checkCase{
	{"write missing from the read-back", PromiseDurability, []*Operation{acknowledgedPut}, 4, readBack, newSuccess("1", 1), notFound},
	{"acknowledged write not found by lookup", PromiseDurability, []*Operation{acknowledgedPut}, 4, lookup1, newApplied(version1), pending},
	{"acknowledged write fenced", PromiseDurability, []*Operation{acknowledgedPut}, 4, resolve1, newApplied(version1), fenced},
	{"retry gets a new version", PromiseAtMostOnce, []*Operation{acknowledgedPut}, 4, put1, version1, version2},
	{"retry of an atomic batch gets new versions", PromiseAtMostOnce, []*Operation{acknowledgedAtomic}, 4, atomicPuts, atomicResult,
		Result{Code: CodeOK, Results: []Result{version1, newSuccess("", 3)}}},
	{"request ID executes a different write", PromiseAtMostOnce, []*Operation{acknowledgedPut}, 4,
		Request{Kind: KindConflict, RequestID: put1.RequestID}, Result{Code: CodeConflict}, version2},
	{"refused write resolves as applied", PromiseRefusal, []*Operation{refusedPut}, 4, resolve1, fenced, newApplied(version1)},
	{"refused write is read", PromiseRefusal, []*Operation{refusedPut}, 4, scan, newPage(""), newPage("", itemA)},
	{"refused attempt applies before its retry", PromiseRefusal, []*Operation{refusedPut, newOperation(8, 9, put1, version1)}, 4, lookup1, pending, newApplied(version1)},
	{"fenced write is read", PromiseLookup, []*Operation{unknownPut, newOperation(2, 3, resolve1, fenced)}, 4, get, notFound, newSuccess("1", 1)},
	{"fenced write is applied by a retry", PromiseLookup, []*Operation{unknownPut, newOperation(2, 3, resolve1, fenced)}, 4, put1, Result{Code: CodeFenced}, version1},
	{"fence stops being final", PromiseLookup, []*Operation{unknownPut, newOperation(2, 3, resolve1, fenced)}, 4, lookup1, fenced, pending},
	{"fence without a resolve", PromiseLookup, []*Operation{refusedPut}, 4, lookup1, pending, fenced},
	{"lookup has a different result", PromiseLookup, []*Operation{acknowledgedPut}, 4, lookup1, newApplied(version1), newApplied(version2)},
	{"lookup has a result before the write", PromiseLookup, []*Operation{newOperation(8, 9, put1, version1)}, 4, lookup1, pending, newApplied(version1)},
	{"lookup misses a write that was read", PromiseLinearizability,
		[]*Operation{unknownPut, newOperation(2, 3, get, newSuccess("1", 1)), newOperation(8, 9, resolve1, newApplied(version1))},
		4, lookup1, newApplied(version1), pending},
	{"resolve is not final", PromiseValidResponse, []*Operation{refusedPut}, 4, resolve1, fenced, pending},
	{"valid write rejected", PromiseValidResponse, nil, 4, put1, version1, Result{Code: "invalid_argument"}},
	{"unknown outcome never settled", PromiseUndecided, []*Operation{unknownPut}, 4, lookup1, newApplied(version1), pending},
}

var ttlCases = []checkCase{
	{"expires early", PromiseTTL, []*Operation{acknowledgedTTLPut}, 98 - testClockSlack, get, newSuccess("1", 1), notFound},
	{"a long read does not excuse an early expiry", PromiseTTL,
		[]*Operation{acknowledgedTTLPut, newOperation(2, 200, get, notFound)}, 50, get, newSuccess("1", 1), notFound},
	{"increment sees an early expiry", PromiseTTL, []*Operation{acknowledgedTTLPut}, 50, increment, newSuccess("6", 2), newSuccess("5", 2)},
	{"never expires", PromiseTTL, []*Operation{acknowledgedTTLPut}, 102 + testClockSlack, readBack, notFound, newSuccess("1", 1)},
	{"increment drops the TTL", PromiseTTL, []*Operation{acknowledgedTTLPut, newOperation(2, 3, increment, newSuccess("6", 2))}, 200, readBack, notFound, newSuccess("6", 2)},
	{"reappears", PromiseTTL, []*Operation{acknowledgedTTLPut, newOperation(95, 96, scan, newPage(""))}, 97, get, notFound, newSuccess("1", 1)},
	{"put keeps the old TTL", PromiseLinearizability, []*Operation{acknowledgedTTLPut, newOperation(2, 3, put2, version2)}, 200, get, newSuccess("2", 2), notFound},
}

func hasPromise(report Report, promise Promise) bool {
	return slices.ContainsFunc(report.Violations, func(violation Violation) bool { return violation.Promise == promise })
}

func TestCheckRejectsOnlyTheInvalidAnswer(t *testing.T) {
	for _, test := range slices.Concat(linearizabilityCases, requestCases, ttlCases) {
		t.Run(test.name, func(t *testing.T) {
			checkWith := func(result Result) Report {
				return Check(newHistory(append(slices.Clone(test.prefix), newOperation(test.start, test.start+1, test.request, result))...))
			}
			if report := checkWith(test.valid); len(report.Violations) > 0 || report.CheckedOperations != int64(len(test.prefix)+1) {
				t.Errorf("the valid history has report=%v, expected %d checked operations and no violation", report, len(test.prefix)+1)
			}
			if report := checkWith(test.invalid); !hasPromise(report, test.promise) {
				t.Errorf("the invalid history has violations=%v, expected promise=%s", report.Violations, test.promise)
			}
		})
	}
}

func TestUnknownWriteMayApplyAfterItsCallEnds(t *testing.T) {
	report := Check(newHistory(unknownPut, newOperation(2, 3, put2, version1), newOperation(4, 5, get, newSuccess("2", 1)),
		newOperation(6, 7, get, newSuccess("1", 2)), newOperation(8, 9, resolve1, newApplied(version2))))
	if len(report.Violations) > 0 {
		t.Errorf("violations=%v, expected none", report.Violations)
	}
}

func TestLateExpiryIsAViolationOnlyWithAccurateClocks(t *testing.T) {
	recorded := newHistory(acknowledgedTTLPut, newOperation(200, 201, get, newSuccess("1", 1)))
	for _, recorded.AccurateClocks = range []bool{false, true} {
		if report := Check(recorded); hasPromise(report, PromiseTTL) != recorded.AccurateClocks {
			t.Errorf("AccurateClocks=%t gives violations=%v", recorded.AccurateClocks, report.Violations)
		}
	}
}

func TestAccurateClocksAllowNoEarlyExpiry(t *testing.T) {
	recorded := newHistory(newOperation(0, 1, newTTLPut("a", "1", 100), version1), newOperation(96, 97, get, notFound))
	for _, recorded.AccurateClocks = range []bool{false, true} {
		if report := Check(recorded); hasPromise(report, PromiseTTL) != recorded.AccurateClocks {
			t.Errorf("AccurateClocks=%t gives violations=%v", recorded.AccurateClocks, report.Violations)
		}
	}
}

func TestClockFaultExcusesLateExpiryOnlyWhileItLasts(t *testing.T) {
	read := newOperation(200, 201, get, newSuccess("1", 1))
	recorded := newHistory(acknowledgedTTLPut, read)
	recorded.AccurateClocks = true
	for fault, isViolation := range map[Period]bool{{0, read.Start - 1}: true, {0, read.Start}: false, {read.End + 1, 2 * read.End}: true} {
		recorded.ClockFaults = []Period{fault}
		if report := Check(recorded); hasPromise(report, PromiseTTL) != isViolation {
			t.Errorf("clock_fault=%v gives violations=%v", fault, report.Violations)
		}
	}
}

func TestIncompleteCheckIsAViolation(t *testing.T) {
	unsettled := newHistory(acknowledgedPut)
	unsettled.IsSettled = false
	histories := map[string]*History{"empty": newHistory(), "unsettled": unsettled}
	if !testing.Short() {
		// The search has to try every subset of the concurrent range deletes before it can reject the read.
		var deletes []*Operation
		for index := range 40 {
			deletes = append(deletes, newOperation(0, 1, Request{Kind: KindDeleteRange, RequestID: strconv.Itoa(index)}, Result{Code: CodeOK}))
		}
		histories["too many states"] = newHistory(append(deletes, newOperation(2, 3, get, newSuccess("1", 1)))...)
	}
	for name, recorded := range histories {
		if report := Check(recorded); !hasPromise(report, PromiseUndecided) {
			t.Errorf("history=%q has violations=%v, expected promise=%s", name, report.Violations, PromiseUndecided)
		}
	}
}

func TestCompactValueDetectsDamage(t *testing.T) {
	const recorded = "42000000*1000"
	if value := compactValue(expandValue(recorded)); value != recorded {
		t.Errorf("compactValue returned %q, expected %q", value, recorded)
	}
	for _, index := range []int{0, 8, 4321, 8999} {
		damaged := expandValue(recorded)
		damaged[index]++
		if compactValue(damaged) == recorded || compactValue(expandValue(recorded)[:index]) == recorded {
			t.Errorf("damage or truncation at index=%d is not detected", index)
		}
	}
}

func TestReadFileRejectsATruncatedHistory(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history.jsonl")
	if err := newHistory(acknowledgedPut, unknownPut).WriteFile(path); err != nil {
		t.Fatal(err)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, content[:len(content)-len(unknownPut.String())-1], 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := ReadFile(path); err == nil || !strings.Contains(err.Error(), strconv.Quote(path)) {
		t.Errorf("ReadFile returned err=%v, expected an error that names the path", err)
	}
}
