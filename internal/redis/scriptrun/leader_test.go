package scriptrun

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

const incrementSource = "local count = redis.call('incr', KEYS[1]) "

// A fixture runs batches on the real state machine.
type fixture struct {
	t           *testing.T
	scheduler   *Scheduler
	shard       *kv.Shard
	commitCount int
}

func newFixture(t *testing.T, scheduler *Scheduler) *fixture {
	store, err := kv.Open("store", kv.Options{FS: vfs.NewMem()})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, store.Close()) })
	descriptor := &wire.ShardDescriptor{ShardId: 1, HashRange: &wire.HashRange{First: 1, Last: math.MaxUint64}}
	shards, err := store.CreateShards([]*wire.ShardState{{Shard: descriptor}})
	requireNoError(t, err)
	return &fixture{t: t, scheduler: scheduler, shard: shards[0]}
}

func newLeaderFixture(t *testing.T) *fixture {
	scheduler := NewLeaderScheduler(1, func() {})
	// A busy machine must not change which scripts are declined.
	scheduler.Limits.RunTime, scheduler.Limits.LuaTime = time.Minute, time.Second
	return newFixture(t, scheduler)
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (f *fixture) executeOperation(operation *wire.Operation, _ time.Duration) *wire.Result {
	if operation.IsWrite() {
		f.commitCount++
	}
	batch := f.shard.NewBatch()
	results, err := batch.Apply(f.shard.State().AppliedIndex+1, 1, &wire.Command{
		EntryVersion: wire.MaxEntryVersion, TimeMs: uint64(time.Now().UnixMilli()),
		Requests: []*wire.Request{{NamespaceId: 1, Operations: []*wire.Operation{operation.CloneVT()}}},
	}, true)
	requireNoError(f.t, err)
	requireNoError(f.t, batch.Commit())
	return results[0][0]
}

func buildRequest(cache *Cache, source string) Request {
	script, _ := cache.LoadScript([]byte(source))
	return Request{Commands: rediscmd.AppendCommand(nil, bytes.Fields([]byte("evalsha "+script.SHA1+" 1 k"))), Scripts: []*Script{script}}
}

// runScripts queues a job for each of scripts at once. A script is its request ID, a colon and the end of its source.
func (f *fixture) runScripts(scripts ...string) (results []string) {
	results = make([]string, len(scripts))
	var jobs []*Job
	for index, script := range scripts {
		requestID, ending, _ := strings.Cut(script, ":")
		job := &Job{Request: buildRequest(f.scheduler.Cache, incrementSource+ending), Deadline: time.Now().Add(time.Minute)}
		if requestID != "" {
			job.RequestID = []byte(requestID)
		}
		job.Execute = f.executeOperation
		job.Finish = func(result *wire.Result, _ []byte, _ int) {
			if results[index] = strings.TrimSpace(string(result.Value)); result.Code != wire.CodeOK {
				results[index] = result.Code.Name()
			}
		}
		jobs = append(jobs, job)
	}
	f.scheduler.queues = map[Partition][]*Job{{Key: "k"}: jobs}
	f.scheduler.drainQueue(Partition{Key: "k"})
	return results
}

func (f *fixture) expectResults(actual []string, expected ...string) {
	f.t.Helper()
	if !slices.EqualFunc(actual, expected, strings.HasPrefix) {
		f.t.Fatalf("results=%q, expected the prefixes %q", actual, expected)
	}
}

func TestLeaderRecordsEachScriptOfSharedCommit(t *testing.T) {
	const scriptCount = 100
	f := newLeaderFixture(t)
	var scripts, expected []string
	for index := range scriptCount {
		scripts, expected = append(scripts, fmt.Sprint(index, ":return {ok = count .. '.'}")), append(expected, fmt.Sprint("+", index+1, "."))
	}
	if f.expectResults(f.runScripts(scripts...), expected...); f.commitCount > scriptCount/2 {
		t.Errorf("commit_count=%d for %d scripts, expected shared commits", f.commitCount, scriptCount)
	}
	slices.Reverse(scripts)
	slices.Reverse(expected)
	f.expectResults(f.runScripts(scripts...), expected...)
	f.expectResults(f.runScripts("new:return count"), fmt.Sprint(":", scriptCount+1))
}

func TestLeaderAppliesRetriedAndFencedScriptsAtMostOnce(t *testing.T) {
	f := newLeaderFixture(t)
	f.executeOperation(&wire.Operation{Type: wire.OpResolve, PartitionKey: []byte("k"), RequestId: []byte("fenced")}, 0)
	f.expectResults(f.runScripts("a:return count", "a:return count", "b:return count"), ":1", ":1", ":2")
	f.expectResults(f.runScripts("c:return count", "b:return count", "fenced:return count", "a:return 0", "d:return count"),
		":3", ":2", "request_fenced", "request_id_conflict", ":4")
}

func TestLeaderDeclinesExpensiveScriptAndRunsOthers(t *testing.T) {
	for _, ending := range []string{
		"while true do end", "return #string.rep('x', 2e6)", "redis.call('set', KEYS[1], '') redis.call('setrange', KEYS[1], 2e6, 'x')",
		"redis.call('get', 'other')",
	} {
		f := newLeaderFixture(t)
		f.expectResults(f.runScripts("a:return count", "b:"+ending, "c:return count"), ":1", "condition_failed", ":2")
		// A decline leaves no record.
		f.expectResults(f.runScripts("b:return count"), ":3")
	}
}

func TestFailingScriptDoesNotAffectItsBatch(t *testing.T) {
	for _, ending := range []string{"while true do end", "while true do redis.call('time') end", "redis.call('get', 'other')"} {
		f := newFixture(t, &Scheduler{Cache: NewCache(1 << 20), Limits: Limits{LuaTime: MaxLuaTime}})
		f.expectResults(f.runScripts(":return count", ":"+ending, ":return count"), ":1", "-", ":2")
	}
}

func TestPlacementKeepsReadingAndDeclinedScriptsInSidecar(t *testing.T) {
	cache, now := NewCache(1<<20), time.Now()
	reader, writer := buildRequest(cache, "return redis.call('GET', KEYS[1])"), buildRequest(cache, `return redis.call("HSET", KEYS[1], 1, 1)`)
	if reader.EncodeCall(now) != nil {
		t.Error("a script without a write command has a call")
	}
	for declineCount := range maxDeclineCount + 1 {
		if hasCall := writer.EncodeCall(now) != nil; hasCall != (declineCount < maxDeclineCount) {
			t.Errorf("has_call=%t after %d declines", hasCall, declineCount)
		}
		writer.Scripts[0].Placement.RecordResult(now, newDecline("test"))
	}
	if writer.EncodeCall(now.Add(localInterval)) == nil {
		t.Errorf("the script has no call after local_interval=%s", localInterval)
	}
}

func FuzzParseCall(f *testing.F) {
	scheduler := NewLeaderScheduler(1, func() {})
	request := buildRequest(scheduler.Cache, incrementSource)
	f.Add(request.EncodeCall(time.Now()))
	f.Add([]byte("\x01\x01\x02\x0dkvgate.script\xff"))
	f.Fuzz(func(t *testing.T, program []byte) {
		parsed, failure := scheduler.ParseCall(&wire.Operation{Type: wire.OpRedisWrite, RequestId: []byte("id"), Value: program})
		if failure == nil && len(slices.Collect(rediscmd.IterateCommands(parsed.Commands))) != len(parsed.Scripts) {
			t.Errorf("commands=%q do not match %d scripts", parsed.Commands, len(parsed.Scripts))
		}
	})
}

func TestPreparedScriptThatNeverEndsIsRecordedAsError(t *testing.T) {
	f := newLeaderFixture(t)
	// Its commands take nearly all of its time, so it does not reach the limit on Lua code.
	slowCommands := "redis.call('setrange', KEYS[1], 1e6, 'x') while true do redis.call('strlen', KEYS[1]) end"
	var reply string
	f.scheduler.RunPreparedJob([]byte("k"), &Job{
		Request: buildRequest(f.scheduler.Cache, slowCommands), RequestID: []byte("id"), Deadline: time.Now().Add(time.Minute),
		Execute: f.executeOperation, Finish: func(result *wire.Result, _ []byte, _ int) { reply = string(result.Value) },
	})
	f.expectResults([]string{reply}, "-ERR the script was not applied: in a pipeline's batch")
	f.expectResults(f.runScripts("id:return count", "other:return count"), "request_id_conflict", ":1")
}
