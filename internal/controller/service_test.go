package controller

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/placement"
	"github.com/kiwave/kvgate/internal/testing/clustermodel"
	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error=%v, expected it to contain %q", err, expected)
	}
}

func newDrainRequest(name string) *wire.ClusterAdminRequest {
	return &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_DrainNode{DrainNode: name}}
}

func newRemoveRequest(name string) *wire.ClusterAdminRequest {
	return &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_RemoveNode{RemoveNode: name}}
}

func TestBootstrapWaitsForNodesAndRunsOnce(t *testing.T) {
	runWithCluster(t, 2, func(t *testing.T, c *fakeCluster) {
		addresses := append(c.listAddresses(), "storage-2:7400")
		requireErrorText(t, adminclient.Bootstrap(t.Context(), c.network.Host("client"), addresses[:2], 12), "node_count=2")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		requireErrorText(t, adminclient.Bootstrap(ctx, c.network.Host("client"), addresses, 12), "address=storage-2:7400")
		_, err := adminclient.FetchStatus(t.Context(), c.pool, addresses[:2])
		requireErrorText(t, err, "does not belong to a cluster")

		result := make(chan error)
		go func() { result <- adminclient.Bootstrap(t.Context(), c.network.Host("client"), addresses, 12) }()
		time.Sleep(5 * time.Second)
		c.startNode(clustermodel.NewNode(2, 3))
		requireNoError(t, <-result)
		status := c.fetchStatus()
		requireEqual(t, "shard_count", status.ShardCount, 12)
		requireEqual(t, "under_replicated_shard_count", status.UnderReplicatedShardCount, 0)

		c.startNode(clustermodel.NewNode(3, 3))
		err = adminclient.Bootstrap(t.Context(), c.network.Host("client"), c.listAddresses()[1:], 12)
		requireEqual(t, "is ErrAlreadyInitialized", errors.Is(err, adminclient.ErrAlreadyInitialized), true)
		requireEqual(t, "state of the empty node", c.nodes[3].ClusterState(), nil)

		c.runLocked(func() { c.modifyReport = func(report *wire.NodeReport) { report.ClusterId = report.Node.Id } })
		requireErrorText(t, adminclient.Bootstrap(t.Context(), c.network.Host("client"), addresses, 12), "different clusters")
	})
}

func TestConcurrentJoinsSurviveUnknownOutcomes(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *fakeCluster) {
		c.bootstrapCluster()
		c.runLocked(func() { c.lostPutResponseCount = 3 })
		for index := 3; index < 9; index++ {
			c.startNode(clustermodel.NewNode(index, 3))
		}
		var group sync.WaitGroup
		for index := range 12 {
			group.Go(func() {
				joiner := c.nodes[3+index/2].node
				if state, err := c.sendJoin(index%3, joiner, 0); err != nil || state.FindNode(joiner.Id) == nil {
					t.Errorf("join of %s: error=%v", joiner.Name, err)
				}
			})
		}
		group.Wait()
		time.Sleep(30 * time.Second)
		for _, n := range c.nodes {
			requireEqual(t, "node count", len(n.ClusterState().Nodes), 9)
		}
		c.runLocked(func() {
			for nodeID, replicaCount := range c.model.RequireRepaired().ReplicaCounts {
				if replicaCount < 4 || replicaCount > 5 {
					t.Errorf("node_id=%x has replica_count=%d, expected 4 or 5", nodeID, replicaCount)
				}
			}
		})
	})
}

