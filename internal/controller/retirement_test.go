package controller

import (
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

// runWithRetirableNode passes a view in which a removed node without replicas is retirable, and a step that promotes it.
// The only control loop is the one that the test drives.
func runWithRetirableNode(t *testing.T, test func(*testing.T, *controlLoop, *clusterView, step)) {
	runWithCluster(t, 3, func(t *testing.T, c *fakeCluster) {
		c.bootstrapCluster()
		for _, n := range c.nodes {
			n.service.Close()
		}
		service := Start(Config{Node: followerNode{c.nodes[0]}, Network: c.network.Host("client")})
		t.Cleanup(service.Close)
		removed := newTestNode(3, 3)
		removed.State = wire.NodeState_NODE_STATE_REMOVING
		state, err := service.commitChange(t.Context(), func(state *wire.ClusterState) error {
			state.Nodes = append(state.Nodes, removed)
			return nil
		})
		requireNoError(t, err)
		view := service.collectView(t.Context(), state)
		requireEqual(t, "retirable node count", len(view.listRetirableNodes()), 1)
		change := &wire.ShardAdminRequest_ChangeReplicas{ChangeReplicas: &wire.ChangeReplicas{PromoteReplicaId: 4}}
		test(t, &controlLoop{Service: service}, view, step{subject: removed, request: &wire.ShardAdminRequest{Action: change}})
	})
}

type followerNode struct{ *fakeNode }

func (followerNode) IsMetadataLeader() bool { return false }

func TestViewFromBeforePromotionRetiresNothing(t *testing.T) {
	runWithRetirableNode(t, func(t *testing.T, loop *controlLoop, view *clusterView, promotion step) {
		requireEqual(t, "step count", len(loop.fencePromotions([]step{promotion})), 1)
		loop.retireNodes(view)
		requireEqual(t, "is retired", loop.loadState().FindNode(promotion.subject.Id).IsRetired(), false)
	})
}

func TestViewFromBeforeRetirementPromotesNothing(t *testing.T) {
	runWithRetirableNode(t, func(t *testing.T, loop *controlLoop, view *clusterView, promotion step) {
		requireEqual(t, "has retired", loop.retireNodes(view), true)
		requireEqual(t, "step count", len(loop.fencePromotions([]step{promotion})), 0)
	})
}

// This test shows a known issue of the README, and fails once that issue is gone.
func TestExpectedFailurePromotionOfNewDiskWaitsForMetadataShard(t *testing.T) {
	runWithRetirableNode(t, func(t *testing.T, loop *controlLoop, _ *clusterView, promotion step) {
		c := loop.config.Node.(followerNode).cluster
		c.runLocked(func() { c.isMetadataDown = true })
		requireEqual(t, "step count", len(loop.fencePromotions([]step{promotion})), 0)
	})
}
