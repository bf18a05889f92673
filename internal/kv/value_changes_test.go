package kv

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

func (f *fixture) readValueFingerprint() uint64 {
	return f.read(newProgram(wire.RedisFingerprint, "mget k")).ValueFingerprint
}

func TestValueFingerprintIgnoresChangesOfTTL(t *testing.T) {
	f := newListFixture(t)
	f.apply(newProgram(0, "set k v"))
	expected := f.readValueFingerprint()
	for _, touch := range []*wire.Operation{
		newProgram(0, "get k", "expire k 100"), newProgram(0, "persist k"), newProgram(0, "getex k px 5000"),
		withOptions(newOperation(wire.OpSetTTL, "k", ""), &wire.OperationOptions{TtlMs: 9000}),
	} {
		if requireCode(t, f.apply(touch)[0], wire.CodeOK); expected == 0 || f.readValueFingerprint() != expected {
			t.Errorf("value_fingerprint=%d after %v, expected %d and not 0", f.readValueFingerprint(), touch, expected)
		}
	}
	if actual := f.read(newProgram(wire.RedisFingerprint, "mget k", "ttl k")).ValueFingerprint; actual != 0 {
		t.Errorf("value_fingerprint=%d for a program that reads a TTL, expected 0", actual)
	}
}

// The writes use few values, so replies often return to an earlier state.
func TestEqualValueFingerprintsAndRepliesProveNoChange(t *testing.T) {
	writes := []*wire.Operation{
		newPut("t", "a", "1"), newOperation(wire.OpDeleteRange, "t", ""), withOptions(newOperation(wire.OpIncrement, "t", "b"), &wire.OperationOptions{Delta: 1}),
		newProgram(wire.RedisTransaction, "expire {t}a 1", "set {t}a 1"), newProgram(0, "persist {t}b", "rpush {t}b 1"),
	}
	for _, command := range []string{
		"set {t}a 1", "set {t}a 2", "set {t}b 1", "hset {t}b f 1", "del {t}a", "del {t}b", "getdel {t}a", "hdel {t}b f", "lpop {t}b",
		"expire {t}a 1", "expire {t}b 1", "expire {t}a 0", "persist {t}a", "getex {t}a ex 1", "rpoplpush {t}b {t}a",
	} {
		writes = append(writes, newProgram(0, command))
	}
	for _, command := range []string{"mget {t}a {t}b", "exists {t}a {t}b"} {
		f, random := newListFixture(t), rand.New(rand.NewPCG(1, 0))
		var history []*wire.Result
		for range 1000 {
			f.timeMs += random.Uint64N(uint64(time.Second.Milliseconds() / 2))
			f.apply(writes[random.IntN(len(writes))])
			if random.IntN(10) == 0 {
				requireNoError(t, f.shard.buffer.Drain())
				f.shard = f.store.newShard(f.shard.State())
			}
			current, hasChanged := f.read(newProgram(wire.RedisFingerprint, command)), false
			for index := len(history) - 1; index >= 0; index-- {
				isEqual := bytes.Equal(history[index].Value, current.Value)
				if hasChanged = hasChanged || !isEqual; hasChanged && isEqual && history[index].ValueFingerprint == current.ValueFingerprint {
					t.Fatalf("%s: reads %d and %d have result=%v, although the reply changed between them", command, index, len(history), current)
				}
			}
			history = append(history, current)
		}
	}
}

// A read that precedes the commit must not get the fingerprint of those that follow it.
func TestValueFingerprintIsAbsentDuringCommit(t *testing.T) {
	f := newListFixture(t)
	batch, state := f.shard.NewBatch(), f.shard.State()
	results, err := batch.Apply(state.AppliedIndex+1, state.AppliedTerm, f.newCommand(newProgram(0, "set k v"), newProgram(wire.RedisFingerprint, "mget k")), true)
	requireNoError(t, err)
	if inLog, outside := results[0][1].ValueFingerprint, f.readValueFingerprint(); inLog != 0 || outside != 0 {
		t.Errorf("value_fingerprint=%d in the entry and %d beside it, expected 0", inLog, outside)
	}
	requireNoError(t, batch.Commit())
}

func TestValueFingerprintChangesWithRestore(t *testing.T) {
	f := newListFixture(t)
	before := f.readValueFingerprint()
	for _, step := range []*wire.RestoreStep{newLock(&wire.RestoreLock{ExpectedLastVersion: f.shard.State().LastVersion}), newLoad(newRowEntries("k")), newUnlock()} {
		f.requireStep(wire.CodeOK, testBackupID, step)
	}
	if f.readValueFingerprint() == before {
		t.Errorf("value_fingerprint=%d is the same after the key was restored", before)
	}
}
