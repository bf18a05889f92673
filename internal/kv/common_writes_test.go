package kv

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

const testDefaultTTLMs = 9000

func (f *fixture) applyWithDefaultTTL(operation *wire.Operation) *wire.Result {
	f.t.Helper()
	command := f.newCommand(operation)
	command.EntryVersion = wire.MaxEntryVersion
	command.Requests[0].DefaultTtlMs = testDefaultTTLMs
	results, err := f.commitCommand(command)
	requireNoError(f.t, err)
	return results[0][0]
}

func newAtomicBatch(partitionKey string, operations ...*wire.Operation) *wire.Operation {
	return withOptions(newOperation(wire.OpAtomicBatch, partitionKey, ""), &wire.OperationOptions{Operations: operations})
}

func TestCheckLeavesNoChangeInTheFeed(t *testing.T) {
	f := newFeedFixture(t)
	version := f.apply(newPut("group", "member", "1"))[0].Version
	positions := f.getChangePositions()
	check := withOptions(newOperation(wire.OpCheck, "", "member"), &wire.OperationOptions{IfVersion: version})
	requireCode(t, f.apply(withRequestID(newAtomicBatch("group", check), "only-check"))[0], wire.CodeOK)
	requireCode(t, f.apply(newAtomicBatch("group", check, newPut("", "message", "hi")))[0], wire.CodeOK)
	changes := f.readAllChanges(positions)
	if len(changes) != 1 || len(changes[0].Mutations) != 1 || string(changes[0].Mutations[0].SortKey) != "message" {
		t.Errorf("changes=%v, expected only the put", changes)
	}
}

func TestRequestIDCoversTheMinimumButNotTheDefaultTTL(t *testing.T) {
	f := newFeedFixture(t)
	newIncrement := func(minimum *int64) *wire.Operation {
		return withRequestID(withOptions(newOperation(wire.OpIncrement, "p", "n"), &wire.OperationOptions{Delta: 5, Minimum: minimum}), "id")
	}
	first := f.apply(newIncrement(new(int64(0))))[0]
	if retried := f.applyWithDefaultTTL(newIncrement(new(int64(0)))); first.Code != wire.CodeOK || !retried.EqualVT(first) {
		t.Errorf("the retry has result=%v, expected %v", retried, first)
	}
	for _, other := range []*int64{nil, new(int64(1))} {
		requireCode(t, f.apply(newIncrement(other))[0], wire.CodeRequestIDConflict)
	}
}

func TestCommonWritesNeedEntryVersion5(t *testing.T) {
	check := withOptions(newOperation(wire.OpCheck, "", "k"), &wire.OperationOptions{IfAbsent: true})
	bounded := withOptions(newOperation(wire.OpIncrement, "", "k"), &wire.OperationOptions{Minimum: new(int64(0))})
	for _, operation := range []*wire.Operation{newAtomicBatch("p", check), newAtomicBatch("p", bounded), bounded} {
		if version := GetRequiredEntryVersion(operation); version != wire.EntryVersion5 {
			t.Errorf("operation=%v requires entry_version=%d, expected 5", operation, version)
		}
	}
	command := &wire.Command{EntryVersion: wire.EntryVersion4, Requests: []*wire.Request{{DefaultTtlMs: 1}}}
	if err := command.CheckDecodable(); err == nil {
		t.Error("a command of entry version 4 with a default TTL is decodable")
	}
}

