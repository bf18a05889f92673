package resp

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const batchCommands = "incr a;incr b;get c;incr d;incr a;incr e;incr f"

func (f *fixture) countRoundsAndIntents() (roundCount, intentCount int) {
	f.executor.mutex.Lock()
	defer f.executor.mutex.Unlock()
	return len(f.executor.roundSizes), len(f.executor.shard.State().Intents)
}

// interceptOnce replaces the first write of key that is no preparation or cancellation.
func (f *fixture) interceptOnce(key string, replace func(*wire.Operation) *wire.Result) {
	f.executor.setIntercept(func(operation *wire.Operation) *wire.Result {
		if string(operation.PartitionKey) != key || operation.HasRedisEnvelope(wire.RedisPrepareEnvelope) {
			return nil
		}
		f.executor.intercept = nil
		return replace(operation)
	})
}

func TestWritesToManyPartitionsTakeFewRounds(t *testing.T) {
	const commandCount = 3000
	f := newFixture(t, Options{Timeout: time.Minute})
	random, counts := rand.New(rand.NewPCG(1, 0)), map[int]int{}
	var commands, expected []string
	for range commandCount {
		key, delta := random.IntN(500), random.IntN(3)
		if counts[key] += delta; delta == 0 {
			commands, expected = append(commands, fmt.Sprint("exists k", key)), append(expected, fmt.Sprint(":", min(counts[key], 1), "\r"))
		} else {
			commands, expected = append(commands, fmt.Sprint("incrby k", key, " ", delta)), append(expected, fmt.Sprint(":", counts[key], "\r"))
		}
	}
	f.dial().exchange(strings.Join(commands, ";"), expected...)
	if roundCount, intentCount := f.countRoundsAndIntents(); roundCount > commandCount/20 || intentCount != 0 {
		t.Errorf("round_count=%d and intent_count=%d, expected at most %d and 0", roundCount, intentCount, commandCount/20)
	}
}

func TestBatchThatCannotBePreparedRunsSequentially(t *testing.T) {
	for _, failure := range []*wire.Result{
		wire.NewFailure(wire.CodeInvalidArgument, "earlier release"), wire.NewFailure(wire.CodeConditionFailed, "locked"), shedRefusal,
	} {
		f := newFixture(t, Options{Timeout: time.Minute})
		f.executor.setIntercept(func(operation *wire.Operation) *wire.Result {
			if string(operation.PartitionKey) == "e" && operation.HasRedisEnvelope(wire.RedisPrepareEnvelope) {
				return failure
			}
			return nil
		})
		f.dial().exchange(batchCommands, ":1", ":1", "$-1", ":1", ":2", ":1", ":1")
		if _, intentCount := f.countRoundsAndIntents(); intentCount != 0 {
			t.Errorf("failure=%v: intent_count=%d, expected 0", failure, intentCount)
		}
	}
}

func TestProgramThatWouldStopEarlyIsNotBatched(t *testing.T) {
	c := newFixture(t, Options{Timeout: time.Minute}).dial()
	c.exchange("setrange large 9999 x", ":10000")
	c.exchange("incr a;append large y;get large;append large z;incr b;incr d;incr e", ":1", ":10001", "$10001", "", ":10002", ":1", ":1", ":1")
}

func TestFencedBatchRunsAgain(t *testing.T) {
	f := newFixture(t, Options{Timeout: time.Minute})
	f.interceptOnce("a", func(decision *wire.Operation) *wire.Result {
		f.executor.applyLocked(&wire.Operation{Type: wire.OpResolve, PartitionKey: decision.PartitionKey, RequestId: decision.RequestId})
		return nil
	})
	f.dial().exchange(batchCommands, ":1", ":1", "$-1", ":1", ":2", ":1", ":1")
}

func TestRefusedDecisionAppliesNothing(t *testing.T) {
	f := newFixture(t, Options{Timeout: time.Minute})
	f.interceptOnce("a", func(*wire.Operation) *wire.Result { return shedRefusal })
	f.dial().exchange(batchCommands, slices.Repeat([]string{"-OVERLOADED"}, 7)...)
	f.dial().exchange("exists a b d e f", ":0")
}

func TestWriteThatMayStillApplyIsNeverRefused(t *testing.T) {
	const unknown = "-OUTCOMEUNKNOWN"
	f := newFixture(t, Options{Timeout: time.Minute})
	f.interceptOnce("d", func(*wire.Operation) *wire.Result { return shedRefusal })
	f.dial().exchange(batchCommands+";kvgate.once id incr g", ":1", ":1", "$-1", unknown, ":2", ":1", ":1", "-UNAVAILABLE")

	f = newFixture(t, Options{Timeout: time.Minute})
	f.interceptOnce("a", func(decision *wire.Operation) *wire.Result { return wire.NewUnanswered(decision, "injected") })
	f.dial().exchange(batchCommands, unknown, unknown, "-TIMEOUT", unknown, unknown, unknown, unknown)
}

func TestPreparedReadMustOutlastPreparation(t *testing.T) {
	read := &group{count: 1}
	for remainingMs, expected := range map[uint64]bool{0: true, 5: false, 1000: true} {
		if actual := isPrepared(read, &wire.Result{Value: okReply, Version: remainingMs}, 10); actual != expected {
			t.Errorf("remaining_ms=%d: is_prepared=%t, expected %t", remainingMs, actual, expected)
		}
	}
}

func TestBatchWindowStaysSequentialUnderContention(t *testing.T) {
	for failureInterval, isBatched := range map[int]bool{2: false, 10: true} {
		var window batchWindow
		batchCount := 0
		for range 20_000 {
			if callLimit := window.takeCallLimit(); callLimit == 0 {
				continue
			} else if batchCount++; batchCount%failureInterval == 0 {
				window.recordFailure(callLimit)
			} else {
				window.recordSuccess(callLimit)
			}
		}
		if (batchCount > 1000) != isBatched {
			t.Errorf("failure_interval=%d: batch_count=%d in 20,000 steps, expected is_batched=%t", failureInterval, batchCount, isBatched)
		}
	}
}

func TestBatchAppliesOnceIfPurgeRedactsItsDecision(t *testing.T) {
	f := newFixture(t, Options{Timeout: time.Minute})
	f.interceptOnce("a", func(decision *wire.Operation) *wire.Result {
		// The response is lost. Before the retry, leaders recover the intents, and another client purges the partition.
		f.executor.applyLocked(decision)
		for _, intent := range f.executor.shard.State().Intents {
			f.executor.applyLocked(intent.BuildCompletion(true))
		}
		purge := &wire.Operation{PartitionKey: decision.PartitionKey}
		setPurge(purge, []byte("purge"))
		f.executor.applyLocked(purge)
		return nil
	})
	f.dial().exchange(batchCommands, "-RESULTEXPIRED", ":1", "$-1", ":1", "-RESULTEXPIRED", ":1", ":1")
	f.dial().exchange("exists a", ":0")
}

func TestBusySidecarPreparesNoBatch(t *testing.T) {
	f := newFixture(t, Options{Timeout: time.Minute})
	for range maxRoundsBesideBatch + 1 {
		f.server.window.startRound(time.Now(), 1)
	}
	f.dial().exchange(batchCommands, ":1", ":1", "$-1", ":1", ":2", ":1", ":1")
	if batchCount := f.server.stats.batchCount.Load(); batchCount != 0 {
		t.Errorf("batch_count=%d, expected 0", batchCount)
	}
}
