package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/clustermodel"
	"github.com/kiwave/kvgate/internal/wire"
)

// The time of a repair is that of its busiest receiver or sender.
func TestRepairSpreadsOverSixReceiversAndSenders(t *testing.T) {
	t.Parallel()
	for _, size := range [][2]int{{30, 1024}, {120, 4096}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			m := newModelCluster(t, 1, size[0], 3, size[1], Policy{})
			m.runUntilIdle()
			receivedCounts, sentCounts := map[uint64]int{}, map[uint64]int{}
			m.checkStep = func(request *wire.ShardAdminRequest) {
				if change := request.GetChangeReplicas(); change.GetAddLearnerNodeId() != 0 && change.ReplacedReplicaId == 0 {
					receivedCounts[change.AddLearnerNodeId]++
					sentCounts[request.NodeId]++
				}
			}
			replicaCount := m.RequireRepaired().ReplicaCounts[m.State.Nodes[5].Id]
			m.StopNode(m.State.Nodes[5], false)
			m.Now = m.Now.Add(30 * time.Second)
			m.runUntilIdle()
			t.Logf("%d replicas, %d receivers, %d senders, %d copies", replicaCount, len(receivedCounts), len(sentCounts), m.AddCount)
			requireRange(t, "received_count", receivedCounts, 1, (replicaCount+5)/6)
			requireRange(t, "sent_count", sentCounts, 1, (replicaCount+5)/6)
		})
	}
}

func TestShardsWithTheFewestReplicasMoveFirst(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 8, Policy{MaxMovesPerNode: 1})
	source, lagging, demoted := m.State.Nodes[0], m.Shards[5], m.Shards[7]
	for _, shard := range m.Shards {
		shard.LeaderNodeID = m.State.Nodes[1].Id
	}
	lagging.ReplicaByNodeID[source.Id].CaughtUpAt = m.Now.Add(time.Hour)
	demoted.Descriptor.FindReplicaOnNode(source.Id).Role = wire.RoleLearner
	demoted.ReplicaByNodeID[source.Id].CaughtUpAt = m.Now.Add(time.Hour)
	source.State = wire.NodeState_NODE_STATE_DRAINING
	m.AddNode(3)
	var shardIDs []uint64
	m.checkStep = func(request *wire.ShardAdminRequest) {
		if request.GetChangeReplicas().GetAddLearnerNodeId() != 0 {
			shardIDs = append(shardIDs, request.ShardId)
		}
	}
	m.runUntilIdle()
	requireEqual(t, "first shard_ids", [3]uint64(shardIDs), [3]uint64{7, 5, 0})
}

func TestMoveIsCancelledOnceItIsNoImprovement(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 1, Policy{})
	spare, source, shard := m.AddNode(3), m.State.Nodes[1], m.Shards[1]
	m.Nodes[spare.Id].DropsSnapshots = true
	source.State = wire.NodeState_NODE_STATE_DRAINING
	m.runFor(time.Minute)
	requireEqual(t, "replaced_replica_id", shard.Descriptor.FindReplicaOnNode(spare.Id).GetReplacedReplicaId(),
		shard.Descriptor.FindReplicaOnNode(source.Id).Id)
	source.State = wire.NodeState_NODE_STATE_ACTIVE
	m.runRound()
	requireEqual(t, "replica_count", len(shard.Descriptor.Replicas), 3)
}

func TestReplicasLeaveASmallDiskBeforeItFills(t *testing.T) {
	d := newDiskModel(t, 1, 40, 1<<20, 1<<20)
	small := d.addSpare(3, 100<<20)
	for sizeBytes := 1 << 20; sizeBytes <= 16<<20; sizeBytes += sizeBytes / 10 {
		for index := 1; index < len(d.Shards); index++ {
			d.actualBytes[index], d.Shards[index].Usage.SizeBytes = sizeBytes, uint64(sizeBytes)
		}
		d.runWithDisks(10 * time.Second)
	}
	requireEqual(t, "full_round_count", d.fullRoundCount, 0)
	requireEqual(t, "replica_count of "+small.Name, SummarizeStatus(d.buildView()).Nodes[3].ReplicaCount, 5)
	requireEqual(t, "later add_count", d.runWithDisks(time.Minute), 0)
}

func TestCutBetweenTwoZonesMovesNoReplica(t *testing.T) {
	m := newModelCluster(t, 1, 12, 3, 48, Policy{})
	zoneIndex := func(node *wire.Node) int { return int(node.Id-clustermodel.NewNode(0, 3).Id) % 3 }
	for range 40 {
		reports := m.BuildReports()
		for _, report := range reports {
			for _, peer := range m.State.Nodes {
				if zoneIndex(report.Node) == 0 && zoneIndex(peer) == 1 {
					report.Peers = append(report.Peers, &wire.PeerReport{NodeId: peer.Id, UnreachableMs: 3_600_000})
				}
			}
		}
		view := NewClusterView(m.State, reports)
		m.history.ObserveView(view, m.Now)
		for _, step := range PlanSteps(view, m.history, m.Now).Steps {
			if step.Request.GetChangeReplicas() != nil {
				t.Fatalf("step=%q, expected no change of replicas", step.Description)
			}
		}
		m.Now = m.Now.Add(10 * time.Second)
	}
}
