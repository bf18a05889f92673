package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// buildCutPeerReport returns nil until node has shared a shard with its cutPeer.
func (m *modelCluster) buildCutPeerReport(node *wire.Node) *wire.PeerReport {
	model := m.nodes[node.Id]
	if model.cutPeer == nil || model.cutPeerSince.IsZero() && !slices.ContainsFunc(m.shards, func(shard *modelShard) bool {
		return shard.descriptor.FindReplicaOnNode(node.Id) != nil && shard.descriptor.FindReplicaOnNode(model.cutPeer.Id) != nil
	}) {
		return nil
	}
	model.cutPeerSince = orNow(model.cutPeerSince, m.now)
	return &wire.PeerReport{NodeId: model.cutPeer.Id, UnreachableMs: max(uint64(m.now.Sub(model.cutPeerSince).Milliseconds()), 1), NeverAnswered: true}
}

func TestMovesAvoidACutLinkBetweenVoters(t *testing.T) {
	drainNode := func(_ *modelCluster, node *wire.Node) { node.State = wire.NodeState_NODE_STATE_DRAINING }
	for name, trigger := range map[string]func(*modelCluster, *wire.Node){
		"rebalancing": func(*modelCluster, *wire.Node) {},
		"full disk":   func(m *modelCluster, node *wire.Node) { m.setFreeBytes(node, 30<<20) },
		"drain":       drainNode,
	} {
		for direction, isFromSpare := range map[string]bool{"from the spare": true, "to the spare": false} {
			t.Run(name+" "+direction, func(t *testing.T) {
				m := newModelCluster(t, 1, 3, 3, 8, Config{})
				spare, voter := m.addNode(3), m.state.Nodes[1]
				m.setFreeBytes(spare, 1<<30)
				if isFromSpare {
					m.nodes[spare.Id].cutPeer = voter
				} else {
					m.nodes[voter.Id].cutPeer = spare
				}
				trigger(m, m.state.Nodes[0])
				m.runFor(time.Minute)
				addCount := m.addCount
				m.runFor(time.Minute)
				requireEqual(t, "add_count", m.addCount, addCount)
				requireEqual(t, "replica_count of the spare", summarizeStatus(m.buildView()).Nodes[3].ReplicaCount, 0)

				m.nodes[spare.Id].cutPeer, m.nodes[voter.Id].cutPeer = nil, nil
				m.runFor(time.Minute)
				requireEqual(t, "the spare has replicas once the link works", summarizeStatus(m.buildView()).Nodes[3].ReplicaCount >= 4, true)
			})
		}
	}
}

func TestDrainAndRepairPreferAWorkingLinkToAZone(t *testing.T) {
	for name, isDrain := range map[string]bool{"drain": true, "repair": false} {
		t.Run(name, func(t *testing.T) {
			m := newModelCluster(t, 1, 3, 3, 8, Config{})
			spare := m.addNode(3)
			m.nodes[spare.Id].cutPeer = m.state.Nodes[1]
			m.runFor(time.Minute)
			if isDrain {
				m.state.Nodes[0].State = wire.NodeState_NODE_STATE_DRAINING
			} else {
				m.stopNode(m.state.Nodes[0], false)
			}
			m.addNode(3)
			m.runFor(2 * time.Minute)
			status := summarizeStatus(m.buildView())
			requireEqual(t, "replica_count of the source", status.Nodes[0].ReplicaCount, 0)
			requireEqual(t, "under_replicated_shard_count", status.UnderReplicatedShardCount, 0)
			for _, shard := range m.shards {
				requireEqual(t, "the shard spans the cut link",
					shard.descriptor.FindReplicaOnNode(spare.Id) != nil && shard.descriptor.FindReplicaOnNode(m.state.Nodes[1].Id) != nil, false)
			}
		})
	}
}
