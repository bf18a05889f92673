package controller

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const testReserveBytes = 48 << 20

func (m *modelCluster) setFreeBytes(node *wire.Node, freeBytes uint64) *modelNode {
	model := m.nodes[node.Id]
	model.diskFreeBytes, model.diskReserveBytes, model.diskFull = freeBytes, testReserveBytes, freeBytes < testReserveBytes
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
			m := newModelCluster(t, 1, 3, 3, 8, Config{})
			for _, shard := range m.shards {
				shard.usage = &wire.ShardUsage{SizeBytes: shardSizeBytes}
			}
			m.setFreeBytes(m.state.Nodes[2], testCase.sourceFreeBytes)
			m.runFor(time.Minute)
			target := m.joinNode(newTestNode(5, 3))
			m.setFreeBytes(target, testCase.targetFreeBytes)
			for range 200 {
				m.runRound()
				// A replica uses its space once it has caught up.
				freeBytes := testCase.targetFreeBytes
				for _, shard := range m.shards {
					if m.isCaughtUp(shard, target.Id) {
						freeBytes -= min(shardSizeBytes, freeBytes-1)
					}
				}
				m.setFreeBytes(target, freeBytes)
			}
			requireEqual(t, "add_count", m.addCount, testCase.expectedAddCount)
		})
	}
}

func TestVotersStayOnAFullDiskIfTheTargetReportsNoReserve(t *testing.T) {
	m := newModelCluster(t, 1, 4, 4, 8, Config{})
	m.runUntilIdle()
	addCount := m.addCount
	m.setFreeBytes(m.state.Nodes[0], 30<<20)
	m.runFor(time.Minute)
	requireEqual(t, "add_count", m.addCount, addCount)
}

func TestVotersLeaveAFullDiskWithinTheirZone(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 8, Config{})
	countReplicas := func(index int) uint32 { return summarizeStatus(m.buildView()).Nodes[index].ReplicaCount }
	full := m.setFreeBytes(m.state.Nodes[2], 40<<20)
	m.setFreeBytes(m.addNode(3), 1<<30)
	m.setFreeBytes(m.addNode(3), 1<<30)
	m.runFor(time.Minute)
	requireEqual(t, "replica_count beside spares in other zones", countReplicas(2), 9)

	m.setFreeBytes(m.addNode(3), 1<<30)
	m.runFor(time.Minute)
	requireEqual(t, "replica_count beside a spare in the zone", countReplicas(2), 0)
	requireEqual(t, "under_replicated_shard_count", summarizeStatus(m.buildView()).UnderReplicatedShardCount, 0)

	full.diskFull, full.diskFreeBytes = false, 50<<20
	m.runFor(time.Minute)
	requireEqual(t, "replica_count just above the reserve", countReplicas(2), 0)
	full.diskFreeBytes = 1 << 30
	m.runFor(time.Minute)
	requireEqual(t, "replica_count with space", countReplicas(2), 4)
}

func TestDrainMovesALeaderWhoseFollowersAreFull(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 8, Config{})
	m.nodes[m.state.Nodes[0].Id].diskFull, m.nodes[m.state.Nodes[1].Id].diskFull = true, true
	m.state.Nodes[2].State = wire.NodeState_NODE_STATE_DRAINING
	m.joinNode(newTestNode(5, 3))
	m.runFor(20 * time.Second)
	requireEqual(t, "replica_count", summarizeStatus(m.buildView()).Nodes[2].ReplicaCount, 0)
}
