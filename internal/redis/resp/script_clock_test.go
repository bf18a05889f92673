package resp

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

const readClockSource = "local time = redis.call('time') local now = time[1] * 1000 + time[2] / 1000 "

// delayFetches advances the clock and calls observe before each fetch. Unlike the fixture's other reads, a fetch then has the current time.
func (f *fixture) delayFetches(observe func(fetchCount int)) {
	fetchCount := 0
	f.executor.setIntercept(func(operation *wire.Operation) *wire.Result {
		if isCommit(operation) {
			return nil
		}
		time.Sleep(5 * time.Millisecond)
		fetchCount++
		observe(fetchCount)
		return f.fetchAt(operation, uint64(time.Now().UnixMilli()))
	})
}

func (f *fixture) fetchAt(operation *wire.Operation, nowMs uint64) *wire.Result {
	reads := []kv.ReadCall{{Shard: f.executor.shard, Hash: operation.RoutingHash(nil), Operation: operation, NowMs: nowMs, TTLStartMs: nowMs, Result: &wire.Result{}}}
	if err := f.executor.store.Read(nil, 1, reads, wire.MaxResponseBytes); err != nil {
		f.t.Error(err)
	}
	return reads[0].Result
}

func parseIntegerReply(t *testing.T, line string) int64 {
	value, err := strconv.ParseInt(strings.TrimPrefix(line, ":"), 10, 64)
	requireNoError(t, err)
	return value
}

func TestScriptClockIsNotBeforeTheWritesThatItSees(t *testing.T) {
	for _, source := range []string{
		readClockSource + "return now - redis.call('get', KEYS[1])",
		readClockSource + "local last = redis.call('get', KEYS[1]) redis.call('set', KEYS[1], now) return now - last",
		"redis.call('get', '{t}other') local last = redis.call('get', KEYS[1]) redis.call('pexpire', KEYS[1], 1e6) return redis.call('pexpiretime', KEYS[1]) - 1e6 - last",
	} {
		f := newFixture(t, Options{Timeout: time.Minute})
		f.delayFetches(func(fetchCount int) {
			if fetchCount == 2 {
				arguments := [][]byte{[]byte("set"), []byte("{t}last"), fmt.Append(nil, time.Now().UnixMilli())}
				program := rediscmd.AppendCommand(rediscmd.AppendProgramHeader(nil, rediscmd.FindCommand(arguments[0]).GetFlags(arguments)), arguments)
				f.executor.applyLocked(&wire.Operation{Type: wire.OpRedisWrite, PartitionKey: rediscmd.GetPartitionKey(arguments[1]), Value: program})
			}
		})
		if elapsedMs := parseIntegerReply(t, f.dial().exchange(`eval "`+source+`" 1 {t}last`, ":")[0]); elapsedMs < 0 {
			t.Errorf("%s: elapsed_ms=%d since the stored time, expected at least 0", source, elapsedMs)
		}
	}
}

func TestScriptWhoseClockSelectsItsRowsCommits(t *testing.T) {
	f := newFixture(t, Options{Timeout: time.Minute})
	var lastFetchMs int64
	f.delayFetches(func(int) { lastFetchMs = time.Now().UnixMilli() })
	clockMs := parseIntegerReply(t, f.dial().exchange(`eval "`+readClockSource+`redis.call('incr', KEYS[1] .. now) return now" 1 {t}`, ":")[0])
	f.executor.setIntercept(nil)
	if replyMs := time.Now().UnixMilli(); clockMs < lastFetchMs || clockMs > replyMs {
		t.Errorf("clock_ms=%d, expected from last_fetch_ms=%d to reply_ms=%d", clockMs, lastFetchMs, replyMs)
	}
	f.dial().exchange(fmt.Sprintf("get {t}%d", clockMs), "$1", "1")
}

func TestScriptWhoseClockSelectsItsRowsFetchesThemAtMostTwice(t *testing.T) {
	const keyCount = 20
	for call, maxRunCount := range map[string]int{"'set', key, 1, 'EX', 60": 1, "'incr', key": 2} {
		f := newFixture(t, Options{Timeout: time.Minute})
		// The storage node's clock advances by 5 ms at each fetch, however busy the machine is.
		startMs, fetchCount := uint64(time.Now().UnixMilli()), 0
		f.executor.setIntercept(func(operation *wire.Operation) *wire.Result {
			if isCommit(operation) {
				return &wire.Result{Value: okReply}
			}
			fetchCount++
			return f.fetchAt(operation, startMs+5*uint64(fetchCount))
		})
		f.dial().exchange(fmt.Sprintf(`eval "%sfor i = 1, %d do local key = KEYS[1] .. now .. i redis.call(%s) end" 1 {t}`, readClockSource, keyCount, call), "+OK")
		if f.executor.setIntercept(nil); fetchCount > 1+maxRunCount*keyCount {
			t.Errorf("%s: fetch_count=%d, expected at most %d", call, fetchCount, 1+maxRunCount*keyCount)
		}
	}
}
