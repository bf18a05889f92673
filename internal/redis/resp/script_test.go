package resp

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/redis/redisscript"
	"github.com/kiwave/kvgate/internal/redis/scriptrun"
	"github.com/kiwave/kvgate/internal/wire"
)

const incrementScript = `eval "return redis.call('incr', KEYS[1])" 1 `

// writeBefore makes another client run command before each of the first count operations that match.
func (f *fixture) writeBefore(count int, matches func(*wire.Operation) bool, command string) {
	arguments := bytes.Fields([]byte(command))
	program := rediscmd.AppendCommand(rediscmd.AppendProgramHeader(nil, rediscmd.FindCommand(arguments[0]).GetFlags(arguments)), arguments)
	f.executor.setIntercept(func(operation *wire.Operation) *wire.Result {
		if count > 0 && matches(operation) {
			count--
			f.executor.applyLocked(&wire.Operation{Type: wire.OpRedisWrite, PartitionKey: rediscmd.GetPartitionKey(arguments[1]), Value: program})
		}
		return nil
	})
}

func isCommit(operation *wire.Operation) bool {
	return operation.HasRedisFlag(wire.RedisConditional)
}

func TestScriptRerunsAfterConflict(t *testing.T) {
	for _, test := range []struct{ setup, read, change, expected string }{
		{"set {t}k 1", "'strlen', '{t}k'", "set {t}k 22", ":2"},
		{"del {t}k", "'exists', '{t}k'", "set {t}k 1", ":1"},
		{"del {t}k", "'exists', '{t}k'", "rpush {t}k 1", ":1"},
		{"hset {t}k a 1", "'hlen', '{t}k'", "hset {t}k z 1", ":2"},
		{"hset {t}k a " + strings.Repeat("x", 5000) + " b 1", "'hlen', '{t}k'", "hset {t}k z 1", ":3"},
		{"rpush {t}k a b", "'lpos', '{t}k', 'b'", "lset {t}k 0 b", ":0"},
		{"set {t}k 1 ex 1000", "'pttl', '{t}k'", "persist {t}k", ":-1"},
	} {
		for _, last := range []string{"get", "incr"} {
			f := newFixture(t, Options{})
			client := f.dial()
			client.exchange(test.setup, "")
			f.writeBefore(1, isCommit, test.change)
			client.exchange(fmt.Sprintf(`eval "local result = redis.call(%s) redis.call('%s', KEYS[1]) return result" 1 {t}count`, test.read, last), test.expected)
			client.exchange("incrby {t}count 0", map[string]string{"get": ":0", "incr": ":1"}[last])
		}
	}
}

func TestScriptRerunsAfterInconsistentFetches(t *testing.T) {
	for _, prefix := range []string{"", "kvgate.once id "} {
		for _, command := range []string{"'lpop', KEYS[1]", "'lindex', KEYS[1], 0", "'lmove', KEYS[1], KEYS[1], 'left', 'right'"} {
			f := newFixture(t, Options{})
			client := f.dial()
			client.exchange("rpush k a b", ":2")
			f.writeBefore(1, func(operation *wire.Operation) bool { return bytes.Contains(operation.Value, []byte("kvgate.element")) }, "lpop k")
			client.exchange(prefix+`eval "return redis.call(`+command+`)" 1 k`, "$1", "b")
		}
	}
}

func TestScriptReadsUpToTheLimit(t *testing.T) {
	client := newFixture(t, Options{Timeout: time.Minute}).dial()
	client.exchange("setrange {t}a 4194303 x;setrange {t}b 4194303 x", ":4194304", ":4194304")
	const script = `eval "local sum = 0 for _, key in ipairs(KEYS) do sum = sum + #redis.call('get', key) end return sum" `
	client.exchange(script+"1 {t}a;"+script+"2 {t}a {t}b", ":4194304", "-ERR the script was not applied: its reads")
}

func TestScriptSeesExpiryBeforeItsCommit(t *testing.T) {
	f := newFixture(t, Options{Timeout: time.Minute})
	client := f.dial()
	client.exchange("set k 5 px 100", "+OK")
	f.executor.setIntercept(func(operation *wire.Operation) *wire.Result {
		if isCommit(operation) {
			time.Sleep(110 * time.Millisecond)
		}
		return nil
	})
	client.exchange(incrementScript+"k;ttl k", ":1", ":-1")
	client.exchange(`eval "redis.call('set', KEYS[1], 7, 'px', 1) return redis.call('incr', KEYS[1])" 1 k;exists k`, ":8", ":0")
}

