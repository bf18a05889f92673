package controller

import (
	"math"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const testLoadWindow = time.Minute

// newLoadedCluster gives the shards log-normal loads or sizes, with a mean of about a tenth of the limit.
func newLoadedCluster(t testing.TB, nodeCount, shardCount int, setUsage func(usage *wire.ShardUsage, cost float64)) *modelCluster {
	m := newModelCluster(t, 1, nodeCount, 3, shardCount, Config{PollInterval: testLoadWindow / loadPeriodCount / 2})
	m.state.Config.Shards = &wire.ShardLimits{LoadWindowMs: uint32(testLoadWindow.Milliseconds())}
	for _, shard := range m.shards {
		shard.usage = &wire.ShardUsage{}
		if shard.descriptor.ShardId != wire.MetadataShardID {
			setUsage(shard.usage, min(0.05*math.Exp(1.3*m.random.NormFloat64()), 1))
		}
	}
	return m
}

func setCalls(usage *wire.ShardUsage, cost float64) {
	usage.CallsPerSecond = uint32(cost * wire.DefaultMaxShardCallsPerSecond)
}

func setSize(usage *wire.ShardUsage, cost float64) {
	usage.SizeBytes = uint64(cost * (wire.DefaultMaxShardSizeMiB << 20))
}

// computePeakRatios returns the highest calls and the highest size of any node, over their means.
func (m *modelCluster) computePeakRatios() (callRatio, sizeRatio float64) {
	calls, sizes := map[uint64]int{}, map[uint64]int{}
	var totalCalls, totalSize float64
	for _, shard := range m.shards {
		calls[shard.leaderNodeID] += int(shard.usage.CallsPerSecond)
		totalCalls += float64(shard.usage.CallsPerSecond)
		for _, replica := range shard.descriptor.Replicas {
			sizes[replica.NodeId] += int(shard.usage.SizeBytes)
			totalSize += float64(shard.usage.SizeBytes)
		}
	}
	_, peakCalls := computeRange(calls)
	_, peakSize := computeRange(sizes)
	return float64(peakCalls*len(m.nodes)) / max(totalCalls, 1), float64(peakSize*len(m.nodes)) / max(totalSize, 1)
}

// runUntilSwapsEnd returns after a whole load window without a step.
func (m *modelCluster) runUntilSwapsEnd() {
	m.runFor(testLoadWindow + time.Second)
	for windowCount, previousCount := 0, -1; m.stepCount != previousCount; windowCount++ {
		if windowCount == 20 {
			m.t.Fatalf("the planner is still active after %d load windows", windowCount)
		}
		previousCount = m.stepCount
		m.runFor(testLoadWindow)
	}
}

func TestSustainedLoadIsBalancedByLeaderSwaps(t *testing.T) {
	sizes := [][2]int{{6, 48}, {30, 512}, {120, 4096}}
	if testing.Short() {
		sizes = sizes[:1]
	}
	for _, size := range sizes {
		m := newLoadedCluster(t, size[0], size[1], setCalls)
		before, _ := m.computePeakRatios()
		m.runUntilSwapsEnd()
		after, _ := m.computePeakRatios()
		t.Logf("%v: the busiest node went from %.2f to %.2f times the mean, in %d transfers", size, before, after, m.stepCount)
		if after >= before || after > 1.4 {
			t.Errorf("%v: peak_ratio=%.2f, expected at most 1.4 and less than %.2f", size, after, before)
		}
		mean := size[1] / size[0]
		requireRange(t, "leader_count", m.requireRepaired().leaderCounts, mean-1, mean+1)
		requireEqual(t, "add_count", m.addCount, 0)
	}
}

func TestUnevenSizesAreBalancedByReplicaSwaps(t *testing.T) {
	for _, stepLossRate := range []float64{0, 0.1} {
		m := newLoadedCluster(t, 12, 96, setSize)
		m.stepLossRate = stepLossRate
		_, before := m.computePeakRatios()
		m.runUntilSwapsEnd()
		_, after := m.computePeakRatios()
		t.Logf("step_loss_rate=%v: the fullest node went from %.2f to %.2f times the mean, in %d copies", stepLossRate, before, after, m.addCount)
		if after >= before || after > 1.25 {
			t.Errorf("peak_ratio=%.2f, expected at most 1.25 and less than %.2f", after, before)
		}
		requireRange(t, "replica_count", m.requireRepaired().replicaCounts, 23, 26)
	}
}

func TestBurstCausesNoStep(t *testing.T) {
	m := newLoadedCluster(t, 12, 96, func(usage *wire.ShardUsage, _ float64) { usage.CallsPerSecond = 500 })
	for range 3 {
		m.runFor(2 * testLoadWindow)
		for _, shard := range m.shards[1:10] {
			shard.usage = &wire.ShardUsage{CallsPerSecond: 100_000, WritesPerSecond: 50_000, LoadSplitHash: shard.descriptor.HashRange.FindMiddleSplitPoint()}
		}
		m.runFor(testLoadWindow / 2)
		for _, shard := range m.shards[1:10] {
			shard.usage = &wire.ShardUsage{CallsPerSecond: 500}
		}
	}
	m.runFor(2 * testLoadWindow)
	requireEqual(t, "step_count", m.stepCount, 0)
}

// Every round ends a period of the load window, and so searches for swaps.
func BenchmarkPlanRoundWithSwaps(b *testing.B) {
	m := newLoadedCluster(b, 120, 4096, func(usage *wire.ShardUsage, cost float64) { setCalls(usage, cost); setSize(usage, cost) })
	reports := m.buildReports()
	for b.Loop() {
		m.now = m.now.Add(testLoadWindow)
		view := newClusterView(m.state, reports)
		m.history.observeView(view, m.now)
		planSteps(view, m.history, m.now)
	}
}
