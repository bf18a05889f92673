package controller

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

func computeRange(counts map[uint64]int) (minimum, maximum int) {
	values := slices.Collect(maps.Values(counts))
	return slices.Min(values), slices.Max(values)
}

func requireRange(t *testing.T, name string, counts map[uint64]int, lowerBound, upperBound int) {
	t.Helper()
	minimum, maximum := computeRange(counts)
	t.Logf("%s: %d to %d", name, minimum, maximum)
	if minimum < lowerBound || maximum > upperBound {
		t.Errorf("%s is from %d to %d, expected from %d to %d", name, minimum, maximum, lowerBound, upperBound)
	}
}

func requireEqual[Value comparable](t *testing.T, name string, actual, expected Value) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s=%v, expected %v", name, actual, expected)
	}
}

func TestNewClusterNeedsNoSteps(t *testing.T) {
	for _, size := range [][3]int{{3, 3, 48}, {4, 3, 48}, {5, 3, 48}, {5, 1, 48}, {6, 2, 48}, {12, 3, 48}, {12, 4, 4}, {30, 3, 256}, {120, 3, 4096}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			m := newModelCluster(t, 1, size[0], size[1], size[2], Config{})
			m.runUntilIdle()
			m.requireRepaired()
			requireEqual(t, "step_count", m.stepCount, 0)
		})
	}
}

// With zones of different sizes the copysets can leave two replica counts just past the tolerance.
func TestNewClusterWithUnevenZonesNeedsFewMoves(t *testing.T) {
	for nodeCount := 4; nodeCount <= 20; nodeCount++ {
		for zoneCount := 2; zoneCount <= 4; zoneCount++ {
			m := newModelCluster(t, 1, nodeCount, zoneCount, 48, Config{})
			m.runUntilIdle()
			m.requireRepaired()
			if m.addCount > 2 {
				t.Errorf("node_count=%d zone_count=%d: add_count=%d, expected at most 2", nodeCount, zoneCount, m.addCount)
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
		m := newModelCluster(t, 1, 6, 3, 48, Config{})
		replicaCount := m.requireRepaired().replicaCounts[m.state.Nodes[0].Id]
		stoppedAt := m.now
		m.stopNode(m.state.Nodes[0], isSilent)
		m.runFor(demoteDelay - time.Second)
		requireEqual(t, "demote_count before the delay", m.demoteCount, 0)
		m.runFor(stoppedAt.Add(replaceDelay - time.Second).Sub(m.now))
		requireEqual(t, "demote_count before the replacement", m.demoteCount, replicaCount)
		requireEqual(t, "add_count before the delay", m.addCount, 0)
		m.runUntilIdle()
		m.requireRepaired()
		requireEqual(t, "add_count", m.addCount, replicaCount)

		m.restartNode(m.state.Nodes[0])
		m.runUntilIdle()
		summary := m.requireRepaired()
		requireRange(t, "replica_count", summary.replicaCounts, 23, 26)
		requireRange(t, "leader_count", summary.leaderCounts, 7, 9)
	}
}

func TestVoterThatOnePeerReachesIsNotDemoted(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 6, Config{})
	m.stopNode(m.state.Nodes[2], false)
	m.now = m.now.Add(time.Hour)
	m.advanceRaft()
	reports := m.buildReports()
	requireEqual(t, "step_count with two observers", len(planSteps(newClusterView(m.state, reports), m.history, m.now).steps), 7)
	reports[0].Peers = nil
	requireEqual(t, "step_count with one observer", len(planSteps(newClusterView(m.state, reports), m.history, m.now).steps), 0)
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
			m := newModelCluster(t, 1, 3, 3, 6, Config{})
			m.stopNode(m.state.Nodes[2], true)
			m.now = m.now.Add(time.Hour)
			m.advanceRaft()
			reports := m.buildReports()
			for index, observation := range test.observations {
				observation.NodeId = m.state.Nodes[2].Id
				reports[index].Peers = []*wire.PeerReport{observation}
			}
			requireEqual(t, "step_count", len(planSteps(newClusterView(m.state, reports), m.history, m.now).steps), test.expectedStepCount)
		})
	}
}

func TestReturningVoterIsPromotedWithoutACopy(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 48, Config{})
	m.stopNode(m.state.Nodes[1], false)
	m.runFor(10 * time.Minute)
	requireEqual(t, "demote_count", m.demoteCount, 49)
	m.restartNode(m.state.Nodes[1])
	m.runFor(2 * time.Second)
	requireEqual(t, "leader_count before StableDelay", m.requireRepaired().leaderCounts[m.state.Nodes[1].Id], 0)
	m.runUntilIdle()
	requireRange(t, "leader_count", m.requireRepaired().leaderCounts, 16, 16)
	requireEqual(t, "add_count", m.addCount, 0)
}

