package placement

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// maxLinkSilence is how long two voters may miss each other's heartbeats, as under overload, before their link counts as broken.
const maxLinkSilence = time.Second

// FindNewerStateSource returns the node that reports the highest state version above the view's, or nil.
func (v *ClusterView) FindNewerStateSource() (source *NodeView) {
	version := v.State.Version
	for _, node := range v.Nodes {
		if node.Report.GetClusterStateVersion() > version {
			source, version = node, node.Report.ClusterStateVersion
		}
	}
	return source
}

// SummarizeStatus describes view to an operator.
func SummarizeStatus(view *ClusterView) *wire.ClusterStatus {
	if !slices.ContainsFunc(view.Nodes, (*NodeView).IsLive) {
		return &wire.ClusterStatus{Error: "no storage node sent a report in time"}
	}
	status := &wire.ClusterStatus{ClusterId: view.State.GetClusterId(), ShardCount: uint32(len(view.Shards) - 1), ConfigRevision: view.State.GetConfig().GetRevision()}
	isAwaited := map[uint64]bool{}
	for _, node := range view.Nodes {
		for _, replica := range node.Report.GetReplicas() {
			for _, nodeID := range replica.AwaitedNodeIds {
				isAwaited[nodeID] = true
			}
		}
		described := node.Node
		if node.IsSuperseded() {
			described = described.CloneVT()
			described.State = wire.NodeState_NODE_STATE_REPLACED
		} else if node.IsRemoving() {
			described = described.CloneVT()
			described.State = wire.NodeState_NODE_STATE_REMOVING
		}
		status.Nodes = append(status.Nodes, &wire.NodeStatus{
			Node: described, Live: node.IsLive(), DiskFreeBytes: node.Report.GetDiskFreeBytes(), Condition: node.condition,
			DiskExhausted: node.Report.GetDiskExhausted(), ExclusionCause: node.describeExclusion(),
		})
		status.GatewayAddresses = append(status.GatewayAddresses, node.Report.GetGatewayAddresses()...)
	}
	slices.Sort(status.GatewayAddresses)
	status.GatewayAddresses = slices.Compact(status.GatewayAddresses)
	status.LostGateways = listLostGateways(ReviseGateways(view.State.GetGateways(), view, time.Now()))
	for _, shard := range view.Shards {
		for _, replica := range shard.Descriptor.Replicas {
			status.Nodes[view.nodeByID[replica.NodeId].index].ReplicaCount++
		}
		if shard.Leader != nil {
			status.Nodes[shard.Leader.Node.index].LeaderCount++
		}
		status.Shards = append(status.Shards, summarizeShard(shard))
		unavailable := !shard.IsAvailable()
		if !unavailable && isFullyReplicated(shard) {
			continue
		}
		status.UnderReplicatedShardCount++
		if unavailable {
			status.UnavailableShardCount++
		}
		status.Problems = append(status.Problems, &wire.ShardProblem{
			ShardId:     shard.Descriptor.ShardId,
			Unavailable: unavailable,
			Cause:       describeShard(view, shard),
		})
	}
	status.Refusals, status.ClockConflicts = listRefusals(view), listClockConflicts(view)
	status.OversizedShardKeys = listOversizedShardKeys(view)
	status.Repair = estimateRepair(view)
	status.Nodes = slices.DeleteFunc(status.Nodes, func(node *wire.NodeStatus) bool {
		return IsOutOfUse(node) && node.ReplicaCount == 0 && !isAwaited[node.Node.Id]
	})
	return status
}

// IsOutOfUse reports whether the identity is not expected to answer.
func IsOutOfUse(node *wire.NodeStatus) bool {
	return node.Node.IsRetired() || node.Node.State == wire.NodeState_NODE_STATE_REPLACED
}

func summarizeShard(shard *ShardView) *wire.ShardSummary {
	summary := &wire.ShardSummary{ShardId: shard.Descriptor.ShardId, LastHash: shard.Descriptor.HashRange.GetLast(), SharedZone: findSharedZone(shard)}
	if shard.Leader != nil {
		summary.LeaderNodeId = shard.Leader.Node.Id
	}
	for _, learner := range shard.Learners {
		if learner.Node.IsLive() {
			summary.LearnerNodeIds = append(summary.LearnerNodeIds, learner.Node.Id)
		}
	}
	return summary
}

