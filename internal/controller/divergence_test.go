package controller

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
		m := newModelCluster(t, 1, 3, 3, 1, Config{})
		view := newClusterView(m.state, m.buildReports())
		shard := view.shards[1]
		replicas := append([]*replicaView{shard.leader}, slices.DeleteFunc(slices.Clone(shard.voters), func(voter *replicaView) bool { return voter == shard.leader })...)
		for index, replica := range replicas {
			replica.report.ChecksumIndex, replica.report.Checksum = 5, test.checksums[index]
			// Samples of different entries are not compared.
			replica.report.VersionSamples = []*wire.VersionSample{
				{Index: 5, Term: 1, LastVersion: test.lastVersions[index]}, {Index: 6 + uint64(index), Term: 1, LastVersion: 9 + uint64(index)},
			}
		}
		for round := range 2 {
			m.history.observeView(view, m.now)
			for index, replica := range replicas {
				requireEqual(t, fmt.Sprintf("%s: round=%d: verdict on replica %d", name, round, index), m.history.corrupt[replicaKey{1, replica.id}], test.expected[index])
			}
		}
	}
}

func TestFollowerWithMoreWritesIsNotJudgedWithoutThirdCounter(t *testing.T) {
	newReplica := func(index, lastVersion uint64) *replicaView {
		return &replicaView{report: &wire.ReplicaReport{VersionSamples: []*wire.VersionSample{{Index: index, Term: 1, LastVersion: lastVersion}}}}
	}
	replicas := []*replicaView{newReplica(5, 7), newReplica(5, 8), newReplica(4, 8)}
	if loser, _ := judgeCounters(replicas[0], replicas[1], replicas); loser != nil {
		t.Errorf("loser=%v, expected no verdict", loser.report)
	}
}

func TestVerdictOfChecksumCoversLaterSplits(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 4, Config{})
	view := newClusterView(m.state, m.buildReports())
	parent, laterChild, grandchild, earlierChild := view.shards[1], view.shards[2], view.shards[3], view.shards[4]
	addSplit := func(from, child *shardView, index uint64) {
		created := &wire.ShardDescriptor{ShardId: child.descriptor.ShardId, ConfigIndex: index, Replicas: parent.descriptor.Replicas}
		from.descriptor.Splits = append(from.descriptor.Splits, &wire.Split{Child: created})
	}
	addSplit(parent, earlierChild, 4)
	addSplit(parent, laterChild, 6)
	addSplit(laterChild, grandchild, 7)
	for index, voter := range parent.voters {
		voter.report.ChecksumIndex, voter.report.Checksum = 5, uint64(min(index, 1))
	}
	for round := range 2 {
		m.history.observeView(view, m.now)
		for _, shard := range view.shards[1:] {
			for _, voter := range shard.voters {
				key := replicaKey{shard.descriptor.ShardId, voter.id}
				requireEqual(t, fmt.Sprintf("round=%d: verdict on %v", round, key), m.history.corrupt[key], shard != earlierChild && voter.id == parent.voters[0].id)
			}
		}
	}
}
