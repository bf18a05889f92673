package controller

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// modelCluster imitates what storage nodes report and how they execute steps. It fails the test on
// any step that breaks an invariant.
type modelCluster struct {
	t       testing.TB
	random  *rand.Rand
	now     time.Time
	state   *wire.ClusterState
	nodes   map[uint64]*modelNode
	shards  []*modelShard
	history *history
	// stepLossRate is the probability that a step has no effect.
	stepLossRate float64
	addCount     int
	demoteCount  int
	stepCount    int
}

type modelNode struct {
	incarnation uint64
	// downSince is zero while the node runs.
	downSince        time.Time
	isSilent         bool
	diskFull         bool
	diskFreeBytes    uint64
	diskReserveBytes uint64
	// cutPeer is a node that this one cannot reach. It learns that from the heartbeats that start with their first common shard.
	cutPeer      *wire.Node
	cutPeerSince time.Time
	// dropsSnapshots keeps new learners from catching up.
	dropsSnapshots bool
}

type modelShard struct {
	descriptor      *wire.ShardDescriptor
	term            uint64
	leaderNodeID    uint64
	checksumIndex   uint64
	replicaByNodeID map[uint64]*modelReplica
	// usage is what the leader reports, or nil. Followers report only its size.
	usage *wire.ShardUsage
}

type modelReplica struct {
	id              uint64
	descriptor      *wire.ShardDescriptor
	caughtUpAt      time.Time
	isCorrupt       bool
	isMarkedCorrupt bool
	checksumIndex   uint64
}

func newTestNode(index, zoneCount int) *wire.Node {
	name := fmt.Sprintf("storage-%d", index)
	return &wire.Node{Id: uint64(0xa000 + index), Name: name, Zone: fmt.Sprintf("zone-%d", index%zoneCount), Address: name + ":7400"}
}

func newModelCluster(t testing.TB, seed uint64, nodeCount, zoneCount, shardCount int, config Config) *modelCluster {
	t.Helper()
	var nodes []*wire.Node
	for index := range nodeCount {
		nodes = append(nodes, newTestNode(index, zoneCount))
	}
	state, err := topology.NewClusterState(7, nodes, shardCount)
	if err != nil {
		t.Fatal(err)
	}
	return newModelFromState(t, seed, state, config)
}

func newModelFromState(t testing.TB, seed uint64, state *wire.ClusterState, config Config) *modelCluster {
	m := &modelCluster{
		t:       t,
		random:  rand.New(rand.NewPCG(seed, 0)),
		now:     time.Unix(1_800_000_000, 0),
		state:   state,
		nodes:   map[uint64]*modelNode{},
		history: newHistory(config.withDefaults()),
	}
	for _, node := range state.Nodes {
		m.nodes[node.Id] = &modelNode{incarnation: 1}
	}
	for _, descriptor := range m.state.Shards {
		shard := &modelShard{descriptor: descriptor, term: 1, leaderNodeID: descriptor.Replicas[0].NodeId, replicaByNodeID: map[uint64]*modelReplica{}}
		for _, replica := range descriptor.Replicas {
			shard.replicaByNodeID[replica.NodeId] = &modelReplica{id: replica.Id, descriptor: descriptor}
		}
		m.shards = append(m.shards, shard)
	}
	return m
}

func (m *modelCluster) isUp(nodeID uint64) bool { return m.nodes[nodeID].downSince.IsZero() }

func (m *modelCluster) stopNode(node *wire.Node, isSilent bool) {
	m.nodes[node.Id].downSince, m.nodes[node.Id].isSilent = m.now, isSilent
}

func (m *modelCluster) restartNode(node *wire.Node) {
	m.nodes[node.Id].downSince = time.Time{}
	m.nodes[node.Id].incarnation++
}

func (m *modelCluster) addNode(zoneCount int) *wire.Node {
	return m.joinNode(newTestNode(len(m.state.Nodes), zoneCount))
}

func (m *modelCluster) wipeNode(node *wire.Node) *wire.Node {
	m.stopNode(node, false)
	successor := node.CloneVT()
	successor.Id = newTestNode(len(m.state.Nodes), 1).Id
	return m.joinNode(successor)
}

func (m *modelCluster) joinNode(node *wire.Node) *wire.Node {
	admitNode(m.state, node)
	m.nodes[node.Id] = &modelNode{incarnation: 1}
	return m.state.FindNode(node.Id)
}

func (m *modelCluster) isCaughtUp(shard *modelShard, nodeID uint64) bool {
	replica := shard.replicaByNodeID[nodeID]
	return m.isUp(nodeID) && replica != nil && shard.descriptor.FindReplica(replica.id) != nil && !m.now.Before(replica.caughtUpAt)
}

