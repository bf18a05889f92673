package placement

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
		m.Shards[1].Usage = &wire.ShardUsage{SizeBytes: 1 << 40, SizeSplitHash: m.Shards[1].Descriptor.HashRange.FindMiddleSplitPoint()}
		view := m.buildView()
		shard := view.Shards[1]
		followers := slices.DeleteFunc(slices.Clone(shard.Voters), func(voter *ReplicaView) bool { return voter == shard.Leader })
		for _, follower := range followers[:test.slowCount] {
			follower.Report.CaughtUp, follower.Node.Report.DiskFull = false, test.isDiskFull
			if test.needsSnapshot {
				shard.Leader.Report.Snapshots = []*wire.SnapshotProgress{{ReplicaId: follower.id}}
			}
		}
		m.history.ObserveView(view, m.Now)
		isSplit := slices.ContainsFunc(PlanSteps(view, m.history, m.Now).Steps, func(next Step) bool { return next.Request.GetSplitShard() != nil })
		requireEqual(t, name+": is_split", isSplit, test.isSplitExpected)
	}
}
