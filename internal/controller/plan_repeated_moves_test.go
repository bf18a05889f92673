package controller

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestRepairReplacesALearnerBehindACutLink(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 8, Config{})
	m.stopNode(m.state.Nodes[0], false)
	m.runFor(15 * time.Second)
	// The cut is unknown until the spare has a learner, which cannot recover without both voters.
	spare := m.nodes[m.addNode(3).Id]
	spare.cutPeer, spare.dropsSnapshots = m.state.Nodes[1], true
	m.addNode(3)
	m.runFor(time.Minute)
	status := summarizeStatus(m.buildView())
	requireEqual(t, "under_replicated_shard_count", status.UnderReplicatedShardCount, 0)
	requireEqual(t, "replica_count of the working spare", status.Nodes[4].ReplicaCount, 9)
	addCount := m.addCount
	m.runFor(time.Minute)
	requireEqual(t, "add_count", m.addCount, addCount)
}

func TestWaitingDrainStartsNoOtherMoveOfItsShards(t *testing.T) {
	for name, freeBytes := range map[string]uint64{"rebalancing": 1 << 30, "full disk": 30 << 20} {
		t.Run(name, func(t *testing.T) {
			m := newModelCluster(t, 1, 3, 3, 8, Config{})
			m.setFreeBytes(m.state.Nodes[0], freeBytes)
			spare := m.joinNode(newTestNode(5, 3))
			m.stopNode(spare, true)
			m.state.Nodes[2].State = wire.NodeState_NODE_STATE_DRAINING
			m.setFreeBytes(m.joinNode(newTestNode(6, 3)), 1<<30)
			m.runFor(time.Minute)
			requireEqual(t, "add_count while the drain waits", m.addCount, 0)
			m.restartNode(spare)
			m.runFor(time.Minute)
			status := summarizeStatus(m.buildView())
			requireEqual(t, "replica_count of the draining node", status.Nodes[2].ReplicaCount, 0)
			requireEqual(t, "the added node has replicas", status.Nodes[4].ReplicaCount >= 4, true)
		})
	}
}

func TestZoneMovesRequireSpaceOnTheTarget(t *testing.T) {
	m := newModelCluster(t, 1, 3, 2, 8, Config{})
	target := m.joinNode(newTestNode(5, 3))
	m.setFreeBytes(target, testReserveBytes*13/10)
	m.runFor(time.Minute)
	requireEqual(t, "add_count", m.addCount, 0)
	m.setFreeBytes(target, 1<<30)
	m.runFor(time.Minute)
	m.requireRepaired()
}

func TestLaggingReplicaMovesToNoDiskThatItWouldFill(t *testing.T) {
	const shardSizeBytes = testReserveBytes / 2
	m := newModelCluster(t, 1, 3, 3, 1, Config{})
	source, target, shard := m.state.Nodes[2], m.joinNode(newTestNode(5, 3)), m.shards[1]
	m.setFreeBytes(target, testReserveBytes+shardSizeBytes-1)
	m.setFreeBytes(source, testReserveBytes*2/5)
	shard.usage, shard.leaderNodeID = &wire.ShardUsage{SizeBytes: shardSizeBytes}, m.state.Nodes[0].Id
	shard.replicaByNodeID[source.Id].caughtUpAt = m.now.Add(time.Hour)
	m.runFor(10 * time.Second)
	requireEqual(t, "add_count", m.addCount, 0)
	m.setFreeBytes(target, testReserveBytes+shardSizeBytes)
	m.runFor(10 * time.Second)
	requireEqual(t, "the source has a replica", shard.descriptor.FindReplicaOnNode(source.Id) != nil, false)
}

// newClusterWithSmallSpare returns a cluster whose only spare in source's zone has no space for shard. Another zone has a large one.
func newClusterWithSmallSpare(t *testing.T) (m *modelCluster, source, smallSpare *wire.Node, shard *modelShard) {
	const shardSizeBytes = testReserveBytes / 2
	m = newModelCluster(t, 1, 3, 3, 1, Config{})
	source, smallSpare, shard = m.state.Nodes[2], m.joinNode(newTestNode(5, 3)), m.shards[1]
	m.setFreeBytes(smallSpare, testReserveBytes+shardSizeBytes-1)
	m.setFreeBytes(m.joinNode(newTestNode(3, 3)), 100*testReserveBytes)
	shard.usage, shard.leaderNodeID = &wire.ShardUsage{SizeBytes: shardSizeBytes}, m.state.Nodes[0].Id
	return m, source, smallSpare, shard
}

