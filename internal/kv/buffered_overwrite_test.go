package kv

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// Each test changes Pebble directly while the shard's buffer has a write to the same range.

func TestBufferedWriteDoesNotOutliveItsShard(t *testing.T) {
	f := newFixture(t)
	f.apply()
	f.apply(newPut("user", "key", "buffered"))
	requireNoError(t, f.store.DestroyShard(f.shard, &wire.Tombstone{ShardId: 1, ReplicaId: 1}))
	if restarted := f.crash(); restarted.shard != nil || restarted.countStoredKeys() != 0 {
		t.Fatalf("stale row: has_shard=%t and key_count=%d after DestroyShard, expected neither", restarted.shard != nil, restarted.countStoredKeys())
	}
}

func TestBufferedWriteDoesNotOverwriteInstalledSnapshot(t *testing.T) {
	leader, follower := newFixture(t), newFixture(t)
	for _, f := range []*fixture{leader, follower} {
		f.apply()
		// Otherwise the installation would drain the buffer as a side effect of its first flush of the format version.
		requireNoError(t, f.store.persistFormatVersion(f.shard.State()))
		f.apply(newPut("user", "key", "old"))
	}
	leader.apply(newPut("user", "key", "new"))
	requireNoError(t, follower.installChunks(leader.shard.State(), leader.readChunks(1<<20)))
	requireNoError(t, follower.store.Flush())
	if value := follower.read(newOperation(wire.OpGet, "user", "key")).Value; string(value) != "new" {
		t.Fatalf("stale row: value=%q, expected that of the snapshot", value)
	}
}

// The row expires only by the buffered commit's time. Without that commit, a replay must still find the row live.
func TestExpiredRowIsDeletedOnlyAfterTheStateThatExpiresIt(t *testing.T) {
	f := newFixture(t)
	f.apply(withOptions(newPut("user", "key", "value"), &wire.OperationOptions{TtlMs: 1000}))
	requireNoError(t, f.store.Flush())
	f.advanceTime(time.Second)
	key := testNamespace.locatePartition([]byte("user")).encodeRowKey([]byte("key"))
	f.completeStep(&ExpiryStep{shard: f.shard, deadKeys: []deadKey{{key: key, version: 1}}})
	// Pebble also flushes by itself, without a drain.
	requireNoError(t, f.store.db.Flush())
	if restarted := f.crash(); restarted.countStoredKeys() != 0 || restarted.shard.State().TimeMs != f.timeMs {
		t.Fatalf("early deletion: key_count=%d at time_ms=%d, expected 0 at %d", restarted.countStoredKeys(), restarted.shard.State().TimeMs, f.timeMs)
	}
}
