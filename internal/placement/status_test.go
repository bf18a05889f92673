package placement

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// TestSummarizeStatus changes the reports of shard 1, which storage-0 leads; storage-3 is a spare.
func TestSummarizeStatus(t *testing.T) {
	for name, test := range map[string]struct {
		modify      func(reports []*wire.NodeReport)
		unavailable bool
		cause       string
	}{
		"healthy": {modify: func([]*wire.NodeReport) {}},
		"no leader": {
			modify:      func(r []*wire.NodeReport) { r[0].Replicas[1].Serving = false },
			unavailable: true, cause: "no leader is serving",
		},
		"deposed leader": {
			modify:      func(r []*wire.NodeReport) { r[1].Replicas[1].Term, r[2].Replicas[1].Term = 2, 2 },
			unavailable: true, cause: "the leader on storage-0 has no quorum; voter on storage-1 is catching up; voter on storage-2 is catching up",
		},
		"follower of an earlier term": {
			modify: func(r []*wire.NodeReport) { r[1].Replicas[1].Term = 0 },
			cause:  "voter on storage-1 is catching up",
		},
		"follower that only the leader knows to lag": {
			modify: func(r []*wire.NodeReport) { r[0].Replicas[1].LaggingReplicaIds = []uint64{r[1].Replicas[1].ReplicaId} },
			cause:  "voter on storage-1 is catching up",
		},
		"earlier replica on the node": {
			modify: func(r []*wire.NodeReport) { r[1].Replicas[1].ReplicaId = 9 },
			cause:  "voter on storage-1 does not exist yet",
		},
		"recovering majority": {
			modify: func(r []*wire.NodeReport) {
				r[1].Replicas[1].Recovering, r[1].Replicas[1].AwaitedNodeIds = true, []uint64{r[2].Node.Id}
				r[2].Replicas[1].Recovering = true
			},
			unavailable: true, cause: "the leader on storage-0 has no quorum; voter on storage-1 is recovering and awaits storage-2; voter on storage-2 is recovering",
		},
		"recovering removed replica": {
			modify: func(r []*wire.NodeReport) {
				r[3].Replicas = []*wire.ReplicaReport{{ShardId: 1, ReplicaId: 9, Recovering: true}}
			},
			cause: "removed replica on storage-3 is recovering",
		},
		"newer descriptor in one report": {
			modify: func(r []*wire.NodeReport) {
				descriptor := r[1].Replicas[1].Shard.CloneVT()
				descriptor.ConfigIndex, descriptor.Replicas[2].Role = 8, wire.RoleLearner
				r[1].Replicas[1].Shard = descriptor
			},
			cause: "only 2 voters",
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModelCluster(t, 1, 3, 3, 1, Policy{})
			m.AddNode(3)
			reports := m.BuildReports()
			test.modify(reports)
			status := SummarizeStatus(NewClusterView(m.State, reports))
			requireEqual(t, "unavailable_shard_count", int(status.UnavailableShardCount), toInt(test.unavailable))
			requireEqual(t, "under_replicated_shard_count", int(status.UnderReplicatedShardCount), toInt(test.cause != ""))
			if test.cause != "" {
				requireEqual(t, "shard_id", status.Problems[0].ShardId, 1)
				requireEqual(t, "cause", status.Problems[0].Cause, test.cause)
			}
		})
	}
}

func TestStatusIgnoresReportsOfOtherClusters(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 1, Policy{})
	reports := m.BuildReports()
	reports[2].ClusterId++
	requireEqual(t, "under_replicated_shard_count", SummarizeStatus(NewClusterView(m.State, reports)).UnderReplicatedShardCount, 2)
	requireEqual(t, "has an error", SummarizeStatus(NewClusterView(m.State, reports[2:])).Error != "", true)
}

func TestStatusFindsTwoVotersInOneZone(t *testing.T) {
	for name, test := range map[string]struct {
		roles      [2]wire.ReplicaRole
		isReported bool
	}{
		"two voters":            {[2]wire.ReplicaRole{wire.RoleVoter, wire.RoleVoter}, true},
		"voter and learner":     {[2]wire.ReplicaRole{wire.RoleVoter, wire.RoleLearner}, false},
		"voter and incoming":    {[2]wire.ReplicaRole{wire.RoleVoter, wire.RoleVoterIncoming}, true},
		"outgoing and incoming": {[2]wire.ReplicaRole{wire.RoleVoterOutgoing, wire.RoleVoterIncoming}, false},
	} {
		t.Run(name, func(t *testing.T) {
			state := &wire.ClusterState{Shards: []*wire.ShardDescriptor{{ShardId: 1}}}
			for index, role := range append(test.roles[:], wire.RoleVoter) {
				id := uint64(index + 1)
				state.Nodes = append(state.Nodes, &wire.Node{Id: id, Zone: []string{"a", "a", "b"}[index]})
				state.Shards[0].Replicas = append(state.Shards[0].Replicas, &wire.Replica{Id: id, NodeId: id, Role: role})
			}
			status := SummarizeStatus(NewClusterView(state, []*wire.NodeReport{{Node: state.Nodes[0]}}))
			requireEqual(t, "shared_zone is a", status.Shards[0].SharedZone == "a", test.isReported)
		})
	}
}

// The report of a slow node may not arrive, and an unreachable one may not know its condition.
func TestOnePeersReportedConditionShowsInStatusAndStopsRebalancing(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 6, Policy{})
	m.runFor(time.Minute)
	reports := m.BuildReports()
	reports[0].Peers = []*wire.PeerReport{{NodeId: reports[1].Node.Id, ReportedCondition: wire.NodeCondition_NODE_CONDITION_UNREACHABLE}}
	view := NewClusterView(m.State, reports)
	for index, expected := range []string{"healthy", "unreachable", "healthy"} {
		requireEqual(t, "condition", SummarizeStatus(view).Nodes[index].Condition.Name(), expected)
		requireEqual(t, "is_stable", newPlanner(view, m.history, m.Now).nodes[index].isStable, expected == "healthy")
	}
}
