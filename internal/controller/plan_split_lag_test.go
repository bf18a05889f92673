package controller

import (
	"slices"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestLargeShardSplitsBesideASlowVoter(t *testing.T) {
	for name, test := range map[string]struct {
		slowCount                                  int
		needsSnapshot, isDiskFull, isSplitExpected bool
	}{
		"one slow voter":  {slowCount: 1, isSplitExpected: true},
		"two slow voters": {slowCount: 2},
		"snapshot":        {slowCount: 1, needsSnapshot: true},
		"full disk":       {slowCount: 1, isDiskFull: true},
	} {
		m := newLoadedCluster(t, 3, 1, setSize)
		m.shards[1].usage = &wire.ShardUsage{SizeBytes: 1 << 40, SizeSplitHash: m.shards[1].descriptor.HashRange.FindMiddleSplitPoint()}
		view := m.buildView()
		shard := view.shards[1]
		followers := slices.DeleteFunc(slices.Clone(shard.voters), func(voter *replicaView) bool { return voter == shard.leader })
		for _, follower := range followers[:test.slowCount] {
			follower.report.CaughtUp, follower.node.report.DiskFull = false, test.isDiskFull
			if test.needsSnapshot {
				shard.leader.report.Snapshots = []*wire.SnapshotProgress{{ReplicaId: follower.id}}
			}
		}
		m.history.observeView(view, m.now)
		isSplit := slices.ContainsFunc(planSteps(view, m.history, m.now).steps, func(next step) bool { return next.request.GetSplitShard() != nil })
		requireEqual(t, name+": is_split", isSplit, test.isSplitExpected)
	}
}
