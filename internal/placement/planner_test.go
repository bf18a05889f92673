package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/clustermodel"
	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestNewClusterNeedsNoSteps(t *testing.T) {
	for _, size := range [][3]int{{3, 3, 48}, {4, 3, 48}, {5, 3, 48}, {5, 1, 48}, {6, 2, 48}, {12, 3, 48}, {12, 4, 4}, {30, 3, 256}, {120, 3, 4096}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			m := newModelCluster(t, 1, size[0], size[1], size[2], Policy{})
			m.runUntilIdle()
			m.RequireRepaired()
			requireEqual(t, "step_count", m.StepCount, 0)
		})
	}
}

// With zones of different sizes the copysets can leave two replica counts just past the tolerance.
func TestNewClusterWithUnevenZonesNeedsFewMoves(t *testing.T) {
	for nodeCount := 4; nodeCount <= 20; nodeCount++ {
		for zoneCount := 2; zoneCount <= 4; zoneCount++ {
			m := newModelCluster(t, 1, nodeCount, zoneCount, 48, Policy{})
			m.runUntilIdle()
			m.RequireRepaired()
			if m.AddCount > 2 {
				t.Errorf("node_count=%d zone_count=%d: add_count=%d, expected at most 2", nodeCount, zoneCount, m.AddCount)
			}
		}
	}
}

func TestUnreachableVoterIsDemotedThenReplaced(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		demoteDelay, replaceDelay := 10*time.Second, 30*time.Second
		if isSilent {
			demoteDelay, replaceDelay = 30*time.Second, 2*time.Minute
		}
		m := newModelCluster(t, 1, 6, 3, 48, Policy{})
		replicaCount := m.RequireRepaired().ReplicaCounts[m.State.Nodes[0].Id]
		stoppedAt := m.Now
		m.StopNode(m.State.Nodes[0], isSilent)
		m.runFor(demoteDelay - time.Second)
		requireEqual(t, "demote_count before the delay", m.DemoteCount, 0)
		m.runFor(stoppedAt.Add(replaceDelay - time.Second).Sub(m.Now))
		requireEqual(t, "demote_count before the replacement", m.DemoteCount, replicaCount)
		requireEqual(t, "add_count before the delay", m.AddCount, 0)
		m.runUntilIdle()
		m.RequireRepaired()
		requireEqual(t, "add_count", m.AddCount, replicaCount)

		m.RestartNode(m.State.Nodes[0])
		m.runUntilIdle()
		summary := m.RequireRepaired()
		requireRange(t, "replica_count", summary.ReplicaCounts, 23, 26)
		requireRange(t, "leader_count", summary.LeaderCounts, 7, 9)
	}
}

func TestVoterThatOnePeerReachesIsNotDemoted(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 6, Policy{})
	m.StopNode(m.State.Nodes[2], false)
	m.Now = m.Now.Add(time.Hour)
	m.AdvanceRaft()
	reports := m.BuildReports()
	requireEqual(t, "step_count with two observers", len(PlanSteps(NewClusterView(m.State, reports), m.history, m.Now).Steps), 7)
	reports[0].Peers = nil
	requireEqual(t, "step_count with one observer", len(PlanSteps(NewClusterView(m.State, reports), m.history, m.Now).Steps), 0)
}

func TestRestartedObserverReliesOnTheOthersTimer(t *testing.T) {
	for name, test := range map[string]struct {
		observations      [2]*wire.PeerReport
		expectedStepCount int
	}{
		"one restarted":        {[2]*wire.PeerReport{{UnreachableMs: 30_000}, {UnreachableMs: 500, NeverAnswered: true}}, 7},
		"one recently reached": {[2]*wire.PeerReport{{UnreachableMs: 30_000}, {UnreachableMs: 500}}, 0},
		"delay not elapsed":    {[2]*wire.PeerReport{{UnreachableMs: 29_000, NeverAnswered: true}, {UnreachableMs: 500, NeverAnswered: true}}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModelCluster(t, 1, 3, 3, 6, Policy{})
			m.StopNode(m.State.Nodes[2], true)
			m.Now = m.Now.Add(time.Hour)
			m.AdvanceRaft()
			reports := m.BuildReports()
			for index, observation := range test.observations {
				observation.NodeId = m.State.Nodes[2].Id
				reports[index].Peers = []*wire.PeerReport{observation}
			}
			requireEqual(t, "step_count", len(PlanSteps(NewClusterView(m.State, reports), m.history, m.Now).Steps), test.expectedStepCount)
		})
	}
}

