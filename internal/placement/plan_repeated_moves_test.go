package placement

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/clustermodel"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestRepairReplacesALearnerBehindACutLink(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 8, Policy{})
	m.StopNode(m.State.Nodes[0], false)
	m.runFor(15 * time.Second)
	// The cut is unknown until the spare has a learner, which cannot recover without both voters.
	spare := m.Nodes[m.AddNode(3).Id]
	spare.CutPeer, spare.DropsSnapshots = m.State.Nodes[1], true
	m.AddNode(3)
	m.runFor(time.Minute)
	status := SummarizeStatus(m.buildView())
	requireEqual(t, "under_replicated_shard_count", status.UnderReplicatedShardCount, 0)
	requireEqual(t, "replica_count of the working spare", status.Nodes[4].ReplicaCount, 9)
	addCount := m.AddCount
	m.runFor(time.Minute)
	requireEqual(t, "add_count", m.AddCount, addCount)
}

func TestWaitingDrainStartsNoOtherMoveOfItsShards(t *testing.T) {
	for name, freeBytes := range map[string]uint64{"rebalancing": 1 << 30, "full disk": 30 << 20} {
		t.Run(name, func(t *testing.T) {
			m := newModelCluster(t, 1, 3, 3, 8, Policy{})
			m.setFreeBytes(m.State.Nodes[0], freeBytes)
			spare := m.JoinNode(clustermodel.NewNode(5, 3))
			m.StopNode(spare, true)
			m.State.Nodes[2].State = wire.NodeState_NODE_STATE_DRAINING
			m.setFreeBytes(m.JoinNode(clustermodel.NewNode(6, 3)), 1<<30)
			m.runFor(time.Minute)
			requireEqual(t, "add_count while the drain waits", m.AddCount, 0)
			m.RestartNode(spare)
			m.runFor(time.Minute)
			status := SummarizeStatus(m.buildView())
			requireEqual(t, "replica_count of the draining node", status.Nodes[2].ReplicaCount, 0)
			requireEqual(t, "the added node has replicas", status.Nodes[4].ReplicaCount >= 4, true)
		})
	}
}

func TestZoneMovesRequireSpaceOnTheTarget(t *testing.T) {
	m := newModelCluster(t, 1, 3, 2, 8, Policy{})
	target := m.JoinNode(clustermodel.NewNode(5, 3))
	m.setFreeBytes(target, testReserveBytes*13/10)
	m.runFor(time.Minute)
	requireEqual(t, "add_count", m.AddCount, 0)
	m.setFreeBytes(target, 1<<30)
	m.runFor(time.Minute)
	m.RequireRepaired()
}

func TestLaggingReplicaMovesToNoDiskThatItWouldFill(t *testing.T) {
	const shardSizeBytes = testReserveBytes / 2
	m := newModelCluster(t, 1, 3, 3, 1, Policy{})
	source, target, shard := m.State.Nodes[2], m.JoinNode(clustermodel.NewNode(5, 3)), m.Shards[1]
	m.setFreeBytes(target, testReserveBytes+shardSizeBytes-1)
	m.setFreeBytes(source, testReserveBytes*2/5)
	shard.Usage, shard.LeaderNodeID = &wire.ShardUsage{SizeBytes: shardSizeBytes}, m.State.Nodes[0].Id
	shard.ReplicaByNodeID[source.Id].CaughtUpAt = m.Now.Add(time.Hour)
	m.runFor(10 * time.Second)
	requireEqual(t, "add_count", m.AddCount, 0)
	m.setFreeBytes(target, testReserveBytes+shardSizeBytes)
	m.runFor(10 * time.Second)
	requireEqual(t, "the source has a replica", shard.Descriptor.FindReplicaOnNode(source.Id) != nil, false)
}

// newClusterWithSmallSpare returns a cluster whose only spare in source's zone has no space for shard. Another zone has a large one.
func newClusterWithSmallSpare(t *testing.T) (m *modelCluster, source, smallSpare *wire.Node, shard *clustermodel.Shard) {
	const shardSizeBytes = testReserveBytes / 2
	m = newModelCluster(t, 1, 3, 3, 1, Policy{})
	source, smallSpare, shard = m.State.Nodes[2], m.JoinNode(clustermodel.NewNode(5, 3)), m.Shards[1]
	m.setFreeBytes(smallSpare, testReserveBytes+shardSizeBytes-1).DiskGrowthBytes = new(uint64)
	m.setFreeBytes(m.JoinNode(clustermodel.NewNode(3, 3)), 100*testReserveBytes)
	shard.Usage, shard.LeaderNodeID = &wire.ShardUsage{SizeBytes: shardSizeBytes}, m.State.Nodes[0].Id
	return m, source, smallSpare, shard
}

