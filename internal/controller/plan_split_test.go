package controller

import (
	"slices"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestWaveOfSplitsIsPaced(t *testing.T) {
	m := newLoadedCluster(t, 30, 256, setSize)
	for _, shard := range m.shards[1:] {
		shard.usage = &wire.ShardUsage{SizeBytes: 1 << 40, SizeSplitHash: shard.descriptor.HashRange.FindMiddleSplitPoint()}
	}
	countSplits := func() int {
		view := m.buildView()
		m.history.observeView(view, m.now)
		steps := planSteps(view, m.history, m.now).steps
		m.history.recordSteps(steps, m.now)
		return len(steps)
	}
	requireEqual(t, "split_count", countSplits(), maxSplitsPerRound)
	requireEqual(t, "split_count before StableDelay", countSplits(), 0)
	m.now, m.state.Config.Shards.MaxCount = m.now.Add(m.history.config.StableDelay), 259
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
		shard := m.shards[1]
		shard.usage.CallsPerSecond, shard.usage.WritesPerSecond = test.calls, test.writes
		m.runFor(2 * testLoadWindow)
		m.state.Config.Shards.MaxCallsPerSecond = test.limit
		shard.usage.LoadSplitHash = shard.descriptor.HashRange.FindMiddleSplitPoint()
		steps := planSteps(m.buildView(), m.history, m.now).steps
		requireEqual(t, name+": is_split", slices.ContainsFunc(steps, func(next step) bool { return next.request.GetSplitShard() != nil }), test.isSplitExpected)
	}
}

// newChildDescriptor returns the child of a split of parent at config_index=20.
func newChildDescriptor(parent *wire.ShardDescriptor) *wire.ShardDescriptor {
	child, splitHash := parent.CloneVT(), parent.HashRange.FindMiddleSplitPoint()
	child.ShardId, child.HashRange.First, child.ConfigIndex = wire.GetChildShardID(splitHash), splitHash, 20
	return child
}

func TestStatusCountsChildThatNoNodeReports(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 1, Config{})
	parent, child := m.shards[1].descriptor.CloneVT(), newChildDescriptor(m.shards[1].descriptor)
	parent.HashRange.Last, parent.ConfigIndex, parent.Splits = child.HashRange.First-1, child.ConfigIndex, []*wire.Split{{Child: child}}
	m.shards[1].descriptor = parent
	m.advanceRaft()
	status := summarizeStatus(m.buildView())
	requireEqual(t, "shard_count", status.ShardCount, 2)
	requireEqual(t, "unavailable_shard_count", status.UnavailableShardCount, 1)
}

func TestReplicaOfDiscardedSplitIsDestroyed(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 1, Config{})
	child := newChildDescriptor(m.shards[1].descriptor)
	m.shards[1].descriptor.ConfigIndex = 1 << 40
	reports := m.buildReports()
	reports[0].Replicas = append(reports[0].Replicas, &wire.ReplicaReport{ShardId: child.ShardId, ReplicaId: 1, Shard: child})
	view := newClusterView(m.state, reports)
	requireEqual(t, "shard_count", summarizeStatus(view).ShardCount, 1)
	steps := planSteps(view, m.history, m.now).steps
	if len(steps) != 1 || steps[0].request.ShardId != child.ShardId || steps[0].request.GetDestroyRemovedReplica() != m.shards[1].descriptor {
		t.Errorf("steps=%v, expected the destruction of shard_id=%d", steps, child.ShardId)
	}
}