func TestWipedNodeRejoinsAndIsRepaired(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *fakeCluster) {
		c.bootstrapCluster()
		c.runLocked(func() {
			c.modifyReport = func(report *wire.NodeReport) { report.MaxEntryVersion = wire.MaxEntryVersion }
		})
		original := c.nodes[0].node
		clusterID := c.nodes[0].ClusterState().ClusterId
		_, err := c.sendJoin(1, original, clusterID+1)
		requireErrorText(t, err, "but this cluster has cluster_id")

		c.stopNode(0)
		requireEqual(t, "under_replicated_shard_count", c.fetchStatus().UnderReplicatedShardCount, 13)
		successor, delayed := original.CloneVT(), original.CloneVT()
		successor.Id, delayed.Id = 0xb000, 0xc000
		c.startNode(successor)
		_, err = c.sendJoin(1, successor, 0)
		requireNoError(t, err)
		_, err = c.sendJoin(2, delayed, 0)
		requireErrorText(t, err, "belongs to node")
		state, err := c.sendJoin(2, original, clusterID)
		requireNoError(t, err)
		requireEqual(t, "the original is retired while it is a voter", state.FindNode(original.Id).IsRetired(), false)
		requireEqual(t, "the successor is retired", state.FindNode(successor.Id).IsRetired(), false)

		time.Sleep(3 * time.Second)
		requireEqual(t, "under_replicated_shard_count", c.fetchStatus().UnderReplicatedShardCount, 0)
		requireEqual(t, "the original is retired after the repair", c.nodes[1].ClusterState().FindNode(original.Id).IsRetired(), true)
		time.Sleep(5 * time.Second)
		requireEqual(t, "node count in the status", len(c.fetchStatus().Nodes), 3)
		c.runLocked(func() {
			for index, shard := range c.model.Shards {
				requireEqual(t, "the cached descriptor is current", c.nodes[3].state.Shards[index].EqualVT(shard.Descriptor), true)
			}
		})
	})
}

func TestKnownNodesThatExchangeAddressesKeepTheirIdentities(t *testing.T) {
	state := clustermodel.New(t, 1, 3, 3, 1).State
	moved := state.Nodes[0].CloneVT()
	moved.Address = state.Nodes[1].Address
	topology.AdmitNode(state, moved)
	requireEqual(t, "address", state.Nodes[0].Address, moved.Address)
	requireEqual(t, "a node is retired", slices.ContainsFunc(state.Nodes, (*wire.Node).IsRetired), false)
}

func TestServiceWithoutTheMetadataShard(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *fakeCluster) {
		c.bootstrapCluster()
		c.runLocked(func() { c.isMetadataDown = true })
		requireEqual(t, "shard_count", c.fetchStatus().ShardCount, 12)
		state, err := c.sendJoin(0, c.nodes[1].node, 0)
		requireNoError(t, err)
		requireEqual(t, "version", state.Version, 1)
		_, err = c.sendJoin(0, c.startNode(clustermodel.NewNode(3, 3)).node, 0)
		requireErrorText(t, err, "the metadata shard is unavailable")
	})
}

func TestPausedNodeBlocksNeitherStatusNorMetadataReads(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *fakeCluster) {
		c.bootstrapCluster()
		requireEqual(t, "first metadata replica", c.nodes[1].ClusterState().Shards[0].Replicas[0].NodeId, c.nodes[0].node.Id)
		c.network.Pause("storage-0")
		defer c.network.Resume("storage-0")
		c.runLocked(func() { c.model.StopNode(c.nodes[0].node, true) })
		status := c.fetchStatus()
		requireEqual(t, "unavailable_shard_count", status.UnavailableShardCount, 0)
		requireEqual(t, "cause", status.Problems[0].Cause, "voter on storage-0 is unreachable")
		var err error
		for range 2 {
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			_, _, err = c.nodes[1].service.metadata.readState(ctx)
			cancel()
		}
		requireNoError(t, err)
	})
}

func TestDrainAndRemove(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, c *fakeCluster) {
		c.bootstrapCluster()
		_, err := c.administerCluster(newRemoveRequest("storage-0"))
		requireErrorText(t, err, "is live and has")
		_, err = c.administerCluster(newDrainRequest("storage-9"))
		requireErrorText(t, err, `no node has the name or ID "storage-9"`)
		_, err = c.administerCluster(newDrainRequest("a000"))
		requireNoError(t, err)
		_, err = c.administerCluster(newDrainRequest("storage-1"))
		requireErrorText(t, err, "would leave 2 active nodes")
		time.Sleep(15 * time.Second)
		for range 2 {
			_, err = c.administerCluster(newRemoveRequest("storage-0"))
			requireNoError(t, err)
		}
		time.Sleep(time.Second)
		requireEqual(t, "the node knows that it is retired", c.nodes[0].ClusterState().Nodes[0].IsRetired(), true)
		requireEqual(t, "under_replicated_shard_count", c.fetchStatus().UnderReplicatedShardCount, 0)
	})
}