func TestDefaultTTLOfRedisKeys(t *testing.T) {
	for _, test := range []struct {
		// existing runs without a default TTL.
		existing, commands string
		flags              wire.RedisFlags
		replies            string
		expectedTTLMs      int
	}{
		{"", "set k v;pttl k", 0, "+OK :9000", 9000},
		{"", "set k v px 50000", 0, "+OK", 50000},
		{"set k v px 50", "set k w", 0, "+OK", 9000},
		{"set k v px 50", "set k w keepttl", 0, "+OK", 50},
		{"set k 1 px 50", "incr k", 0, ":2", 50},
		{"set k 1", "incr k", 0, ":2", 9000},
		{"set k v px 50", "persist k", 0, ":1", 9000},
		{"hset k f v;pexpire k 50", "persist k", 0, ":1", 9000},
		{"", "append k a;append k b;get k", 0, ":1 :2 $2 ab", 9000},
		{"", "hset k a 1;hset k b 2;hlen k", 0, ":1 :1 :2", 9000},
		{"hset k a 1", "hset k a 2", 0, ":0", 9000},
		{"hset k a 1", "hset k b 2", 0, ":1", -1},
		{"hset k a 1;pexpire k 50", "hset k b 2", 0, ":1", 50},
		{"", "rpush k a b;lrange k 0 0", 0, ":2 *1 $1 a", 9000},
		{"rpush k a;pexpire k 50", "rpush k b", 0, ":2", 50},
		{"set k v", "setnx k w;get k", 0, ":0 $1 v", -1},
		{"", "incr k;pexpire k 50 nx", wire.RedisTransaction, "*2 :1 :1", 50},
		{"", "incr k;pttl k", wire.RedisTransaction, "*2 :1 :-1", 9000},
		{"", "hset k a 1;del k", wire.RedisTransaction, "*2 :1 :1", -2},
		{"", "hset k a 1;pttl k", wire.RedisConditional, "*2 :1 :-1", 9000},
	} {
		for _, key := range []string{"k", "{tag}k"} {
			t.Run(fmt.Sprint(key, " ", test.existing, " then ", test.commands), func(t *testing.T) {
				build := func(flags wire.RedisFlags, commands string) *wire.Operation {
					return newProgram(flags, strings.Split(strings.ReplaceAll(commands+" ", " k ", " "+key+" "), ";")...)
				}
				f := newFeedFixture(t)
				if test.existing != "" {
					f.apply(build(0, strings.ReplaceAll(test.existing, ";", " ;")))
				}
				write := build(test.flags&wire.RedisTransaction, strings.ReplaceAll(test.commands, ";", " ;"))
				if test.flags == wire.RedisConditional {
					commit := &rediscmd.Commit{Commands: write.Value[wire.RedisProgramHeaderBytes:], Flags: allWriteFlags}
					write = newCommitProgram(string(write.PartitionKey), commit)
				}
				requireReplies(t, f.applyWithDefaultTTL(write), test.replies)
				requireReplies(t, f.read(build(0, "pttl k")), fmt.Sprint(":", test.expectedTTLMs))
				if f.timeMs += 50000; test.expectedTTLMs != -1 {
					requireReplies(t, f.apply(build(0, "exists k"))[0], ":0")
				}
			})
		}
	}
}

func TestDefaultTTLChangesOnlyTheFieldsThatARedisCommandWrites(t *testing.T) {
	for _, field := range []string{"0-first", "z-last"} {
		f := newFeedFixture(t)
		expectedTTLs := map[string]uint64{"permanent": 0, "short": 60, "long": 1 << 40}
		for sortKey, ttlMs := range expectedTTLs {
			f.apply(withOptions(newPut("user", sortKey, "v"), &wire.OperationOptions{TtlMs: ttlMs}))
		}
		requireReplies(t, f.applyWithDefaultTTL(newProgram(0, "hset user "+field+" v")), ":1")
		expectedTTLs[field] = testDefaultTTLMs
		for sortKey, ttlMs := range expectedTTLs {
			if row := f.read(newOperation(wire.OpGet, "user", sortKey)); row.Code != wire.CodeOK || max(row.ExpiresAtMs, f.timeMs)-f.timeMs != ttlMs {
				t.Errorf("after HSET of field=%s, sort_key=%s has result=%v, expected ttl_ms=%d", field, sortKey, row, ttlMs)
			}
		}
	}
}

func TestDefaultTTLDoesNotLowerTheLimitOfATransaction(t *testing.T) {
	f, value := newFeedFixture(t), strings.Repeat("v", 3<<20)
	transaction := newProgram(wire.RedisTransaction, "mset {t}a "+value+" {t}b "+value+" {t}c "+value)
	requireReplies(t, f.applyWithDefaultTTL(transaction), "*1 +OK")
	requireReplies(t, f.read(newProgram(0, "pttl {t}a", "pttl {t}c")), ":9000 :9000")
}
