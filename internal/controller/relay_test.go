package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestControllerUsesANodeThatOnlyOthersReach(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *fakeCluster) {
		c.bootstrapCluster()
		c.runLocked(func() {
			c.modifyReport = func(report *wire.NodeReport) { report.MaxEntryVersion = wire.MaxEntryVersion }
		})
		leaderIndex := slices.IndexFunc(c.nodes, (*fakeNode).IsMetadataLeader)
		observer, drained := c.nodes[(leaderIndex+1)%3], c.nodes[(leaderIndex+2)%3]
		spare := c.startNode(newTestNode(3+(leaderIndex+2)%3, 3))
		// The spare has no peers, and the observer leads a third of the shards.
		for _, n := range []*fakeNode{spare, observer} {
			c.network.Block(c.nodes[leaderIndex].node.Name, n.node.Name)
		}
		_, err := c.sendJoin((leaderIndex+2)%3, spare.node, 0)
		requireNoError(t, err)
		_, err = Administer(t.Context(), c.pool, []string{drained.node.Address}, newDrainRequest(drained.node.Name))
		requireNoError(t, err)
		time.Sleep(time.Minute)
		status, err := FetchStatus(t.Context(), c.pool, []string{drained.node.Address})
		requireNoError(t, err)
		requireEqual(t, "replica_count of the spare", status.Nodes[3].ReplicaCount, 13)
		requireEqual(t, "state version of the spare", spare.ClusterState().Version, c.nodes[leaderIndex].ClusterState().Version)
	})
}

func TestRelayCallsOnlyMembers(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *fakeCluster) {
		c.bootstrapCluster()
		request := &wire.RelayRequest{Address: c.startNode(newTestNode(3, 3)).node.Address, Request: &wire.RelayRequest_NodeReport{NodeReport: &wire.NodeReportRequest{}}}
		err := c.pool.Get(c.nodes[0].node.Address).Call(t.Context(), wire.Method_METHOD_RELAY, request, &wire.NodeReport{})
		requireErrorText(t, err, "is not that of a member")
	})
}
