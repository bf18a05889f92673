package kv

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// newProgram encodes commands, whose arguments are separated by spaces, for the partition of the first key.
func newProgram(flags wire.RedisFlags, commands ...string) *wire.Operation {
	operation := &wire.Operation{Type: wire.OpRedisRead}
	var encoded []byte
	for _, command := range commands {
		arguments := bytes.Fields([]byte(command))
		flags |= rediscmd.FindCommand(arguments[0]).GetFlags(arguments)
		operation.PartitionKey = rediscmd.GetPartitionKey(arguments[1])
		encoded = rediscmd.AppendCommand(encoded, arguments)
	}
	if operation.Value = append(rediscmd.AppendProgramHeader(nil, flags), encoded...); flags&wire.RedisWrites != 0 {
		operation.Type = wire.OpRedisWrite
	}
	return operation
}

func requireReplies(t *testing.T, result *wire.Result, expected string) {
	t.Helper()
	requireCode(t, result, wire.CodeOK)
	if actual := strings.Join(strings.Fields(string(result.Value)), " "); actual != expected {
		t.Fatalf("replies=%.300q, expected %q", actual, expected)
	}
}

func TestRedisRetryReturnsRecordedReplies(t *testing.T) {
	f := newFixture(t)
	for range 2 {
		requireReplies(t, f.apply(withRequestID(newProgram(0, "incr k", "get k"), "id"))[0], ":1 $1 1")
	}
	requireCode(t, f.apply(withRequestID(newProgram(0, "decr k"), "id"))[0], wire.CodeRequestIDConflict)
	requireReplies(t, f.read(newProgram(0, "get k")), "$1 1")
}

func TestRedisHashExpiresAsAWhole(t *testing.T) {
	f := newFixture(t)
	requireReplies(t, f.apply(newProgram(0, "hset k b 1", "expire k 10"))[0], ":1 :1")
	f.advanceTime(4 * time.Second)
	requireReplies(t, f.apply(newProgram(0, "hset k a 1 b 2", "hincrby k c 1", "hdel k b", "ttl k"))[0], ":1 :1 :1 :6")

	f.timeMs += 6000
	calls := f.newCalls(newProgram(0, "hgetall k"), newProgram(0, "hget k c"), newProgram(0, "hget k c"))
	for index := range calls {
		if requireNoError(t, f.store.Read(nil, testNamespaceID, calls[index:index+1], wire.MaxResponseBytes)); !calls[index].NeedsLog {
			t.Fatalf("read %d returned %v before replicated time had expired the hash", index, calls[index].Result)
		}
	}
	f.apply()
	requireReplies(t, f.read(newProgram(0, "hgetall k", "hget k c", "type k")), "%0 _ +none")
	requireReplies(t, f.apply(newProgram(0, "hset k d 1", "hlen k", "ttl k"))[0], ":1 :1 :-1")
}

func TestRedisTransactionPastALimitChangesNothing(t *testing.T) {
	f := newFixture(t)
	results := f.apply(
		newProgram(0, "hset {t}hash f v", "set {t}text old"),
		newProgram(wire.RedisTransaction, "del {t}hash", "set {t}text new", "setrange {t}large 4194304 x"),
		newProgram(0, "hget {t}hash f", "get {t}text"),
	)
	requireCode(t, results[1], wire.CodeTooLarge)
	requireReplies(t, results[2], "$1 v $3 old")
	requireReplies(t, f.read(newProgram(0, "hget {t}hash f", "get {t}text")), "$1 v $3 old")
}

