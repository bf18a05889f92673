package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/placement"
	"github.com/kiwave/kvgate/internal/testing/clustermodel"
	"github.com/kiwave/kvgate/internal/wire"
)

// runWithAddedNode adds a node without replicas that is down, and passes a step that promotes it. The only control
// loop is the one that the test drives.
func runWithAddedNode(t *testing.T, added *wire.Node, test func(*testing.T, *fakeCluster, *controlLoop, placement.Step)) {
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
		test(t, c, &controlLoop{Service: service}, placement.Step{Subject: added, Request: &wire.ShardAdminRequest{Action: change}})
	})
}

func newRemovedNode() *wire.Node {
	removed := clustermodel.NewNode(3, 3)
	removed.MarkRemoving()
	return removed
}

// newOtherIdentity returns a second identity with the name and address of storage-2.
func newOtherIdentity() *wire.Node {
	other := clustermodel.NewNode(2, 3)
	other.Id += 0x100
	return other
}

func (l *controlLoop) collectCurrentView() *placement.ClusterView {
	state, _ := l.loadState()
	return l.collectView(l.ctx, state)
}

// runWithRetirableNode passes a view that retires a removed node, and then one that retires a replaced node.
func runWithRetirableNode(t *testing.T, test func(*testing.T, *controlLoop, *placement.ClusterView, placement.Step)) {
	for _, added := range []*wire.Node{newRemovedNode(), newOtherIdentity()} {
		runWithAddedNode(t, added, func(t *testing.T, _ *fakeCluster, loop *controlLoop, promotion placement.Step) {
			if !added.IsRemoving() {
				requireEqual(t, "has announced", loop.retireNodes(loop.collectCurrentView()), true)
			}
			view := loop.collectCurrentView()
			requireEqual(t, "retirable node count", len(view.ListRetirableNodes()), 1)
			test(t, loop, view, promotion)
		})
	}
}

type followerNode struct{ *fakeNode }

func (followerNode) IsMetadataLeader() bool { return false }

func TestViewFromBeforePromotionRetiresNothing(t *testing.T) {
	runWithRetirableNode(t, func(t *testing.T, loop *controlLoop, view *placement.ClusterView, promotion placement.Step) {
		requireEqual(t, "step count", len(loop.fencePromotions([]placement.Step{promotion})), 1)
		loop.retireNodes(view)
		state, _ := loop.loadState()
		requireEqual(t, "is retired", state.FindNode(promotion.Subject.Id).IsRetired(), false)
	})
}

func TestViewFromBeforeRetirementPromotesNothing(t *testing.T) {
	runWithRetirableNode(t, func(t *testing.T, loop *controlLoop, view *placement.ClusterView, promotion placement.Step) {
		requireEqual(t, "has retired", loop.retireNodes(view), true)
		requireEqual(t, "step count", len(loop.fencePromotions([]placement.Step{promotion})), 0)
	})
}

func TestNewDiskIsPromotedWhileMetadataShardTakesNoWrite(t *testing.T) {
	runWithAddedNode(t, newOtherIdentity(), func(t *testing.T, c *fakeCluster, loop *controlLoop, promotion placement.Step) {
		view := loop.collectCurrentView()
		c.runLocked(func() { c.isMetadataReadOnly = true })
		requireEqual(t, "step count", len(loop.fencePromotions([]placement.Step{promotion})), 1)

		c.runLocked(func() { c.isMetadataReadOnly = false })
		for range 2 {
			loop.retireNodes(view)
		}
		state, _ := loop.loadState()
		requireEqual(t, "is retired by a view from before the promotion", state.FindNode(promotion.Subject.Id).IsRetired(), false)
	})
}

func TestCachedStateDoesNotRuleOutRetirement(t *testing.T) {
	runWithAddedNode(t, newOtherIdentity(), func(t *testing.T, c *fakeCluster, loop *controlLoop, promotion placement.Step) {
		c.runLocked(func() { c.isMetadataDown = true })
		requireEqual(t, "step count", len(loop.fencePromotions([]placement.Step{promotion})), 0)
	})
}

func TestPromotionOfStoredLearnerWritesNoState(t *testing.T) {
	runWithAddedNode(t, newRemovedNode(), func(t *testing.T, _ *fakeCluster, loop *controlLoop, promotion placement.Step) {
		stored, err := loop.commitChange(t.Context(), func(state *wire.ClusterState) error {
			shard := state.Shards[0]
			shard.Replicas = append(shard.Replicas, &wire.Replica{Id: 4, NodeId: promotion.Subject.Id, Role: wire.RoleLearner})
			shard.ConfigIndex += 100
			return nil
		})
		requireNoError(t, err)
		requireEqual(t, "step count", len(loop.fencePromotions([]placement.Step{promotion})), 1)
		view := loop.collectCurrentView()
		requireEqual(t, "state version", view.State.Version, stored.Version)

		// That promotion may be in flight.
		requireEqual(t, "retirable node count", len(view.ListRetirableNodes()), 0)
		removed, err := loop.commitRemoval(t.Context(), newRemoveRequest(promotion.Subject.Name))
		requireNoError(t, err)
		requireEqual(t, "is retired", removed.FindNode(promotion.Subject.Id).IsRetired(), false)
	})
}

func TestNameMeansIdentityWithReplicasWhileBothAreDown(t *testing.T) {
	for _, emptyIndex := range []int{0, 4} {
		m := clustermodel.New(t, 1, 4, 3, 4)
		used, empty := m.State.Nodes[2], newOtherIdentity()
		m.StopNode(used, false)
		m.AdvanceRaft()
		reports := m.BuildReports()
		m.State.Nodes, m.State.EntryVersion = slices.Insert(m.State.Nodes, emptyIndex, empty), wire.EntryVersion4
		for _, report := range reports {
			report.MaxEntryVersion = wire.MaxEntryVersion
		}
		buildView := func() *placement.ClusterView { return placement.NewClusterView(m.State, reports) }
		// The empty one may have just joined.
		requireEqual(t, "retirable node count", len(buildView().ListRetirableNodes()), 0)
		requireEqual(t, "listed node count", len(placement.SummarizeStatus(buildView()).Nodes), 4)
		requireNoError(t, placement.SetNodeState(buildView(), "storage-0", wire.NodeState_NODE_STATE_DRAINING))
		requireErrorText(t, placement.SetNodeState(buildView(), "storage-1", wire.NodeState_NODE_STATE_DRAINING), "would leave 2 active nodes")

		view := buildView()
		for _, node := range view.Nodes {
			if node.IsLive() {
				node.Report.Peers = nil
			}
		}
		lostNodes, err := adminclient.ResolveLostNodes(view, []string{used.Name})
		requireNoError(t, err)
		requireEqual(t, "lost node ID", lostNodes[0].Id, used.Id)

		requireNoError(t, removeNode(buildView(), used.Name))
		requireEqual(t, "both are removing", used.IsRemoving() && empty.IsRemoving(), true)
	}
}
