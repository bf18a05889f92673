package kv

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

func newListFixture(t reporter) *fixture {
	f := newFixture(t)
	_, err := f.commitCommand(&wire.Command{EntryVersion: wire.EntryVersion3, TimeMs: f.timeMs})
	requireNoError(t, err)
	return f
}

// pushElements appends the elements e0, e1 and so on to the list at key.
func (f *fixture) pushElements(key string, count int) {
	const elementsPerCommand = 10_000
	for start := 0; start < count; start += elementsPerCommand {
		command := []byte("rpush " + key)
		for index := start; index < min(start+elementsPerCommand, count); index++ {
			command = fmt.Appendf(command, " e%d", index)
		}
		requireCode(f.t, f.apply(newProgram(0, string(command)))[0], wire.CodeOK)
	}
}

func (f *fixture) requireKeysAfterReclaiming(expectedCount int) {
	f.t.Helper()
	f.deleteExpired()
	if count := f.countStoredKeys(); count != expectedCount {
		f.t.Fatalf("the store has %d keys, expected %d", count, expectedCount)
	}
}

func TestListExpiresAndShrinksThroughItsHeader(t *testing.T) {
	f := newListFixture(t)
	f.pushElements("k", 5000)
	lastVersion := f.shard.State().LastVersion
	requireReplies(t, f.apply(newProgram(0, "expire k 10", "persist k", "expire k 20", "ltrim k 1000 2999", "lindex k 0", "ttl k"))[0], ":1 :1 :1 +OK $5 e1000 :20")
	if writtenCount := f.shard.State().LastVersion - lastVersion; writtenCount != 4 {
		t.Errorf("four commands wrote %d rows, expected one each", writtenCount)
	}
	f.requireKeysAfterReclaiming(2001)
	f.advanceTime(20 * time.Second)
	// The push reuses a position whose row has been found dead.
	f.pushElements("other", 3)
	f.apply(newProgram(0, "pexpire other 1"))
	f.advanceTime(time.Second)
	step := f.findExpired()
	f.apply(newProgram(0, "rpush other new"))
	f.completeStep(step)
	requireReplies(t, f.read(newProgram(0, "lrange other 0 -1", "ttl other")), "*1 $3 new :-1")
	f.requireKeysAfterReclaiming(2)
}

func TestReplicasAgreeWhateverListRowsTheyReclaim(t *testing.T) {
	keeper, reclaimer, random := newListFixture(t), newListFixture(t), rand.New(rand.NewPCG(1, 0))
	templates := []string{
		"rpush KEY" + strings.Repeat(" STEP", 150), "lpush KEY" + strings.Repeat(" STEP", 100), "rpush KEY STEP", "ltrim KEY 70 -70", "lpop KEY 90",
		"expire KEY 3", "del KEY", "lrange KEY 0 -1", "linsert KEY after 7 STEP", "lset KEY -1 7", "lrem KEY -1 7", "set KEY v px 1500", "hset KEY f v",
	}
	for step := range 600 {
		key := []string{"k", "{t}a", "{t}b"}[random.IntN(3)]
		operation := newProgram(0, strings.NewReplacer("KEY", key, "STEP", fmt.Sprint(step)).Replace(templates[random.IntN(len(templates))]))
		if partitionKey := string(operation.PartitionKey); random.IntN(12) == 0 {
			operation = []*wire.Operation{newPut(partitionKey, "", "v"), newPut(partitionKey, "f", "v"), newOperation(wire.OpDeleteRange, partitionKey, "")}[random.IntN(3)]
		}
		keeper.timeMs += 500
		reclaimer.timeMs = keeper.timeMs
		if expected, actual := keeper.apply(operation)[0], reclaimer.apply(operation)[0]; !expected.EqualVT(actual) || strings.Contains(string(actual.Value), "damaged") {
			t.Fatalf("step=%d: result=%.200v, expected %.200v and no missing element", step, actual, expected)
		}
		reclaimer.deleteExpired()
		if step%100 == 50 {
			reclaimer = newEmptyFixture(t)
			requireNoError(t, reclaimer.installChunks(keeper.shard.State(), keeper.readChunks(2000)))
		}
		if keeper.computeChecksum() != reclaimer.computeChecksum() {
			t.Fatalf("the checksums differ after step=%d", step)
		}
	}
}