func TestReturningVoterIsPromotedWithoutACopy(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 48, Policy{})
	m.StopNode(m.State.Nodes[1], false)
	m.runFor(10 * time.Minute)
	requireEqual(t, "demote_count", m.DemoteCount, 49)
	m.RestartNode(m.State.Nodes[1])
	m.runFor(2 * time.Second)
	requireEqual(t, "leader_count before StableDelay", m.RequireRepaired().LeaderCounts[m.State.Nodes[1].Id], 0)
	m.runUntilIdle()
	requireRange(t, "leader_count", m.RequireRepaired().LeaderCounts, 16, 16)
	requireEqual(t, "add_count", m.AddCount, 0)
}

func TestWipedNodeIsReplacedIntoItsShardsAtOnce(t *testing.T) {
	for _, nodeCount := range []int{3, 12} {
		m := newModelCluster(t, 1, nodeCount, 3, 48, Policy{})
		replicaCount := m.RequireRepaired().ReplicaCounts[m.State.Nodes[0].Id]
		successor := m.WipeNode(m.State.Nodes[0])
		m.runFor(3 * time.Second)
		requireEqual(t, "replica_count", m.RequireRepaired().ReplicaCounts[successor.Id], replicaCount)
		m.runUntilIdle()
		requireEqual(t, "add_count", m.AddCount, replicaCount)
	}
}

func TestRepairPrefersThreeReplicasToThreeZones(t *testing.T) {
	m := newModelCluster(t, 1, 4, 3, 48, Policy{})
	m.StopNode(m.State.Nodes[1], false)
	m.runFor(time.Minute)
	m.RequireRepaired()
	m.RestartNode(m.State.Nodes[1])
	m.runUntilIdle()
	requireEqual(t, "replica_count", m.RequireRepaired().ReplicaCounts[m.State.Nodes[1].Id], 49)
}

func TestOutageStartsNoMassMove(t *testing.T) {
	for name, stoppedIndexes := range map[string][]int{"zone": {0, 3, 6, 9}, "over a third": {0, 1, 3, 4, 6}} {
		t.Run(name, func(t *testing.T) {
			m := newModelCluster(t, 1, 12, 3, 48, Policy{})
			for _, index := range stoppedIndexes {
				m.StopNode(m.State.Nodes[index], false)
			}
			m.runFor(5 * time.Minute)
			if m.DemoteCount == 0 {
				t.Error("no voter was demoted")
			}
			for _, index := range stoppedIndexes {
				m.RestartNode(m.State.Nodes[index])
				m.runFor(10 * time.Second)
			}
			m.RequireRepaired()
			requireEqual(t, "add_count", m.AddCount, 0)
		})
	}
}

func TestDrainMovesEverything(t *testing.T) {
	m := newModelCluster(t, 1, 6, 3, 48, Policy{})
	// Some shards have all three voters on these nodes.
	for _, replica := range m.Shards[0].Descriptor.Replicas {
		if err := SetNodeState(m.buildView(), m.State.FindNode(replica.NodeId).Name, wire.NodeState_NODE_STATE_DRAINING); err != nil {
			t.Fatal(err)
		}
	}
	m.runUntilIdle()
	requireRange(t, "leader_count", m.RequireRepaired().LeaderCounts, 16, 16)
	requireEqual(t, "demote_count", m.DemoteCount, 0)
}

