package redis

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/backup/redisimport"
	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestImportRedisIsExact(t *testing.T) {
	t.Parallel()
	unprotected := []string{"--unsafe-disable-overload-protection"}
	cluster := startCluster(t, localcluster.Options{StorageArgs: unprotected, GatewayArgs: unprotected})
	for name, test := range map[string]func(*testing.T, importFixture){
		"fits the free memory of its source":          testNearlyFullSource,
		"reports the evictions of its source":         testEvictingSource,
		"keeps the expiry times of hash fields":       testFieldExpiries,
		"replaces the rows that a string hides":       testHiddenRows,
		"copies a hash whose fields change":           testChangingHash,
		"copies a hash whose fields are overwritten":  testOverwrittenFields,
		"keeps the expiry time of a hash":             testHashExpiryBehindField,
		"extends no list of another run":              testOverlappingImports,
		"reports a source that was full at the start": testInitiallyFullSource,
		"reports the eviction of one large key":       testLargeKeyEviction,
		"mixes its parts with no other writer's":      testChangedCopies,
		"replaces closed idle connections":            testClosedIdleConnections,
		"reads expiry times exactly despite delays":   testExpiryWithDelayedCommands,
	} {
		t.Run(name, func(t *testing.T) { test(t, newImportFixture(t, cluster)) })
	}
	t.Run("continues its scan in no other process", func(t *testing.T) {
		testReconnectionToOtherProcess(t, newImportFixture(t, cluster), newImportFixture(t, cluster).sourceAddress)
	})
	t.Run("exits with 6 once it has sent a write", func(t *testing.T) {
		f := newImportFixture(t, cluster)
		for index := range 2000 {
			f.writeSource(t, []string{"set", "outage:" + strconv.Itoa(index), "value"})
		}
		address := startScanProxy(t, f.sourceAddress, func() {
			if err := errors.Join(cluster.Kill("storage-1"), cluster.Kill("storage-2")); err != nil {
				t.Error(err)
			}
		})
		f.requireImport(t, 6, "Repeat the command", address, "--parallelism", "1", "--retry-timeout", "3s")
	})
}

// startScanProxy forwards one connection to address, and calls beforeSecondScan when the first page of keys is copied.
func startScanProxy(t *testing.T, address string, beforeSecondScan func()) string {
	scanCount := 0
	return startCommandProxy(t, address, "SCAN", func() {
		if scanCount++; scanCount == 2 {
			beforeSecondScan()
		}
	})
}

// startCommandProxy forwards one connection to address, and calls beforeCommand before each command with commandName.
func startCommandProxy(t *testing.T, address, commandName string, beforeCommand func()) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	server, err := net.Dial("tcp", address)
	requireNoError(t, err)
	var group sync.WaitGroup
	t.Cleanup(func() { _, _ = listener.Close(), server.Close(); group.Wait() })
	group.Go(func() {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		defer connection.Close()
		group.Go(func() { _, _ = io.Copy(connection, server) })
		for reader := bufio.NewReader(connection); err == nil; {
			var line []byte
			if line, err = reader.ReadBytes('\n'); string(line) == commandName+"\r\n" {
				beforeCommand()
			}
			_, _ = server.Write(line) // The import reports a failure.
		}
	})
	return listener.Addr().String()
}

func (f importFixture) readSourceStatistic(t *testing.T, name string) int {
	value, err := strconv.Atoi(regexp.MustCompile(`\n` + name + `:(\d+)`).FindStringSubmatch(f.source.runCommand(t, "info").Text)[1])
	requireNoError(t, err)
	return value
}

func (f importFixture) dialGateway(t *testing.T) *client.Client {
	store, err := client.Dial(newTestContext(t), client.Config{Seeds: []string{f.gatewayAddress}})
	requireNoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store
}

// The small hashes together, and each large key alone, exceed the free memory.
func testNearlyFullSource(t *testing.T, f importFixture) {
	const freeBytes = 2 << 20
	reads := [][]string{{"get", "large:string"}, {"llen", "large:list"}, {"hlen", "large:hash"}}
	for index := range 150 {
		name, value := strconv.Itoa(index), fmt.Sprintf("%025000d", index)
		f.writeSource(t, []string{"hset", "small:" + name, "field", value}, []string{"hset", "large:hash", name, value},
			[]string{"rpush", "large:list", value}, []string{"append", "large:string", value})
		reads = append(reads, []string{"hgetall", "small:" + name}, []string{"hget", "large:hash", name}, []string{"lindex", "large:list", name})
	}
	f.writeSource(t, []string{"expire", "large:list", "5000"},
		[]string{"config", "set", "maxmemory", strconv.Itoa(f.readSourceStatistic(t, "used_memory") + freeBytes), "maxmemory-policy", "allkeys-lru"})
	f.requireImport(t, 0, "Copied 153 keys.", f.sourceAddress)
	if count := f.readSourceStatistic(t, "evicted_keys"); count > 0 {
		t.Fatalf("the source has evicted_keys=%d", count)
	}
	f.writeSource(t, []string{"config", "set", "maxmemory", "0"})
	f.requireEqualReplies(t, append(reads, []string{"persist", "large:list"})...)
}

