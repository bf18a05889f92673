package controller

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	maxQueuedStatusCalls = 1024
	// maxLinkSilence is how long two voters may miss each other's heartbeats, as under overload, before their link counts as broken.
	maxLinkSilence = time.Second
)

// serveStatusCalls answers all waiting calls from one collection of reports. The collection starts
// after they arrived, so no answer describes a time before its request.
func (s *Service) serveStatusCalls() {
	for s.ctx.Err() == nil || len(s.statusCalls) > 0 {
		var calls []*transport.Call
		select {
		case call := <-s.statusCalls:
			calls = append(calls, call)
		case <-s.ctx.Done():
			continue
		}
		for range len(s.statusCalls) {
			calls = append(calls, <-s.statusCalls)
		}
		status := &wire.ClusterStatus{Error: errNotMember.Error()}
		if state := s.config.Node.ClusterState(); state != nil {
			status = s.collectStatus(state)
		}
		for _, call := range calls {
			call.Reply(status)
		}
	}
}

// collectStatus uses the newest cluster state that a live node has. The local one can lack nodes that hold replicas.
func (s *Service) collectStatus(state *wire.ClusterState) *wire.ClusterStatus {
	view := s.collectView(s.ctx, relocateNodes(state, s.config.Node.FindAddress))
	isStateCurrent := true
	if source := view.findNewerStateSource(); source != nil {
		newerState := s.fetchClusterState(source.Address)
		if isStateCurrent = newerState.GetClusterId() == state.ClusterId && newerState.GetVersion() > state.Version; isStateCurrent {
			view = s.collectView(s.ctx, relocateNodes(newerState, s.config.Node.FindAddress))
		}
	}
	status := summarizeStatus(view)
	if status.Error == "" {
		s.explainBlockedDrains(view, status)
		if len(status.Problems) > 0 {
			newPlanner(view, newHistory(s.config), time.Now()).explainBlockedRepairs(status)
		}
		status.ReporterName = s.config.NodeName
		status.MayBeOutdated = !isStateCurrent || !slices.ContainsFunc(view.shards, func(shard *shardView) bool {
			return shard.descriptor.ShardId == wire.MetadataShardID && shard.leader != nil
		})
	}
	return status
}

// findNewerStateSource returns the node that reports the highest state version above the view's, or nil.
func (v *clusterView) findNewerStateSource() (source *nodeView) {
	version := v.state.Version
	for _, node := range v.nodes {
		if node.report.GetClusterStateVersion() > version {
			source, version = node, node.report.ClusterStateVersion
		}
	}
	return source
}

// fetchClusterState returns nil after a failure.
func (s *Service) fetchClusterState(address string) *wire.ClusterState {
	ctx, cancel := context.WithTimeout(s.ctx, s.config.ReportTimeout)
	defer cancel()
	response := &wire.WatchClusterStateResponse{}
	if s.pool.Get(address).Call(ctx, wire.Method_METHOD_WATCH_CLUSTER_STATE, &wire.WatchClusterStateRequest{}, response) != nil {
		return nil
	}
	return response.State
}

func summarizeStatus(view *clusterView) *wire.ClusterStatus {
	if !slices.ContainsFunc(view.nodes, (*nodeView).isLive) {
		return &wire.ClusterStatus{Error: "no storage node sent a report in time"}
	}
	status := &wire.ClusterStatus{ClusterId: view.state.GetClusterId(), ShardCount: uint32(len(view.shards) - 1), ConfigRevision: view.state.GetConfig().GetRevision()}
	isAwaited := map[uint64]bool{}
	for _, node := range view.nodes {
		for _, replica := range node.report.GetReplicas() {
			for _, nodeID := range replica.AwaitedNodeIds {
				isAwaited[nodeID] = true
			}
		}
		described := node.Node
		if node.isSuperseded() {
			described = described.CloneVT()
			described.State = wire.NodeState_NODE_STATE_REPLACED
		} else if node.IsRemoving() {
			described = described.CloneVT()
			described.State = wire.NodeState_NODE_STATE_REMOVING
		}
		status.Nodes = append(status.Nodes, &wire.NodeStatus{
			Node: described, Live: node.isLive(), DiskFreeBytes: node.report.GetDiskFreeBytes(), Condition: node.condition,
			DiskExhausted: node.report.GetDiskExhausted(), ExclusionCause: node.describeExclusion(),
		})
		status.GatewayAddresses = append(status.GatewayAddresses, node.report.GetGatewayAddresses()...)
	}
	slices.Sort(status.GatewayAddresses)
	status.GatewayAddresses = slices.Compact(status.GatewayAddresses)
	status.LostGateways = listLostGateways(reviseGateways(view.state.GetGateways(), view, time.Now()))
	for _, shard := range view.shards {
		for _, replica := range shard.descriptor.Replicas {
			status.Nodes[view.nodeByID[replica.NodeId].index].ReplicaCount++
		}
		if shard.leader != nil {
			status.Nodes[shard.leader.node.index].LeaderCount++
		}
		status.Shards = append(status.Shards, summarizeShard(shard))
		unavailable := !shard.isAvailable()
		if !unavailable && isFullyReplicated(shard) {
			continue
		}
		status.UnderReplicatedShardCount++
		if unavailable {
			status.UnavailableShardCount++
		}
		status.Problems = append(status.Problems, &wire.ShardProblem{
			ShardId:     shard.descriptor.ShardId,
			Unavailable: unavailable,
			Cause:       describeShard(view, shard),
		})
	}
	status.Refusals, status.ClockConflicts = listRefusals(view), listClockConflicts(view)
	status.OversizedShardKeys = listOversizedShardKeys(view)
	status.Nodes = slices.DeleteFunc(status.Nodes, func(node *wire.NodeStatus) bool {
		return isOutOfUse(node) && node.ReplicaCount == 0 && !isAwaited[node.Node.Id]
	})
	return status
}

