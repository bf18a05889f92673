package placement

import (
	"fmt"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// ClusterView joins a cluster state with one round of reports. It is immutable.
type ClusterView struct {
	State    *wire.ClusterState
	Nodes    []*NodeView
	nodeByID map[uint64]*NodeView
	// Shards is in hash order, and includes the children of splits that the state does not have yet.
	Shards     []*ShardView
	superseded []supersededReplica
	outages    outages
	// HasCurrentDescriptors is false while a shard may have members that its descriptor in the view lacks.
	HasCurrentDescriptors bool
	// unjoinedAddresses answer for a node that belongs to no cluster.
	unjoinedAddresses map[string]bool
}

// supersededReplica belongs to the child of a split that a forced reconfiguration has discarded.
type supersededReplica struct {
	*ReplicaView
	proof *wire.ShardDescriptor
}

// NodeView is one identity of a storage node, with its report.
type NodeView struct {
	*wire.Node
	// index is the position in ClusterView.nodes.
	index int
	// Report is nil if the node is down or retired.
	Report *wire.NodeReport
	// condition is the worst of the node's own report and its peers' judgements.
	condition wire.NodeCondition
	// crashLoopTime is the longest time for which a peer has seen the node in a crash loop, or 0.
	crashLoopTime time.Duration
	// isDisconnected is true for a live node without a caught-up replica that most of its working peers cannot reach.
	isDisconnected bool
	// UnreachableController is the controller's node if this node's report came through a relay, or nil.
	UnreachableController *NodeView
	// needsUpgrade is true for a live node that cannot apply the cluster's entry version.
	needsUpgrade bool
	// MemberShardCount and voterShardCount count the shards whose descriptors list the node.
	MemberShardCount, voterShardCount int
	// successor is nil unless the node is down and another identity answers with its name at its address.
	successor *NodeView
	// Representative is the identity that commands and the status use instead of this one, or nil.
	Representative *NodeView
	// displacesRequiredVoter is true for the successor of a voter of an unavailable shard. It gets no replicas,
	// because they would be lost to their shards when that voter's data directory returns.
	displacesRequiredVoter bool
}

// ShardView is a shard with the reports of its replicas.
type ShardView struct {
	// Descriptor has the highest config_index among the state and the reports. Replicas report only
	// applied descriptors, so it is committed.
	Descriptor *wire.ShardDescriptor
	Voters     []*ReplicaView
	Learners   []*ReplicaView
	// Leader is the serving voter with the highest term, or nil.
	Leader *ReplicaView
	// Strays are reported replicas that descriptor does not contain.
	Strays      []*ReplicaView
	isAvailable bool
}

// ReplicaView is a replica with its node.
type ReplicaView struct {
	id   uint64
	Node *NodeView
	// Report is nil if the node is down or does not have this replica.
	Report *wire.ReplicaReport
}

// NewClusterView ignores reports from other clusters and from unknown or retired identities.
func NewClusterView(state *wire.ClusterState, reports []*wire.NodeReport) *ClusterView {
	view := &ClusterView{State: state, nodeByID: make(map[uint64]*NodeView, len(state.Nodes)), unjoinedAddresses: map[string]bool{}}
	for _, node := range state.Nodes {
		view.addNode(node)
	}
	descriptors := topology.NewShardMap(state.Shards)
	for _, report := range reports {
		node := view.nodeByID[report.GetNode().GetId()]
		if node == nil && report.GetClusterId() == 0 {
			view.unjoinedAddresses[report.GetNode().GetAddress()] = true
		}
		if node == nil || node.IsRetired() || node.IsLive() || report.ClusterId != state.ClusterId {
			continue
		}
		node.Report = report
		node.needsUpgrade = wire.CheckEntryVersion(state.EntryVersion, report.MaxEntryVersion) != nil
		for _, replica := range report.Replicas {
			descriptors.Add(replica.Shard)
		}
	}
	view.resolveConditions()
	view.addShards(descriptors)
	for _, shard := range view.Shards {
		view.resolveReplicas(shard)
	}
	view.resolveDisconnections()
	view.resolveMemberships()
	view.resolveSuccessors()
	view.outages = view.findOutages()
	return view
}

// resolveConditions uses the peers' reports too, because that of a slow node may not arrive in time.
func (v *ClusterView) resolveConditions() {
	for _, node := range v.Nodes {
		node.condition = max(node.condition, node.Report.GetCondition())
		for _, peer := range node.Report.GetPeers() {
			if judged := v.nodeByID[peer.NodeId]; judged != nil {
				judged.condition = max(judged.condition, peer.ReportedCondition)
				judged.crashLoopTime = max(judged.crashLoopTime, time.Duration(peer.CrashLoopMs)*time.Millisecond)
			}
		}
	}
}

// addShards lists every reported replica as a stray of its shard, or as superseded.
func (v *ClusterView) addShards(descriptors topology.ShardMap) {
	listed, proofs := descriptors.List()
	shardByID := make(map[uint64]*ShardView, len(listed))
	for _, descriptor := range listed {
		shard := &ShardView{Descriptor: descriptor}
		shard.Voters = make([]*ReplicaView, 0, topology.ReplicationFactor)
		shard.Strays = make([]*ReplicaView, 0, len(descriptor.Replicas))
		v.Shards = append(v.Shards, shard)
		shardByID[descriptor.ShardId] = shard
	}
	for _, node := range v.Nodes {
		for _, report := range node.Report.GetReplicas() {
			replica := &ReplicaView{id: report.ReplicaId, Node: node, Report: report}
			if shard := shardByID[report.ShardId]; shard != nil {
				shard.Strays = append(shard.Strays, replica)
			} else if proof := proofs[report.ShardId]; proof.Supersedes(report.Shard) {
				v.superseded = append(v.superseded, supersededReplica{replica, proof})
			}
		}
	}
}

func (v *ClusterView) addNode(node *wire.Node) *NodeView {
	added := &NodeView{Node: node, index: len(v.Nodes)}
	v.Nodes = append(v.Nodes, added)
	v.nodeByID[node.Id] = added
	return added
}

// resolveReplicas moves the members of the shard's descriptor from strays to voters and learners.
func (v *ClusterView) resolveReplicas(shard *ShardView) {
	for _, member := range shard.Descriptor.Replicas {
		node := v.nodeByID[member.NodeId]
		if node == nil {
			// The descriptor is newer than the state.
			node = v.addNode(&wire.Node{Id: member.NodeId, Name: fmt.Sprintf("%016x", member.NodeId)})
		}
		var replica *ReplicaView
		if index := slices.IndexFunc(shard.Strays, func(r *ReplicaView) bool { return r.id == member.Id && r.Node == node }); index >= 0 {
			replica = shard.Strays[index]
			shard.Strays = slices.Delete(shard.Strays, index, index+1)
		} else {
			replica = &ReplicaView{id: member.Id, Node: node}
		}
		if !member.IsVoter() {
			shard.Learners = append(shard.Learners, replica)
			continue
		}
		shard.Voters = append(shard.Voters, replica)
		if replica.Report.GetServing() && (shard.Leader == nil || replica.Report.Term > shard.Leader.Report.Term) {
			shard.Leader = replica
		}
	}
	shard.isAvailable = shard.Leader != nil && shard.HasQuorum(func(voter *ReplicaView) bool {
		return voter.Report != nil && !voter.Report.Recovering && voter.Report.Term <= shard.Leader.Report.Term
	})
}

// IsLive reports whether the node sent a report.
func (n *NodeView) IsLive() bool { return n.Report != nil }

func (n *NodeView) isDraining() bool {
	return n.State == wire.NodeState_NODE_STATE_DRAINING
}

// isEvicted reports whether the node gives its leaderships to other voters.
func (n *NodeView) isEvicted() bool {
	return n.condition != wire.NodeCondition_NODE_CONDITION_HEALTHY || n.Report.GetDiskSlow()
}

// isHealthy reports whether the node may receive replicas and leaders.
func (n *NodeView) isHealthy() bool {
	return n.mayKeepLeaders() && !n.Report.DiskFull && n.Report.SnapshotError == "" && !n.displacesRequiredVoter
}

// mayKeepLeaders is true for a full disk. Such a node transfers its leaderships by itself, if another voter has clearly more space.
func (n *NodeView) mayKeepLeaders() bool {
	return n.IsLive() && !n.needsUpgrade && !n.isDraining() && !n.Report.DiskStalled
}

// HasQuorum reports whether the voters selected by include are a quorum.
func (s *ShardView) HasQuorum(include func(*ReplicaView) bool) bool {
	return s.Descriptor.HasQuorum(func(member *wire.Replica) bool {
		return slices.ContainsFunc(s.Voters, func(voter *ReplicaView) bool { return voter.id == member.Id && include(voter) })
	})
}

// IsAvailable reports whether a leader serves and a quorum can still follow it.
func (s *ShardView) IsAvailable() bool { return s.isAvailable }

// IsCaughtUp reports whether the replica's own report shows that it follows the current leader.
func (s *ShardView) isCaughtUp(replica *ReplicaView) bool {
	report := replica.Report
	return s.Leader != nil && report.GetCaughtUp() && !report.Recovering && report.Term == s.Leader.Report.Term &&
		!replica.Node.Report.DiskStalled
}

// isInSync reports whether the replica is caught up and the leader does not list it as lagging. Its
// own report cannot show that it receives no entries, or that its worker is blocked.
func (s *ShardView) isInSync(replica *ReplicaView) bool {
	return s.isCaughtUp(replica) && !slices.Contains(s.Leader.Report.LaggingReplicaIds, replica.id)
}

// isReady reports whether the replica is caught up and the leader confirms that its log is current.
func (s *ShardView) isReady(replica *ReplicaView) bool {
	return s.isCaughtUp(replica) && (replica == s.Leader || slices.Contains(s.Leader.Report.ReplicatingReplicaIds, replica.id))
}