func TestWipedNodeIsReplacedIntoItsShardsAtOnce(t *testing.T) {
	for _, nodeCount := range []int{3, 12} {
		m := newModelCluster(t, 1, nodeCount, 3, 48, Config{})
		replicaCount := m.requireRepaired().replicaCounts[m.state.Nodes[0].Id]
		successor := m.wipeNode(m.state.Nodes[0])
		m.runFor(3 * time.Second)
		requireEqual(t, "replica_count", m.requireRepaired().replicaCounts[successor.Id], replicaCount)
		m.runUntilIdle()
		requireEqual(t, "add_count", m.addCount, replicaCount)
	}
}

func TestRepairPrefersThreeReplicasToThreeZones(t *testing.T) {
	m := newModelCluster(t, 1, 4, 3, 48, Config{})
	m.stopNode(m.state.Nodes[1], false)
	m.runFor(time.Minute)
	m.requireRepaired()
	m.restartNode(m.state.Nodes[1])
	m.runUntilIdle()
	requireEqual(t, "replica_count", m.requireRepaired().replicaCounts[m.state.Nodes[1].Id], 49)
}

func TestOutageStartsNoMassMove(t *testing.T) {
	for name, stoppedIndexes := range map[string][]int{"zone": {0, 3, 6, 9}, "over a third": {0, 1, 3, 4, 6}} {
		t.Run(name, func(t *testing.T) {
			m := newModelCluster(t, 1, 12, 3, 48, Config{})
			for _, index := range stoppedIndexes {
				m.stopNode(m.state.Nodes[index], false)
			}
			m.runFor(5 * time.Minute)
			if m.demoteCount == 0 {
				t.Error("no voter was demoted")
			}
			for _, index := range stoppedIndexes {
				m.restartNode(m.state.Nodes[index])
				m.runFor(10 * time.Second)
			}
			m.requireRepaired()
			requireEqual(t, "add_count", m.addCount, 0)
		})
	}
}

func TestDrainMovesEverything(t *testing.T) {
	m := newModelCluster(t, 1, 6, 3, 48, Config{})
	// Some shards have all three voters on these nodes.
	for _, replica := range m.shards[0].descriptor.Replicas {
		if err := setNodeState(m.buildView(), m.state.FindNode(replica.NodeId).Name, wire.NodeState_NODE_STATE_DRAINING); err != nil {
			t.Fatal(err)
		}
	}
	m.runUntilIdle()
	requireRange(t, "leader_count", m.requireRepaired().leaderCounts, 16, 16)
	requireEqual(t, "demote_count", m.demoteCount, 0)
}

// The other node of the drained node's zone restarts during the drain.
func TestDrainWaitsForARestartingNodeOfItsZone(t *testing.T) {
	m := newModelCluster(t, 1, 6, 3, 48, Config{})
	source, partner := m.state.Nodes[0], m.state.Nodes[3]
	requireEqual(t, "partner's zone", partner.Zone, source.Zone)
	m.stopNode(partner, false)
	if err := setNodeState(m.buildView(), source.Name, wire.NodeState_NODE_STATE_DRAINING); err != nil {
		t.Fatal(err)
	}
	m.runFor(5 * time.Second)
	requireEqual(t, "add_count", m.addCount, 0)
	m.restartNode(partner)
	m.runUntilIdle()
	requireEqual(t, "replica_count", m.requireRepaired().replicaCounts[source.Id], 0)
}

func TestDrainIgnoresALeftoverLearnerInAnotherZone(t *testing.T) {
	m := newModelCluster(t, 1, 6, 3, 6, Config{})
	m.runUntilIdle()
	shard := m.shards[1]
	source := m.state.FindNode(shard.descriptor.Replicas[0].NodeId)
	var leftover *wire.Node
	for _, node := range m.state.Nodes {
		if node.Zone != source.Zone && shard.descriptor.FindReplicaOnNode(node.Id) == nil {
			leftover = node
		}
	}
	m.applyChange(shard, nil, &wire.ChangeReplicas{ConfigIndex: shard.descriptor.ConfigIndex, AddLearnerNodeId: leftover.Id})
	if err := setNodeState(m.buildView(), source.Name, wire.NodeState_NODE_STATE_DRAINING); err != nil {
		t.Fatal(err)
	}
	for range 100 {
		m.runRound()
		if shard.descriptor.FindReplicaOnNode(leftover.Id).IsVoter() {
			t.Fatalf("node=%s in zone=%s replaced a voter of zone=%s", leftover.Name, leftover.Zone, source.Zone)
		}
	}
	requireEqual(t, "replica_count", m.requireRepaired().replicaCounts[source.Id], 0)
}

