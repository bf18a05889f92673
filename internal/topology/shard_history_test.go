package topology

import (
	"slices"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestHistoryListsTheShardsThatMayDifferFromAKnownVersion(t *testing.T) {
	var history *ShardHistory
	extend := func(version uint64, configIndexes ...uint64) {
		state := &wire.ClusterState{Version: version}
		for shardID, configIndex := range configIndexes {
			state.Shards = append(state.Shards, &wire.ShardDescriptor{ShardId: uint64(shardID), ConfigIndex: configIndex})
		}
		history = history.Extend(state)
	}
	// An expected list of nil stands for the whole state.
	requireChanges := func(knownVersion uint64, expected []uint64) {
		t.Helper()
		changes := history.BuildChanges(knownVersion)
		var shardIDs []uint64
		for _, shard := range changes.GetShards() {
			shardIDs = append(shardIDs, shard.ShardId)
		}
		if (changes == nil) != (expected == nil) || !slices.Equal(shardIDs, expected) {
			t.Errorf("known_version=%d: changes=%v, expected shard_ids=%v", knownVersion, changes, expected)
		}
	}
	extend(5, 1, 1, 1)
	extend(6, 1, 2, 1)
	extend(9, 1, 2, 3, 3)
	extend(10, 1, 2, 3, 3)
	for knownVersion, expected := range map[uint64][]uint64{0: nil, 4: nil, 5: {1, 2, 3}, 6: {2, 3}, 8: {2, 3}, 9: {}} {
		requireChanges(knownVersion, expected)
	}
	extend(11, 1, 2, 3)
	requireChanges(10, nil)
	extend(1<<60, 1, 2, 3)
	requireChanges(11, nil)
}