func TestMovesPreferSpaceToAZone(t *testing.T) {
	for name, trigger := range map[string]func(*modelCluster, *wire.Node){
		"drain":  func(_ *modelCluster, source *wire.Node) { source.State = wire.NodeState_NODE_STATE_DRAINING },
		"repair": func(m *modelCluster, source *wire.Node) { m.StopNode(source, false) },
		"lagging voter": func(m *modelCluster, source *wire.Node) {
			m.setFreeBytes(source, testReserveBytes*2/5)
			m.Shards[1].ReplicaByNodeID[source.Id].CaughtUpAt = m.Now.Add(time.Hour)
		},
	} {
		t.Run(name, func(t *testing.T) {
			m, source, smallSpare, shard := newClusterWithSmallSpare(t)
			trigger(m, source)
			m.runFor(2 * time.Minute)
			requireEqual(t, "the source has a replica", shard.Descriptor.FindReplicaOnNode(source.Id) != nil, false)
			requireEqual(t, "the small spare has a replica", shard.Descriptor.FindReplicaOnNode(smallSpare.Id) != nil, false)
			requireEqual(t, "learners of the shard", shard.Descriptor.NextReplicaId-m.State.Shards[1].NextReplicaId, 1)
		})
	}
}

func TestOnlyARepairFillsTheSoleSpare(t *testing.T) {
	m, source, smallSpare, shard := newClusterWithSmallSpare(t)
	m.setFreeBytes(m.State.Nodes[4], testReserveBytes/2)
	source.State = wire.NodeState_NODE_STATE_DRAINING
	m.runFor(time.Minute)
	requireEqual(t, "the drain uses the small spare", shard.Descriptor.FindReplicaOnNode(smallSpare.Id) != nil, false)
	m.StopNode(source, false)
	m.runFor(time.Minute)
	requireEqual(t, "the repair uses the small spare", shard.Descriptor.FindReplicaOnNode(smallSpare.Id).IsVoter(), true)
}

// The spare in the source's zone has the margin for one large shard and all small ones, but not for two large ones.
func TestDrainAwaitsTransfersBeforeItGivesUpAZone(t *testing.T) {
	const largeSizeBytes = testReserveBytes / 2
	for largeCount, expectedCount := range map[int]uint32{1: 9, 8: 2} {
		m := newModelCluster(t, 1, 3, 3, 8, Policy{})
		for index, shard := range m.Shards[1:] {
			shard.Usage = &wire.ShardUsage{SizeBytes: uint64(largeSizeBytes * toInt(index < largeCount))}
		}
		spare := m.JoinNode(clustermodel.NewNode(5, 3))
		m.setFreeBytes(m.JoinNode(clustermodel.NewNode(3, 3)), 100*testReserveBytes)
		m.State.Nodes[2].State = wire.NodeState_NODE_STATE_DRAINING
		for range 200 {
			freeBytes := uint64(testReserveBytes*3/2 + largeSizeBytes*3/2)
			for _, shard := range m.Shards {
				if m.IsCaughtUp(shard, spare.Id) {
					freeBytes -= shard.Usage.GetSizeBytes()
				}
			}
			requireEqual(t, "the spare's disk is full", m.setFreeBytes(spare, freeBytes).DiskFull, false)
			m.runRound()
		}
		status := SummarizeStatus(m.buildView())
		requireEqual(t, "replica_count of the source", status.Nodes[2].ReplicaCount, 0)
		requireEqual(t, "replica_count of the spare", status.Nodes[3].ReplicaCount, expectedCount)
	}
}

func TestSwapsRequireSpaceOnBothNodes(t *testing.T) {
	m := newLoadedCluster(t, 12, 96, setSize)
	for _, node := range m.State.Nodes {
		m.setFreeBytes(node, testReserveBytes*3/2)
	}
	m.runUntilSwapsEnd()
	requireEqual(t, "add_count without space", m.AddCount, 0)
	// No node has space for the largest shard, which keeps no smaller one from moving.
	for _, node := range m.State.Nodes {
		m.setFreeBytes(node, wire.DefaultMaxShardSizeMiB<<20*3/4)
	}
	m.runUntilSwapsEnd()
	requireEqual(t, "shards are swapped with space", m.AddCount > 0, true)
}
