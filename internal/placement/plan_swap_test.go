package placement

import (
	"math"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const testLoadWindow = time.Minute

// newLoadedCluster gives the shards log-normal loads or sizes, with a mean of about a tenth of the limit.
func newLoadedCluster(t testing.TB, nodeCount, shardCount int, setUsage func(usage *wire.ShardUsage, cost float64)) *modelCluster {
	m := newModelCluster(t, 1, nodeCount, 3, shardCount, Policy{})
	m.idleInterval = testLoadWindow / loadPeriodCount / 2
	m.State.Config.Shards = &wire.ShardLimits{LoadWindowMs: uint32(testLoadWindow.Milliseconds())}
	for _, shard := range m.Shards {
		shard.Usage = &wire.ShardUsage{}
		if shard.Descriptor.ShardId != wire.MetadataShardID {
			setUsage(shard.Usage, min(0.05*math.Exp(1.3*m.Random.NormFloat64()), 1))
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
	for _, shard := range m.Shards {
		calls[shard.LeaderNodeID] += int(shard.Usage.CallsPerSecond)
		totalCalls += float64(shard.Usage.CallsPerSecond)
		for _, replica := range shard.Descriptor.Replicas {
			sizes[replica.NodeId] += int(shard.Usage.SizeBytes)
			totalSize += float64(shard.Usage.SizeBytes)
		}
	}
	_, peakCalls := computeRange(calls)
	_, peakSize := computeRange(sizes)
	return float64(peakCalls*len(m.Nodes)) / max(totalCalls, 1), float64(peakSize*len(m.Nodes)) / max(totalSize, 1)
}

// runUntilSwapsEnd returns after a whole load window without a step.
func (m *modelCluster) runUntilSwapsEnd() {
	m.runFor(testLoadWindow + time.Second)
	for windowCount, previousCount := 0, -1; m.StepCount != previousCount; windowCount++ {
		if windowCount == 20 {
			m.T.Fatalf("the planner is still active after %d load windows", windowCount)
		}
		previousCount = m.StepCount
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
		t.Logf("%v: the busiest node went from %.2f to %.2f times the mean, in %d transfers", size, before, after, m.StepCount)
		if after >= before || after > 1.4 {
			t.Errorf("%v: peak_ratio=%.2f, expected at most 1.4 and less than %.2f", size, after, before)
		}
		mean := size[1] / size[0]
		requireRange(t, "leader_count", m.RequireRepaired().LeaderCounts, mean-1, mean+1)
		requireEqual(t, "add_count", m.AddCount, 0)
	}
}

func TestUnevenSizesAreBalancedByReplicaSwaps(t *testing.T) {
	for _, stepLossRate := range []float64{0, 0.1} {
		m := newLoadedCluster(t, 12, 96, setSize)
		m.StepLossRate = stepLossRate
		_, before := m.computePeakRatios()
		m.runUntilSwapsEnd()
		_, after := m.computePeakRatios()
		t.Logf("step_loss_rate=%v: the fullest node went from %.2f to %.2f times the mean, in %d copies", stepLossRate, before, after, m.AddCount)
		if after >= before || after > 1.25 {
			t.Errorf("peak_ratio=%.2f, expected at most 1.25 and less than %.2f", after, before)
		}
		requireRange(t, "replica_count", m.RequireRepaired().ReplicaCounts, 23, 26)
	}
}

func TestBurstCausesNoStep(t *testing.T) {
	m := newLoadedCluster(t, 12, 96, func(usage *wire.ShardUsage, _ float64) { usage.CallsPerSecond = 500 })
	for range 3 {
		m.runFor(2 * testLoadWindow)
		for _, shard := range m.Shards[1:10] {
			shard.Usage = &wire.ShardUsage{CallsPerSecond: 100_000, WritesPerSecond: 50_000, LoadSplitHash: shard.Descriptor.HashRange.FindMiddleSplitPoint()}
		}
		m.runFor(testLoadWindow / 2)
		for _, shard := range m.Shards[1:10] {
			shard.Usage = &wire.ShardUsage{CallsPerSecond: 500}
		}
	}
	m.runFor(2 * testLoadWindow)
	requireEqual(t, "step_count", m.StepCount, 0)
}

// Every round ends a period of the load window, and so searches for swaps.
func BenchmarkPlanRoundWithSwaps(b *testing.B) {
	m := newLoadedCluster(b, 120, 4096, func(usage *wire.ShardUsage, cost float64) { setCalls(usage, cost); setSize(usage, cost) })
	reports := m.BuildReports()
	for b.Loop() {
		m.Now = m.Now.Add(testLoadWindow)
		view := NewClusterView(m.State, reports)
		m.history.ObserveView(view, m.Now)
		PlanSteps(view, m.history, m.Now)
	}
}
