package redis

import (
	"context"
	"errors"
	"net/url"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/backup/redisimport"
	"github.com/kiwave/kvgate/internal/wire"
)

// importKeys imports from address in this process.
func (f importFixture) importKeys(t *testing.T, executor backup.Executor, address *url.URL, checkpointName string) (redisimport.Result, error) {
	options := redisimport.Options{
		Source: redisimport.Source{URL: address, Timeout: testTimeout},
		Match:  "*", Namespace: "default", Parallelism: 1, CheckpointPath: filepath.Join(f.directory, checkpointName), ReportNotice: func(string) {},
	}
	sender := backup.Sender{Executor: executor, CallTimeout: testTimeout, RetryTimeout: testTimeout}
	return redisimport.Import(newTestContext(t), sender, options, &backup.Progress{})
}

// The only field of the hash is replaced between each read and the query of its expiry time.
func testChangingHash(t *testing.T, f importFixture) {
	const fieldMs = "4000000000000"
	store := f.dialGateway(t)
	f.writeSource(t, []string{"acl", "setuser", "reader", "on", ">secret", "~*", "+@read", "+@transaction", "+info", "+time", "+select"})
	for _, test := range []struct {
		user           *url.Userinfo
		expectedExpiry string
		expectedResult redisimport.Result
	}{
		{url.UserPassword("reader", "secret"), "-1", redisimport.Result{CopiedCount: 1}},
		{nil, fieldMs, redisimport.Result{CopiedCount: 1}},
		{url.UserPassword("reader", "secret"), fieldMs, redisimport.Result{SkippedCount: 1}},
	} {
		sequence := 0
		replaceField := func() {
			sequence++
			commands := [][]string{{"del", "leases"}, {"hset", "leases", strconv.Itoa(sequence), "value"}}
			if test.expectedExpiry == fieldMs {
				commands = append(commands, []string{"hpexpireat", "leases", fieldMs, "fields", "1", strconv.Itoa(sequence)})
			}
			if _, err := f.source.runPipeline(commands...); err != nil {
				t.Error(err)
			}
		}
		replaceField()
		address := startCommandProxy(t, f.sourceAddress, "HPEXPIRETIME", replaceField)
		if result, err := f.importKeys(t, store, &url.URL{Scheme: "redis", Host: address, User: test.user}, "checkpoint"); err != nil || result != test.expectedResult {
			t.Fatalf("user=%v: result=%+v and error=%v, expected %+v", test.user, result, err, test.expectedResult)
		}
		if actual := f.destination.runCommand(t, "pexpiretime", "leases").Text; actual != test.expectedExpiry {
			t.Fatalf("user=%v: PEXPIRETIME=%s, expected %s", test.user, actual, test.expectedExpiry)
		}
	}
}

func testHashExpiryBehindField(t *testing.T, f importFixture) {
	f.writeSource(t, []string{"hset", "session", "user", "42", "csrf", "c"}, []string{"expireat", "session", "4100000000"},
		[]string{"hexpireat", "session", "4000000000", "fields", "1", "csrf"})
	f.requireImport(t, 2, `field="csrf" expires with the hash`, f.sourceAddress)
	f.destination.runCommand(t, "hset", "session", "role", "admin")
	f.requireEqualReplies(t, []string{"expiretime", "session"})
}

// A pausingExecutor calls pause before its second request.
type pausingExecutor struct {
	backup.Executor
	requestCount int
	pause        func()
}

func (e *pausingExecutor) Execute(ctx context.Context, request *wire.Request) *wire.Response {
	if e.requestCount++; e.requestCount == 2 {
		e.pause()
	}
	return e.Executor.Execute(ctx, request)
}

func testOverlappingImports(t *testing.T, f importFixture) {
	f.writeSource(t, append([]string{"rpush", "jobs"}, slices.Repeat([]string{"job"}, 10_000)...))
	store, address := f.dialGateway(t), &url.URL{Scheme: "redis", Host: f.sourceAddress}
	runOthers := sync.OnceFunc(func() {
		if _, err := f.importKeys(t, store, address, "first"); !errors.Is(err, redisimport.ErrCheckpointInUse) {
			t.Errorf("error=%v, expected a locked checkpoint", err)
		}
		if result, err := f.importKeys(t, store, address, "second"); err != nil || result.CopiedCount != 1 {
			t.Errorf("result=%+v and error=%v, expected 1 copied key", result, err)
		}
	})
	if result, err := f.importKeys(t, &pausingExecutor{Executor: store, pause: runOthers}, address, "first"); err != nil || result.SkippedCount != 1 {
		t.Errorf("result=%+v and error=%v, expected 1 skipped key", result, err)
	}
	f.requireEqualReplies(t, []string{"llen", "jobs"})
}

// The import cannot tell this eviction from one for its own first connection.
func testInitiallyFullSource(t *testing.T, f importFixture) {
	for index := range 20 {
		f.writeSource(t, []string{"setrange", "page:" + strconv.Itoa(index), "900000", "x"})
	}
	maxBytes := f.readSourceStatistic(t, "used_memory") - 2<<20
	f.writeSource(t, []string{"config", "set", "maxmemory", strconv.Itoa(maxBytes), "maxmemory-policy", "allkeys-lru", "lazyfree-lazy-eviction", "no", "maxmemory-eviction-tenacity", "100"},
		[]string{"ping"}, []string{"config", "set", "maxmemory", strconv.Itoa(maxBytes + 1<<20)})
	f.requireImport(t, 2, "may have evicted keys for the first connection", f.sourceAddress)
	f.writeSource(t, []string{"config", "set", "maxmemory", strconv.Itoa(2 * maxBytes)})
	f.requireImport(t, 0, "Copied", f.sourceAddress)
}