// A hookedExecutor calls beforeRequest before each request.
type hookedExecutor struct {
	backup.Executor
	beforeRequest func()
}

func (e hookedExecutor) Execute(ctx context.Context, request *wire.Request) *wire.Response {
	e.beforeRequest()
	return e.Executor.Execute(ctx, request)
}

func testEvictingSource(t *testing.T, f importFixture) {
	f.writeSource(t, []string{"mset", "evicted:a", "1", "evicted:b", "2"})
	evictKeys := func() {
		if _, err := f.source.runPipeline([]string{"config", "set", "maxmemory", "1", "maxmemory-policy", "allkeys-lru"}, []string{"ping"}); err != nil {
			t.Error(err)
		}
	}
	options := redisimport.Options{
		Source: redisimport.Source{URL: &url.URL{Scheme: "redis", Host: f.sourceAddress}, Timeout: testTimeout},
		Match:  "*", Namespace: "default", Parallelism: 1, CheckpointPath: filepath.Join(f.directory, "checkpoint"), ReportNotice: func(string) {},
	}
	sender := backup.Sender{Executor: hookedExecutor{f.dialGateway(t), evictKeys}, CallTimeout: testTimeout, RetryTimeout: testTimeout}
	if result, err := redisimport.Import(newTestContext(t), sender, options, &backup.Progress{}); err != nil || result.EvictedCount != 2 {
		t.Fatalf("result=%+v and error=%v, expected 2 evicted keys", result, err)
	}
}

func testFieldExpiries(t *testing.T, f importFixture) {
	const earlyMs, hashMs, lateMs = 4_000_000_000_000, 4_100_000_000_000, 4_200_000_000_000
	expireField := func(key, field string, timeMs int) []string {
		return []string{"hpexpireat", key, strconv.Itoa(timeMs), "fields", "1", field}
	}
	writes := [][]string{
		{"hset", "fields", "kept", "1", "early", "2"}, expireField("fields", "early", earlyMs),
		{"hset", "both", "kept", "1", "soon", "2", "late", "3"}, {"pexpireat", "both", strconv.Itoa(hashMs)}, expireField("both", "soon", earlyMs), expireField("both", "late", lateMs),
	}
	// The fields exceed what one request may have.
	for index := range 11_000 {
		writes = append(writes, []string{"hset", "{tag}:all", strconv.Itoa(index), ""}, expireField("{tag}:all", strconv.Itoa(index), earlyMs))
	}
	f.writeSource(t, writes...)
	f.destination.runCommand(t, "hset", "{tag}:all", "stale", "1")
	f.requireImport(t, 0, "Copied 3 keys.", f.sourceAddress)
	f.requireEqualReplies(t, []string{"hlen", "{tag}:all"}, []string{"hmget", "fields", "kept", "early"}, []string{"hmget", "both", "kept", "soon", "late"})
	if actual := f.destination.runCommand(t, "pexpiretime", "{tag}:all").Text; actual != strconv.Itoa(earlyMs) {
		t.Errorf("the fields of {tag}:all expire at %s, expected %d", actual, earlyMs)
	}
	store := f.dialGateway(t)
	for name, expectedMs := range map[string]int64{"fields/kept": 0, "fields/early": earlyMs, "both/kept": hashMs, "both/soon": earlyMs, "both/late": hashMs} {
		key, field, _ := strings.Cut(name, "/")
		get := &wire.Operation{Type: wire.OpGet, PartitionKey: []byte(key), SortKey: []byte(field)}
		result := store.Execute(newTestContext(t), &wire.Request{Operations: []*wire.Operation{get}}).ResultAt(0)
		if actualMs := int64(result.ExpiresAtMs); result.Code != wire.CodeOK || max(actualMs-expectedMs, expectedMs-actualMs) > 1000 {
			t.Errorf("%s has result=%v, expected expires_at_ms=%d", name, result, expectedMs)
		}
	}
}

func testHiddenRows(t *testing.T, f importFixture) {
	ctx, store := newTestContext(t), f.dialGateway(t)
	for _, sortKey := range []string{"", "hidden"} {
		_, err := store.Put(ctx, client.Key{Partition: "user", Sort: sortKey}, []byte("old"))
		requireNoError(t, err)
	}
	f.writeSource(t, []string{"set", "user", "new"})
	f.requireImport(t, 0, "Copied 1 keys.", f.sourceAddress)
	page, err := store.ScanPage(ctx, "user", client.ScanOptions{})
	if requireNoError(t, err); len(page.Items) != 1 {
		t.Fatalf("the partition has items=%+v, expected only the string", page.Items)
	}
}