func TestOtherInterfacesCannotReachListRows(t *testing.T) {
	f := newListFixture(t)
	f.pushElements("k", 2)
	if items := f.read(newOperation(wire.OpScan, "k", "")).Detail.GetItems(); len(items) > 0 {
		t.Errorf("a scan returned items=%v, expected none", items)
	}
	f.apply(newOperation(wire.OpDeleteRange, "k", "\x80"), newPut("k", "field", "v"))
	requireReplies(t, f.read(newProgram(0, "type k", "lrange k 0 -1")), "+list *2 $2 e0 $2 e1")
	f.apply(newPut("k", "", "v"))
	requireReplies(t, f.apply(newProgram(0, "type k", "del k", "exists k"))[0], "+string :1 :0")
	requireCode(t, ValidateOperation(testNamespaceID|wire.ListNamespaceBit, newPut("k", "", "v")), wire.CodeInvalidArgument)
}

func TestPartitionDeleteRemovesLists(t *testing.T) {
	f := newListFixture(t)
	f.pushElements("kept", 2)
	for key, elementCount := range map[string]int{"k": 2, "{t}a": 2, "{t}b": 1000} {
		f.pushElements(key, elementCount)
		requireReplies(t, f.read(newProgram(0, "lindex "+key+" 0")), "$2 e0")
	}
	f.apply(newOperation(wire.OpDeleteRange, "k", ""), newOperation(wire.OpDeleteRange, "{t}", ""))
	requireReplies(t, f.read(newProgram(0, "exists k")), ":0")
	requireReplies(t, f.read(newProgram(0, "exists {t}a {t}b")), ":0")
	requireReplies(t, f.read(newProgram(0, "lrange kept 0 -1")), "*2 $2 e0 $2 e1")
	f.requireKeysAfterReclaiming(3)
}

func TestListCommandIsUnknownInEntryVersion1(t *testing.T) {
	requireCode(t, newFixture(t).apply(newProgram(0, "rpush k v"))[0], wire.CodeInvalidArgument)
}

func TestListCommandPastTheLimitChangesNothing(t *testing.T) {
	f := newListFixture(t)
	f.apply(slices.Repeat([]*wire.Operation{newProgram(0, "rpush k "+strings.Repeat("v", 3<<20))}, 3)...)
	for _, command := range []string{"lrange k 0 -1", "rpop k 3", "lrem k 0 x", "linsert k before x y"} {
		if reply := string(f.apply(newProgram(0, command))[0].Value); !strings.HasPrefix(reply, "-ERR the elements to read exceed") {
			t.Errorf("command=%q returned %.80q, expected the limit's error", command, reply)
		}
	}
	requireCode(t, f.apply(newProgram(wire.RedisTransaction, "lpop k", "lpop k", "lpop k"))[0], wire.CodeTooLarge)
	requireReplies(t, f.read(newProgram(0, "llen k")), ":3")
}

// countQueueSteps returns the keys that list commands pass after roundCount times 50,000 pushes and pops.
func countQueueSteps(t *testing.T, roundCount int) uint64 {
	f := newListFixture(t)
	f.apply(newProgram(0, "rpush q e49999"))
	for range roundCount {
		f.pushElements("q", 50_000)
		for range 10 {
			f.apply(newProgram(0, slices.Repeat([]string{"lpop q 50"}, 100)...))
		}
	}
	startCount := f.store.scanStepCount.Load()
	requireReplies(t, f.read(newProgram(0, "lrange q 0 -1")), "*1 $6 e49999")
	commands := slices.Repeat([]string{"rpop q", "llen q", "lpush q v", "del q", "rpush q v"}, 1000)
	requireCode(t, f.apply(newProgram(wire.RedisTransaction, commands...))[0], wire.CodeOK)
	if keys, rowCount := f.listKeys(10, nil); len(keys) != 1 || rowCount > 2*listingSegmentKeys {
		t.Errorf("a listing examined %d rows for keys=%v, expected at most %d for one key", rowCount, keys, 2*listingSegmentKeys)
	}
	return f.store.scanStepCount.Load() - startCount
}

func TestQueuePassesNoDeadRows(t *testing.T) {
	roundCount := 20
	if testing.Short() {
		roundCount = 1
	}
	if expected, actual := countQueueSteps(t, 0), countQueueSteps(t, roundCount); actual > expected {
		t.Errorf("the commands passed %d keys, expected at most the %d of a new queue", actual, expected)
	}
}
