package resp

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/wire"
)

func (e *storeExecutor) takeRoundSizes() (sizes []int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	sizes, e.roundSizes = e.roundSizes, nil
	return sizes
}

func TestOrderingSelectsTheRounds(t *testing.T) {
	f := newFixture(t, Options{})
	c := f.dial()
	for _, test := range []struct {
		commands   string
		roundSizes []int
	}{
		{"incr a;incr b;incr c", []int{1, 1, 1}},
		{"incr a;strlen a;incr a", []int{1}},
		{"strlen a;strlen b;strlen c;strlen d", []int{4, 3}},
		{"strlen a;strlen b;strlen a;strlen c", []int{3, 3}},
		{"strlen a;strlen b;incr b;strlen b", []int{1, 1}},
		{"kvgate.ordering partition;incr a;incr b;strlen c", []int{3}},
		{"incr a;incr b;kvgate.ordering connection;incr a;incr b", []int{2, 1, 1}},
		{"kvgate.ordering partition;reset;incr a;incr b", []int{1, 1}},
	} {
		c.exchange(test.commands, make([]string, strings.Count(test.commands, ";")+1)...)
		if sizes := f.executor.takeRoundSizes(); !slices.Equal(sizes, test.roundSizes) {
			t.Errorf("commands=%q have round_sizes=%v, expected %v", test.commands, sizes, test.roundSizes)
		}
	}
}

func TestReadsOfAnotherConnectionSaveARound(t *testing.T) {
	f := newFixture(t, Options{})
	for _, test := range []struct {
		commands   string
		expected   []string
		roundSizes []int
	}{
		{"set other value", []string{"+OK"}, []int{1}},
		{"strlen a;strlen b;strlen c", []string{":0", ":0", ":0"}, []int{3, 2}},
		{"strlen c;strlen a;strlen b", []string{":0", ":0", ":0"}, []int{3}},
		{"set b value", []string{"+OK"}, []int{1}},
		{"strlen a;strlen b;strlen c", []string{":0", ":5", ":0"}, []int{3, 1}},
	} {
		f.dial().exchange(test.commands, test.expected...)
		if sizes := f.executor.takeRoundSizes(); !slices.Equal(sizes, test.roundSizes) {
			t.Errorf("commands=%q have round_sizes=%v, expected %v", test.commands, sizes, test.roundSizes)
		}
	}
}

// Between any two operations a writer may store the next number in a random key. The test keeps
// every state, and the replies must match states in non-decreasing order.
func TestPipelinedReadsTakeEffectInOrder(t *testing.T) {
	const keyCount, readCount = 5, 12
	f := newFixture(t, Options{})
	c, writes, reads := f.dial(), rand.New(rand.NewPCG(1, 0)), rand.New(rand.NewPCG(2, 0))
	c.exchange("set 0 0;set 1 0;set 2 0;set 3 0;set 4 0", "+OK", "+OK", "+OK", "+OK", "+OK")
	states := [][keyCount]int{{}}
	f.executor.setIntercept(func(*wire.Operation) *wire.Result {
		for writes.IntN(3) == 0 {
			state, key := states[len(states)-1], writes.IntN(keyCount)
			state[key] = len(states)
			states = append(states, state)
			f.executor.applyLocked(&wire.Operation{Type: wire.OpPut, PartitionKey: []byte(strconv.Itoa(key)), Value: []byte(strconv.Itoa(state[key]))})
		}
		if writes.IntN(20) == 0 {
			return &wire.Result{Code: wire.CodeResponseFull}
		}
		return nil
	})
	stateIndex := 0
	for range 200 {
		var keys []int
		var commands []string
		for range readCount {
			keys = append(keys, reads.IntN(keyCount))
			commands = append(commands, "get "+strconv.Itoa(keys[len(keys)-1]))
		}
		lines := c.exchange(strings.Join(commands, ";"), slices.Repeat([]string{"$", ""}, readCount)...)
		f.executor.mutex.Lock()
		knownStates := states
		f.executor.mutex.Unlock()
		for index, key := range keys {
			offset := slices.IndexFunc(knownStates[stateIndex:], func(state [keyCount]int) bool { return strconv.Itoa(state[key]) == lines[2*index+1] })
			if stateIndex += offset; offset < 0 {
				t.Fatalf("read %d of keys=%v returned a value that an earlier read has seen replaced: %q", index, keys, lines)
			}
		}
	}
}