// The other node of the drained node's zone restarts during the drain.
func TestDrainWaitsForARestartingNodeOfItsZone(t *testing.T) {
	m := newModelCluster(t, 1, 6, 3, 48, Policy{})
	source, partner := m.State.Nodes[0], m.State.Nodes[3]
	requireEqual(t, "partner's zone", partner.Zone, source.Zone)
	m.StopNode(partner, false)
	if err := SetNodeState(m.buildView(), source.Name, wire.NodeState_NODE_STATE_DRAINING); err != nil {
		t.Fatal(err)
	}
	m.runFor(5 * time.Second)
	requireEqual(t, "add_count", m.AddCount, 0)
	m.RestartNode(partner)
	m.runUntilIdle()
	requireEqual(t, "replica_count", m.RequireRepaired().ReplicaCounts[source.Id], 0)
}

func TestDrainIgnoresALeftoverLearnerInAnotherZone(t *testing.T) {
	m := newModelCluster(t, 1, 6, 3, 6, Policy{})
	m.runUntilIdle()
	shard := m.Shards[1]
	source := m.State.FindNode(shard.Descriptor.Replicas[0].NodeId)
	var leftover *wire.Node
	for _, node := range m.State.Nodes {
		if node.Zone != source.Zone && shard.Descriptor.FindReplicaOnNode(node.Id) == nil {
			leftover = node
		}
	}
	m.ApplyChange(shard, nil, &wire.ChangeReplicas{ConfigIndex: shard.Descriptor.ConfigIndex, AddLearnerNodeId: leftover.Id})
	if err := SetNodeState(m.buildView(), source.Name, wire.NodeState_NODE_STATE_DRAINING); err != nil {
		t.Fatal(err)
	}
	for range 100 {
		m.runRound()
		if shard.Descriptor.FindReplicaOnNode(leftover.Id).IsVoter() {
			t.Fatalf("node=%s in zone=%s replaced a voter of zone=%s", leftover.Name, leftover.Zone, source.Zone)
		}
	}
	requireEqual(t, "replica_count", m.RequireRepaired().ReplicaCounts[source.Id], 0)
}

// A full node transfers its own leaderships if that helps; see sim.TestEquallyFullDisksMoveNoLeader.
func TestFullNodeGetsNoReplicasOrLeaders(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 48, Policy{})
	joiner := m.AddNode(3)
	m.Nodes[joiner.Id].DiskFull, m.Nodes[m.State.Nodes[1].Id].DiskFull = true, true
	m.runUntilIdle()
	summary := m.RequireRepaired()
	requireEqual(t, "replica_count", summary.ReplicaCounts[joiner.Id], 0)
	fullNodeID := m.State.Nodes[1].Id
	requireEqual(t, "leader_count", summary.LeaderCounts[fullNodeID], 16)

	// After those transfers, balancing would return the leaderships if the disk were not full.
	for _, shard := range m.Shards {
		if shard.LeaderNodeID == fullNodeID {
			shard.LeaderNodeID = m.State.Nodes[0].Id
			shard.Term++
		}
	}
	m.runUntilIdle()
	requireEqual(t, "leader_count after the node's own transfers", m.RequireRepaired().LeaderCounts[fullNodeID], 0)
}

func TestStuckLearnerIsRemovedAndRetried(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 48, Policy{LearnerTimeout: 20 * time.Second})
	successor := m.WipeNode(m.State.Nodes[0])
	m.Nodes[successor.Id].DropsSnapshots = true
	m.runFor(15 * time.Second)
	requireEqual(t, "add_count", m.AddCount, m.history.policy.MaxMovesPerNode)
	m.Nodes[successor.Id].DropsSnapshots = false
	m.runUntilIdle()
	m.RequireRepaired()
	requireEqual(t, "add_count", m.AddCount, 49+m.history.policy.MaxMovesPerNode)
}

