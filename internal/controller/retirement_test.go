package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// runWithAddedNode adds a node without replicas that is down, and passes a step that promotes it. The only control
// loop is the one that the test drives.
func runWithAddedNode(t *testing.T, added *wire.Node, test func(*testing.T, *fakeCluster, *controlLoop, step)) {
	runWithCluster(t, 3, func(t *testing.T, c *fakeCluster) {
		c.bootstrapCluster()
		for _, n := range c.nodes {
			n.service.Close()
		}
		c.runLocked(func() {
			c.modifyReport = func(report *wire.NodeReport) { report.MaxEntryVersion = wire.MaxEntryVersion }
		})
		service := Start(Config{Node: followerNode{c.nodes[0]}, Network: c.network.Host("client")})
		t.Cleanup(service.Close)
		_, err := service.commitChange(t.Context(), func(state *wire.ClusterState) error {
			state.Nodes, state.EntryVersion = append(state.Nodes, added), wire.EntryVersion4
			return nil
		})
		requireNoError(t, err)
		time.Sleep(time.Second)
		change := &wire.ShardAdminRequest_ChangeReplicas{ChangeReplicas: &wire.ChangeReplicas{PromoteReplicaId: 4}}
		test(t, c, &controlLoop{Service: service}, step{subject: added, request: &wire.ShardAdminRequest{Action: change}})
	})
}

func newRemovedNode() *wire.Node {
	removed := newTestNode(3, 3)
	removed.MarkRemoving()
	return removed
}

// newOtherIdentity returns a second identity with the name and address of storage-2.
func newOtherIdentity() *wire.Node {
	other := newTestNode(2, 3)
	other.Id += 0x100
	return other
}

func (l *controlLoop) collectCurrentView() *clusterView {
	state, _ := l.loadState()
	return l.collectView(l.ctx, state)
}

// runWithRetirableNode passes a view that retires a removed node, and then one that retires a replaced node.
func runWithRetirableNode(t *testing.T, test func(*testing.T, *controlLoop, *clusterView, step)) {
	for _, added := range []*wire.Node{newRemovedNode(), newOtherIdentity()} {
		runWithAddedNode(t, added, func(t *testing.T, _ *fakeCluster, loop *controlLoop, promotion step) {
			if !added.IsRemoving() {
				requireEqual(t, "has announced", loop.retireNodes(loop.collectCurrentView()), true)
			}
			view := loop.collectCurrentView()
			requireEqual(t, "retirable node count", len(view.listRetirableNodes()), 1)
			test(t, loop, view, promotion)
		})
	}
}

type followerNode struct{ *fakeNode }

func (followerNode) IsMetadataLeader() bool { return false }

func TestViewFromBeforePromotionRetiresNothing(t *testing.T) {
	runWithRetirableNode(t, func(t *testing.T, loop *controlLoop, view *clusterView, promotion step) {
		requireEqual(t, "step count", len(loop.fencePromotions([]step{promotion})), 1)
		loop.retireNodes(view)
		state, _ := loop.loadState()
		requireEqual(t, "is retired", state.FindNode(promotion.subject.Id).IsRetired(), false)
	})
}

func TestViewFromBeforeRetirementPromotesNothing(t *testing.T) {
	runWithRetirableNode(t, func(t *testing.T, loop *controlLoop, view *clusterView, promotion step) {
		requireEqual(t, "has retired", loop.retireNodes(view), true)
		requireEqual(t, "step count", len(loop.fencePromotions([]step{promotion})), 0)
	})
}

func TestNewDiskIsPromotedWhileMetadataShardTakesNoWrite(t *testing.T) {
	runWithAddedNode(t, newOtherIdentity(), func(t *testing.T, c *fakeCluster, loop *controlLoop, promotion step) {
		view := loop.collectCurrentView()
		c.runLocked(func() { c.isMetadataReadOnly = true })
		requireEqual(t, "step count", len(loop.fencePromotions([]step{promotion})), 1)

		c.runLocked(func() { c.isMetadataReadOnly = false })
		for range 2 {
			loop.retireNodes(view)
		}
		state, _ := loop.loadState()
		requireEqual(t, "is retired by a view from before the promotion", state.FindNode(promotion.subject.Id).IsRetired(), false)
	})
}

func TestCachedStateDoesNotRuleOutRetirement(t *testing.T) {
	runWithAddedNode(t, newOtherIdentity(), func(t *testing.T, c *fakeCluster, loop *controlLoop, promotion step) {
		c.runLocked(func() { c.isMetadataDown = true })
		requireEqual(t, "step count", len(loop.fencePromotions([]step{promotion})), 0)
	})
}

func TestPromotionOfStoredLearnerWritesNoState(t *testing.T) {
	runWithAddedNode(t, newRemovedNode(), func(t *testing.T, _ *fakeCluster, loop *controlLoop, promotion step) {
		stored, err := loop.commitChange(t.Context(), func(state *wire.ClusterState) error {
			shard := state.Shards[0]
			shard.Replicas = append(shard.Replicas, &wire.Replica{Id: 4, NodeId: promotion.subject.Id, Role: wire.RoleLearner})
			shard.ConfigIndex += 100
			return nil
		})
		requireNoError(t, err)
		requireEqual(t, "step count", len(loop.fencePromotions([]step{promotion})), 1)
		view := loop.collectCurrentView()
		requireEqual(t, "state version", view.state.Version, stored.Version)

		// That promotion may be in flight.
		requireEqual(t, "retirable node count", len(view.listRetirableNodes()), 0)
		removed, err := loop.commitRemoval(t.Context(), newRemoveRequest(promotion.subject.Name))
		requireNoError(t, err)
		requireEqual(t, "is retired", removed.FindNode(promotion.subject.Id).IsRetired(), false)
	})
}

func TestNameMeansIdentityWithReplicasWhileBothAreDown(t *testing.T) {
	for _, emptyIndex := range []int{0, 4} {
		m := newModelCluster(t, 1, 4, 3, 4, Config{})
		used, empty := m.state.Nodes[2], newOtherIdentity()
		m.stopNode(used, false)
		m.advanceRaft()
		reports := m.buildReports()
		m.state.Nodes, m.state.EntryVersion = slices.Insert(m.state.Nodes, emptyIndex, empty), wire.EntryVersion4
		for _, report := range reports {
			report.MaxEntryVersion = wire.MaxEntryVersion
		}
		buildView := func() *clusterView { return newClusterView(m.state, reports) }
		// The empty one may have just joined.
		requireEqual(t, "retirable node count", len(buildView().listRetirableNodes()), 0)
		requireEqual(t, "listed node count", len(summarizeStatus(buildView()).Nodes), 4)
		requireNoError(t, setNodeState(buildView(), "storage-0", wire.NodeState_NODE_STATE_DRAINING))
		requireErrorText(t, setNodeState(buildView(), "storage-1", wire.NodeState_NODE_STATE_DRAINING), "would leave 2 active nodes")

		view := buildView()
		for _, node := range view.nodes {
			if node.isLive() {
				node.report.Peers = nil
			}
		}
		lostNodes, err := resolveLostNodes(view, []string{used.Name})
		requireNoError(t, err)
		requireEqual(t, "lost node ID", lostNodes[0].Id, used.Id)

		requireNoError(t, removeNode(buildView(), used.Name))
		requireEqual(t, "both are removing", used.IsRemoving() && empty.IsRemoving(), true)
	}
}