func TestScriptRetryReturnsFirstReply(t *testing.T) {
	const release = "if redis.call('get', KEYS[1]) == ARGV[1] then return redis.call('del', KEYS[1]) end return 0"
	client := newFixture(t, Options{}).dial()
	client.exchange(`set lock a;kvgate.once id eval "`+release+`" 1 lock a`, "+OK", ":1")
	evalSHA := "evalsha " + redisscript.ComputeSHA1([]byte(release))
	client.exchange("kvgate.once id "+evalSHA+" 1 lock a;"+evalSHA+" 1 lock a", ":1", ":0")
	client.exchange("kvgate.once id "+evalSHA+" 1 lock b;kvgate.once id "+evalSHA+" 2 lock lock;kvgate.once id "+incrementScript+"lock a", "-IDCONFLICT", "-IDCONFLICT", "-IDCONFLICT")
	client.exchange("script exists "+evalSHA+";script flush;"+evalSHA+" 1 lock a", "*2", ":0", ":1", "+OK", "-NOSCRIPT")
}

func TestScriptRerunsAreBoundedAndLeaveNoRecord(t *testing.T) {
	f := newFixture(t, Options{Timeout: time.Minute})
	client := f.dial()
	var duplicate *wire.Operation
	client.exchange("set k 0", "+OK")
	f.writeBefore(2*scriptrun.MaxAttempts, func(operation *wire.Operation) bool {
		if duplicate == nil && isCommit(operation) {
			duplicate = operation.CloneVT()
		}
		return isCommit(operation)
	}, "incr k")
	client.exchange(incrementScript+"k", "-UNAVAILABLE")
	client.exchange("kvgate.once id "+incrementScript+"k", "-OUTCOMEUNKNOWN request_id=id ")
	client.exchange("kvgate.once id "+incrementScript+"k;set k 0", fmt.Sprint(":", 2*scriptrun.MaxAttempts+1), "+OK")
	f.executor.mutex.Lock()
	defer f.executor.mutex.Unlock()
	if result := f.executor.applyLocked(duplicate); result.Code != wire.CodeRequestFenced {
		t.Fatalf("a duplicate of the first attempt returned %v after the refusal, expected it to be fenced", result)
	}
}

func TestInterruptedScriptWritesNothing(t *testing.T) {
	client := newFixture(t, Options{Timeout: time.Minute}).dial()
	for ending, expected := range map[string]string{
		"pcall(redis.call, 'get', 'other')":          "-CROSSSLOT",
		"redis.pcall('zadd', KEYS[1], 1, 1)":         "-ERR the script was not applied: command=\"zadd\"",
		"redis.call('kvgate.watch', KEYS[1])":        "-ERR the script was not applied: command=",
		"pcall(string.rep, 'x', 1e9)":                "-ERR the script was not applied: it has allocated",
		"redis.pcall('setrange', KEYS[1], 5e6, 'x')": "-ERR the script was not applied",
	} {
		client.exchange(`eval "redis.call('set', KEYS[1], 1) `+ending+`" 1 k;exists k`, expected, ":0")
	}
	client.exchange(`eval "return 1" 2 a b;eval "return 1" 2 a;eval "return 1" -1;eval "return redis.call('get', 'k')" 0`, "-CROSSSLOT", "-ERR Number", "-ERR Number", "-CROSSSLOT")
	client.exchange(`eval_ro "return redis.call('incr', KEYS[1])" 1 k;kvgate.row k`, "-ERR Write commands", "-ERR unknown command")
}

func TestScriptWithUnknownOutcomeIsResolvedBeforeNextCommand(t *testing.T) {
	f := newFixture(t, Options{})
	client := f.dial()
	var delayed *wire.Operation
	client.exchange("set k 0", "+OK")
	f.executor.setIntercept(func(operation *wire.Operation) *wire.Result {
		if delayed == nil && isCommit(operation) {
			delayed = operation.CloneVT()
			return wire.NewUnanswered(operation, "injected")
		}
		if delayed != nil && operation.IsRedis() {
			f.executor.applyLocked(delayed)
		}
		return nil
	})
	client.exchange(incrementScript+"k;incr other", "-OUTCOMEUNKNOWN", "-UNAVAILABLE")
	client.exchange(incrementScript+"k;incr k;"+incrementScript+"k", ":1", ":2", ":3")
}

func TestScriptFetchesOnlyTheRowsItNeeds(t *testing.T) {
	f := newFixture(t, Options{Timeout: time.Minute})
	client := f.dial()
	client.exchange(`eval "for i = 1, 3000 do redis.call('hset', KEYS[1], i, i) redis.call('rpush', KEYS[2], i) end" 2 {t}h {t}l`, "$-1")
	client.exchange(`eval "return #redis.call('hgetall', KEYS[1]) + #redis.call('lrange', KEYS[2], 0, -1)" 2 {t}h {t}l`, ":9000")
	f.executor.setIntercept(func(operation *wire.Operation) *wire.Result {
		result := f.executor.applyLocked(operation)
		if sizeBytes := len(operation.Value) + len(result.Value); sizeBytes > 2000 {
			t.Errorf("an operation and its result are %d bytes, expected at most 2000", sizeBytes)
		}
		return result
	})
	client.exchange(`eval "return redis.call('hincrby', KEYS[1], 999, redis.call('rpop', KEYS[2]))" 2 {t}h {t}l`, ":3999")
}

