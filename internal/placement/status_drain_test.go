package placement

import (
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

func (m *modelCluster) describeBlockedDrains() map[uint64]string {
	p := newPlanner(m.buildView(), NewHistory(m.history.policy), m.Now)
	return p.describeBlockedDrains(p.listPendingDrains())
}

func TestStatusExplainsADrainWithoutSpace(t *testing.T) {
	m, source, smallSpare, _ := newClusterWithSmallSpare(t)
	source.State = wire.NodeState_NODE_STATE_DRAINING
	requireEqual(t, "cause_count beside a large spare", len(m.describeBlockedDrains()), 0)
	m.setFreeBytes(m.State.Nodes[4], testReserveBytes/2)
	m.runFor(time.Minute)
	requireEqual(t, "cause", m.describeBlockedDrains()[smallSpare.Id],
		"shard 1 cannot move there from storage-2, because it would fill the disk; free some space or add a node")
}

func TestStatusExplainsADrainAcrossACutLink(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 8, Policy{})
	spare := m.AddNode(3)
	m.State.Nodes[0].State = wire.NodeState_NODE_STATE_DRAINING
	requireEqual(t, "cause_count without a fault", len(m.describeBlockedDrains()), 0)
	m.Nodes[spare.Id].CutPeer = m.State.Nodes[1]
	m.runFor(time.Minute)
	if cause := m.describeBlockedDrains()[spare.Id]; !strings.Contains(cause, "from storage-0, because the link to its voter on storage-1 is cut") {
		t.Errorf("cause=%q, expected the source and the link", cause)
	}
}
