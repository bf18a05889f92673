package clustermodel

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// Cluster imitates what storage nodes report and how they execute steps. It fails the test on
// any step that breaks an invariant.
type Cluster struct {
	T      testing.TB
	Random *rand.Rand
	Now    time.Time
	State  *wire.ClusterState
	Nodes  map[uint64]*Node
	Shards []*Shard
	// StepLossRate is the probability that a step has no effect.
	StepLossRate float64
	AddCount     int
	DemoteCount  int
	StepCount    int
}

// Node is the condition of one storage node.
type Node struct {
	incarnation uint64
	// downSince is zero while the node runs.
	downSince        time.Time
	isSilent         bool
	DiskFull         bool
	DiskFreeBytes    uint64
	DiskReserveBytes uint64
	// DiskGrowthBytes is nil on a node of an earlier release.
	DiskGrowthBytes *uint64
	// CutPeer is a node that this one cannot reach. It learns that from the heartbeats that start with their first common shard.
	CutPeer      *wire.Node
	cutPeerSince time.Time
	// DropsSnapshots keeps new learners from catching up.
	DropsSnapshots bool
}

// Shard is one Raft group.
type Shard struct {
	Descriptor      *wire.ShardDescriptor
	Term            uint64
	LeaderNodeID    uint64
	ChecksumIndex   uint64
	ReplicaByNodeID map[uint64]*Replica
	// Usage is what the leader reports, or nil. Followers report only its size.
	Usage *wire.ShardUsage
}

// Replica is the data of a shard on one node. It outlasts its removal from the descriptor, until a step destroys it.
type Replica struct {
	id              uint64
	descriptor      *wire.ShardDescriptor
	CaughtUpAt      time.Time
	LacksSpace      bool
	IsCorrupt       bool
	isMarkedCorrupt bool
	checksumIndex   uint64
}

// NewNode returns the node with the given index, in zone index%zoneCount.
func NewNode(index, zoneCount int) *wire.Node {
	name := fmt.Sprintf("storage-%d", index)
	return &wire.Node{Id: uint64(0xa000 + index), Name: name, Zone: fmt.Sprintf("zone-%d", index%zoneCount), Address: name + ":7400"}
}

// New returns a cluster that has just been bootstrapped.
func New(t testing.TB, seed uint64, nodeCount, zoneCount, shardCount int) *Cluster {
	t.Helper()
	var nodes []*wire.Node
	for index := range nodeCount {
		nodes = append(nodes, NewNode(index, zoneCount))
	}
	state, err := topology.NewClusterState(7, nodes, shardCount)
	if err != nil {
		t.Fatal(err)
	}
	return NewFromState(t, seed, state)
}

// NewFromState returns a cluster in which every replica of state is caught up.
func NewFromState(t testing.TB, seed uint64, state *wire.ClusterState) *Cluster {
	m := &Cluster{
		T:      t,
		Random: rand.New(rand.NewPCG(seed, 0)),
		Now:    time.Unix(1_800_000_000, 0),
		State:  state,
		Nodes:  map[uint64]*Node{},
	}
	for _, node := range state.Nodes {
		m.Nodes[node.Id] = &Node{incarnation: 1}
	}
	for _, descriptor := range m.State.Shards {
		shard := &Shard{Descriptor: descriptor, Term: 1, LeaderNodeID: descriptor.Replicas[0].NodeId, ReplicaByNodeID: map[uint64]*Replica{}}
		for _, replica := range descriptor.Replicas {
			shard.ReplicaByNodeID[replica.NodeId] = &Replica{id: replica.Id, descriptor: descriptor}
		}
		m.Shards = append(m.Shards, shard)
	}
	return m
}

// IsUp reports whether the node runs.
func (m *Cluster) IsUp(nodeID uint64) bool { return m.Nodes[nodeID].downSince.IsZero() }

// StopNode stops node, whose port refuses connections unless isSilent.
func (m *Cluster) StopNode(node *wire.Node, isSilent bool) {
	m.Nodes[node.Id].downSince, m.Nodes[node.Id].isSilent = m.Now, isSilent
}

// RestartNode starts a new process of node.
func (m *Cluster) RestartNode(node *wire.Node) {
	m.Nodes[node.Id].downSince = time.Time{}
	m.Nodes[node.Id].incarnation++
}

// AddNode joins the node with the next index.
func (m *Cluster) AddNode(zoneCount int) *wire.Node {
	return m.JoinNode(NewNode(len(m.State.Nodes), zoneCount))
}

// WipeNode stops node and returns the identity that replaces it.
func (m *Cluster) WipeNode(node *wire.Node) *wire.Node {
	m.StopNode(node, false)
	successor := node.CloneVT()
	successor.Id = NewNode(len(m.State.Nodes), 1).Id
	return m.JoinNode(successor)
}

