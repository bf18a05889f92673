package upgrade

import (
	"bytes"
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/backup/objectstore"
	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// Both partitions got the same writes. Those of "logged" are only in the Raft logs.
var partitionKeys = []string{"flushed", "logged"}

func TestStoreHasOnlyTheFlushedPartition(t *testing.T) {
	for archiveName := range entryVersionsByArchive {
		t.Run(archiveName, func(t *testing.T) { checkStore(t, archiveName) })
	}
}

func checkStore(t *testing.T, archiveName string) {
	synctest.Test(t, func(t *testing.T) {
		fixture := extractArchive(t, archiveName)
		store, err := kv.Open("data/node/state", kv.Options{FS: fixture.loadDisk(t, 0), CacheBytes: 8 << 20})
		requireNoError(t, err)
		defer store.Close()
		for partitionKey, expectedCode := range map[string]wire.Code{"flushed": wire.CodeOK, "logged": wire.CodeNotFound} {
			get := &wire.Operation{Type: wire.OpGet, PartitionKey: []byte(partitionKey), SortKey: []byte("plain")}
			calls := []kv.ReadCall{{Hash: get.RoutingHash(nil), Operation: get, Result: &wire.Result{}}}
			for _, shard := range store.Shards() {
				if shard.State().Shard.HashRange.Contains(get.RoutingHash(nil)) {
					calls[0].Shard = shard
				}
			}
			if err := store.Read(nil, 1, calls, wire.MaxResponseBytes); err != nil || calls[0].Result.Code != expectedCode {
				t.Errorf("partition_key=%s: result=%v, error=%v, expected code=%s", partitionKey, calls[0].Result, err, expectedCode)
			}
		}
		watchCount := 0
		for _, shard := range store.Shards() {
			watchCount += len(shard.State().Watches)
		}
		if fixture.entryVersion >= wire.EntryVersion4 && watchCount != 1 {
			t.Errorf("watch_count=%d, expected the watch of {flushed}open-watch", watchCount)
		}
	})
}

func TestFormat1DataDirectoriesOpenWhole(t *testing.T) {
	checkDataDirectories(t, "format1.tar.gz")
}

func TestFormat2DataDirectoriesOpenWhole(t *testing.T) {
	checkDataDirectories(t, "format2.tar.gz")
}

func TestFormat3DataDirectoriesOpenWhole(t *testing.T) {
	checkDataDirectories(t, "format3.tar.gz")
}

func checkDataDirectories(t *testing.T, archiveName string) {
	synctest.Test(t, func(t *testing.T) {
		fixture := extractArchive(t, archiveName)
		nodes := newCluster(t, fixture.loadDisk)
		nodes.start(t, 0)
		fixture.checkContent(t, nodes.dialClient(t))
		nodes.stop()
		nodes.start(t, 26*time.Hour)
		fixture.checkExpiredContent(t, nodes.dialClient(t))
	})
}

func TestFormat1BackupRestoresWhole(t *testing.T) {
	checkBackup(t, "format1.tar.gz")
}

func TestFormat2BackupRestoresWhole(t *testing.T) {
	checkBackup(t, "format2.tar.gz")
}

func TestFormat3BackupRestoresWhole(t *testing.T) {
	checkBackup(t, "format3.tar.gz")
}

func checkBackup(t *testing.T, archiveName string) {
	for age, check := range map[time.Duration]func(archive, *testing.T, *client.Client){0: archive.checkContent, 26 * time.Hour: archive.checkExpiredContent} {
		synctest.Test(t, func(t *testing.T) {
			fixture := extractArchive(t, archiveName)
			time.Sleep(age)
			nodes := newCluster(t, newEmptyDisk)
			nodes.start(t, 0)
			operator := nodes.network.Host("operator")
			requireNoError(t, adminclient.Bootstrap(t.Context(), operator, storageAddresses, 3))
			store := nodes.dialClient(t)

			location, err := objectstore.Open(filepath.Join(fixture.directory, "backup"), "")
			requireNoError(t, err)
			source, err := backup.Open(t.Context(), location)
			requireNoError(t, err)
			pool := transport.NewPool(transport.ChannelOptions{Network: operator})
			defer pool.Close()
			target, err := backup.Connect(t.Context(), pool, storageAddresses, backup.Options{})
			requireNoError(t, err)
			_, err = backup.Restore(t.Context(), target, source, backup.RestoreOptions{}, &backup.Progress{})
			requireNoError(t, err)
			check(fixture, t, store)
		})
	}
}

func runRedisCommand(t *testing.T, store *client.Client, requestID, command string) *wire.Result {
	arguments := bytes.Fields([]byte(command))
	flags := rediscmd.FindCommand(arguments[0]).GetFlags(arguments)
	operation := &wire.Operation{
		Type: wire.OpRedisRead, PartitionKey: rediscmd.GetPartitionKey(arguments[1]), RequestId: []byte(requestID),
		Value: rediscmd.AppendCommand(rediscmd.AppendProgramHeader(nil, flags), arguments),
	}
	if flags&wire.RedisWrites != 0 {
		operation.Type = wire.OpRedisWrite
	}
	return store.Execute(t.Context(), &wire.Request{Operations: []*wire.Operation{operation}}).ResultAt(0)
}

// checkRows expects an absent key for an empty value.
func (a archive) checkRows(t *testing.T, store *client.Client, partitionKey, expiringValue string) {
	t.Helper()
	expectedValues := map[string]string{"plain": "value", "expiring": expiringValue, "large": string(make([]byte, 1_500_000)), "deleted": "", "counter": "7"}
	if a.entryVersion >= wire.EntryVersion3 {
		expectedValues["counter"], expectedValues["renewed"] = "6", "value"
		checkVersion3Keys(t, store, partitionKey, expiringValue != "")
	}
	for sortKey, expected := range expectedValues {
		item, err := store.Get(t.Context(), client.Key{Partition: partitionKey, Sort: sortKey})
		if string(item.Value) != expected || err != nil && (expected != "" || !errors.Is(err, client.ErrNotFound)) {
			t.Errorf("key=%s/%s has value=%.20q, error=%v, expected %.20q", partitionKey, sortKey, item.Value, err, expected)
		}
	}
	if result := runRedisCommand(t, store, "", "hget {"+partitionKey+"}hash field"); string(result.Value) != "$5\r\nvalue\r\n" {
		t.Errorf("the hash of %s has result=%v, expected its field", partitionKey, result)
	}
}

func checkVersion3Keys(t *testing.T, store *client.Client, partitionKey string, isBeforeExpiry bool) {
	t.Helper()
	expectedReplies := map[string]string{
		"lrange {P}list 0 -1": "*2\r\n$1\r\nc\r\n$1\r\nd\r\n", "llen {P}expiring-list": ":0\r\n",
		"strlen {P}shared": ":2000\r\n", "get {P}scripted": "$1\r\n5\r\n", "get {P}watched": "$5\r\nvalue\r\n",
	}
	if isBeforeExpiry {
		expectedReplies["llen {P}expiring-list"] = ":1\r\n"
	}
	for command, expected := range expectedReplies {
		checkReply(t, store, partitionKey, "", command, expected)
	}
}

// checkReply replaces the hash tag {P} of command with that of partitionKey.
func checkReply(t *testing.T, store *client.Client, partitionKey, requestID, command, expected string) {
	t.Helper()
	command = strings.ReplaceAll(command, "{P}", "{"+partitionKey+"}")
	if result := runRedisCommand(t, store, requestID, command); string(result.Value) != expected {
		t.Errorf("command=%q with request_id=%q has result=%.200v, expected %.40q", command, requestID, result, expected)
	}
}

var opaqueIDs = []string{"order-7", "fedcba9876543210fedcba9876", "0123456789abcdef0123456789abcdef"}

func (a archive) checkContent(t *testing.T, store *client.Client) {
	t.Helper()
	expectedValues := map[string]int64{
		opaqueIDs[0]: 1, opaqueIDs[1]: 2, opaqueIDs[2]: 3,
		a.formatUUID("a"): 4, strings.ToUpper(a.formatUUID("a")): 4,
		a.formatUUID("b"): 5, strings.ToUpper(a.formatUUID("b")): 5,
		a.formatUUID("c"): 6, strings.ToUpper(a.formatUUID("c")): 7,
	}
	if a.entryVersion >= wire.EntryVersion2 {
		expectedValues[strings.ToUpper(a.formatUUID("c"))] = 6
	}
	for _, partitionKey := range partitionKeys {
		if a.entryVersion >= wire.EntryVersion3 {
			checkReply(t, store, partitionKey, "order-9", "lpop {P}list", "$1\r\nb\r\n")
			checkReply(t, store, partitionKey, a.formatUUID("e"), "getex {P}shared EX 172800", "$2000\r\n"+strings.Repeat("0", 2000)+"\r\n")
		}
		counter := client.Key{Partition: partitionKey, Sort: "counter"}
		for requestID, expected := range expectedValues {
			if value, _, err := store.Increment(t.Context(), counter, 1, client.WithRequestID(requestID)); err != nil || value != expected {
				t.Errorf("retry of request_id=%s in %s: value=%d, error=%v, expected %d", requestID, partitionKey, value, err, expected)
			}
		}
		if _, _, err := store.Increment(t.Context(), counter, 1, client.WithRequestID(strings.ToUpper(a.formatUUID("d")))); !errors.Is(err, client.ErrRequestFenced) {
			t.Errorf("write with a resolved ID in %s: error=%v, expected ErrRequestFenced", partitionKey, err)
		}
		if result := runRedisCommand(t, store, "order-8", "getdel {"+partitionKey+"}draft"); string(result.Value) != "$6\r\nsecret\r\n" {
			t.Errorf("retry of GETDEL in %s: result=%v, expected the deleted value", partitionKey, result)
		}
		a.checkRows(t, store, partitionKey, "value")
		if a.entryVersion >= wire.EntryVersion4 {
			a.checkVersion4Content(t, store, partitionKey)
		}
	}
}

func (a archive) checkExpiredContent(t *testing.T, store *client.Client) {
	t.Helper()
	expectedErrors := map[string]error{a.formatUUID("a"): client.ErrRequestIDExpired}
	for _, requestID := range opaqueIDs {
		expectedErrors[requestID] = client.ErrResultExpired
	}
	for _, partitionKey := range partitionKeys {
		for requestID, expected := range expectedErrors {
			if _, _, err := store.Increment(t.Context(), client.Key{Partition: partitionKey, Sort: "counter"}, 1, client.WithRequestID(requestID)); !errors.Is(err, expected) {
				t.Errorf("retry of request_id=%s in %s: error=%v, expected %v", requestID, partitionKey, err, expected)
			}
		}
		outcome, err := store.Lookup(t.Context(), "order-8", "{"+partitionKey+"}")
		if err != nil || !outcome.Applied || !errors.Is(outcome.Result.Err, client.ErrResultExpired) || outcome.Result.Value != nil {
			t.Errorf("lookup of GETDEL in %s: outcome=%+v, error=%v, expected it to be applied without a result", partitionKey, outcome, err)
		}
		a.checkRows(t, store, partitionKey, "")
		if a.entryVersion >= wire.EntryVersion4 {
			a.checkExpiredVersion4Content(t, store, partitionKey)
		}
	}
}
