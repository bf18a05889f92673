package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestLeaderWinsUnlessOnlyItsChecksumDiffers(t *testing.T) {
	for name, test := range map[string]struct {
		// The first element is the leader's.
		checksums, lastVersions [3]uint64
		expected                [3]bool
	}{
		"equal":                 {},
		"damaged leader":        {checksums: [3]uint64{1, 2, 2}, expected: [3]bool{true, false, false}},
		"three checksums":       {checksums: [3]uint64{1, 2, 3}, expected: [3]bool{false, true, true}},
		"followers diverged":    {checksums: [3]uint64{1, 2, 2}, lastVersions: [3]uint64{8, 7, 7}, expected: [3]bool{false, true, true}},
		"leader diverged":       {checksums: [3]uint64{1, 2, 2}, lastVersions: [3]uint64{7, 8, 8}, expected: [3]bool{true, false, false}},
		"three counters":        {lastVersions: [3]uint64{7, 8, 6}, expected: [3]bool{false, true, true}},
		"one follower is ahead": {lastVersions: [3]uint64{7, 7, 8}, expected: [3]bool{false, false, true}},
		"one follower diverged": {lastVersions: [3]uint64{7, 7, 6}, expected: [3]bool{false, false, true}},
	} {
		m := newModelCluster(t, 1, 3, 3, 1, Policy{})
		view := NewClusterView(m.State, m.BuildReports())
		shard := view.Shards[1]
		replicas := append([]*ReplicaView{shard.Leader}, slices.DeleteFunc(slices.Clone(shard.Voters), func(voter *ReplicaView) bool { return voter == shard.Leader })...)
		for index, replica := range replicas {
			replica.Report.ChecksumIndex, replica.Report.Checksum = 5, test.checksums[index]
			// Samples of different entries are not compared.
			replica.Report.VersionSamples = []*wire.VersionSample{
				{Index: 5, Term: 1, LastVersion: test.lastVersions[index]}, {Index: 6 + uint64(index), Term: 1, LastVersion: 9 + uint64(index)},
			}
		}
		for round := range 2 {
			m.history.ObserveView(view, m.Now)
			for index, replica := range replicas {
				requireEqual(t, fmt.Sprintf("%s: round=%d: verdict on replica %d", name, round, index), m.history.corrupt[replicaKey{1, replica.id}], test.expected[index])
			}
		}
	}
}

func TestFollowerWithMoreWritesIsNotJudgedWithoutThirdCounter(t *testing.T) {
	newReplica := func(index, lastVersion uint64) *ReplicaView {
		return &ReplicaView{Report: &wire.ReplicaReport{VersionSamples: []*wire.VersionSample{{Index: index, Term: 1, LastVersion: lastVersion}}}}
	}
	replicas := []*ReplicaView{newReplica(5, 7), newReplica(5, 8), newReplica(4, 8)}
	if loser, _ := judgeCounters(replicas[0], replicas[1], replicas); loser != nil {
		t.Errorf("loser=%v, expected no verdict", loser.Report)
	}
}

func TestVerdictOfChecksumCoversLaterSplits(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 4, Policy{})
	view := NewClusterView(m.State, m.BuildReports())
	parent, laterChild, grandchild, earlierChild := view.Shards[1], view.Shards[2], view.Shards[3], view.Shards[4]
	addSplit := func(from, child *ShardView, index uint64) {
		created := &wire.ShardDescriptor{ShardId: child.Descriptor.ShardId, ConfigIndex: index, Replicas: parent.Descriptor.Replicas}
		from.Descriptor.Splits = append(from.Descriptor.Splits, &wire.Split{Child: created})
	}
	addSplit(parent, earlierChild, 4)
	addSplit(parent, laterChild, 6)
	addSplit(laterChild, grandchild, 7)
	for index, voter := range parent.Voters {
		voter.Report.ChecksumIndex, voter.Report.Checksum = 5, uint64(min(index, 1))
	}
	for round := range 2 {
		m.history.ObserveView(view, m.Now)
		for _, shard := range view.Shards[1:] {
			for _, voter := range shard.Voters {
				key := replicaKey{shard.Descriptor.ShardId, voter.id}
				requireEqual(t, fmt.Sprintf("round=%d: verdict on %v", round, key), m.history.corrupt[key], shard != earlierChild && voter.id == parent.Voters[0].id)
			}
		}
	}
}