// JoinNode admits and starts node.
func (m *Cluster) JoinNode(node *wire.Node) *wire.Node {
	topology.AdmitNode(m.State, node)
	m.Nodes[node.Id] = &Node{incarnation: 1}
	return m.State.FindNode(node.Id)
}

// IsCaughtUp reports whether the node runs and has a current member of shard.
func (m *Cluster) IsCaughtUp(shard *Shard, nodeID uint64) bool {
	replica := shard.ReplicaByNodeID[nodeID]
	return m.IsUp(nodeID) && replica != nil && shard.Descriptor.FindReplica(replica.id) != nil && !m.Now.Before(replica.CaughtUpAt)
}

// AdvanceRaft elects leaders, leaves joint configurations and replicates descriptors.
func (m *Cluster) AdvanceRaft() {
	for _, shard := range m.Shards {
		if !shard.Descriptor.HasQuorum(func(replica *wire.Replica) bool { return m.IsUp(replica.NodeId) }) {
			shard.LeaderNodeID = 0
			continue
		}
		for shard.LeaderNodeID == 0 || !m.IsUp(shard.LeaderNodeID) {
			if replica := shard.Descriptor.Replicas[m.Random.IntN(len(shard.Descriptor.Replicas))]; replica.Role == wire.RoleVoter {
				shard.LeaderNodeID = replica.NodeId
				shard.Term++
			}
		}
		if shard.Descriptor.IsJoint() && m.Random.IntN(2) == 0 {
			shard.Descriptor = shard.Descriptor.CloneVT()
			shard.Descriptor.ConfigIndex++
			for _, replica := range shard.Descriptor.Replicas {
				switch replica.Role {
				case wire.RoleVoterIncoming:
					replica.Role = wire.RoleVoter
				case wire.RoleVoterOutgoing:
					replica.Role = wire.RoleLearner
				}
			}
		}
		for _, member := range shard.Descriptor.Replicas {
			if m.IsCaughtUp(shard, member.NodeId) {
				shard.ReplicaByNodeID[member.NodeId].descriptor = shard.Descriptor
			}
		}
	}
}

// BuildReports returns the report of every node that runs.
func (m *Cluster) BuildReports() []*wire.NodeReport {
	var reports []*wire.NodeReport
	reportByNodeID := map[uint64]*wire.NodeReport{}
	var peers []*wire.PeerReport
	for _, node := range m.State.Nodes {
		if model := m.Nodes[node.Id]; !m.IsUp(node.Id) {
			unreachableMs := max(uint64(m.Now.Sub(model.downSince).Milliseconds()), 1)
			peers = append(peers, &wire.PeerReport{NodeId: node.Id, UnreachableMs: unreachableMs, Refused: !model.isSilent})
		}
	}
	for _, node := range m.State.Nodes {
		if model := m.Nodes[node.Id]; m.IsUp(node.Id) {
			report := &wire.NodeReport{
				Node: node, Incarnation: model.incarnation, ClusterId: m.State.ClusterId,
				ClusterStateVersion: m.State.Version, DiskFull: model.DiskFull, Peers: peers,
				DiskFreeBytes: model.DiskFreeBytes, DiskReserveBytes: model.DiskReserveBytes, DiskGrowthBytes: model.DiskGrowthBytes,
			}
			if cut := m.buildCutPeerReport(node); cut != nil {
				report.Peers = append(slices.Clone(peers), cut)
			}
			reports, reportByNodeID[node.Id] = append(reports, report), report
		}
	}
	for _, shard := range m.Shards {
		for nodeID := range shard.ReplicaByNodeID {
			if report := reportByNodeID[nodeID]; report != nil {
				report.Replicas = append(report.Replicas, m.buildReplicaReport(shard, nodeID))
			}
		}
	}
	return reports
}

func (m *Cluster) buildReplicaReport(shard *Shard, nodeID uint64) *wire.ReplicaReport {
	replica := shard.ReplicaByNodeID[nodeID]
	report := &wire.ReplicaReport{
		ShardId: shard.Descriptor.ShardId, ReplicaId: replica.id, Shard: replica.descriptor, Term: shard.Term,
		LeaderNodeId: shard.LeaderNodeID, Serving: nodeID == shard.LeaderNodeID,
		CaughtUp:      shard.LeaderNodeID != 0 && m.IsCaughtUp(shard, nodeID),
		ChecksumIndex: replica.checksumIndex, Checksum: replica.checksumIndex + uint64(toInt(replica.IsCorrupt)),
		Corrupt: replica.isMarkedCorrupt, SnapshotLacksSpace: replica.LacksSpace,
	}
	if report.Usage = shard.Usage; shard.Usage != nil && !report.Serving {
		report.Usage = &wire.ShardUsage{SizeBytes: shard.Usage.SizeBytes, UnflushedBytes: shard.Usage.UnflushedBytes}
	}
	for _, member := range shard.Descriptor.Replicas {
		if report.Serving && member.NodeId != nodeID && m.IsCaughtUp(shard, member.NodeId) {
			report.ReplicatingReplicaIds = append(report.ReplicatingReplicaIds, member.Id)
		}
	}
	return report
}

