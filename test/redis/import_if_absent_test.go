package redis

import (
	"context"
	"net/url"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/backup/redisimport"
	"github.com/kiwave/kvgate/internal/wire"
)

// A writeHook passes each request with Redis writes to executeWrites.
type writeHook struct {
	backup.Executor
	executeWrites func(execute func() *wire.Response) *wire.Response
}

func (h writeHook) Execute(ctx context.Context, request *wire.Request) *wire.Response {
	execute := func() *wire.Response { return h.Executor.Execute(ctx, request) }
	if request.Operations[0].Type != wire.OpRedisWrite {
		return execute()
	}
	return h.executeWrites(execute)
}

func (f importFixture) importWithSender(t *testing.T, sender backup.Sender, ifAbsent bool) (redisimport.Result, error) {
	sender.CallTimeout, sender.RetryTimeout = 10*time.Second, time.Minute
	return redisimport.Import(newTestContext(t), sender, redisimport.Options{
		Source: redisimport.Source{URL: &url.URL{Scheme: "redis", Host: f.sourceAddress}, Timeout: time.Minute},
		Match:  "*", Namespace: "default", CheckpointPath: filepath.Join(f.directory, "checkpoint"), Parallelism: 1, IfAbsent: ifAbsent,
		ReportNotice: func(message string) { t.Log(message) },
	}, &backup.Progress{})
}

// The application's commands reach both stores after the import has read the keys, and before it writes them.
func testWritesBetweenReadAndCopy(t *testing.T, f importFixture) {
	largeHash := []string{"hset", "race:large"}
	for index := range 5000 {
		largeHash = append(largeHash, strconv.Itoa(index), "old")
	}
	f.writeSource(t, largeHash, []string{"mset", "race:deleted", "old", "race:replaced", "old", "race:existing", "old"},
		[]string{"hset", "race:hash", "a", "1", "b", "2"}, []string{"rpush", "race:list", "a", "b"})
	f.destination.runCommand(t, "set", "race:existing", "new")
	writeBoth := sync.OnceFunc(func() {
		for _, command := range [][]string{
			{"del", "race:deleted"}, {"set", "race:replaced", "new"}, {"hdel", "race:hash", "a"},
			{"lpop", "race:list"}, {"hdel", "race:large", "7"},
		} {
			f.writeSource(t, command)
			f.destination.runCommand(t, command...)
		}
	})
	store := f.dialGateway(t)
	result, err := f.importWithSender(t, backup.Sender{Executor: writeHook{store, func(execute func() *wire.Response) *wire.Response {
		writeBoth()
		return execute()
	}}}, true)
	requireNoError(t, err)
	requireEqual(t, result, redisimport.Result{CopiedCount: 4, ExistingCount: 2})
	requireEqual(t, f.destination.runCommand(t, "get", "race:existing").Text, "new")
	f.requireEqualReplies(t, []string{"mget", "race:deleted", "race:replaced"}, []string{"hgetall", "race:hash"},
		[]string{"lrange", "race:list", "0", "-1"}, []string{"hlen", "race:large"}, []string{"hmget", "race:large", "7", "4999"})
}

func testDeleteDuringInterruptedCopy(t *testing.T, f importFixture) {
	f.writeSource(t, []string{"mset", "resumed:deleted", "old", "resumed:newer", "old"})
	store := f.dialGateway(t)
	if _, err := f.importWithSender(t, backup.Sender{Executor: writeHook{store, func(execute func() *wire.Response) *wire.Response {
		f.writeSource(t, []string{"del", "resumed:deleted"})
		execute()
		return &wire.Response{Failure: wire.NewFailure(wire.CodeInvalidArgument, "killed")}
	}}}, true); err == nil {
		t.Fatal("the first import has succeeded")
	}
	requireEqual(t, f.destination.runCommand(t, "get", "resumed:deleted").Text, "old")
	f.destination.runCommand(t, "set", "resumed:newer", "new")
	_, err := f.importWithSender(t, backup.Sender{Executor: store}, true)
	requireNoError(t, err)
	f.requireEqualReplies(t, []string{"exists", "resumed:deleted"})
	requireEqual(t, f.destination.runCommand(t, "get", "resumed:newer").Text, "new")
}

// The request IDs tell the import that the cluster's clock is an hour ahead of the source's.
func testExpiredSourceKeys(t *testing.T, f importFixture) {
	keys := []string{"renewed:string", "renewed:hash"}
	f.writeSource(t, []string{"setex", keys[0], "600", "old"}, []string{"hset", keys[1], "a", "old"}, []string{"expire", keys[1], "600"})
	for _, key := range keys {
		f.destination.runCommand(t, "set", key, "new")
	}
	result, err := f.importWithSender(t, backup.Sender{Executor: f.dialGateway(t), Pending: backup.NewPendingWrites(func(key string) string {
		return string(wire.NewRequestID(time.Now().Add(time.Hour), wire.HashKey([]byte(key))))
	})}, false)
	requireNoError(t, err)
	requireEqual(t, result, redisimport.Result{ExpiredCount: 2})
	for _, key := range keys {
		requireEqual(t, f.destination.runCommand(t, "get", key).Text, "new")
	}
}