func TestMovesPreferSpaceToAZone(t *testing.T) {
	for name, trigger := range map[string]func(*modelCluster, *wire.Node){
		"drain":  func(_ *modelCluster, source *wire.Node) { source.State = wire.NodeState_NODE_STATE_DRAINING },
		"repair": func(m *modelCluster, source *wire.Node) { m.stopNode(source, false) },
		"lagging voter": func(m *modelCluster, source *wire.Node) {
			m.setFreeBytes(source, testReserveBytes*2/5)
			m.shards[1].replicaByNodeID[source.Id].caughtUpAt = m.now.Add(time.Hour)
		},
	} {
		t.Run(name, func(t *testing.T) {
			m, source, smallSpare, shard := newClusterWithSmallSpare(t)
			trigger(m, source)
			m.runFor(2 * time.Minute)
			requireEqual(t, "the source has a replica", shard.descriptor.FindReplicaOnNode(source.Id) != nil, false)
			requireEqual(t, "the small spare has a replica", shard.descriptor.FindReplicaOnNode(smallSpare.Id) != nil, false)
			requireEqual(t, "learners of the shard", shard.descriptor.NextReplicaId-m.state.Shards[1].NextReplicaId, 1)
		})
	}
}

func TestOnlyARepairFillsTheSoleSpare(t *testing.T) {
	m, source, smallSpare, shard := newClusterWithSmallSpare(t)
	m.setFreeBytes(m.state.Nodes[4], testReserveBytes/2)
	source.State = wire.NodeState_NODE_STATE_DRAINING
	m.runFor(time.Minute)
	requireEqual(t, "the drain uses the small spare", shard.descriptor.FindReplicaOnNode(smallSpare.Id) != nil, false)
	m.stopNode(source, false)
	m.runFor(time.Minute)
	requireEqual(t, "the repair uses the small spare", shard.descriptor.FindReplicaOnNode(smallSpare.Id).IsVoter(), true)
}

// The spare in the source's zone has the margin for one large shard and all small ones, but not for two large ones.
func TestDrainAwaitsTransfersBeforeItGivesUpAZone(t *testing.T) {
	const largeSizeBytes = testReserveBytes / 2
	for largeCount, expectedCount := range map[int]uint32{1: 9, 8: 2} {
		m := newModelCluster(t, 1, 3, 3, 8, Config{})
		for _, shard := range m.shards[1 : 1+largeCount] {
			shard.usage = &wire.ShardUsage{SizeBytes: largeSizeBytes}
		}
		spare := m.joinNode(newTestNode(5, 3))
		m.setFreeBytes(m.joinNode(newTestNode(3, 3)), 100*testReserveBytes)
		m.state.Nodes[2].State = wire.NodeState_NODE_STATE_DRAINING
		for range 200 {
			freeBytes := uint64(testReserveBytes*3/2 + largeSizeBytes*3/2)
			for _, shard := range m.shards {
				if m.isCaughtUp(shard, spare.Id) {
					freeBytes -= shard.usage.GetSizeBytes()
				}
			}
			requireEqual(t, "the spare's disk is full", m.setFreeBytes(spare, freeBytes).diskFull, false)
			m.runRound()
		}
		status := summarizeStatus(m.buildView())
		requireEqual(t, "replica_count of the source", status.Nodes[2].ReplicaCount, 0)
		requireEqual(t, "replica_count of the spare", status.Nodes[3].ReplicaCount, expectedCount)
	}
}

func TestSwapsRequireSpaceOnBothNodes(t *testing.T) {
	m := newLoadedCluster(t, 12, 96, setSize)
	for _, node := range m.state.Nodes {
		m.setFreeBytes(node, testReserveBytes*3/2)
	}
	m.runUntilSwapsEnd()
	requireEqual(t, "add_count without space", m.addCount, 0)
	// No node has space for the largest shard, which keeps no smaller one from moving.
	for _, node := range m.state.Nodes {
		m.setFreeBytes(node, wire.DefaultMaxShardSizeMiB<<20/4)
	}
	m.runUntilSwapsEnd()
	requireEqual(t, "shards are swapped with space", m.addCount > 0, true)
}
