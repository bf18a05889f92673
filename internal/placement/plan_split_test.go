package placement

import (
	"slices"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestWaveOfSplitsIsPaced(t *testing.T) {
	m := newLoadedCluster(t, 30, 256, setSize)
	for _, shard := range m.Shards[1:] {
		shard.Usage = &wire.ShardUsage{SizeBytes: 1 << 40, SizeSplitHash: shard.Descriptor.HashRange.FindMiddleSplitPoint()}
	}
	countSplits := func() int {
		view := m.buildView()
		m.history.ObserveView(view, m.Now)
		steps := PlanSteps(view, m.history, m.Now).Steps
		m.history.RecordSteps(steps, m.Now)
		return len(steps)
	}
	requireEqual(t, "split_count", countSplits(), maxSplitsPerRound)
	requireEqual(t, "split_count before StableDelay", countSplits(), 0)
	m.Now, m.State.Config.Shards.MaxCount = m.Now.Add(m.history.policy.StableDelay), 259
	requireEqual(t, "split_count below max_count", countSplits(), 3)
}

func TestLoadSplitsOnlyWhereItHelps(t *testing.T) {
	const evenCalls = 80_000
	for name, test := range map[string]struct {
		limit, calls, writes uint32
		isSplitExpected      bool
	}{
		"even load":        {calls: evenCalls, writes: 4000},
		"uneven load":      {calls: 2 * evenCalls, writes: 8000, isSplitExpected: true},
		"many writes":      {calls: evenCalls, writes: 20_000, isSplitExpected: true},
		"configured limit": {limit: 50_000, calls: evenCalls, isSplitExpected: true},
	} {
		m := newLoadedCluster(t, 3, 12, func(usage *wire.ShardUsage, _ float64) { usage.CallsPerSecond = evenCalls })
		shard := m.Shards[1]
		shard.Usage.CallsPerSecond, shard.Usage.WritesPerSecond = test.calls, test.writes
		m.runFor(2 * testLoadWindow)
		m.State.Config.Shards.MaxCallsPerSecond = test.limit
		shard.Usage.LoadSplitHash = shard.Descriptor.HashRange.FindMiddleSplitPoint()
		steps := PlanSteps(m.buildView(), m.history, m.Now).Steps
		requireEqual(t, name+": is_split", slices.ContainsFunc(steps, func(next Step) bool { return next.Request.GetSplitShard() != nil }), test.isSplitExpected)
	}
}

// newChildDescriptor returns the child of a split of parent at config_index=20.
func newChildDescriptor(parent *wire.ShardDescriptor) *wire.ShardDescriptor {
	child, splitHash := parent.CloneVT(), parent.HashRange.FindMiddleSplitPoint()
	child.ShardId, child.HashRange.First, child.ConfigIndex = wire.GetChildShardID(splitHash), splitHash, 20
	return child
}

func TestStatusCountsChildThatNoNodeReports(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 1, Policy{})
	parent, child := m.Shards[1].Descriptor.CloneVT(), newChildDescriptor(m.Shards[1].Descriptor)
	parent.HashRange.Last, parent.ConfigIndex, parent.Splits = child.HashRange.First-1, child.ConfigIndex, []*wire.Split{{Child: child}}
	m.Shards[1].Descriptor = parent
	m.AdvanceRaft()
	status := SummarizeStatus(m.buildView())
	requireEqual(t, "shard_count", status.ShardCount, 2)
	requireEqual(t, "unavailable_shard_count", status.UnavailableShardCount, 1)
}

func TestReplicaOfDiscardedSplitIsDestroyed(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 1, Policy{})
	child := newChildDescriptor(m.Shards[1].Descriptor)
	m.Shards[1].Descriptor.ConfigIndex = 1 << 40
	reports := m.BuildReports()
	reports[0].Replicas = append(reports[0].Replicas, &wire.ReplicaReport{ShardId: child.ShardId, ReplicaId: 1, Shard: child})
	view := NewClusterView(m.State, reports)
	requireEqual(t, "shard_count", SummarizeStatus(view).ShardCount, 1)
	steps := PlanSteps(view, m.history, m.Now).Steps
	if len(steps) != 1 || steps[0].Request.ShardId != child.ShardId || steps[0].Request.GetDestroyRemovedReplica() != m.Shards[1].Descriptor {
		t.Errorf("steps=%v, expected the destruction of shard_id=%d", steps, child.ShardId)
	}
}