// advanceRaft elects leaders, leaves joint configurations and replicates descriptors.
func (m *modelCluster) advanceRaft() {
	for _, shard := range m.shards {
		if !shard.descriptor.HasQuorum(func(replica *wire.Replica) bool { return m.isUp(replica.NodeId) }) {
			shard.leaderNodeID = 0
			continue
		}
		for shard.leaderNodeID == 0 || !m.isUp(shard.leaderNodeID) {
			if replica := shard.descriptor.Replicas[m.random.IntN(len(shard.descriptor.Replicas))]; replica.Role == wire.RoleVoter {
				shard.leaderNodeID = replica.NodeId
				shard.term++
			}
		}
		if shard.descriptor.IsJoint() && m.random.IntN(2) == 0 {
			shard.descriptor = shard.descriptor.CloneVT()
			shard.descriptor.ConfigIndex++
			for _, replica := range shard.descriptor.Replicas {
				switch replica.Role {
				case wire.RoleVoterIncoming:
					replica.Role = wire.RoleVoter
				case wire.RoleVoterOutgoing:
					replica.Role = wire.RoleLearner
				}
			}
		}
		for _, member := range shard.descriptor.Replicas {
			if m.isCaughtUp(shard, member.NodeId) {
				shard.replicaByNodeID[member.NodeId].descriptor = shard.descriptor
			}
		}
	}
}

func (m *modelCluster) buildReports() []*wire.NodeReport {
	var reports []*wire.NodeReport
	reportByNodeID := map[uint64]*wire.NodeReport{}
	var peers []*wire.PeerReport
	for _, node := range m.state.Nodes {
		if model := m.nodes[node.Id]; !m.isUp(node.Id) {
			unreachableMs := max(uint64(m.now.Sub(model.downSince).Milliseconds()), 1)
			peers = append(peers, &wire.PeerReport{NodeId: node.Id, UnreachableMs: unreachableMs, Refused: !model.isSilent})
		}
	}
	for _, node := range m.state.Nodes {
		if model := m.nodes[node.Id]; m.isUp(node.Id) {
			report := &wire.NodeReport{
				Node: node, Incarnation: model.incarnation, ClusterId: m.state.ClusterId,
				ClusterStateVersion: m.state.Version, DiskFull: model.diskFull, Peers: peers,
				DiskFreeBytes: model.diskFreeBytes, DiskReserveBytes: model.diskReserveBytes,
			}
			if cut := m.buildCutPeerReport(node); cut != nil {
				report.Peers = append(slices.Clone(peers), cut)
			}
			reports, reportByNodeID[node.Id] = append(reports, report), report
		}
	}
	for _, shard := range m.shards {
		for nodeID := range shard.replicaByNodeID {
			if report := reportByNodeID[nodeID]; report != nil {
				report.Replicas = append(report.Replicas, m.buildReplicaReport(shard, nodeID))
			}
		}
	}
	return reports
}

func (m *modelCluster) buildReplicaReport(shard *modelShard, nodeID uint64) *wire.ReplicaReport {
	replica := shard.replicaByNodeID[nodeID]
	report := &wire.ReplicaReport{
		ShardId: shard.descriptor.ShardId, ReplicaId: replica.id, Shard: replica.descriptor, Term: shard.term,
		LeaderNodeId: shard.leaderNodeID, Serving: nodeID == shard.leaderNodeID,
		CaughtUp:      shard.leaderNodeID != 0 && m.isCaughtUp(shard, nodeID),
		ChecksumIndex: replica.checksumIndex, Checksum: replica.checksumIndex + uint64(toInt(replica.isCorrupt)),
		Corrupt: replica.isMarkedCorrupt,
	}
	if report.Usage = shard.usage; shard.usage != nil && !report.Serving {
		report.Usage = &wire.ShardUsage{SizeBytes: shard.usage.SizeBytes}
	}
	for _, member := range shard.descriptor.Replicas {
		if report.Serving && member.NodeId != nodeID && m.isCaughtUp(shard, member.NodeId) {
			report.ReplicatingReplicaIds = append(report.ReplicatingReplicaIds, member.Id)
		}
	}
	return report
}

func (m *modelCluster) buildView() *clusterView { return newClusterView(m.state, m.buildReports()) }

// runRound runs one round, advances the clock as the control loop would, and reports whether the
// planner had work.
func (m *modelCluster) runRound() bool {
	m.advanceRaft()
	view := m.buildView()
	m.history.observeView(view, m.now)
	planned := planSteps(view, m.history, m.now)
	m.history.recordSteps(planned.steps, m.now)
	for _, planned := range planned.steps {
		if m.random.Float64() >= m.stepLossRate {
			m.applyStep(planned.request)
		}
	}
	m.requireBoundedMoves()
	isActive := planned.inProgress || slices.ContainsFunc(planned.steps, func(s step) bool { return !s.request.GetComputeChecksum() })
	if isActive {
		m.now = m.now.Add(m.history.config.ActivePollInterval)
	} else {
		m.now = m.now.Add(m.history.config.PollInterval)
	}
	return isActive
}