// A failed read finishes before the reads that precede it, so the next plan has a gap.
func TestOrderedReadsContinueAroundFailedOnes(t *testing.T) {
	const keyCount, readCount = 5, 8
	f := newFixture(t, Options{})
	c, failures, reads := f.dial(), rand.New(rand.NewPCG(1, 0)), rand.New(rand.NewPCG(2, 0))
	for key := range keyCount {
		c.exchange("set "+strconv.Itoa(key)+" "+strings.Repeat("x", key+1), "+OK")
	}
	f.executor.setIntercept(func(operation *wire.Operation) *wire.Result {
		switch {
		case string(operation.PartitionKey) == "0":
			return wire.NewRefusal(wire.CodeOverloaded, 0, "busy")
		case string(operation.PartitionKey) == "1":
			return wire.NewUnanswered(operation, "no answer")
		case failures.IntN(8) == 0:
			return &wire.Result{Code: wire.CodeResponseFull}
		}
		return nil
	})
	for range 200 {
		var commands, expected []string
		for range readCount {
			key := reads.IntN(keyCount)
			commands = append(commands, "strlen "+strconv.Itoa(key))
			expected = append(expected, []string{"-OVERLOADED", "-", ":3", ":4", ":5"}[key])
		}
		c.exchange(strings.Join(commands, ";"), expected...)
	}
}

func TestReadsOfChangingKeysCostLinearWork(t *testing.T) {
	const readCount = 500
	f := newFixture(t, Options{})
	operationCount := uint64(0)
	f.executor.setIntercept(func(*wire.Operation) *wire.Result {
		operationCount++
		return &wire.Result{Value: []byte(":1\r\n"), Version: operationCount}
	})
	var commands []string
	for index := range readCount {
		commands = append(commands, "strlen "+strconv.Itoa(index))
	}
	f.dial().exchange(strings.Join(commands, ";"), slices.Repeat([]string{":1"}, readCount)...)
	if f.executor.setIntercept(nil); operationCount > (lookaheadFactor+2)*readCount {
		t.Errorf("operation_count=%d for read_count=%d", operationCount, readCount)
	}
}

func TestOrderedReadsContinueAfterAProgramStopsEarly(t *testing.T) {
	c := newFixture(t, Options{}).dial()
	c.exchange("setrange a 1100000 x;set b y", ":1100001", "+OK")
	c.exchange("get b;get a;get b;get a;strlen a;get b", "$1", "y", "$1100001", "", "$1", "y", "$1100001", "", ":1100001", "$1", "y")
}

func TestFailedWriteStopsTheCommandsAfterIt(t *testing.T) {
	f := newFixture(t, Options{})
	c := f.dial()
	failData := func(fail func(*wire.Operation) *wire.Result) {
		f.executor.setIntercept(func(operation *wire.Operation) *wire.Result {
			if string(operation.PartitionKey) == "data" {
				return fail(operation)
			}
			return nil
		})
	}
	failData(func(*wire.Operation) *wire.Result { return wire.NewRefusal(wire.CodeOverloaded, 0, "busy") })
	c.exchange("set data 1;set ready 1", "-OVERLOADED", "-OVERLOADED")
	c.exchange("get ready;get data;get other", "$-1", "-OVERLOADED", "$-1")

	var delayed *wire.Operation
	failData(func(operation *wire.Operation) *wire.Result {
		if delayed == nil {
			delayed = operation.CloneVT()
		}
		return wire.NewUnanswered(operation, "no answer")
	})
	c.exchange("set data 2;set ready 2", "-OUTCOMEUNKNOWN", "-UNAVAILABLE")
	c.exchange("set ready 2;mget ready other;hscan other 0", "-UNAVAILABLE", "-UNAVAILABLE", "-UNAVAILABLE")
	f.executor.setIntercept(nil)
	c.exchange("set ready 3", "+OK")
	if result := f.executor.ExecuteIndependent([]*wire.Operation{delayed}, 0, admission.Decision{}, nil)[0]; result.Code != wire.CodeRequestFenced {
		t.Errorf("the delayed write got %v after a later write had applied, expected a fence", result)
	}
}