// findSharedZone returns a zone with two voters, whose failure stops the shard, or "". An incoming and
// an outgoing voter are in different halves of a joint configuration, so a move within a zone has none.
func findSharedZone(shard *ShardView) string {
	for index, voter := range shard.Voters {
		role := shard.Descriptor.FindReplica(voter.id).Role
		for _, other := range shard.Voters[:index] {
			otherRole := shard.Descriptor.FindReplica(other.id).Role
			isSameHalf := role == otherRole || role == wire.RoleVoter || otherRole == wire.RoleVoter
			if isSameHalf && voter.Node.Zone != "" && voter.Node.Zone == other.Node.Zone {
				return voter.Node.Zone
			}
		}
	}
	return ""
}

// isFullyReplicated reports whether each half of the configuration has three caught-up voters, the shard can be reached
// without any one of them, and no replica is recovering. Learners and strays count for the latter, because operators gate restarts
// on the status and a node is not ready while any of its replicas recovers.
func isFullyReplicated(shard *ShardView) bool {
	oldHalfCount, newHalfCount := 0, 0
	for _, voter := range shard.Voters {
		// An exhausted disk is in sync only until the next write.
		if !shard.isInSync(voter) || voter.Node.Report.DiskExhausted || shard.isHiddenFullDisk(voter) {
			continue
		}
		role := shard.Descriptor.FindReplica(voter.id).Role
		if role != wire.RoleVoterIncoming {
			oldHalfCount++
		}
		if role != wire.RoleVoterOutgoing {
			newHalfCount++
		}
	}
	isRecovering := func(replica *ReplicaView) bool { return replica.Report.GetRecovering() }
	return min(oldHalfCount, newHalfCount) >= topology.ReplicationFactor && len(listNetworkFaults(shard)) == 0 &&
		!slices.ContainsFunc(shard.Learners, isRecovering) && !slices.ContainsFunc(shard.Strays, isRecovering)
}

// isHiddenFullDisk reports whether replica is on a full disk while the shard takes writes that add data. The stop of another voter would end that.
func (s *ShardView) isHiddenFullDisk(replica *ReplicaView) bool {
	return replica.Node.Report.GetDiskFull() && s.HasQuorum(func(voter *ReplicaView) bool { return !voter.Node.Report.GetDiskFull() })
}

// listNetworkFaults describes the faults that the leader's links do not show, and that stop the shard once one voter stops.
func listNetworkFaults(shard *ShardView) (causes []string) {
	var gatewayCauses []string
	for index, voter := range shard.Voters {
		if voter.Node.condition == wire.NodeCondition_NODE_CONDITION_UNREACHABLE {
			gatewayCauses = append(gatewayCauses, "most gateways cannot reach the voter on "+voter.Node.Name)
		}
		for _, other := range shard.Voters[:index] {
			if voter.Node.IsLive() && other.Node.IsLive() && (hasBrokenLink(voter.Node, other.Node) || hasBrokenLink(other.Node, voter.Node)) {
				causes = append(causes, fmt.Sprintf("the voters on %s and %s cannot reach each other", other.Node.Name, voter.Node.Name))
			}
		}
	}
	// The gateways need one reachable voter besides the one that stops.
	if len(shard.Voters)-len(gatewayCauses) < 2 {
		causes = append(causes, gatewayCauses...)
	}
	return causes
}

// hasBrokenLink counts a link that has not worked since observer started, so that a restart hides no fault.
func hasBrokenLink(observer, node *NodeView) bool {
	return isUnreachable(observer, node, 0, maxLinkSilence) || FindPeerReport(observer, node).GetNeverAnswered()
}