func (m *Cluster) require(condition bool, request *wire.ShardAdminRequest, violation string) {
	if !condition {
		m.T.Fatalf("%s: request {%v}, descriptor {%v}", violation, request, m.Shards[request.ShardId].Descriptor)
	}
}

// ApplyStep executes request.
func (m *Cluster) ApplyStep(request *wire.ShardAdminRequest) {
	shard := m.Shards[request.ShardId]
	if proof := request.GetDestroyRemovedReplica(); proof != nil {
		replica := shard.ReplicaByNodeID[request.NodeId]
		m.require(proof.ProvesRemoval(replica.id) && shard.Descriptor.FindReplica(replica.id) == nil, request, "destroys a member")
		delete(shard.ReplicaByNodeID, request.NodeId)
		return
	}
	if request.GetMarkCorrupt() != 0 {
		replica := shard.ReplicaByNodeID[request.NodeId]
		m.require(replica.IsCorrupt && replica.id == request.GetMarkCorrupt(), request, "marks a sound replica")
		replica.isMarkedCorrupt = true
		return
	}
	m.require(request.NodeId == shard.LeaderNodeID, request, "the recipient is not the leader")
	if request.GetComputeChecksum() {
		shard.ChecksumIndex++
		for nodeID, replica := range shard.ReplicaByNodeID {
			if m.IsCaughtUp(shard, nodeID) {
				replica.checksumIndex = shard.ChecksumIndex
			}
		}
		return
	}
	m.StepCount++
	if change := request.GetChangeReplicas(); change != nil {
		m.ApplyChange(shard, request, change)
		return
	}
	successor := shard.Descriptor.FindReplica(request.GetTransferLeadershipTo())
	m.require(successor.IsVoter() && m.IsCaughtUp(shard, successor.NodeId), request, "the next leader is not a caught-up voter")
	m.require(!m.Nodes[successor.NodeId].DiskFull, request, "the next leader has a full disk")
	shard.LeaderNodeID = successor.NodeId
	shard.Term++
}

// ApplyChange executes change. request only appears in failure messages.
func (m *Cluster) ApplyChange(shard *Shard, request *wire.ShardAdminRequest, change *wire.ChangeReplicas) {
	m.require(change.ConfigIndex == shard.Descriptor.ConfigIndex && !shard.Descriptor.IsJoint(), request, "stale or joint configuration")
	next := shard.Descriptor.CloneVT()
	next.ConfigIndex++
	promoted, demoted := next.FindReplica(change.PromoteReplicaId), next.FindReplica(change.DemoteReplicaId)
	m.require(promoted == nil || !promoted.IsVoter() && m.IsCaughtUp(shard, promoted.NodeId), request, "promotes a replica that is not a ready learner")
	m.require(demoted == nil || demoted.IsVoter() && (demoted.NodeId != shard.LeaderNodeID || change.MayDemoteLeader), request, "demotes the leader or a learner")
	if change.MayDemoteLeader {
		m.require(promoted != nil && !m.Nodes[promoted.NodeId].DiskFull && !slices.ContainsFunc(next.Replicas, func(member *wire.Replica) bool {
			return member.IsVoter() && member != demoted && !m.Nodes[member.NodeId].DiskFull
		}), request, "demotes the leader although a follower can lead, or the learner cannot")
		shard.LeaderNodeID = promoted.NodeId
		shard.Term++
	}
	switch nodeID := change.AddLearnerNodeId; {
	case nodeID != 0:
		m.require(shard.ReplicaByNodeID[nodeID] == nil, request, "the node already has a replica")
		m.require(m.IsUp(nodeID) && !m.Nodes[nodeID].DiskFull && m.State.FindNode(nodeID).State == wire.NodeState_NODE_STATE_ACTIVE, request, "the node is unhealthy")
		catchUpTime := time.Duration(50+m.Random.IntN(300)) * time.Millisecond
		if m.Nodes[nodeID].DropsSnapshots {
			catchUpTime = 1000 * time.Hour
		}
		shard.ReplicaByNodeID[nodeID] = &Replica{id: next.NextReplicaId, CaughtUpAt: m.Now.Add(catchUpTime), IsCorrupt: shard.ReplicaByNodeID[shard.LeaderNodeID].IsCorrupt}
		next.Replicas = append(next.Replicas, &wire.Replica{Id: next.NextReplicaId, NodeId: nodeID, Role: wire.RoleLearner, ReplacedReplicaId: change.ReplacedReplicaId})
		next.NextReplicaId++
		m.AddCount++
	case promoted != nil && demoted != nil:
		promoted.Role, demoted.Role = wire.RoleVoterIncoming, wire.RoleVoterOutgoing
	case promoted != nil:
		promoted.Role = wire.RoleVoter
	case demoted != nil:
		m.require(!m.IsUp(demoted.NodeId) || shard.ReplicaByNodeID[demoted.NodeId].IsCorrupt, request, "demotes a sound voter")
		demoted.Role = wire.RoleLearner
		m.DemoteCount++
	default:
		m.require(next.FindReplica(change.RemoveReplicaId).GetRole() == wire.RoleLearner, request, "removes a voter")
		next.Replicas = slices.DeleteFunc(next.Replicas, func(replica *wire.Replica) bool { return replica.Id == change.RemoveReplicaId })
	}
	if promoted != nil {
		promoted.ReplacedReplicaId = 0
	}
	voterCount := 0
	for _, replica := range next.Replicas {
		voterCount += toInt(replica.Role == wire.RoleVoter || replica.Role == wire.RoleVoterIncoming)
	}
	m.require(voterCount == 2 || voterCount == 3, request, "the voter count is not 2 or 3")
	m.require(next.HasQuorum(func(replica *wire.Replica) bool { return m.IsCaughtUp(shard, replica.NodeId) }), request, "loses the quorum")
	shard.Descriptor = next
}

