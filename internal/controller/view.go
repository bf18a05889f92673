package controller

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// clusterView joins a cluster state with one round of reports. It is immutable.
type clusterView struct {
	state    *wire.ClusterState
	nodes    []*nodeView
	nodeByID map[uint64]*nodeView
	// shards is in hash order, and includes the children of splits that the state does not have yet.
	shards     []*shardView
	superseded []supersededReplica
	outages    outages
	// hasCurrentDescriptors is false while a shard may have members that its descriptor in the view lacks.
	hasCurrentDescriptors bool
	// unjoinedAddresses answer for a node that belongs to no cluster.
	unjoinedAddresses map[string]bool
}

// supersededReplica belongs to the child of a split that a forced reconfiguration has discarded.
type supersededReplica struct {
	*replicaView
	proof *wire.ShardDescriptor
}

type nodeView struct {
	*wire.Node
	// index is the position in clusterView.nodes.
	index int
	// report is nil if the node is down or retired.
	report *wire.NodeReport
	// condition is the worst of the node's own report and its peers' judgements.
	condition wire.NodeCondition
	// crashLoopTime is the longest time for which a peer has seen the node in a crash loop, or 0.
	crashLoopTime time.Duration
	// isDisconnected is true for a live node without a caught-up replica that most of its working peers cannot reach.
	isDisconnected bool
	// unreachableController is the controller's node if this node's report came through a relay, or nil.
	unreachableController *nodeView
	// needsUpgrade is true for a live node that cannot apply the cluster's entry version.
	needsUpgrade bool
	// memberShardCount and voterShardCount count the shards whose descriptors list the node.
	memberShardCount, voterShardCount int
	// successor is nil unless the node is down and another identity answers with its name at its address.
	successor *nodeView
	// representative is the identity that commands and the status use instead of this one, or nil.
	representative *nodeView
	// displacesRequiredVoter is true for the successor of a voter of an unavailable shard. It gets no replicas,
	// because they would be lost to their shards when that voter's data directory returns.
	displacesRequiredVoter bool
}

type shardView struct {
	// descriptor has the highest config_index among the state and the reports. Replicas report only
	// applied descriptors, so it is committed.
	descriptor *wire.ShardDescriptor
	voters     []*replicaView
	learners   []*replicaView
	// leader is the serving voter with the highest term, or nil.
	leader *replicaView
	// strays are reported replicas that descriptor does not contain.
	strays []*replicaView
}

type replicaView struct {
	id   uint64
	node *nodeView
	// report is nil if the node is down or does not have this replica.
	report *wire.ReplicaReport
}

func (s *Service) collectView(ctx context.Context, state *wire.ClusterState) *clusterView {
	return newClusterView(state, collectReports(ctx, s.pool, listAddresses(state), s.config.ReportTimeout))
}

// newClusterView ignores reports from other clusters and from unknown or retired identities.
func newClusterView(state *wire.ClusterState, reports []*wire.NodeReport) *clusterView {
	view := &clusterView{state: state, nodeByID: make(map[uint64]*nodeView, len(state.Nodes)), unjoinedAddresses: map[string]bool{}}
	for _, node := range state.Nodes {
		view.addNode(node)
	}
	descriptors := topology.NewShardMap(state.Shards)
	for _, report := range reports {
		node := view.nodeByID[report.GetNode().GetId()]
		if node == nil && report.GetClusterId() == 0 {
			view.unjoinedAddresses[report.GetNode().GetAddress()] = true
		}
		if node == nil || node.IsRetired() || node.isLive() || report.ClusterId != state.ClusterId {
			continue
		}
		node.report = report
		node.needsUpgrade = wire.CheckEntryVersion(state.EntryVersion, report.MaxEntryVersion) != nil
		for _, replica := range report.Replicas {
			descriptors.Add(replica.Shard)
		}
	}
	view.resolveConditions()
	view.addShards(descriptors)
	for _, shard := range view.shards {
		view.resolveReplicas(shard)
	}
	view.resolveDisconnections()
	view.resolveMemberships()
	view.resolveSuccessors()
	view.outages = view.findOutages()
	return view
}

// resolveConditions uses the peers' reports too, because that of a slow node may not arrive in time.
func (v *clusterView) resolveConditions() {
	for _, node := range v.nodes {
		node.condition = max(node.condition, node.report.GetCondition())
		for _, peer := range node.report.GetPeers() {
			if judged := v.nodeByID[peer.NodeId]; judged != nil {
				judged.condition = max(judged.condition, peer.ReportedCondition)
				judged.crashLoopTime = max(judged.crashLoopTime, time.Duration(peer.CrashLoopMs)*time.Millisecond)
			}
		}
	}
}

