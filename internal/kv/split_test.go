package kv

import (
	"errors"
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const splitPartitionCount = 40

// newSplittableFixture has a row and a record of each kind of request ID in every partition.
func newSplittableFixture(t *testing.T) (*fixture, []*wire.Operation) {
	f := newFixture(t)
	var writes []*wire.Operation
	for index := range splitPartitionCount {
		key := strconv.Itoa(index)
		for _, id := range []string{"opaque-" + key, newTimedID(f.timeMs, index), newNativeID(f.timeMs, key)} {
			writes = append(writes, withRequestID(newPut(key, "", id), id))
		}
	}
	f.apply(writes...)
	return f, writes
}

// splitInMiddle returns the fixture of the child.
func (f *fixture) splitInMiddle() *fixture {
	hashRange, index := f.shard.State().Shard.HashRange, f.shard.State().AppliedIndex+1
	splitHash := hashRange.FindMiddleSplitPoint()
	batch, child := f.shard.NewBatch(), *f
	_, err := batch.Apply(index, 1, nil, false)
	requireNoError(f.t, err)
	child.shard = batch.Split(&wire.Split{Child: newState(wire.GetChildShardID(splitHash), splitHash, hashRange.Last).Shard, LogTerm: 1}, index)
	requireNoError(f.t, batch.Commit())
	return &child
}

func TestSplitDividesRowsAndRecords(t *testing.T) {
	parent, writes := newSplittableFixture(t)
	before := parent.shard.State()
	child := parent.splitInMiddle()
	if state := child.shard.State(); state.LastVersion != before.LastVersion || state.TimeMs != before.TimeMs ||
		state.RequestWatermarkMs != before.RequestWatermarkMs || state.RequestWatermarkMs == 0 {
		t.Errorf("child state=%v, expected the counter, time and watermark of %v", state, before)
	}
	for index, write := range writes {
		owner, other := parent, child
		if child.shard.State().Shard.HashRange.Contains(write.RoutingHash(nil)) {
			owner, other = child, parent
		}
		requireCode(t, other.apply(write)[0], wire.CodeNotLeader)
		requireCode(t, other.read(newOperation(wire.OpGet, string(write.PartitionKey), "")), wire.CodeNotLeader)
		if result := owner.apply(write)[0]; result.Version != uint64(index+1) {
			t.Errorf("the retry of write %d returned result=%v, expected its first version", index, result)
		}
		if result := owner.read(newSearch(string(write.RequestId), owner.shard.State().Shard.HashRange)); !result.GetDetail().GetOutcome().GetApplied() {
			t.Errorf("the lookup of write %d returned result=%v, expected applied", index, result)
		}
	}

	// The parent's watermark deletes none of the child's records.
	childChecksum := child.computeChecksum()
	parent.advanceTime(30 * time.Hour)
	if child.computeChecksum() != childChecksum {
		t.Error("the parent's time changed the child")
	}
}

func TestSnapshotsAcrossSplitNeverOverlap(t *testing.T) {
	parent, _ := newSplittableFixture(t)
	follower := newEmptyFixture(t)
	oldState, oldChunks := parent.shard.State(), parent.readChunks(1<<20)
	requireNoError(t, follower.installChunks(oldState, oldChunks))
	child := parent.splitInMiddle()

	if err := follower.installChunks(child.shard.State(), child.readChunks(1<<20)); !errors.Is(err, ErrRangeConflict) {
		t.Fatalf("the child's snapshot over the old parent returned error=%v, expected ErrRangeConflict", err)
	}
	requireNoError(t, follower.installChunks(parent.shard.State(), parent.readChunks(1<<20)))
	parentOnly := newEmptyFixture(t)
	requireNoError(t, parentOnly.installChunks(parent.shard.State(), parent.readChunks(1<<20)))
	if keyCount, expected := follower.crash().countStoredKeys(), parentOnly.countStoredKeys(); keyCount != expected {
		t.Errorf("key_count=%d, expected only the parent's %d", keyCount, expected)
	}
	requireNoError(t, follower.installChunks(child.shard.State(), child.readChunks(1<<20)))
	if follower.computeChecksum() != child.computeChecksum() || follower.countStoredKeys() != parent.countStoredKeys() {
		t.Error("the follower differs from the leader")
	}
	if err := follower.installChunks(oldState, oldChunks); !errors.Is(err, ErrRangeConflict) {
		t.Errorf("a snapshot from before the split returned error=%v, expected ErrRangeConflict", err)
	}
}

func TestDiscardChildSparesLaterSnapshot(t *testing.T) {
	leader, _ := newSplittableFixture(t)
	follower := newEmptyFixture(t)
	requireNoError(t, follower.installChunks(leader.shard.State(), leader.readChunks(1<<20)))
	leaderChild, followerChild := leader.splitInMiddle(), follower.splitInMiddle()
	unadopted := followerChild.shard
	leaderChild.advanceTime(time.Second)
	requireNoError(t, followerChild.installChunks(leaderChild.shard.State(), leaderChild.readChunks(1<<20)))
	requireNoError(t, follower.store.DiscardChild(unadopted))
	if followerChild.computeChecksum() != leaderChild.computeChecksum() {
		t.Error("DiscardChild deleted the keys of a later snapshot")
	}

	requireNoError(t, follower.store.DiscardChild(followerChild.shard))
	if shards := follower.crash().store.Shards(); len(shards) != 1 || shards[0].State().Shard.HashRange.Last == math.MaxUint64 {
		t.Errorf("shard_count=%d after a crash, expected only the split parent", len(shards))
	}
}