// A full node transfers its own leaderships if that helps; see sim.TestEquallyFullDisksMoveNoLeader.
func TestFullNodeGetsNoReplicasOrLeaders(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 48, Config{})
	joiner := m.addNode(3)
	m.nodes[joiner.Id].diskFull, m.nodes[m.state.Nodes[1].Id].diskFull = true, true
	m.runUntilIdle()
	summary := m.requireRepaired()
	requireEqual(t, "replica_count", summary.replicaCounts[joiner.Id], 0)
	fullNodeID := m.state.Nodes[1].Id
	requireEqual(t, "leader_count", summary.leaderCounts[fullNodeID], 16)

	// After those transfers, balancing would return the leaderships if the disk were not full.
	for _, shard := range m.shards {
		if shard.leaderNodeID == fullNodeID {
			shard.leaderNodeID = m.state.Nodes[0].Id
			shard.term++
		}
	}
	m.runUntilIdle()
	requireEqual(t, "leader_count after the node's own transfers", m.requireRepaired().leaderCounts[fullNodeID], 0)
}

func TestStuckLearnerIsRemovedAndRetried(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 48, Config{LearnerTimeout: 20 * time.Second})
	successor := m.wipeNode(m.state.Nodes[0])
	m.nodes[successor.Id].dropsSnapshots = true
	m.runFor(15 * time.Second)
	requireEqual(t, "add_count", m.addCount, m.history.config.MaxMovesPerNode)
	m.nodes[successor.Id].dropsSnapshots = false
	m.runUntilIdle()
	m.requireRepaired()
	requireEqual(t, "add_count", m.addCount, 49+m.history.config.MaxMovesPerNode)
}

func TestCorruptReplicaIsRebuilt(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 11, Config{ChecksumInterval: time.Minute})
	for index, shard := range m.shards[:2] {
		// Shard 0 has a corrupt leader and shard 1 a corrupt follower.
		shard.replicaByNodeID[shard.descriptor.Replicas[index].NodeId].isCorrupt = true
	}
	m.runFor(31 * time.Second)
	checkedCount := 0
	for _, shard := range m.shards {
		checkedCount += int(shard.checksumIndex)
	}
	requireEqual(t, "checksum count in half an interval", checkedCount, 6)
	m.runFor(40 * time.Second)
	m.requireRepaired()
	requireEqual(t, "add_count", m.addCount, 2)
	for _, shard := range m.shards {
		for nodeID, replica := range shard.replicaByNodeID {
			if replica.isCorrupt || shard.checksumIndex == 0 {
				t.Errorf("shard_id=%d node_id=%x: is_corrupt=%t checksum_index=%d", shard.descriptor.ShardId, nodeID, replica.isCorrupt, shard.checksumIndex)
			}
		}
	}
}

func TestChecksumsWithoutAMajorityRebuildNothing(t *testing.T) {
	for name, indexes := range map[string][3]uint64{"two indexes": {5, 5, 4}, "leader at another index": {4, 5, 5}} {
		m := newModelCluster(t, 1, 3, 3, 1, Config{})
		reports := m.buildReports()
		for index, report := range reports {
			report.Replicas[1].ChecksumIndex, report.Replicas[1].Checksum = indexes[index], uint64(index)
		}
		view := newClusterView(m.state, reports)
		requireEqual(t, name+": mismatch count", len(m.history.observeView(view, m.now)), 1)
		requireEqual(t, name+": repeated mismatch count", len(m.history.observeView(view, m.now)), 0)
		requireEqual(t, name+": step count", len(planSteps(view, m.history, m.now).steps), 0)
	}
}

