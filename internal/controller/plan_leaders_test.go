package controller

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// countTransfersToReturnedNode plans one round for a stable node without leaders, after edit has changed the
// reports of its replicas.
func countTransfersToReturnedNode(t *testing.T, edit func(replicas []*wire.ReplicaReport)) (count int) {
	m := newModelCluster(t, 1, 3, 3, 12, Config{})
	returned := m.state.Nodes[1]
	m.stopNode(returned, false)
	m.runFor(time.Minute)
	m.restartNode(returned)
	m.runFor(2 * time.Second)
	reports := m.buildReports()
	for index, report := range reports {
		if report.GetNode().GetId() == returned.Id {
			reports[index] = report.CloneVT()
			edit(reports[index].Replicas)
		}
	}
	for _, planned := range planSteps(newClusterView(m.state, reports), m.history, m.now.Add(m.history.config.StableDelay)).steps {
		count += toInt(planned.request.GetTransferLeadershipTo() != 0)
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
