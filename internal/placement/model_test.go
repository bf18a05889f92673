package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/clustermodel"
	"github.com/kiwave/kvgate/internal/wire"
)

// modelCluster runs the planner against a model of the storage nodes.
type modelCluster struct {
	*clustermodel.Cluster
	history *History
	// activeInterval and idleInterval separate the rounds, as in the control loop.
	activeInterval, idleInterval time.Duration
	// beforeRound and checkStep may be nil.
	beforeRound func()
	checkStep   func(*wire.ShardAdminRequest)
}

func newModelCluster(t testing.TB, seed uint64, nodeCount, zoneCount, shardCount int, policy Policy) *modelCluster {
	return &modelCluster{
		Cluster: clustermodel.New(t, seed, nodeCount, zoneCount, shardCount), history: NewHistory(policy.WithDefaults()),
		activeInterval: 100 * time.Millisecond, idleInterval: time.Second,
	}
}

func (m *modelCluster) buildView() *ClusterView { return NewClusterView(m.State, m.BuildReports()) }

// runRound runs one round, advances the clock as the control loop would, and reports whether the
// planner had work.
func (m *modelCluster) runRound() bool {
	if m.beforeRound != nil {
		m.beforeRound()
	}
	m.AdvanceRaft()
	view := m.buildView()
	m.history.ObserveView(view, m.Now)
	planned := PlanSteps(view, m.history, m.Now)
	m.history.RecordSteps(planned.Steps, m.Now)
	for _, planned := range planned.Steps {
		if m.checkStep != nil {
			m.checkStep(planned.Request)
		}
		if m.Random.Float64() >= m.StepLossRate {
			m.ApplyStep(planned.Request)
		}
	}
	m.requireBoundedMoves()
	isActive := planned.InProgress || slices.ContainsFunc(planned.Steps, func(s Step) bool { return !s.Request.GetComputeChecksum() })
	if isActive {
		m.Now = m.Now.Add(m.activeInterval)
	} else {
		m.Now = m.Now.Add(m.idleInterval)
	}
	return isActive
}

func (m *modelCluster) runFor(duration time.Duration) {
	for deadline := m.Now.Add(duration); m.Now.Before(deadline); {
		m.runRound()
	}
}

// runUntilIdle returns the time until the last work before five idle seconds.
func (m *modelCluster) runUntilIdle() time.Duration {
	m.T.Helper()
	startedAt, activeAt := m.Now, m.Now
	for roundCount := 0; m.Now.Sub(activeAt) < 5*time.Second; roundCount++ {
		if m.runRound() {
			activeAt = m.Now
		}
		if roundCount > 5000 {
			m.T.Fatalf("the planner is still active after %d rounds", roundCount)
		}
	}
	return activeAt.Sub(startedAt)
}

// requireBoundedMoves allows twice the limit: a learner that is no longer needed does not count
// against it, and stays while a voter is in doubt or the step that removes it is lost.
func (m *modelCluster) requireBoundedMoves() {
	receivingCounts := map[uint64]int{}
	for _, shard := range m.Shards {
		for _, member := range shard.Descriptor.Replicas {
			if !member.IsVoter() && m.IsUp(member.NodeId) && !m.IsCaughtUp(shard, member.NodeId) {
				receivingCounts[member.NodeId]++
			}
		}
	}
	for nodeID, receivingCount := range receivingCounts {
		if receivingCount > 2*m.history.policy.MaxMovesPerNode {
			m.T.Fatalf("node_id=%x receives %d replicas at once", nodeID, receivingCount)
		}
	}
}
