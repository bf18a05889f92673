package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

func encodeElementRead(name string, index uint64) []byte {
	return encodeCommands([]string{name, string(binary.BigEndian.AppendUint64(nil, 1<<63+index))})
}

func TestDeadElementIsAbsentBeforeItIsReclaimed(t *testing.T) {
	f := newVersionedFixture(t, wire.EntryVersion4)
	f.pushElements("k", 200)
	f.apply(newProgram(0, "ltrim k 0 0"))
	for _, name := range []string{"kvgate.element", "kvgate.header"} {
		for index, expected := range map[uint64]wire.Code{0: wire.CodeConditionFailed, 100: wire.CodeOK} {
			isAbsent := rediscmd.Condition{Command: encodeElementRead(name, index), Reply: []byte("$0\r\n\r\n")}
			requireCode(t, f.apply(newCommitProgram("k", &rediscmd.Commit{Conditions: []rediscmd.Condition{isAbsent}, Flags: allWriteFlags}))[0], expected)
		}
	}
}

func TestConditionsPastLimitAreConflictWithoutRecord(t *testing.T) {
	f := newLargeRowFixture(t, wire.EntryVersion4)
	commit := &rediscmd.Commit{Commands: encodeCommands([]string{"del", "list"}), Flags: allWriteFlags}
	for range 3 {
		commit.Conditions = append(commit.Conditions, rediscmd.Condition{Command: encodeElementRead("kvgate.element", 0)})
	}
	requireCode(t, f.apply(withRequestID(newCommitProgram("list", commit), "id"))[0], wire.CodeConditionFailed)
	commit.Conditions = nil
	requireReplies(t, f.apply(withRequestID(newCommitProgram("list", commit), "id"))[0], "*1 :1")
}

func TestConditionalProgramThatCreatesAndDeletesKeyEndsWatch(t *testing.T) {
	for _, commands := range []string{"set k 1;del k", "hset k f 1;hdel k f", "rpush k e;lpop k"} {
		for entryVersion, expectedCount := range map[uint32]int{wire.EntryVersion3: 1, wire.EntryVersion4: 0} {
			f := newVersionedFixture(t, entryVersion)
			f.apply(newRawProgram("k", wire.RedisWrites, encodeCommands([]string{rediscmd.WatchCommand, "k"})))
			body := newProgram(0, strings.Split(commands, ";")...).Value[wire.RedisProgramHeaderBytes:]
			requireCode(t, f.apply(newCommitProgram("k", &rediscmd.Commit{Commands: body, Flags: allWriteFlags}))[0], wire.CodeOK)
			if count := len(f.shard.State().Watches); count != expectedCount {
				t.Errorf("commands=%q, entry_version=%d: watch_count=%d, expected %d", commands, entryVersion, count, expectedCount)
			}
		}
	}
}

func TestTransactionIsTheSameRequestWithAndWithoutWatch(t *testing.T) {
	newForms := func(command string) [2]*wire.Operation {
		plain := withRequestID(newProgram(wire.RedisTransaction, command), "id")
		body := plain.Value[wire.RedisProgramHeaderBytes:]
		return [2]*wire.Operation{plain, withRequestID(newCommitProgram("k", &rediscmd.Commit{
			RequestDigest: rediscmd.ComputeRequestDigest(true, body), Commands: body, Flags: wire.RedisFlags(plain.Value[1]),
			Conditions: []rediscmd.Condition{{Command: encodeCommands([]string{"exists", "k"}), Reply: []byte(":0\r\n")}},
		}), "id")}
	}
	for first := range 2 {
		f, forms := newVersionedFixture(t, wire.EntryVersion4), newForms("decrby k 5")
		requireReplies(t, f.apply(forms[first])[0], "*1 :-5")
		requireReplies(t, f.apply(forms[1-first])[0], "*1 :-5")
		requireCode(t, f.apply(newForms("decrby k 6")[1-first])[0], wire.CodeRequestIDConflict)
	}
}

