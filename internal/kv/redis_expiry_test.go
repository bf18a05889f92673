package kv

import (
	"math"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func (f *fixture) raiseEntryVersion() *fixture {
	_, err := f.commitCommand(&wire.Command{TimeMs: f.timeMs, EntryVersion: wire.EntryVersion2})
	requireNoError(f.t, err)
	return f
}

func TestNewFieldInheritsARowsOwnExpiryOnlyInEntryVersion1(t *testing.T) {
	for f, expectedTTL := range map[*fixture]string{newFixture(t): ":30", newFixture(t).raiseEntryVersion(): ":-1"} {
		f.apply(newPut("k", "theme", "dark"), withOptions(newPut("k", "session", "abc"), &wire.OperationOptions{TtlMs: 30_000}))
		requireReplies(t, f.apply(newProgram(0, "hset k language en", "hdel k theme session", "ttl k"))[0], ":1 :2 "+expectedTTL)
	}
}

func TestHashOfEntryVersion1KeepsItsExpiry(t *testing.T) {
	f := newFixture(t)
	f.apply(newProgram(0, "hset k a 1 b 2", "expire k 30"))
	rows := view{db: f.store.db}
	if stored, err := rows.getRow(testNamespace.locatePartition([]byte("k")).encodeRowKey([]byte("a"))); rows.closeIterator(err) != nil || stored.IsHashExpiry {
		t.Fatalf("error=%v, is_hash_expiry=%t, expected no flag that entry version 1 does not know", err, stored.IsHashExpiry)
	}
	requireReplies(t, f.raiseEntryVersion().apply(newProgram(0, "ttl k", "expire k 60 gt", "hset k c 3", "ttl k"))[0], ":30 :1 :1 :60")
}

func TestHashExpirySurvivesCachesSnapshotsAndBackups(t *testing.T) {
	source := newFixture(t).raiseEntryVersion()
	source.apply(newProgram(0, "hset k a 1", "expire k 30"), withOptions(newOperation(wire.OpIncrement, "k", "a"), &wire.OperationOptions{Delta: 1}))
	source.read(newOperation(wire.OpScan, "k", ""))

	follower := newEmptyFixture(t)
	requireNoError(t, follower.installChunks(source.shard.State(), source.readChunks(1<<20)))
	restored := newFixture(t).raiseEntryVersion()
	restored.requireStep(wire.CodeOK, testBackupID, newLock(&wire.RestoreLock{MinLastVersion: source.shard.State().LastVersion}))
	restored.requireStep(wire.CodeOK, testBackupID, newLoad(source.readRange(&wire.HashRange{First: 1, Last: math.MaxUint64})))
	restored.requireStep(wire.CodeOK, testBackupID, newUnlock())
	for _, f := range []*fixture{source, follower, restored} {
		requireReplies(t, f.apply(newProgram(0, "hset k a 5 b 1", "hdel k a", "ttl k"))[0], ":1 :1 :30")
	}
}

// This test shows a known issue of the README, and fails once that issue is gone.
func TestExpectedFailureNewFieldOutlivesHashOfEntryVersion1(t *testing.T) {
	f := newFixture(t)
	f.apply(newProgram(0, "hset k a 1", "expire k 30"))
	requireReplies(t, f.raiseEntryVersion().apply(newProgram(0, "ttl k", "hset k b 2", "ttl k"))[0], ":30 :1 :-1")
}