// addShards lists every reported replica as a stray of its shard, or as superseded.
func (v *clusterView) addShards(descriptors topology.ShardMap) {
	listed, proofs := descriptors.List()
	shardByID := make(map[uint64]*shardView, len(listed))
	for _, descriptor := range listed {
		shard := &shardView{descriptor: descriptor}
		v.shards = append(v.shards, shard)
		shardByID[descriptor.ShardId] = shard
	}
	for _, node := range v.nodes {
		for _, report := range node.report.GetReplicas() {
			replica := &replicaView{id: report.ReplicaId, node: node, report: report}
			if shard := shardByID[report.ShardId]; shard != nil {
				shard.strays = append(shard.strays, replica)
			} else if proof := proofs[report.ShardId]; proof.Supersedes(report.Shard) {
				v.superseded = append(v.superseded, supersededReplica{replica, proof})
			}
		}
	}
}

func (v *clusterView) addNode(node *wire.Node) *nodeView {
	added := &nodeView{Node: node, index: len(v.nodes)}
	v.nodes = append(v.nodes, added)
	v.nodeByID[node.Id] = added
	return added
}

// resolveReplicas moves the members of the shard's descriptor from strays to voters and learners.
func (v *clusterView) resolveReplicas(shard *shardView) {
	for _, member := range shard.descriptor.Replicas {
		node := v.nodeByID[member.NodeId]
		if node == nil {
			// The descriptor is newer than the state.
			node = v.addNode(&wire.Node{Id: member.NodeId, Name: fmt.Sprintf("%016x", member.NodeId)})
		}
		var replica *replicaView
		if index := slices.IndexFunc(shard.strays, func(r *replicaView) bool { return r.id == member.Id && r.node == node }); index >= 0 {
			replica = shard.strays[index]
			shard.strays = slices.Delete(shard.strays, index, index+1)
		} else {
			replica = &replicaView{id: member.Id, node: node}
		}
		if !member.IsVoter() {
			shard.learners = append(shard.learners, replica)
			continue
		}
		shard.voters = append(shard.voters, replica)
		if replica.report.GetServing() && (shard.leader == nil || replica.report.Term > shard.leader.report.Term) {
			shard.leader = replica
		}
	}
}

func (n *nodeView) isLive() bool { return n.report != nil }

func (n *nodeView) isDraining() bool {
	return n.State == wire.NodeState_NODE_STATE_DRAINING
}

// isEvicted reports whether the node gives its leaderships to other voters.
func (n *nodeView) isEvicted() bool {
	return n.condition != wire.NodeCondition_NODE_CONDITION_HEALTHY || n.report.GetDiskSlow()
}

// isHealthy reports whether the node may receive replicas and leaders.
func (n *nodeView) isHealthy() bool {
	return n.mayKeepLeaders() && !n.report.DiskFull && n.report.SnapshotError == "" && !n.displacesRequiredVoter
}

// mayKeepLeaders is true for a full disk. Such a node transfers its leaderships by itself, if another voter has clearly more space.
func (n *nodeView) mayKeepLeaders() bool {
	return n.isLive() && !n.needsUpgrade && !n.isDraining() && !n.report.DiskStalled
}

// hasQuorum reports whether the voters selected by include are a quorum.
func (s *shardView) hasQuorum(include func(*replicaView) bool) bool {
	return s.descriptor.HasQuorum(func(member *wire.Replica) bool {
		return slices.ContainsFunc(s.voters, func(voter *replicaView) bool { return voter.id == member.Id && include(voter) })
	})
}

// isAvailable reports whether a leader serves and a quorum can still follow it.
func (s *shardView) isAvailable() bool {
	return s.leader != nil && s.hasQuorum(func(voter *replicaView) bool {
		return voter.report != nil && !voter.report.Recovering && voter.report.Term <= s.leader.report.Term
	})
}

// isCaughtUp reports whether the replica's own report shows that it follows the current leader.
func (s *shardView) isCaughtUp(replica *replicaView) bool {
	report := replica.report
	return s.leader != nil && report.GetCaughtUp() && !report.Recovering && report.Term == s.leader.report.Term &&
		!replica.node.report.DiskStalled
}

// isInSync reports whether the replica is caught up and the leader does not list it as lagging. Its
// own report cannot show that it receives no entries, or that its worker is blocked.
func (s *shardView) isInSync(replica *replicaView) bool {
	return s.isCaughtUp(replica) && !slices.Contains(s.leader.report.LaggingReplicaIds, replica.id)
}

// isReady reports whether the replica is caught up and the leader confirms that its log is current.
func (s *shardView) isReady(replica *replicaView) bool {
	return s.isCaughtUp(replica) && (replica == s.leader || slices.Contains(s.leader.report.ReplicatingReplicaIds, replica.id))
}
