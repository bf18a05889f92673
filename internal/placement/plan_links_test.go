package placement

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestMovesAvoidACutLinkBetweenVoters(t *testing.T) {
	drainNode := func(_ *modelCluster, node *wire.Node) { node.State = wire.NodeState_NODE_STATE_DRAINING }
	for name, trigger := range map[string]func(*modelCluster, *wire.Node){
		"rebalancing": func(*modelCluster, *wire.Node) {},
		"full disk":   func(m *modelCluster, node *wire.Node) { m.setFreeBytes(node, 30<<20) },
		"drain":       drainNode,
	} {
		for direction, isFromSpare := range map[string]bool{"from the spare": true, "to the spare": false} {
			t.Run(name+" "+direction, func(t *testing.T) {
				m := newModelCluster(t, 1, 3, 3, 8, Policy{})
				spare, voter := m.AddNode(3), m.State.Nodes[1]
				m.setFreeBytes(spare, 1<<30)
				if isFromSpare {
					m.Nodes[spare.Id].CutPeer = voter
				} else {
					m.Nodes[voter.Id].CutPeer = spare
				}
				trigger(m, m.State.Nodes[0])
				m.runFor(time.Minute)
				addCount := m.AddCount
				m.runFor(time.Minute)
				requireEqual(t, "add_count", m.AddCount, addCount)
				requireEqual(t, "replica_count of the spare", SummarizeStatus(m.buildView()).Nodes[3].ReplicaCount, 0)

				m.Nodes[spare.Id].CutPeer, m.Nodes[voter.Id].CutPeer = nil, nil
				m.runFor(time.Minute)
				requireEqual(t, "the spare has replicas once the link works", SummarizeStatus(m.buildView()).Nodes[3].ReplicaCount >= 4, true)
			})
		}
	}
}

func TestDrainAndRepairPreferAWorkingLinkToAZone(t *testing.T) {
	for name, isDrain := range map[string]bool{"drain": true, "repair": false} {
		t.Run(name, func(t *testing.T) {
			m := newModelCluster(t, 1, 3, 3, 8, Policy{})
			spare := m.AddNode(3)
			m.Nodes[spare.Id].CutPeer = m.State.Nodes[1]
			m.runFor(time.Minute)
			if isDrain {
				m.State.Nodes[0].State = wire.NodeState_NODE_STATE_DRAINING
			} else {
				m.StopNode(m.State.Nodes[0], false)
			}
			m.AddNode(3)
			m.runFor(2 * time.Minute)
			status := SummarizeStatus(m.buildView())
			requireEqual(t, "replica_count of the source", status.Nodes[0].ReplicaCount, 0)
			requireEqual(t, "under_replicated_shard_count", status.UnderReplicatedShardCount, 0)
			for _, shard := range m.Shards {
				requireEqual(t, "the shard spans the cut link",
					shard.Descriptor.FindReplicaOnNode(spare.Id) != nil && shard.Descriptor.FindReplicaOnNode(m.State.Nodes[1].Id) != nil, false)
			}
		})
	}
}
