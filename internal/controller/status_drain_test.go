package controller

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

func (m *modelCluster) describeBlockedDrains() map[uint64]string {
	p := newPlanner(m.buildView(), newHistory(m.history.config), m.now)
	return p.describeBlockedDrains(p.listPendingDrains())
}

func TestStatusExplainsADrainWithoutSpace(t *testing.T) {
	m, source, smallSpare, _ := newClusterWithSmallSpare(t)
	source.State = wire.NodeState_NODE_STATE_DRAINING
	requireEqual(t, "cause_count beside a large spare", len(m.describeBlockedDrains()), 0)
	m.setFreeBytes(m.state.Nodes[4], testReserveBytes/2)
	m.runFor(time.Minute)
	requireEqual(t, "cause", m.describeBlockedDrains()[smallSpare.Id],
		"shard 1 cannot move there from storage-2, because it would fill the disk; free some space or add a node")
}

func TestStatusExplainsADrainAcrossACutLink(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 8, Config{})
	spare := m.addNode(3)
	m.state.Nodes[0].State = wire.NodeState_NODE_STATE_DRAINING
	requireEqual(t, "cause_count without a fault", len(m.describeBlockedDrains()), 0)
	m.nodes[spare.Id].cutPeer = m.state.Nodes[1]
	m.runFor(time.Minute)
	if cause := m.describeBlockedDrains()[spare.Id]; !strings.Contains(cause, "from storage-0, because the link to its voter on storage-1 is cut") {
		t.Errorf("cause=%q, expected the source and the link", cause)
	}
}

// The spare has no peers, so only the controller knows of the link.
func TestStatusExplainsADrainAcrossTheControllersCutLink(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *fakeCluster) {
		c.bootstrapCluster()
		c.runLocked(func() {
			c.modifyReport = func(report *wire.NodeReport) { report.MaxEntryVersion = wire.MaxEntryVersion }
		})
		leaderIndex := slices.IndexFunc(c.nodes, (*fakeNode).IsMetadataLeader)
		controller, observer, drained := c.nodes[leaderIndex].node, c.nodes[(leaderIndex+1)%3].node, c.nodes[(leaderIndex+2)%3].node
		spare := c.startNode(newTestNode(3+(leaderIndex+2)%3, 3)).node
		c.network.Block(controller.Name, spare.Name)
		_, err := c.sendJoin((leaderIndex+2)%3, spare, 0)
		requireNoError(t, err)
		fetchCause := func() string {
			status, err := FetchStatus(t.Context(), c.pool, []string{observer.Address})
			requireNoError(t, err)
			return status.Nodes[3].ExclusionCause
		}
		time.Sleep(10 * time.Second)
		requireEqual(t, "cause without a drain", fetchCause(), "")
		_, err = Administer(t.Context(), c.pool, []string{drained.Address}, newDrainRequest(drained.Name))
		requireNoError(t, err)
		time.Sleep(time.Minute)
		if cause := fetchCause(); !strings.Contains(cause, "the link to its voter on "+controller.Name+" is cut") {
			t.Errorf("cause=%q, expected the link to %s", cause, controller.Name)
		}
		c.network.Heal()
		time.Sleep(time.Minute)
		requireEqual(t, "cause once the link works", fetchCause(), "")
	})
}
