package controller

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/testing/clustermodel"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestControllerUsesANodeThatOnlyOthersReach(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *fakeCluster) {
		c.bootstrapCluster()
		relayNode := clustermodel.NewNode(6, 3)
		c.runLocked(func() {
			c.modifyReport = func(report *wire.NodeReport) {
				report.MaxEntryVersion, report.DiskFull = wire.MaxEntryVersion, report.Node.Id == relayNode.Id
			}
		})
		leaderIndex := slices.IndexFunc(c.nodes, (*fakeNode).IsMetadataLeader)
		observer, drained := c.nodes[(leaderIndex+1)%3], c.nodes[(leaderIndex+2)%3]
		spare := c.startNode(clustermodel.NewNode(3+(leaderIndex+2)%3, 3))
		// The spare has no peers, and the observer leads a third of the shards.
		for _, n := range []*fakeNode{spare, observer} {
			c.network.Block(c.nodes[leaderIndex].node.Name, n.node.Name)
		}
		_, err := c.sendJoin((leaderIndex+2)%3, spare.node, 0)
		requireNoError(t, err)
		_, err = adminclient.Administer(t.Context(), c.pool, []string{drained.node.Address}, newDrainRequest(drained.node.Name))
		requireNoError(t, err)
		time.Sleep(time.Minute)
		c.runLocked(func() { requireEqual(t, "add_count of a drain across the cut link", c.model.AddCount, 0) })

		// A repair takes the spare, because the only other node has a full disk. That one relays.
		started := c.startNode(relayNode)
		state, err := c.sendJoin((leaderIndex+2)%3, relayNode, 0)
		requireNoError(t, err)
		c.runLocked(func() { started.state = state })
		c.stopNode((leaderIndex + 2) % 3)
		time.Sleep(time.Minute)
		status, err := adminclient.FetchStatus(t.Context(), c.pool, []string{relayNode.Address})
		requireNoError(t, err)
		requireEqual(t, "replica_count of the spare", status.Nodes[3].ReplicaCount, 13)
		requireEqual(t, "state version of the spare", spare.ClusterState().Version, c.nodes[leaderIndex].ClusterState().Version)
	})
}

func TestRelayCallsOnlyMembers(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *fakeCluster) {
		c.bootstrapCluster()
		request := &wire.RelayRequest{Address: c.startNode(clustermodel.NewNode(3, 3)).node.Address, Request: &wire.RelayRequest_NodeReport{NodeReport: &wire.NodeReportRequest{}}}
		err := c.pool.Get(c.nodes[0].node.Address).Call(t.Context(), wire.Method_METHOD_RELAY, request, &wire.NodeReport{})
		requireErrorText(t, err, "is not that of a member")
	})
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
		spare := c.startNode(clustermodel.NewNode(3+(leaderIndex+2)%3, 3)).node
		c.network.Block(controller.Name, spare.Name)
		_, err := c.sendJoin((leaderIndex+2)%3, spare, 0)
		requireNoError(t, err)
		fetchCause := func() string {
			status, err := adminclient.FetchStatus(t.Context(), c.pool, []string{observer.Address})
			requireNoError(t, err)
			return status.Nodes[3].ExclusionCause
		}
		time.Sleep(10 * time.Second)
		requireEqual(t, "cause without a drain", fetchCause(), "")
		_, err = adminclient.Administer(t.Context(), c.pool, []string{drained.Address}, newDrainRequest(drained.Name))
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