func TestCorruptReplicaIsRebuilt(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 11, Policy{ChecksumInterval: time.Minute})
	for index, shard := range m.Shards[:2] {
		// Shard 0 has a corrupt leader and shard 1 a corrupt follower.
		shard.ReplicaByNodeID[shard.Descriptor.Replicas[index].NodeId].IsCorrupt = true
	}
	m.runFor(31 * time.Second)
	checkedCount := 0
	for _, shard := range m.Shards {
		checkedCount += int(shard.ChecksumIndex)
	}
	requireEqual(t, "checksum count in half an interval", checkedCount, 6)
	m.runFor(40 * time.Second)
	m.RequireRepaired()
	requireEqual(t, "add_count", m.AddCount, 2)
	for _, shard := range m.Shards {
		for nodeID, replica := range shard.ReplicaByNodeID {
			if replica.IsCorrupt || shard.ChecksumIndex == 0 {
				t.Errorf("shard_id=%d node_id=%x: is_corrupt=%t checksum_index=%d", shard.Descriptor.ShardId, nodeID, replica.IsCorrupt, shard.ChecksumIndex)
			}
		}
	}
}

func TestChecksumsWithoutAMajorityRebuildNothing(t *testing.T) {
	for name, indexes := range map[string][3]uint64{"two indexes": {5, 5, 4}, "leader at another index": {4, 5, 5}} {
		m := newModelCluster(t, 1, 3, 3, 1, Policy{})
		reports := m.BuildReports()
		for index, report := range reports {
			report.Replicas[1].ChecksumIndex, report.Replicas[1].Checksum = indexes[index], uint64(index)
		}
		view := NewClusterView(m.State, reports)
		requireEqual(t, name+": mismatch count", len(m.history.ObserveView(view, m.Now)), 1)
		requireEqual(t, name+": repeated mismatch count", len(m.history.ObserveView(view, m.Now)), 0)
		requireEqual(t, name+": step count", len(PlanSteps(view, m.history, m.Now).Steps), 0)
	}
}

// A replica whose snapshot was revoked keeps reporting its previous checksum, or none.
func TestUnfinishedChecksumIsNoMismatch(t *testing.T) {
	for _, previousIndex := range []uint64{0, 4} {
		m := newModelCluster(t, 1, 3, 3, 1, Policy{})
		reports := m.BuildReports()
		for index, checksumIndex := range []uint64{5, 5, previousIndex} {
			reports[index].Replicas[1].ChecksumIndex, reports[index].Replicas[1].Checksum = checksumIndex, checksumIndex
		}
		requireEqual(t, "mismatch_count", len(m.history.ObserveView(NewClusterView(m.State, reports), m.Now)), 0)
	}
}

func TestRebalancingAfterGrowth(t *testing.T) {
	for _, test := range []struct{ nodeCount, addedCount, zoneCount, shardCount, maxPeerCount int }{
		{3, 3, 3, 48, topology.MaxPeerCount},
		{3, 9, 3, 256, topology.MaxPeerCount},
		{5, 3, 1, 256, topology.MaxPeerCount},
		{12, 4, 4, 256, topology.MaxPeerCount},
		{30, 30, 3, 1024, 14},
		{117, 3, 3, 1024, topology.MaxPeerCount},
		{6, 54, 3, 512, 2 * topology.MaxPeerCount},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			m := newModelCluster(t, 1, test.nodeCount, test.zoneCount, test.shardCount, Policy{})
			for range test.addedCount {
				m.AddNode(test.zoneCount)
			}
			duration := m.runUntilIdle()
			summary := m.RequireRepaired()
			nodeCount := test.nodeCount + test.addedCount
			meanReplicaCount, meanLeaderCount := 3*test.shardCount/nodeCount, test.shardCount/nodeCount
			requireRange(t, "replica_count", summary.ReplicaCounts, meanReplicaCount*3/4, meanReplicaCount*5/4)
			requireRange(t, "leader_count", summary.LeaderCounts, meanLeaderCount*3/4, meanLeaderCount*5/4)
			requireRange(t, "peer_count", summary.PeerCounts, 2, test.maxPeerCount)
			idealCount := meanReplicaCount * test.addedCount
			t.Logf("%d copies (ideal %d) in %s", m.AddCount, idealCount, duration)
			if m.AddCount > 2*idealCount {
				t.Errorf("add_count=%d, expected at most twice %d", m.AddCount, idealCount)
			}
		})
	}
}