// isOutOfUse reports whether the identity is not expected to answer.
func isOutOfUse(node *wire.NodeStatus) bool {
	return node.Node.IsRetired() || node.Node.State == wire.NodeState_NODE_STATE_REPLACED
}

func summarizeShard(shard *shardView) *wire.ShardSummary {
	summary := &wire.ShardSummary{ShardId: shard.descriptor.ShardId, LastHash: shard.descriptor.HashRange.GetLast(), SharedZone: findSharedZone(shard)}
	if shard.leader != nil {
		summary.LeaderNodeId = shard.leader.node.Id
	}
	for _, learner := range shard.learners {
		if learner.node.isLive() {
			summary.LearnerNodeIds = append(summary.LearnerNodeIds, learner.node.Id)
		}
	}
	return summary
}

// findSharedZone returns a zone with two voters, whose failure stops the shard, or "". An incoming and
// an outgoing voter are in different halves of a joint configuration, so a move within a zone has none.
func findSharedZone(shard *shardView) string {
	for index, voter := range shard.voters {
		role := shard.descriptor.FindReplica(voter.id).Role
		for _, other := range shard.voters[:index] {
			otherRole := shard.descriptor.FindReplica(other.id).Role
			isSameHalf := role == otherRole || role == wire.RoleVoter || otherRole == wire.RoleVoter
			if isSameHalf && voter.node.Zone != "" && voter.node.Zone == other.node.Zone {
				return voter.node.Zone
			}
		}
	}
	return ""
}

// isFullyReplicated reports whether each half of the configuration has three caught-up voters, the shard can be reached
// without any one of them, and no replica is recovering. Learners and strays count for the latter, because operators gate restarts
// on the status and a node is not ready while any of its replicas recovers.
func isFullyReplicated(shard *shardView) bool {
	oldHalfCount, newHalfCount := 0, 0
	for _, voter := range shard.voters {
		// An exhausted disk is in sync only until the next write.
		if !shard.isInSync(voter) || voter.node.report.DiskExhausted || shard.isHiddenFullDisk(voter) {
			continue
		}
		role := shard.descriptor.FindReplica(voter.id).Role
		if role != wire.RoleVoterIncoming {
			oldHalfCount++
		}
		if role != wire.RoleVoterOutgoing {
			newHalfCount++
		}
	}
	isRecovering := func(replica *replicaView) bool { return replica.report.GetRecovering() }
	return min(oldHalfCount, newHalfCount) >= topology.ReplicationFactor && len(listNetworkFaults(shard)) == 0 &&
		!slices.ContainsFunc(shard.learners, isRecovering) && !slices.ContainsFunc(shard.strays, isRecovering)
}

// isHiddenFullDisk reports whether replica is on a full disk while the shard takes writes that add data. The stop of another voter would end that.
func (s *shardView) isHiddenFullDisk(replica *replicaView) bool {
	return replica.node.report.GetDiskFull() && s.hasQuorum(func(voter *replicaView) bool { return !voter.node.report.GetDiskFull() })
}