func TestRedisLargeHashOfEntryVersion1GetsAnErrorAndKeepsItsExpiry(t *testing.T) {
	f := newFixture(t)
	for _, field := range []string{"a", "b", "c"} {
		f.apply(newProgram(0, "hset k "+field+" "+strings.Repeat("x", 3<<20)))
	}
	for _, result := range []*wire.Result{f.read(newProgram(0, "hgetall k")), f.apply(newProgram(0, "expire k 1"))[0]} {
		if !bytes.HasPrefix(result.Value, []byte("-ERR the data to return or rewrite exceeds")) || bytes.Count(result.Value, []byte("\n")) != 1 {
			t.Fatalf("replies=%.100q, expected only the limit's error", result.Value)
		}
	}
	f.advanceTime(time.Minute)
	requireReplies(t, f.read(newProgram(0, "hlen k", "ttl k")), ":3 :-1")
}

func TestRedisWritesPastTheBudgetAreSkippedWithoutARecord(t *testing.T) {
	f := newFixture(t)
	f.apply(newProgram(0, "setrange k 3999999 x"))
	appends := generateOperations(10, func(index int) *wire.Operation {
		return withRequestID(newProgram(0, "append k y"), formatSortKey(index))
	})
	requireCode(t, f.apply(appends...)[5], wire.CodeResponseFull)
	requireReplies(t, f.read(newProgram(0, "strlen k")), ":4000005")
	requireReplies(t, f.apply(appends...)[9], ":4000010")
}

func TestRedisLargeReadIsLeftOutOfARecord(t *testing.T) {
	f := newFixture(t)
	requireReplies(t, f.apply(newProgram(0, "setrange k 9999 x", "get k", "del k"))[0], ":10000")
	requireReplies(t, f.read(newProgram(0, "exists k")), ":1")
}

// The read through the log uses no cached range.
func TestCachedRedisScansMatchTheLog(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 0))
	drawCommand := func(formats ...string) string {
		key := []string{"k", "{t}a", "{t}b"}[random.IntN(3)]
		return strings.NewReplacer("KEY", key, "NUMBER", fmt.Sprint(1+random.IntN(5))).Replace(formats[random.IntN(len(formats))])
	}
	newKeyProgram := func(commands ...string) *wire.Operation {
		program := newProgram(0, commands...)
		program.PartitionKey = rediscmd.GetPartitionKey([]byte(strings.Fields(commands[0])[1]))
		return program
	}
	for range 1000 {
		f.apply(newKeyProgram(drawCommand("hset KEY NUMBER NUMBER", "hset KEY NUMBER a", "hdel KEY NUMBER", "del KEY", "set KEY v px NUMBER", "pexpire KEY NUMBER")))
		f.advanceTime(time.Millisecond)
		command := drawCommand("hgetall KEY", "hlen KEY", "get KEY", "type KEY")
		// No field is named 0, so the write changes nothing.
		expected := f.apply(newKeyProgram(command, "hdel "+strings.Fields(command)[1]+" 0"))[0].Value
		for range 3 {
			if reply := f.read(newKeyProgram(command)).Value; len(reply) == 0 || !bytes.HasPrefix(expected, reply) {
				t.Fatalf("command=%q has reply=%q, expected the first of %q", command, reply, expected)
			}
		}
		if !f.isReadCached(newKeyProgram(command)) {
			t.Fatalf("command=%q is not cached after three reads", command)
		}
	}
}

func TestRedisFingerprintDetectsEveryChange(t *testing.T) {
	for name, change := range map[string]func(f *fixture){
		"created":             func(f *fixture) { f.apply(newProgram(0, "set k v")) },
		"created and deleted": func(f *fixture) { f.apply(newProgram(0, "hset k f v")); f.apply(newProgram(0, "del k")) },
		"created and expired": func(f *fixture) { f.apply(newProgram(0, "psetex k 1 v")); f.advanceTime(time.Second) },
		"created, expired and collected": func(f *fixture) {
			f.apply(newProgram(0, "hset k f v", "pexpire k 1"))
			f.advanceTime(time.Second)
			f.deleteExpired()
		},
		"created, expired and skipped": func(f *fixture) {
			f.apply(newProgram(0, "hset k"+formatFields("v")), newProgram(0, "pexpire k 1"))
			f.advanceTime(time.Second)
			f.read(newProgram(0, "exists k"))
		},
		"created and range deleted": func(f *fixture) {
			f.apply(generateOperations(2*maxPointDeletions, func(index int) *wire.Operation { return newPut("k", formatSortKey(index), "v") })...)
			f.apply(newProgram(0, "del k"))
		},
	} {
		f := newFixture(t)
		f.apply()
		getFingerprint := func() uint64 { return f.read(newProgram(wire.RedisFingerprint, "exists k")).Version }
		before := getFingerprint()
		if f.apply(newProgram(0, "set other v")); before == 0 || getFingerprint() != before {
			t.Fatalf("fingerprint=%d is 0 or changed with another partition", before)
		}
		if change(f); getFingerprint() == before {
			t.Errorf("%s: the fingerprint did not change", name)
		}
	}
}