func (m *modelCluster) runFor(duration time.Duration) {
	for deadline := m.now.Add(duration); m.now.Before(deadline); {
		m.runRound()
	}
}

// runUntilIdle returns the time until the last work before five idle seconds.
func (m *modelCluster) runUntilIdle() time.Duration {
	m.t.Helper()
	startedAt, activeAt := m.now, m.now
	for roundCount := 0; m.now.Sub(activeAt) < 5*time.Second; roundCount++ {
		if m.runRound() {
			activeAt = m.now
		}
		if roundCount > 5000 {
			m.t.Fatalf("the planner is still active after %d rounds", roundCount)
		}
	}
	return activeAt.Sub(startedAt)
}

func (m *modelCluster) require(condition bool, request *wire.ShardAdminRequest, violation string) {
	if !condition {
		m.t.Fatalf("%s: request {%v}, descriptor {%v}", violation, request, m.shards[request.ShardId].descriptor)
	}
}

func (m *modelCluster) applyStep(request *wire.ShardAdminRequest) {
	shard := m.shards[request.ShardId]
	if proof := request.GetDestroyRemovedReplica(); proof != nil {
		replica := shard.replicaByNodeID[request.NodeId]
		m.require(proof.ProvesRemoval(replica.id) && shard.descriptor.FindReplica(replica.id) == nil, request, "destroys a member")
		delete(shard.replicaByNodeID, request.NodeId)
		return
	}
	if request.GetMarkCorrupt() != 0 {
		replica := shard.replicaByNodeID[request.NodeId]
		m.require(replica.isCorrupt && replica.id == request.GetMarkCorrupt(), request, "marks a sound replica")
		replica.isMarkedCorrupt = true
		return
	}
	m.require(request.NodeId == shard.leaderNodeID, request, "the recipient is not the leader")
	if request.GetComputeChecksum() {
		shard.checksumIndex++
		for nodeID, replica := range shard.replicaByNodeID {
			if m.isCaughtUp(shard, nodeID) {
				replica.checksumIndex = shard.checksumIndex
			}
		}
		return
	}
	m.stepCount++
	if change := request.GetChangeReplicas(); change != nil {
		m.applyChange(shard, request, change)
		return
	}
	successor := shard.descriptor.FindReplica(request.GetTransferLeadershipTo())
	m.require(successor.IsVoter() && m.isCaughtUp(shard, successor.NodeId), request, "the next leader is not a caught-up voter")
	m.require(!m.nodes[successor.NodeId].diskFull, request, "the next leader has a full disk")
	shard.leaderNodeID = successor.NodeId
	shard.term++
}

func (m *modelCluster) applyChange(shard *modelShard, request *wire.ShardAdminRequest, change *wire.ChangeReplicas) {
	m.require(change.ConfigIndex == shard.descriptor.ConfigIndex && !shard.descriptor.IsJoint(), request, "stale or joint configuration")
	next := shard.descriptor.CloneVT()
	next.ConfigIndex++
	promoted, demoted := next.FindReplica(change.PromoteReplicaId), next.FindReplica(change.DemoteReplicaId)
	m.require(promoted == nil || !promoted.IsVoter() && m.isCaughtUp(shard, promoted.NodeId), request, "promotes a replica that is not a ready learner")
	m.require(demoted == nil || demoted.IsVoter() && (demoted.NodeId != shard.leaderNodeID || change.MayDemoteLeader), request, "demotes the leader or a learner")
	if change.MayDemoteLeader {
		m.require(promoted != nil && !m.nodes[promoted.NodeId].diskFull && !slices.ContainsFunc(next.Replicas, func(member *wire.Replica) bool {
			return member.IsVoter() && member != demoted && !m.nodes[member.NodeId].diskFull
		}), request, "demotes the leader although a follower can lead, or the learner cannot")
		shard.leaderNodeID = promoted.NodeId
		shard.term++
	}
	switch nodeID := change.AddLearnerNodeId; {
	case nodeID != 0:
		m.require(shard.replicaByNodeID[nodeID] == nil, request, "the node already has a replica")
		m.require(m.isUp(nodeID) && !m.nodes[nodeID].diskFull && m.state.FindNode(nodeID).State == wire.NodeState_NODE_STATE_ACTIVE, request, "the node is unhealthy")
		catchUpTime := time.Duration(50+m.random.IntN(300)) * time.Millisecond
		if m.nodes[nodeID].dropsSnapshots {
			catchUpTime = 1000 * time.Hour
		}
		shard.replicaByNodeID[nodeID] = &modelReplica{id: next.NextReplicaId, caughtUpAt: m.now.Add(catchUpTime), isCorrupt: shard.replicaByNodeID[shard.leaderNodeID].isCorrupt}
		next.Replicas = append(next.Replicas, &wire.Replica{Id: next.NextReplicaId, NodeId: nodeID, Role: wire.RoleLearner})
		next.NextReplicaId++
		m.addCount++
	case promoted != nil && demoted != nil:
		promoted.Role, demoted.Role = wire.RoleVoterIncoming, wire.RoleVoterOutgoing
	case promoted != nil:
		promoted.Role = wire.RoleVoter
	case demoted != nil:
		m.require(!m.isUp(demoted.NodeId) || shard.replicaByNodeID[demoted.NodeId].isCorrupt, request, "demotes a sound voter")
		demoted.Role = wire.RoleLearner
		m.demoteCount++
	default:
		m.require(next.FindReplica(change.RemoveReplicaId).GetRole() == wire.RoleLearner, request, "removes a voter")
		next.Replicas = slices.DeleteFunc(next.Replicas, func(replica *wire.Replica) bool { return replica.Id == change.RemoveReplicaId })
	}
	voterCount := 0
	for _, replica := range next.Replicas {
		voterCount += toInt(replica.Role == wire.RoleVoter || replica.Role == wire.RoleVoterIncoming)
	}
	m.require(voterCount == 2 || voterCount == 3, request, "the voter count is not 2 or 3")
	m.require(next.HasQuorum(func(replica *wire.Replica) bool { return m.isCaughtUp(shard, replica.NodeId) }), request, "loses the quorum")
	shard.descriptor = next
}