// Summary has counts by node ID.
type Summary struct {
	ReplicaCounts, LeaderCounts, PeerCounts map[uint64]int
}

// RequireRepaired checks that every shard has exactly three replicas, all voters on active nodes that
// are up, in as many zones as those nodes have.
func (m *Cluster) RequireRepaired() Summary {
	m.T.Helper()
	summary := Summary{map[uint64]int{}, map[uint64]int{}, map[uint64]int{}}
	zoneByNodeID, zones := map[uint64]string{}, map[string]bool{}
	for _, node := range m.State.Nodes {
		if m.IsUp(node.Id) && node.State == wire.NodeState_NODE_STATE_ACTIVE {
			zoneByNodeID[node.Id], zones[node.Zone] = node.Zone, true
			summary.ReplicaCounts[node.Id], summary.LeaderCounts[node.Id] = 0, 0
		}
	}
	pairs := map[[2]uint64]bool{}
	for _, shard := range m.Shards {
		shardZones := map[string]bool{}
		for _, replica := range shard.Descriptor.Replicas {
			zone, isActive := zoneByNodeID[replica.NodeId]
			if !isActive || replica.Role != wire.RoleVoter {
				m.T.Fatalf("replica_id=%d is not a voter on an active node: {%v}", replica.Id, shard.Descriptor)
			}
			shardZones[zone] = true
			summary.ReplicaCounts[replica.NodeId]++
			for _, other := range shard.Descriptor.Replicas {
				if pair := [2]uint64{replica.NodeId, other.NodeId}; other != replica && !pairs[pair] {
					pairs[pair] = true
					summary.PeerCounts[replica.NodeId]++
				}
			}
		}
		if len(shard.Descriptor.Replicas) != 3 || len(shardZones) != min(3, len(zones)) {
			m.T.Fatalf("expected 3 replicas in %d zones: {%v}", min(3, len(zones)), shard.Descriptor)
		}
		for nodeID, replica := range shard.ReplicaByNodeID {
			if m.IsUp(nodeID) && shard.Descriptor.FindReplica(replica.id) == nil {
				m.T.Fatalf("node_id=%x keeps a removed replica of {%v}", nodeID, shard.Descriptor)
			}
		}
		summary.LeaderCounts[shard.LeaderNodeID] += toInt(shard.Descriptor.ShardId != wire.MetadataShardID)
	}
	return summary
}

// buildCutPeerReport returns nil until node has shared a shard with its CutPeer.
func (m *Cluster) buildCutPeerReport(node *wire.Node) *wire.PeerReport {
	model := m.Nodes[node.Id]
	if model.CutPeer == nil || model.cutPeerSince.IsZero() && !slices.ContainsFunc(m.Shards, func(shard *Shard) bool {
		return shard.Descriptor.FindReplicaOnNode(node.Id) != nil && shard.Descriptor.FindReplicaOnNode(model.CutPeer.Id) != nil
	}) {
		return nil
	}
	if model.cutPeerSince.IsZero() {
		model.cutPeerSince = m.Now
	}
	return &wire.PeerReport{NodeId: model.CutPeer.Id, UnreachableMs: max(uint64(m.Now.Sub(model.cutPeerSince).Milliseconds()), 1), NeverAnswered: true}
}