// The leader of a release with only entry version 1 proposes whatever a later gateway sends, and knows none of these.
func TestLaterWritesKeepTheirMeaningInEntryVersion1(t *testing.T) {
	f := newFixture(t)
	setTTL := &wire.Operation{Type: wire.OpSetTTL, Options: &wire.OperationOptions{TtlMs: 1000}}
	atomicBatch := withOptions(newOperation(wire.OpAtomicBatch, "p", ""), &wire.OperationOptions{Operations: []*wire.Operation{{Type: wire.OpPut}, setTTL}})
	requireCode(t, f.apply(atomicBatch)[0], wire.CodeInvalidArgument)

	for _, ttlMs := range []uint64{1000, 0} {
		increment := withOptions(newOperation(wire.OpIncrement, "p", "count"), &wire.OperationOptions{Delta: 1, InitialTtlMs: ttlMs})
		requireCode(t, f.apply(withRequestID(increment, "increment"))[0], wire.CodeOK)
	}
	if result := f.read(newOperation(wire.OpGet, "p", "count")); result.ExpiresAtMs != 0 || string(result.Value) != "1" {
		t.Errorf("result=%v, expected one increment and no expiry", result)
	}

	for timeMs, expected := range []wire.Code{wire.CodeInvalidArgument, wire.CodeRequestIDConflict} {
		requireCode(t, f.apply(withRequestID(newCommitProgram("p", &rediscmd.Commit{TimeMs: uint64(timeMs), Flags: allWriteFlags}), "commit"))[0], expected)
	}
	requireReplies(t, f.apply(newProgram(wire.RedisConditional, "incr k"))[0], ":1")
}

func TestClockOfRedisReadIsStartOfTTL(t *testing.T) {
	f := newVersionedFixture(t, wire.EntryVersion4)
	readTime := newRawProgram("k", 0, encodeCommands([]string{"kvgate.time"}))
	calls, command := f.newCalls(readTime), f.newCommand(readTime)
	calls[0].TTLStartMs, command.TtlStartMs = f.timeMs+80, f.timeMs+80
	requireNoError(t, f.store.Read(nil, testNamespaceID, calls, wire.MaxResponseBytes))
	results, err := f.commitCommand(command)
	requireNoError(t, err)
	for _, result := range []*wire.Result{calls[0].Result, results[0][0]} {
		if expected := rediscmd.AppendBulk(nil, append(binary.AppendUvarint(nil, f.timeMs+80), 80)); !bytes.Equal(result.Value, expected) {
			t.Errorf("reply=%q, expected %q", result.Value, expected)
		}
	}
}

func TestSlowDraftCommits(t *testing.T) {
	for command, expectedAttemptCount := range map[string]int{"set {t}sum 1": 1, "set {t}sum 1 ex 100": 2} {
		f := newVersionedFixture(t, wire.EntryVersion4)
		f.apply(newProgram(0, "set {t}large "+strings.Repeat("x", 100_000)))
		reads := rediscmd.NewReadSet([]byte("{t}"), func(operation *wire.Operation) *wire.Result {
			_, replies, _ := bytes.Cut(f.read(operation).Value, []byte("\r\n"))
			f.timeMs += 3000
			return &wire.Result{Value: replies}
		})
		for attemptCount := 1; ; attemptCount++ {
			draft := reads.StartDraft()
			for _, text := range []string{"get {t}large", command} {
				arguments := bytes.Fields([]byte(text))
				if _, failure := draft.RunCommand(rediscmd.FindCommand(arguments[0]), arguments); failure != nil {
					t.Fatalf("command=%q failed: %v", text, failure)
				}
			}
			commit := draft.BuildCommit()
			result := f.apply(newCommitProgram("{t}", commit))[0]
			if attemptCount == expectedAttemptCount {
				requireCode(t, result, wire.CodeOK)
				break
			}
			requireCode(t, result, wire.CodeConditionFailed)
			reads.Refresh(commit, result)
		}
	}
}

func TestAbsoluteExpiryIsComparedWithReplicatedTime(t *testing.T) {
	for _, format := range []string{"set k v pxat %d", "set k v;pexpireat k %d", "set k v;getex k pxat %d", "kvgate.lrestore k 0 v %d"} {
		for offsetMs, expected := range map[uint64]string{0: ":0", 400: ":1"} {
			f := newVersionedFixture(t, wire.EntryVersion4)
			command := f.newCommand(newProgram(0, strings.Split(fmt.Sprintf(format, f.timeMs+offsetMs), ";")...), newProgram(0, "set other v", "pexpire other 0"))
			command.TtlStartMs = f.timeMs + 450
			_, err := f.commitCommand(command)
			requireNoError(t, err)
			requireReplies(t, f.read(newProgram(0, "exists k")), expected)
			requireReplies(t, f.read(newProgram(0, "exists other")), ":0")
		}
	}
}

