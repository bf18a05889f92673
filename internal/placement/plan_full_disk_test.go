package placement

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/clustermodel"
	"github.com/kiwave/kvgate/internal/wire"
)

const testReserveBytes = 48 << 20

func (m *modelCluster) setFreeBytes(node *wire.Node, freeBytes uint64) *clustermodel.Node {
	model := m.Nodes[node.Id]
	model.DiskFreeBytes, model.DiskReserveBytes, model.DiskFull = freeBytes, testReserveBytes, freeBytes < testReserveBytes
	return model
}

func TestOptionalMovesRequireSpaceOnTheTarget(t *testing.T) {
	const shardSizeBytes, minFreeBytes = 12 << 20, testReserveBytes*3/2 + 12<<20
	for _, testCase := range []struct {
		name                             string
		sourceFreeBytes, targetFreeBytes uint64
		expectedAddCount                 int
	}{
		{"full source and low target", 30 << 20, minFreeBytes - 1, 0},
		{"full source and space for one shard", 30 << 20, minFreeBytes, 1},
		{"full source and space for two shards", 30 << 20, minFreeBytes + shardSizeBytes, 2},
		{"rebalancing and low target", 1 << 30, minFreeBytes - 1, 0},
		{"rebalancing and space for one shard", 1 << 30, minFreeBytes, 1},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			m := newModelCluster(t, 1, 3, 3, 8, Policy{})
			for _, shard := range m.Shards {
				shard.Usage = &wire.ShardUsage{SizeBytes: shardSizeBytes}
			}
			m.setFreeBytes(m.State.Nodes[2], testCase.sourceFreeBytes)
			m.runFor(time.Minute)
			target := m.JoinNode(clustermodel.NewNode(5, 3))
			m.setFreeBytes(target, testCase.targetFreeBytes)
			for range 200 {
				m.runRound()
				// A replica uses its space once it has caught up.
				freeBytes := testCase.targetFreeBytes
				for _, shard := range m.Shards {
					if m.IsCaughtUp(shard, target.Id) {
						freeBytes -= min(shardSizeBytes, freeBytes-1)
					}
				}
				m.setFreeBytes(target, freeBytes)
			}
			requireEqual(t, "add_count", m.AddCount, testCase.expectedAddCount)
		})
	}
}

func TestVotersStayOnAFullDiskIfTheTargetReportsNoReserve(t *testing.T) {
	m := newModelCluster(t, 1, 4, 4, 8, Policy{})
	m.runUntilIdle()
	addCount := m.AddCount
	m.setFreeBytes(m.State.Nodes[0], 30<<20)
	m.runFor(time.Minute)
	requireEqual(t, "add_count", m.AddCount, addCount)
}

func TestVotersLeaveAFullDiskWithinTheirZone(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 8, Policy{})
	countReplicas := func(index int) uint32 { return SummarizeStatus(m.buildView()).Nodes[index].ReplicaCount }
	full := m.setFreeBytes(m.State.Nodes[2], 40<<20)
	m.setFreeBytes(m.AddNode(3), 1<<30)
	m.setFreeBytes(m.AddNode(3), 1<<30)
	m.runFor(time.Minute)
	requireEqual(t, "replica_count beside spares in other zones", countReplicas(2), 9)

	m.setFreeBytes(m.AddNode(3), 1<<30)
	m.runFor(time.Minute)
	requireEqual(t, "replica_count beside a spare in the zone", countReplicas(2), 0)
	requireEqual(t, "under_replicated_shard_count", SummarizeStatus(m.buildView()).UnderReplicatedShardCount, 0)

	full.DiskFull, full.DiskFreeBytes = false, 50<<20
	m.runFor(time.Minute)
	requireEqual(t, "replica_count just above the reserve", countReplicas(2), 0)
	full.DiskFreeBytes = 1 << 30
	m.runFor(time.Minute)
	requireEqual(t, "replica_count with space", countReplicas(2), 4)
}

func TestDrainMovesALeaderWhoseFollowersAreFull(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 8, Policy{})
	m.Nodes[m.State.Nodes[0].Id].DiskFull, m.Nodes[m.State.Nodes[1].Id].DiskFull = true, true
	m.State.Nodes[2].State = wire.NodeState_NODE_STATE_DRAINING
	m.JoinNode(clustermodel.NewNode(5, 3))
	m.runFor(20 * time.Second)
	requireEqual(t, "replica_count", SummarizeStatus(m.buildView()).Nodes[2].ReplicaCount, 0)
}