// A replica whose snapshot was revoked keeps reporting its previous checksum, or none.
func TestUnfinishedChecksumIsNoMismatch(t *testing.T) {
	for _, previousIndex := range []uint64{0, 4} {
		m := newModelCluster(t, 1, 3, 3, 1, Config{})
		reports := m.buildReports()
		for index, checksumIndex := range []uint64{5, 5, previousIndex} {
			reports[index].Replicas[1].ChecksumIndex, reports[index].Replicas[1].Checksum = checksumIndex, checksumIndex
		}
		requireEqual(t, "mismatch_count", len(m.history.observeView(newClusterView(m.state, reports), m.now)), 0)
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
			m := newModelCluster(t, 1, test.nodeCount, test.zoneCount, test.shardCount, Config{})
			for range test.addedCount {
				m.addNode(test.zoneCount)
			}
			duration := m.runUntilIdle()
			summary := m.requireRepaired()
			nodeCount := test.nodeCount + test.addedCount
			meanReplicaCount, meanLeaderCount := 3*test.shardCount/nodeCount, test.shardCount/nodeCount
			requireRange(t, "replica_count", summary.replicaCounts, meanReplicaCount*3/4, meanReplicaCount*5/4)
			requireRange(t, "leader_count", summary.leaderCounts, meanLeaderCount*3/4, meanLeaderCount*5/4)
			requireRange(t, "peer_count", summary.peerCounts, 2, test.maxPeerCount)
			idealCount := meanReplicaCount * test.addedCount
			t.Logf("%d copies (ideal %d) in %s", m.addCount, idealCount, duration)
			if m.addCount > 2*idealCount {
				t.Errorf("add_count=%d, expected at most twice %d", m.addCount, idealCount)
			}
		})
	}
}

func TestRepairKeepsPeerSetsSmall(t *testing.T) {
	t.Parallel()
	m := newModelCluster(t, 1, 120, 3, 4096, Config{})
	m.stopNode(m.state.Nodes[5], false)
	m.now = m.now.Add(30 * time.Second)
	duration := m.runUntilIdle()
	summary := m.requireRepaired()
	t.Logf("%d copies in %s", m.addCount, duration)
	requireRange(t, "peer_count", summary.peerCounts, 6, topology.MaxPeerCount)
	requireRange(t, "replica_count", summary.replicaCounts, 90, 130)
}

// TestRandomFaultsConverge injects faults during moves, loses steps and replaces the controller. Once
// the faults end the cluster must be repaired and stay idle.
func TestRandomFaultsConverge(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			zoneCount := []int{3, 3, 1, 2, 4}[seed%5]
			m := newModelCluster(t, seed, 3+int(seed%14), zoneCount, 24, Config{ReplaceSilentDelay: 40 * time.Second, DemoteSilentDelay: 20 * time.Second})
			m.stepLossRate = 0.1
			for range 15 {
				injectRandomFault(m, zoneCount)
				m.runFor(time.Duration(m.random.ExpFloat64() * float64(8*time.Second)))
			}
			for _, node := range m.state.Nodes {
				if m.nodes[node.Id].diskFull = false; !node.IsRetired() {
					m.restartNode(node)
				}
			}
			m.runUntilIdle()
			m.requireRepaired()
			stepCount := m.stepCount
			m.history = newHistory(m.history.config)
			m.runFor(20 * time.Second)
			requireEqual(t, "step_count of a new controller", m.stepCount-stepCount, 0)
		})
	}
}

func injectRandomFault(m *modelCluster, zoneCount int) {
	node := m.state.Nodes[m.random.IntN(len(m.state.Nodes))]
	if node.IsRetired() {
		return
	}
	switch m.random.IntN(8) {
	case 0:
		m.stopNode(node, m.random.IntN(2) == 0)
	case 1:
		m.restartNode(node)
	case 2:
		// Wiping a node is a recoverable fault only while every shard has three sound voters.
		m.advanceRaft()
		if summarizeStatus(m.buildView()).UnderReplicatedShardCount == 0 {
			m.wipeNode(node)
		}
	case 3:
		m.addNode(zoneCount)
	case 4:
		// The error for too few remaining nodes leaves the state unchanged.
		_ = setNodeState(m.buildView(), node.Name, wire.NodeState_NODE_STATE_DRAINING)
	case 5:
		node.State = wire.NodeState_NODE_STATE_ACTIVE
	case 6:
		m.nodes[node.Id].diskFull = !m.nodes[node.Id].diskFull
	case 7:
		m.history = newHistory(m.history.config)
	}
}

func BenchmarkPlanRound(b *testing.B) {
	for name, prepare := range map[string]func(*modelCluster){
		"balanced": func(*modelCluster) {},
		"repair":   func(m *modelCluster) { m.wipeNode(m.state.Nodes[0]) },
		"doubled": func(m *modelCluster) {
			for range 120 {
				m.addNode(3)
			}
		},
	} {
		b.Run(name, func(b *testing.B) {
			m := newModelCluster(b, 1, 120, 3, 4096, Config{})
			prepare(m)
			m.runRound()
			m.now = m.now.Add(time.Minute)
			reports := m.buildReports()
			for b.Loop() {
				view := newClusterView(m.state, reports)
				m.history.observeView(view, m.now)
				planSteps(view, m.history, m.now)
			}
		})
	}
}