func TestSetRemovesRowsThatItsStringHid(t *testing.T) {
	for _, hidden := range []string{"hset k f v", "rpush k e"} {
		for _, command := range []string{"set k v", "setex k 10 v", "getset k v", "mset k v"} {
			f := newVersionedFixture(t, wire.EntryVersion4)
			f.apply(newProgram(0, hidden), newPut("k", "", "old"), newProgram(0, command), newOperation(wire.OpDelete, "k", ""))
			requireReplies(t, f.read(newProgram(0, "type k")), "+none")
		}
	}
}

func TestRedisWriteThatDidNothingKeepsItsOutcome(t *testing.T) {
	const suffix = " the command failed, and its message is no longer kept"
	replies := map[string]string{"rpush text x": "-WRONGTYPE" + suffix, "incr text": "-ERR" + suffix, "set text x nx": "_", "setnx text x": ":0", "rpop absent 2": "*-1"}
	f := newVersionedFixture(t, wire.EntryVersion4)
	applyOnce := func(command string) *wire.Result { return f.apply(withRequestID(newProgram(0, command), command))[0] }
	f.apply(newProgram(0, "set text abc"), withRequestID(newProgram(0, "incr count"), "incr count"))
	for command := range replies {
		applyOnce(command)
	}
	requireReplies(t, applyOnce("incr text"), "-"+rediscmd.MessageNotInteger)
	f.advanceTime(26 * time.Hour)
	for command, expected := range replies {
		requireReplies(t, applyOnce(command), expected)
	}
	requireCode(t, applyOnce("incr count"), wire.CodeResultExpired)
}

func TestLowestCountAndRankAreOutOfRange(t *testing.T) {
	f := newVersionedFixture(t, wire.EntryVersion4)
	const message = "-ERR value is out of range, value must between -9223372036854775807 and 9223372036854775807"
	requireReplies(t, f.apply(newProgram(0, "rpush k a", "lrem k -9223372036854775808 a", "lpos k a rank -9223372036854775808", "llen k"))[0], ":1 "+message+" "+message+" :1")
}

func TestDraftComparesAbsoluteExpiryWithReplicatedTime(t *testing.T) {
	const lagMs = 450
	for readsTime, expected := range map[bool]string{false: ":1", true: ":0"} {
		f := newVersionedFixture(t, wire.EntryVersion4)
		draft := rediscmd.NewReadSet([]byte("k"), func(operation *wire.Operation) *wire.Result {
			calls := f.newCalls(operation)
			calls[0].TTLStartMs = f.timeMs + lagMs
			requireNoError(t, f.store.Read(nil, testNamespaceID, calls, wire.MaxResponseBytes))
			_, replies, _ := bytes.Cut(calls[0].Result.Value, []byte("\r\n"))
			return &wire.Result{Value: replies}
		}).StartDraft()
		if readsTime {
			if timeMs, _ := draft.GetTimeMs(); timeMs != f.timeMs+lagMs {
				t.Fatalf("time_ms=%d, expected %d", timeMs, f.timeMs+lagMs)
			}
		}
		var reply []byte
		for _, text := range []string{fmt.Sprint("set k v pxat ", f.timeMs+400), "exists k"} {
			arguments := bytes.Fields([]byte(text))
			reply, _ = draft.RunCommand(rediscmd.FindCommand(arguments[0]), arguments)
		}
		requireReplies(t, &wire.Result{Value: reply}, expected)
		requireCode(t, f.apply(newCommitProgram("k", draft.BuildCommit()))[0], wire.CodeOK)
		requireReplies(t, f.read(newProgram(0, "exists k")), expected)
	}
}

func TestLeavingEntryVersion3SkipsVersions(t *testing.T) {
	f := newVersionedFixture(t, wire.EntryVersion3)
	f.apply(newPut("p", "k", ""))
	command := f.newCommand(newPut("p", "k", ""))
	command.EntryVersion = wire.EntryVersion4
	for _, expected := range []uint64{version4SkippedVersions + 2, version4SkippedVersions + 3} {
		if results, err := f.commitCommand(command); err != nil || results[0][0].Version != expected {
			t.Fatalf("results=%v, error=%v, expected version=%d", results, err, expected)
		}
	}
}