func TestWatchNoticesEveryChange(t *testing.T) {
	f := newFixture(t, Options{})
	client := f.dial()
	expectAbort := func() {
		t.Helper()
		client.exchange("multi;set k new;kvgate.once id exec", "+OK", "+QUEUED", "*-1")
	}
	client.exchange("watch k;set k 1;del k", "+OK", "+OK", ":1")
	f.dial().exchange("watch k", "+OK")
	expectAbort()
	client.exchange("set k 1;watch k;set k 2;set k 1", "+OK", "+OK", "+OK", "+OK")
	expectAbort()
	client.exchange("del k;watch k;set k 1 px 1", ":1", "+OK", "+OK")
	time.Sleep(5 * time.Millisecond)
	expectAbort()
	for isLive := false; !isLive; {
		isLive = client.exchange("unwatch;set k 1 px 50;watch k;exists k", "+OK", "+OK", "+OK", ":")[3] == ":1"
	}
	time.Sleep(55 * time.Millisecond)
	expectAbort()
	client.exchange("watch k", "+OK")
	f.executor.mutex.Lock()
	f.executor.applyLocked(&wire.Operation{Type: wire.OpPut, PartitionKey: []byte("k"), SortKey: []byte("f")})
	f.executor.applyLocked(&wire.Operation{Type: wire.OpDelete, PartitionKey: []byte("k"), SortKey: []byte("f")})
	f.executor.mutex.Unlock()
	expectAbort()
	client.exchange("watch k;set other 1;del other;multi;set k new;kvgate.once id exec", "+OK", "+OK", ":1", "+OK", "+QUEUED", "*1", "+OK")
	client.exchange("watch k;del k;multi;set k new;kvgate.once id exec;exists k", "+OK", ":1", "+OK", "+QUEUED", "*1", "+OK", ":0")
}

func TestWatchesOfOtherClientsAbortNoTransaction(t *testing.T) {
	f := newFixture(t, Options{})
	client, other := f.dial(), f.dial()
	client.exchange("watch k", "+OK")
	for index := range 256 {
		other.exchange(fmt.Sprintf("watch k%d;unwatch", index), "+OK", "+OK")
	}
	client.exchange("multi;incr k;exec", "+OK", "+QUEUED", "*1", ":1")
}

// setLeaderResult makes the leader answer each script with the result of answer, which may also apply operations.
func (f *fixture) setLeaderResult(answer func(*wire.Operation) *wire.Result) {
	f.executor.mutex.Lock()
	defer f.executor.mutex.Unlock()
	f.executor.runScript = answer
}

func TestSidecarFinishesScriptUnderRequestIDOfLeadersAttempt(t *testing.T) {
	for _, leaderCode := range []wire.Code{wire.CodeConditionFailed, wire.CodeOutcomeUnknown} {
		f := newFixture(t, Options{Timeout: time.Minute})
		// Another attempt has applied, so the sidecar's own must return that reply.
		f.setLeaderResult(func(sent *wire.Operation) *wire.Result {
			_, inner := sent.CutRedisEnvelope(wire.RedisScriptEnvelope)
			digest := rediscmd.ComputeRequestDigest(false, inner.Value[wire.RedisProgramHeaderBytes:])
			commit := rediscmd.Commit{RequestDigest: digest, Flags: wire.RedisWrites, Replies: []byte(":42\r\n")}
			inner.Value = commit.AppendCommands(rediscmd.AppendProgramHeader(nil, commit.GetFlags()))
			f.executor.applyLocked(inner)
			return wire.NewFailure(leaderCode, "injected")
		})
		client := f.dial()
		client.exchange(incrementScript+"k;exists k", ":42", ":0")
		f.setLeaderResult(func(*wire.Operation) *wire.Result { return wire.NewFailure(leaderCode, "injected") })
		client.exchange(incrementScript+"k", ":1")
	}
}

func TestWatchCoversOnePartition(t *testing.T) {
	client := newFixture(t, Options{}).dial()
	client.exchange("watch a b;watch a;multi;incr a;exec", "-CROSSSLOT", "+OK", "+OK", "+QUEUED", "-EXECABORT")
	client.exchange("watch a;multi;incr b;exec", "+OK", "+OK", "-CROSSSLOT", "-EXECABORT")
	client.exchange("multi;incr b;exec", "+OK", "+QUEUED", "*1", ":1")
}