// listNetworkFaults describes the faults that the leader's links do not show, and that stop the shard once one voter stops.
func listNetworkFaults(shard *shardView) (causes []string) {
	var gatewayCauses []string
	for index, voter := range shard.voters {
		if voter.node.condition == wire.NodeCondition_NODE_CONDITION_UNREACHABLE {
			gatewayCauses = append(gatewayCauses, "most gateways cannot reach the voter on "+voter.node.Name)
		}
		for _, other := range shard.voters[:index] {
			if voter.node.isLive() && other.node.isLive() && (hasBrokenLink(voter.node, other.node) || hasBrokenLink(other.node, voter.node)) {
				causes = append(causes, fmt.Sprintf("the voters on %s and %s cannot reach each other", other.node.Name, voter.node.Name))
			}
		}
	}
	// The gateways need one reachable voter besides the one that stops.
	if len(shard.voters)-len(gatewayCauses) < 2 {
		causes = append(causes, gatewayCauses...)
	}
	return causes
}

// hasBrokenLink counts a link that has not worked since observer started, so that a restart hides no fault.
func hasBrokenLink(observer, node *nodeView) bool {
	return isUnreachable(observer, node, 0, maxLinkSilence) || findPeerReport(observer, node).GetNeverAnswered()
}

func describeShard(view *clusterView, shard *shardView) string {
	var causes []string
	if shard.leader == nil {
		causes = append(causes, "no leader is serving")
	} else if !shard.isAvailable() {
		causes = append(causes, fmt.Sprintf("the leader on %s has no quorum", shard.leader.node.Name))
	}
	if len(shard.voters) < topology.ReplicationFactor {
		causes = append(causes, fmt.Sprintf("only %d voters", len(shard.voters)))
	}
	describeReplicas := func(role string, replicas []*replicaView) {
		for _, replica := range replicas {
			if condition := describeReplica(view, shard, replica); condition != "" {
				causes = append(causes, fmt.Sprintf("%s on %s %s", role, replica.node.Name, condition))
			}
		}
	}
	describeReplicas("voter", shard.voters)
	describeReplicas("learner", shard.learners)
	describeReplicas("removed replica", shard.strays)
	return strings.Join(append(causes, listNetworkFaults(shard)...), "; ")
}

// describeReplica returns what is wrong with the replica, or an empty string.
func describeReplica(view *clusterView, shard *shardView, replica *replicaView) string {
	switch {
	case replica.node.IsRetired():
		return "belongs to a retired identity"
	case replica.node.isReplaced():
		return "is in another data directory than that node runs on"
	case !replica.node.isLive() && view.unjoinedAddresses[replica.node.Address]:
		return "is unreachable, and the node with an empty data directory at its address has not joined yet"
	case replica.node.crashLoopTime > 0:
		return "is in a crash loop; see that node's log"
	case !replica.node.isLive():
		return "is unreachable" + describeOutageDelay(view, shard, replica.node)
	case replica.node.isDisconnected:
		return "cannot exchange messages with most of its peers"
	case replica.node.needsUpgrade:
		return fmt.Sprintf("cannot apply the cluster's entry_version=%d; upgrade that node", view.state.EntryVersion)
	case replica.node.report.SnapshotError != "" && !shard.isCaughtUp(replica):
		return "cannot store a snapshot: " + replica.node.report.SnapshotError
	case replica.report == nil:
		return "does not exist yet"
	case replica.report.Recovering:
		return "is recovering" + describeAwaitedNodes(view, replica.report)
	case len(replica.report.AwaitedNodeIds) > 0:
		return "lacks log entries" + describeAwaitedNodes(view, replica.report)
	case replica.node.report.DiskStalled:
		return "has a stalled disk"
	case shard.leader != nil && !shard.isInSync(replica) && replica.node.report.DiskFull:
		return "is catching up on a full disk"
	case shard.leader != nil && !shard.isInSync(replica):
		return "is catching up" + describeRepeatedSnapshot(shard, replica)
	case replica.node.report.DiskExhausted:
		return "has an exhausted disk"
	case shard.isHiddenFullDisk(replica):
		return "has a full disk"
	case replica.node.report.ClusterStateVersion < view.state.Version:
		return fmt.Sprintf("has cluster_state_version=%d, expected %d; if this lasts, see that node's log",
			replica.node.report.ClusterStateVersion, view.state.Version)
	}
	return ""
}

func describeRepeatedSnapshot(shard *shardView, replica *replicaView) string {
	installedCount := findSnapshotProgress(shard.leader.report, replica.id).GetInstalledCount()
	if installedCount == 0 {
		return ""
	}
	return fmt.Sprintf(" and needs snapshot number %d, because its link or its disk is slower than the shard's writes, or %s lacks the space to keep them",
		installedCount+1, shard.leader.node.Name)
}

func describeAwaitedNodes(view *clusterView, report *wire.ReplicaReport) string {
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
