package kv

import (
	"fmt"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

func newWatchFixture(t reporter) *fixture {
	return newVersionedFixture(t, wire.RuleWatchRows.GetEntryVersion())
}

func newWatch(key string) *wire.Operation {
	partitionKey := string(rediscmd.GetPartitionKey([]byte(key)))
	return newRawProgram(partitionKey, wire.RedisWrites, encodeCommands([]string{rediscmd.WatchCommand, key}))
}

func (f *fixture) watchKey(key string) rediscmd.Condition {
	return rediscmd.Condition{Command: encodeCommands([]string{rediscmd.StampCommand, key}), Reply: f.apply(newWatch(key))[0].Value}
}

// isUnchanged reports whether an empty transaction commits after watch.
func (f *fixture) isUnchanged(key string, watch rediscmd.Condition) bool {
	f.t.Helper()
	commit := &rediscmd.Commit{Conditions: []rediscmd.Condition{watch}, Flags: wire.RedisWrites}
	result := f.apply(newCommitProgram(string(rediscmd.GetPartitionKey([]byte(key))), commit))[0]
	if result.Code != wire.CodeOK {
		requireCode(f.t, result, wire.CodeConditionFailed)
	}
	return result.Code == wire.CodeOK
}

func TestOnlyAWriteOrAnExpiryEndsAWatch(t *testing.T) {
	const key, field = "{t}k", "\x04{t}kf"
	shortTTL := &wire.OperationOptions{TtlMs: 1000}
	newCommit := func(commands ...string) *wire.Operation {
		body := newProgram(0, commands...).Value[wire.RedisProgramHeaderBytes:]
		return newCommitProgram("{t}", &rediscmd.Commit{Commands: body, Flags: allWriteFlags})
	}
	for name, test := range map[string]struct {
		before      string
		between     *wire.Operation
		isUnchanged bool
	}{
		"another key":           {"del {t}k", newProgram(0, "set {t}l 1", "rpush {t}kk 1", "del {t}l {t}kk"), true},
		"another watch":         {"set {t}k 1", newWatch(key), true},
		"deletion of nothing":   {"hset {t}k f 1", newProgram(0, "hdel {t}k g", "persist {t}k"), true},
		"undone write":          {"rpush {t}k 1", newProgram(wire.RedisTransaction, "del {t}k", "setrange {t}l 4194304 x"), true},
		"string put and delete": {"del {t}k", newProgram(0, "set {t}k 1", "del {t}k"), false},
		"list push and pop":     {"del {t}k", newProgram(0, "rpush {t}k 1", "lpop {t}k"), false},
		"the same in a commit":  {"del {t}k", newCommit("hset {t}k f 1", "hdel {t}k f"), false},
		"field put and delete":  {"hset {t}k f 1", newProgram(0, "hset {t}k g 1", "hdel {t}k g"), false},
		"put that expires":      {"del {t}k", withOptions(newPut("{t}", field, "1"), shortTTL), false},
		"change of expiry":      {"hset {t}k f 1", newProgram(0, "expire {t}k 999999"), false},
		"expiry":                {"set {t}k 1 ex 10", newProgram(0, "set {t}l 1"), false},
		"range delete":          {"hset {t}k f 1", newOperation(wire.OpDeleteRange, "{t}", "\x04"), false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newWatchFixture(t)
			f.apply(newProgram(0, test.before))
			watch := f.watchKey(key)
			f.apply(test.between)
			f.apply(generateOperations(4*maxListedWatchCount, func(index int) *wire.Operation { return newWatch(fmt.Sprint(index)) })...)
			f.advanceTime(rediscmd.WatchLifetime - time.Second)
			f.deleteExpired()
			requireNoError(t, f.installChunks(f.shard.State(), f.readChunks(1<<20)))
			if actual := f.isUnchanged(key, watch); actual != test.isUnchanged {
				t.Fatalf("is_unchanged=%t, expected %t", actual, test.isUnchanged)
			}
		})
	}
}

func TestWatchOfLargeHashNoticesDeletionOfLastField(t *testing.T) {
	const fieldCount = 140_000
	f := newWatchFixture(t)
	f.putFields(fieldCount, "", nil)
	for _, deletion := range []*wire.Operation{
		newProgram(0, "hdel k "+formatSortKey(fieldCount-1)),
		newOperation(wire.OpDelete, "k", formatSortKey(fieldCount-2)),
		newOperation(wire.OpDeleteRange, "k", formatSortKey(fieldCount-3)),
	} {
		watch := f.watchKey("k")
		wasUnchanged := f.isUnchanged("k", watch)
		if f.apply(deletion); !wasUnchanged || f.isUnchanged("k", watch) {
			t.Fatalf("was_unchanged=%t before deletion=%v, expected a conflict only after it", wasUnchanged, deletion)
		}
	}
}

func TestWatchOutlastsUpgradeAndLeavesNothing(t *testing.T) {
	f := newVersionedFixture(t, wire.EntryVersion4)
	kept, written := f.watchKey("kept"), f.watchKey("written")
	_, err := f.commitCommand(&wire.Command{EntryVersion: wire.RuleWatchRows.GetEntryVersion(), TimeMs: f.timeMs})
	requireNoError(t, err)
	f.apply(newWatch("kept"), newProgram(0, "set written 1", "del written"), newWatch("written"))
	if f.advanceTime(time.Hour); !f.isUnchanged("kept", kept) || f.isUnchanged("written", written) {
		t.Fatal("expected a conflict only for the key that was written")
	}
	f.advanceTime(rediscmd.WatchLifetime)
	f.deleteExpired()
	if count, namespaces := f.countStoredKeys(), f.shard.State().WatchNamespaces; count != 0 || namespaces != 0 {
		t.Fatalf("stored_key_count=%d and watch_namespaces=%#x, expected 0", count, namespaces)
	}
}

func BenchmarkPutNextToWatch(b *testing.B) {
	for _, watchCount := range []int{0, 256} {
		b.Run(fmt.Sprint("watches=", watchCount), func(b *testing.B) {
			f := newBenchmarkFixture(b, 256<<20)
			command := f.newCommand(generateOperations(watchCount, func(index int) *wire.Operation { return newWatch(fmt.Sprint(index)) })...)
			command.EntryVersion = wire.RuleWatchRows.GetEntryVersion()
			_, err := f.commitCommand(command)
			requireNoError(b, err)
			for index := 0; b.Loop(); index++ {
				f.apply(newPut(formatSortKey(index), "", "value"))
			}
		})
	}
}
