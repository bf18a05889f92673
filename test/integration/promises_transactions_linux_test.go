package integration

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"
	"github.com/redis/go-redis/v9"
)

// A ledger is a hash tag with three counters that only change together, so they always have the same value.
// Its history is that of one counter.
const (
	ledgerPrefix       = "{ledger-"
	ledgerCounterCount = 3
)

func selectSharedLedger(random *rand.Rand) string {
	return ledgerPrefix + strconv.Itoa(random.IntN(3)) + "}"
}

// listIncrements puts the commands of extra between the second and the third increment.
func listIncrements(ledger string, extra ...[]any) [][]any {
	return slices.Concat([][]any{{"INCR", ledger + "first"}, {"HINCRBY", ledger + "hash", "count", 1}}, extra, [][]any{{"INCR", ledger + "last"}})
}

// sendTransaction sends MULTI, commands and finalCommand on one connection, and returns the last one.
func (w *redisWorkload) sendTransaction(commands [][]any, finalCommand ...any) *redis.Cmd {
	pipeline := w.selectClient().Pipeline()
	for _, arguments := range slices.Concat([][]any{{"MULTI"}}, commands) {
		pipeline.Do(w.ctx, arguments...)
	}
	final := pipeline.Do(w.ctx, finalCommand...)
	_, _ = pipeline.Exec(w.ctx) // final has its error.
	if isIndefiniteCode(getErrorCode(final.Err())) {
		time.Sleep(5 * time.Millisecond)
	}
	return final
}

// parseLedgerCount requires the replies of a transaction to be one count, and an error for each failed command.
func (w *redisWorkload) parseLedgerCount(ledger string, reply any, failedCount int) uint64 {
	replies, _ := reply.([]any)
	var counts []uint64
	for _, element := range replies {
		if _, isError := element.(error); !isError {
			count, _ := strconv.ParseUint(fmt.Sprint(element), 10, 64)
			counts = append(counts, count)
		}
	}
	if len(counts) < ledgerCounterCount || len(replies)-len(counts) != failedCount || slices.Min(counts) != slices.Max(counts) {
		if w.isRunning() {
			w.t.Errorf("atomic transaction: ledger=%s has reply=%v, expected equal counts and failed_count=%d", ledger, reply, failedCount)
		}
		return 0
	}
	return counts[0]
}

// readLedger returns false if the read had no answer.
func (w *redisWorkload) readLedger(ledger string) (count uint64, isAnswered bool) {
	final := w.sendTransaction([][]any{{"GET", ledger + "last"}, {"HGET", ledger + "hash", "count"}, {"GET", ledger + "first"}}, "EXEC")
	if isIndefiniteCode(getErrorCode(final.Err())) {
		return 0, false
	}
	w.addCount("Redis read transactions", 1)
	return w.parseLedgerCount(ledger, final.Val(), 0), true
}

// newCountEvent takes the value of a counter for its version too, since nothing deletes it.
func newCountEvent(method string, start, end time.Duration, count uint64) keyEvent {
	event := keyEvent{method: method, start: start, end: end, status: http.StatusOK, version: count}
	if count > 0 {
		event.value = strconv.FormatUint(count, 10)
	}
	return event
}

func (w *redisWorkload) runRandomTransaction(random *rand.Rand) {
	ledger, start := selectSharedLedger(random), w.readClock()
	switch choice := random.IntN(10); {
	case choice < 3:
		if count, isAnswered := w.readLedger(ledger); isAnswered {
			w.addEvent(ledger, counterKey, newCountEvent(http.MethodGet, start, w.readClock(), count))
		}
	case choice < 7:
		w.incrementLedgerOnce(random, ledger)
	case choice < 8:
		w.abortTransaction(random, ledger)
	default:
		w.incrementNewLedger(random)
	}
}