func TestRedisFingerprintChangesWhenARestoreRepeatsAVersion(t *testing.T) {
	f := newFixture(t)
	restoreAndRead := func() uint64 {
		f.apply(newProgram(0, "del k"))
		for _, step := range []*wire.RestoreStep{newLock(&wire.RestoreLock{ExpectedLastVersion: f.shard.State().LastVersion}), newLoad(newRowEntries("k")), newUnlock()} {
			f.requireStep(wire.CodeOK, testBackupID, step)
		}
		return f.read(newProgram(wire.RedisFingerprint, "get k")).Version
	}
	if first := restoreAndRead(); restoreAndRead() == first {
		t.Errorf("fingerprint=%d is the same after the key was deleted and restored", first)
	}
}

// One replica has collected the expired rows and the other has not.
func TestRedisWritesIgnoreWhichDeadRowsAReplicaHolds(t *testing.T) {
	replicas := []*fixture{newFixture(t), newFixture(t)}
	for index, f := range replicas {
		f.apply(generateOperations(2*maxScanSkippedRows, func(index int) *wire.Operation {
			return withOptions(newPut("k", formatSortKey(index), "v"), &wire.OperationOptions{TtlMs: 1})
		})...)
		if f.advanceTime(time.Second); index == 0 {
			f.deleteExpired()
		}
		requireReplies(t, f.apply(withRequestID(newProgram(0, "hset k z 1", "hlen k", "expire k 5"), "id"))[0], ":1 :1 :1")
	}
	if replicas[0].computeChecksum() != replicas[1].computeChecksum() {
		t.Error("the checksums differ")
	}
}

// FuzzRedisProgram sends any bytes as a program, as a client of the binary protocol can.
func FuzzRedisProgram(fuzz *testing.F) {
	for _, command := range []string{"set k v ex 5 get", "hset k f 1", "hincrbyfloat k f 1e4000", "getrange k -1 5", "setrange k 3 v", "expire k 5 gt", "mset k 1 k"} {
		program := newProgram(0, command).Value
		fuzz.Add(program)
		fuzz.Add(program[:len(program)-1])
		fuzz.Add(append(rediscmd.AppendProgramHeader(nil, 0), program[wire.RedisProgramHeaderBytes:]...))
	}
	f := newFixture(fuzz)
	fuzz.Fuzz(func(t *testing.T, program []byte) {
		f.t = t
		before := f.shard.State().LastVersion
		read := &wire.Operation{Type: wire.OpRedisRead, PartitionKey: []byte("k"), Value: program}
		if f.read(read); f.apply(read)[0] == nil || f.shard.State().LastVersion != before {
			t.Fatalf("program=%q wrote as a read", program)
		}
		if code := f.apply(&wire.Operation{Type: wire.OpRedisWrite, PartitionKey: []byte("k"), Value: program})[0].Code; code != wire.CodeOK &&
			(f.shard.State().LastVersion != before || code != wire.CodeInvalidArgument && code != wire.CodeTooLarge) {
			t.Fatalf("program=%q failed with code=%s and last_version=%d, expected %d", program, code, f.shard.State().LastVersion, before)
		}
	})
}