func TestRemoveKeepsADiskThatAShardNeeds(t *testing.T) {
	m := clustermodel.New(t, 1, 3, 3, 4)
	m.StopNode(m.State.Nodes[0], false)
	m.StopNode(m.State.Nodes[1], false)
	m.AdvanceRaft()
	requireErrorText(t, removeNode(placement.NewClusterView(m.State, m.BuildReports()), "storage-0"), "may need that disk")
	m.RestartNode(m.State.Nodes[1])
	m.AdvanceRaft()
	requireNoError(t, removeNode(placement.NewClusterView(m.State, m.BuildReports()), "storage-0"))
	requireEqual(t, "is removing", m.State.Nodes[0].IsRemoving(), true)
	requireEqual(t, "retirable node count before the demotion", len(placement.NewClusterView(m.State, m.BuildReports()).ListRetirableNodes()), 0)
	past := placement.NewHistory(placement.Policy{}.WithDefaults())
	for range 10 {
		m.AdvanceRaft()
		view := placement.NewClusterView(m.State, m.BuildReports())
		past.ObserveView(view, m.Now)
		for _, planned := range placement.PlanSteps(view, past, m.Now).Steps {
			m.ApplyStep(planned.Request)
		}
	}
	requireEqual(t, "retirable node count after the demotion", len(placement.NewClusterView(m.State, m.BuildReports()).ListRetirableNodes()), 1)
}

func TestApplyConfigAddsOneRevisionDespiteALostResponse(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *fakeCluster) {
		c.bootstrapCluster()
		c.runLocked(func() { c.lostPutResponseCount = 1 })
		config := &wire.ClusterConfig{Namespaces: []*wire.Namespace{{Name: "chat"}}}
		request := &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_ApplyConfig{ApplyConfig: config}}
		_, err := c.administerCluster(request)
		requireErrorText(t, err, "kvgate namespace drop")
		config.Namespaces = append(config.Namespaces, &wire.Namespace{Name: "default"})
		_, err = c.administerCluster(request)
		requireNoError(t, err)
		time.Sleep(20 * time.Millisecond)
		for _, n := range c.nodes {
			requireEqual(t, "revision", n.ClusterState().Config.Revision, 2)
		}
	})
}

func TestTrustSurvivorsReachesOnlyReplicasThatAwaitTheNode(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *fakeCluster) {
		c.bootstrapCluster()
		c.stopNode(0)
		lostNodeID := c.nodes[0].node.Id
		c.runLocked(func() {
			c.isMetadataDown = true
			c.modifyReport = func(report *wire.NodeReport) {
				report.MaxEntryVersion = wire.MaxEntryVersion
				report.Replicas[3].Recovering, report.Replicas[3].AwaitedNodeIds = true, []uint64{lostNodeID}
				report.Replicas[4].Recovering, report.Replicas[4].AwaitedNodeIds = true, []uint64{0xffff}
			}
		})
		_, err := adminclient.TrustSurvivors(t.Context(), c.pool, c.listAddresses(), []string{"storage-1"})
		requireErrorText(t, err, "is live or unknown")
		result, err := adminclient.TrustSurvivors(t.Context(), c.pool, c.listAddresses(), []string{"storage-0"})
		requireNoError(t, err)
		requireEqual(t, "replica_count", result.ReplicaCount, 2)
		c.runLocked(func() {
			requireEqual(t, "request count", len(c.trustRequests), 2)
			for _, request := range c.trustRequests {
				requireEqual(t, "shard_id", request.ShardId, 3)
				requireEqual(t, "lost_node_ids[0]", request.GetTrustSurvivors().LostNodeIds[0], lostNodeID)
			}
		})
	})
}

func TestStatusUsesOnlyReportsThatFollowTheRequest(t *testing.T) {
	runWithCluster(t, 4, func(t *testing.T, c *fakeCluster) {
		c.bootstrapCluster()
		// The paused node keeps the first collection open while the second request arrives.
		c.network.Pause("storage-3")
		defer c.network.Resume("storage-3")
		first := make(chan *wire.ClusterStatus)
		go func() { first <- c.fetchStatus() }()
		time.Sleep(100 * time.Millisecond)
		c.runLocked(func() {
			c.modifyReport = func(report *wire.NodeReport) { report.GatewayAddresses = []string{"gateway-0:7400"} }
		})
		second, err := adminclient.FetchStatusFrom(t.Context(), c.pool, c.nodes[0].node.Address)
		requireNoError(t, err)
		requireEqual(t, "gateway count of the first status", len((<-first).GatewayAddresses), 0)
		requireEqual(t, "gateway count of the second status", len(second.GatewayAddresses), 1)
	})
}