// incrementLedgerOnce decides an unknown outcome by a resend or a resolve. A command with the wrong type fails
// alone, as in Redis.
func (w *redisWorkload) incrementLedgerOnce(random *rand.Rand, ledger string) {
	requestID, start, failedCount := uuid.Must(uuid.NewV7()).String(), w.readClock(), random.IntN(2)
	commands := listIncrements(ledger, [][]any{{"GET", ledger + "first"}, {"INCR", ledger + "hash"}}[:1+failedCount]...)
	send := func() (any, string) {
		final := w.sendTransaction(commands, "KVGATE.ONCE", requestID, "EXEC")
		return final.Val(), getErrorCode(final.Err())
	}
	reply, code := send()
	if isRefusalCode(code) {
		return
	}
	if isIndefiniteCode(code) && random.IntN(2) == 0 {
		reply, code = nil, "FENCED"
		if replies := w.resolveRequest(requestID, ledger+"first"); len(replies) > 0 {
			reply, code = replies[0], ""
		}
	} else if isIndefiniteCode(code) {
		reply, code = w.repeatUntilDefinite(send)
	}
	if code != "FENCED" {
		w.addEvent(ledger, counterKey, newCountEvent(http.MethodPost, start, w.readClock(), w.parseLedgerCount(ledger, reply, failedCount)))
	}
	w.addRecheck("Redis transactions", func() {
		if repeatedReply, repeatedCode := w.repeatUntilDefinite(send); fmt.Sprint(repeatedReply, repeatedCode) != fmt.Sprint(reply, code) && w.isRunning() {
			w.t.Errorf("at most once: EXEC with request_id=%s returned %v %s, then %v %s", requestID, reply, code, repeatedReply, repeatedCode)
		}
	})
}

// abortTransaction records no event, so any effect of the transaction fails a later check of the ledger.
func (w *redisWorkload) abortTransaction(random *rand.Rand, ledger string) {
	const maxStringBytes = 4 << 20
	cases := []struct {
		extra                       []any
		finalCommand, expectedStart string
	}{
		{[]any{"PING"}, "DISCARD", "OK"},
		{[]any{"SADD", ledger + "list", "a"}, "EXEC", "EXECABORT"},
		{[]any{"INCR", redisKeyPrefix + "other-partition"}, "EXEC", "EXECABORT"},
		{[]any{"SETRANGE", ledger + "large", maxStringBytes, "a"}, "EXEC", "ERR"},
	}
	aborted := cases[random.IntN(len(cases))]
	final := w.sendTransaction(listIncrements(ledger, aborted.extra), aborted.finalCommand)
	actual := getErrorCode(final.Err())
	if final.Err() == nil {
		actual = fmt.Sprint(final.Val())
	}
	if strings.HasPrefix(actual, aborted.expectedStart) {
		w.addCount("Redis aborted transactions", 1)
	} else if !isIndefiniteCode(actual) && w.isRunning() {
		w.t.Errorf("aborted transaction: %s after %v returned %s, expected %s", aborted.finalCommand, aborted.extra, actual, aborted.expectedStart)
	}
}

// incrementNewLedger uses the sidecar's automatic ID. That is lost with the connection, and then only atomicity
// can be checked.
func (w *redisWorkload) incrementNewLedger(random *rand.Rand) {
	ledger := ledgerPrefix + "new-" + strconv.FormatUint(random.Uint64(), 36) + "}"
	final := w.sendTransaction(listIncrements(ledger), "EXEC")
	reply, code := w.decideCommand(final, ledger+"first")
	var expected uint64
	if code != "LOST" && code != "FENCED" && !isRefusalCode(code) {
		if expected = 1; w.parseLedgerCount(ledger, reply, 0) != expected && w.isRunning() {
			w.t.Errorf("at most once: the first transaction of ledger=%s returned %v", ledger, reply)
		}
	}
	w.addRecheck("Redis transactions with automatic IDs", func() {
		count, isAnswered := w.readLedger(ledger)
		for !isAnswered && w.isRunning() {
			count, isAnswered = w.readLedger(ledger)
		}
		if count != expected && (code != "LOST" || count > 1) && w.isRunning() {
			w.t.Errorf("transaction: ledger=%s has count=%d, expected %d after %v", ledger, count, expected, final)
		}
	})
}