func TestRepairKeepsPeerSetsSmall(t *testing.T) {
	t.Parallel()
	m := newModelCluster(t, 1, 120, 3, 4096, Policy{})
	m.StopNode(m.State.Nodes[5], false)
	m.Now = m.Now.Add(30 * time.Second)
	duration := m.runUntilIdle()
	summary := m.RequireRepaired()
	t.Logf("%d copies in %s", m.AddCount, duration)
	requireRange(t, "peer_count", summary.PeerCounts, 6, topology.MaxPeerCount)
	requireRange(t, "replica_count", summary.ReplicaCounts, 90, 130)
}

// TestRandomFaultsConverge injects faults during moves, loses steps and replaces the controller. Once
// the faults end the cluster must be repaired and stay idle.
func TestRandomFaultsConverge(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			zoneCount := []int{3, 3, 1, 2, 4}[seed%5]
			m := newModelCluster(t, seed, 3+int(seed%14), zoneCount, 24, Policy{ReplaceSilentDelay: 40 * time.Second, DemoteSilentDelay: 20 * time.Second})
			m.StepLossRate = 0.1
			for range 15 {
				injectRandomFault(m, zoneCount)
				m.runFor(time.Duration(m.Random.ExpFloat64() * float64(8*time.Second)))
			}
			for _, node := range m.State.Nodes {
				if m.Nodes[node.Id].DiskFull = false; !node.IsRetired() {
					m.RestartNode(node)
				}
			}
			m.runUntilIdle()
			m.RequireRepaired()
			stepCount := m.StepCount
			m.history = NewHistory(m.history.policy)
			m.runFor(20 * time.Second)
			requireEqual(t, "step_count of a new controller", m.StepCount-stepCount, 0)
		})
	}
}

func injectRandomFault(m *modelCluster, zoneCount int) {
	node := m.State.Nodes[m.Random.IntN(len(m.State.Nodes))]
	if node.IsRetired() {
		return
	}
	switch m.Random.IntN(8) {
	case 0:
		m.StopNode(node, m.Random.IntN(2) == 0)
	case 1:
		m.RestartNode(node)
	case 2:
		// Wiping a node is a recoverable fault only while every shard has three sound voters.
		m.AdvanceRaft()
		if SummarizeStatus(m.buildView()).UnderReplicatedShardCount == 0 {
			m.WipeNode(node)
		}
	case 3:
		m.AddNode(zoneCount)
	case 4:
		// The error for too few remaining nodes leaves the state unchanged.
		_ = SetNodeState(m.buildView(), node.Name, wire.NodeState_NODE_STATE_DRAINING)
	case 5:
		node.State = wire.NodeState_NODE_STATE_ACTIVE
	case 6:
		m.Nodes[node.Id].DiskFull = !m.Nodes[node.Id].DiskFull
	case 7:
		m.history = NewHistory(m.history.policy)
	}
}

func BenchmarkPlanRound(b *testing.B) {
	for name, prepare := range map[string]func(*modelCluster){
		"balanced": func(*modelCluster) {},
		"repair":   func(m *modelCluster) { m.WipeNode(m.State.Nodes[0]) },
		"two zones": func(m *modelCluster) {
			for _, node := range m.State.Nodes {
				node.Zone = min(node.Zone, "zone-1")
			}
		},
		"doubled": func(m *modelCluster) {
			for range len(m.State.Nodes) {
				m.AddNode(3)
			}
		},
	} {
		for _, fleet := range clustermodel.Fleets {
			b.Run(name+"/"+fleet.String(), func(b *testing.B) {
				m := newModelCluster(b, 1, fleet.NodeCount, 3, fleet.ShardCount, Policy{})
				prepare(m)
				m.runRound()
				m.Now = m.Now.Add(time.Minute)
				reports := m.BuildReports()
				for b.Loop() {
					view := NewClusterView(m.State, reports)
					m.history.ObserveView(view, m.Now)
					PlanSteps(view, m.history, m.Now)
				}
			})
		}
	}
}
