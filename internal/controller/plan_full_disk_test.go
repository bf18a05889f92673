package controller

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestVotersLeaveAFullDiskWithinTheirZone(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 8, Config{})
	countReplicas := func(index int) uint32 { return summarizeStatus(m.buildView()).Nodes[index].ReplicaCount }
	full := m.nodes[m.state.Nodes[2].Id]
	full.diskFull, full.diskFreeBytes = true, 40<<20
	m.addNode(3)
	m.addNode(3)
	m.runFor(time.Minute)
	requireEqual(t, "replica_count beside spares in other zones", countReplicas(2), 9)

	m.addNode(3)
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