func describeShard(view *ClusterView, shard *ShardView) string {
	var causes []string
	if shard.Leader == nil {
		causes = append(causes, "no leader is serving")
	} else if !shard.IsAvailable() {
		causes = append(causes, fmt.Sprintf("the leader on %s has no quorum", shard.Leader.Node.Name))
	}
	if len(shard.Voters) < topology.ReplicationFactor {
		causes = append(causes, fmt.Sprintf("only %d voters", len(shard.Voters)))
	}
	describeReplicas := func(role string, replicas []*ReplicaView) {
		for _, replica := range replicas {
			if condition := describeReplica(view, shard, replica); condition != "" {
				causes = append(causes, fmt.Sprintf("%s on %s %s", role, replica.Node.Name, condition))
			}
		}
	}
	describeReplicas("voter", shard.Voters)
	describeReplicas("learner", shard.Learners)
	describeReplicas("removed replica", shard.Strays)
	return strings.Join(append(causes, listNetworkFaults(shard)...), "; ")
}

// describeReplica returns what is wrong with the replica, or an empty string.
func describeReplica(view *ClusterView, shard *ShardView, replica *ReplicaView) string {
	switch {
	case replica.Node.IsRetired():
		return "belongs to a retired identity"
	case replica.Node.isReplaced():
		return "is in another data directory than that node runs on"
	case !replica.Node.IsLive() && view.unjoinedAddresses[replica.Node.Address]:
		return "is unreachable, and the node with an empty data directory at its address has not joined yet"
	case replica.Node.crashLoopTime > 0:
		return "is in a crash loop; see that node's log"
	case !replica.Node.IsLive():
		return "is unreachable" + describeOutageDelay(view, shard, replica.Node)
	case replica.Node.isDisconnected:
		return "cannot exchange messages with most of its peers"
	case replica.Node.needsUpgrade:
		return fmt.Sprintf("cannot apply the cluster's entry_version=%d; upgrade that node", view.State.EntryVersion)
	case replica.Node.Report.SnapshotError != "" && !shard.isCaughtUp(replica):
		return "cannot store a snapshot: " + replica.Node.Report.SnapshotError
	case replica.Report == nil:
		return "does not exist yet"
	case replica.Report.Recovering:
		return "is recovering" + describeAwaitedNodes(view, replica.Report)
	case len(replica.Report.AwaitedNodeIds) > 0:
		return "lacks log entries" + describeAwaitedNodes(view, replica.Report)
	case replica.Node.Report.DiskStalled:
		return "has a stalled disk"
	case shard.Leader != nil && !shard.isInSync(replica) && replica.Node.Report.DiskFull:
		return "is catching up on a full disk"
	case shard.Leader != nil && !shard.isInSync(replica):
		return "is catching up" + describeRepeatedSnapshot(shard, replica) + describeSnapshotProgress(shard, replica)
	case replica.Node.Report.DiskExhausted:
		return "has an exhausted disk"
	case shard.isHiddenFullDisk(replica):
		return "has a full disk"
	case replica.Node.Report.ClusterStateVersion < view.State.Version:
		return fmt.Sprintf("has cluster_state_version=%d, expected %d; if this lasts, see that node's log",
			replica.Node.Report.ClusterStateVersion, view.State.Version)
	}
	return ""
}

func describeRepeatedSnapshot(shard *ShardView, replica *ReplicaView) string {
	installedCount := findSnapshotProgress(shard.Leader.Report, replica.id).GetInstalledCount()
	if installedCount == 0 {
		return ""
	}
	return fmt.Sprintf(" and needs snapshot number %d, because its link or its disk is slower than the shard's writes, or %s lacks the space to keep them",
		installedCount+1, shard.Leader.Node.Name)
}

func describeAwaitedNodes(view *ClusterView, report *wire.ReplicaReport) string {
	if len(report.AwaitedNodeIds) == 0 {
		return ""
	}
	var names []string
	for _, nodeID := range report.AwaitedNodeIds {
		if node := view.nodeByID[nodeID]; node != nil {
			names = append(names, node.Name)
		} else {
			names = append(names, fmt.Sprintf("%016x", nodeID))
		}
	}
	return " and awaits " + strings.Join(names, ", ")
}
