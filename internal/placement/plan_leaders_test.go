package placement

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// countTransfersToReturnedNode plans one round for a stable node without leaders, after edit has changed the
// reports of its replicas.
func countTransfersToReturnedNode(t *testing.T, edit func(replicas []*wire.ReplicaReport)) (count int) {
	m := newModelCluster(t, 1, 3, 3, 12, Policy{})
	returned := m.State.Nodes[1]
	m.StopNode(returned, false)
	m.runFor(time.Minute)
	m.RestartNode(returned)
	m.runFor(2 * time.Second)
	reports := m.BuildReports()
	for index, report := range reports {
		if report.GetNode().GetId() == returned.Id {
			reports[index] = report.CloneVT()
			edit(reports[index].Replicas)
		}
	}
	for _, planned := range PlanSteps(NewClusterView(m.State, reports), m.history, m.Now.Add(m.history.policy.StableDelay)).Steps {
		count += toInt(planned.Request.GetTransferLeadershipTo() != 0)
	}
	return count
}

func TestBalancingWaitsForEveryReplicaOfTheTargetNode(t *testing.T) {
	requireEqual(t, "has_transfers without a backlog", countTransfersToReturnedNode(t, func([]*wire.ReplicaReport) {}) > 0, true)
	requireEqual(t, "transfer_count with one backlog", countTransfersToReturnedNode(t, func(replicas []*wire.ReplicaReport) {
		replicas[0].CaughtUp = false
	}), 0)
}

func TestTransferWaitsUntilTheTargetHasAppliedItsPromotion(t *testing.T) {
	requireEqual(t, "transfer_count", countTransfersToReturnedNode(t, func(replicas []*wire.ReplicaReport) {
		for _, replica := range replicas {
			replica.Shard.ConfigIndex--
			replica.Shard.FindReplica(replica.ReplicaId).Role = wire.RoleLearner
		}
	}), 0)
}