// requireBoundedMoves allows twice the limit: a learner that is no longer needed does not count
// against it, and stays while a voter is in doubt or the step that removes it is lost.
func (m *modelCluster) requireBoundedMoves() {
	receivingCounts := map[uint64]int{}
	for _, shard := range m.shards {
		for _, member := range shard.descriptor.Replicas {
			if !member.IsVoter() && m.isUp(member.NodeId) && !m.isCaughtUp(shard, member.NodeId) {
				receivingCounts[member.NodeId]++
			}
		}
	}
	for nodeID, receivingCount := range receivingCounts {
		if receivingCount > 2*m.history.config.MaxMovesPerNode {
			m.t.Fatalf("node_id=%x receives %d replicas at once", nodeID, receivingCount)
		}
	}
}

type modelSummary struct {
	replicaCounts, leaderCounts, peerCounts map[uint64]int
}

// requireRepaired checks that every shard has exactly three replicas, all voters on active nodes that
// are up, in as many zones as those nodes have.
func (m *modelCluster) requireRepaired() modelSummary {
	m.t.Helper()
	summary := modelSummary{map[uint64]int{}, map[uint64]int{}, map[uint64]int{}}
	zoneByNodeID, zones := map[uint64]string{}, map[string]bool{}
	for _, node := range m.state.Nodes {
		if m.isUp(node.Id) && node.State == wire.NodeState_NODE_STATE_ACTIVE {
			zoneByNodeID[node.Id], zones[node.Zone] = node.Zone, true
			summary.replicaCounts[node.Id], summary.leaderCounts[node.Id] = 0, 0
		}
	}
	pairs := map[[2]uint64]bool{}
	for _, shard := range m.shards {
		shardZones := map[string]bool{}
		for _, replica := range shard.descriptor.Replicas {
			zone, isActive := zoneByNodeID[replica.NodeId]
			if !isActive || replica.Role != wire.RoleVoter {
				m.t.Fatalf("replica_id=%d is not a voter on an active node: {%v}", replica.Id, shard.descriptor)
			}
			shardZones[zone] = true
			summary.replicaCounts[replica.NodeId]++
			for _, other := range shard.descriptor.Replicas {
				if pair := [2]uint64{replica.NodeId, other.NodeId}; other != replica && !pairs[pair] {
					pairs[pair] = true
					summary.peerCounts[replica.NodeId]++
				}
			}
		}
		if len(shard.descriptor.Replicas) != 3 || len(shardZones) != min(3, len(zones)) {
			m.t.Fatalf("expected 3 replicas in %d zones: {%v}", min(3, len(zones)), shard.descriptor)
		}
		for nodeID, replica := range shard.replicaByNodeID {
			if m.isUp(nodeID) && shard.descriptor.FindReplica(replica.id) == nil {
				m.t.Fatalf("node_id=%x keeps a removed replica of {%v}", nodeID, shard.descriptor)
			}
		}
		summary.leaderCounts[shard.leaderNodeID] += toInt(shard.descriptor.ShardId != wire.MetadataShardID)
	}
	return summary
}
