package placement

import (
	"maps"
	"slices"
	"strings"

	"github.com/kiwave/kvgate/internal/wire"
)

// refusalTexts has the description and the advice of each reason. NODES stands for Refusal.NodeNames.
var refusalTexts = map[wire.RefusalReason]struct{ description, advice string }{
	wire.RefusalReason_REFUSAL_REASON_NO_GATEWAY: {
		"No gateway is connected to the storage nodes, so no call is served.",
		"Start a gateway with 'kvgate gateway --seeds ADDRESSES'. If one is running, its log says why it cannot connect.",
	},
	wire.RefusalReason_REFUSAL_REASON_NO_QUORUM: {
		"All calls are refused, because a majority of the replicas is unreachable.",
		startAdvice + "NODES. " + trustSurvivorsAdvice,
	},
	wire.RefusalReason_REFUSAL_REASON_AWAITED_NODES: {
		"All calls are refused, because a restarted replica must first confirm that its disk is not an older copy.",
		startAdvice + "NODES. " + trustSurvivorsAdvice,
	},
	wire.RefusalReason_REFUSAL_REASON_NO_LEADER: {
		"All calls are refused, because no leader serves although a majority of the replicas is running.",
		"An election takes about a second. If this lasts, check the network between these nodes, and their logs: NODES.",
	},
	wire.RefusalReason_REFUSAL_REASON_DISK_STALLED: {
		"All calls are refused, because too many replicas have a disk that does not complete its writes.",
		"Check the disks and the kernel logs of these nodes: NODES.",
	},
	wire.RefusalReason_REFUSAL_REASON_DISK_FULL: {
		"Writes that add data are refused, because the disks are full. Reads and deletes continue.",
		"Delete rows, add storage nodes, or enlarge the disks of these nodes: NODES.",
	},
	wire.RefusalReason_REFUSAL_REASON_DISK_EXHAUSTED: {
		"All writes are refused, deletes included, because the disks' reserve is used up. Reads continue.",
		"Enlarge the disks of these nodes, or remove other programs' files from them: NODES. Rows and request records still expire.",
	},
	wire.RefusalReason_REFUSAL_REASON_RESTORE_UNFINISHED: {
		"All calls are refused, because a restore has not finished.",
		"Wait for 'kvgate restore' to finish. If it was interrupted, run it again.",
	},
	wire.RefusalReason_REFUSAL_REASON_CLOCKS_DISAGREE: {
		"Writes that set a TTL are refused, because only two replicas are live and their clocks disagree.",
		"Synchronize the clocks of these nodes, or start the third replica's node: NODES.",
	},
	wire.RefusalReason_REFUSAL_REASON_CORRUPT_LEADER: {
		"All calls are refused, because the leader's data differs from that of a correct replica, which cannot lead yet.",
		"Start the storage nodes that are down. If one is lost, 'kvgate node remove' gives up the writes that only it has.",
	},
	wire.RefusalReason_REFUSAL_REASON_UPGRADE_REQUIRED: {
		"All calls are refused, because too many replicas run a release that cannot apply the cluster's log entries.",
		"Upgrade these nodes: NODES.",
	},
}

const startAdvice = "Start or reconnect these nodes: "

const trustSurvivorsAdvice = "If they will never return, stop them and run 'kvgate node trust-survivors NODES --accept-data-loss'."

// A refusalSet collects one Refusal for each reason.
type refusalSet map[wire.RefusalReason]*wire.Refusal

// listRefusals returns why users' calls are being refused. To add a reason, give it an entry in
// refusalTexts and add it to the set here, or let a shard's leader report it.
func listRefusals(view *ClusterView) []*wire.Refusal {
	set := refusalSet{}
	if !slices.ContainsFunc(view.Nodes, func(node *NodeView) bool { return len(node.Report.GetGatewayAddresses()) > 0 }) {
		set.add(wire.RefusalReason_REFUSAL_REASON_NO_GATEWAY, nil, nil)
	}
	for _, shard := range view.Shards {
		switch {
		case shard.Descriptor.ShardId == wire.MetadataShardID:
			// It is off the data path.
		case !shard.IsAvailable():
			reason, nodes := explainUnavailability(view, shard)
			set.add(reason, shard, nodes)
		default:
			for _, reason := range shard.Leader.Report.RefusalReasons {
				set.add(reason, shard, shard.listVoterNodes(func(node *NodeView) bool { return isCauseOfRefusal(node, reason) }))
			}
		}
	}
	refusals := set.listRefusals()
	for _, refusal := range refusals {
		refusal.Advice = describeReplacedVoters(view, refusal) + omitRetiredNodes(view, refusal)
	}
	return refusals
}

// omitRetiredNodes returns the refusal's advice without the request to start a node that can never return.
func omitRetiredNodes(view *ClusterView, refusal *wire.Refusal) string {
	names := slices.DeleteFunc(slices.Clone(refusal.NodeNames), func(name string) bool {
		return !slices.ContainsFunc(view.Nodes, func(node *NodeView) bool { return node.Name == name && node.isMissing() })
	})
	replacement := startAdvice + strings.Join(names, " ") + ". "
	if len(names) == 0 {
		replacement = "These nodes are retired: " + strings.Join(refusal.NodeNames, " ") + ". "
	}
	return strings.Replace(refusal.Advice, startAdvice+strings.Join(refusal.NodeNames, " ")+". ", replacement, 1)
}

// describeReplacedVoters returns the advice for the named nodes that run, but without the disk that a shard needs.
func describeReplacedVoters(view *ClusterView, refusal *wire.Refusal) string {
	var names []string
	for _, node := range view.Nodes {
		if node.displacesRequiredVoter && slices.Contains(refusal.NodeNames, node.Name) {
			names = append(names, node.Name)
		}
	}
	if len(names) == 0 {
		return ""
	}
	return "These nodes run on another data directory than before, so check their --data-dir and volumes, and restart them: " + strings.Join(names, " ") + ". "
}

// explainUnavailability returns the first condition that keeps the shard from having a leader with a quorum.
func explainUnavailability(view *ClusterView, shard *ShardView) (wire.RefusalReason, []*NodeView) {
	lacksQuorum := func(isFaulty func(*NodeView) bool) bool {
		return !shard.HasQuorum(func(voter *ReplicaView) bool { return voter.Node.IsLive() && !isFaulty(voter.Node) })
	}
	isDown := func(node *NodeView) bool { return !node.IsLive() }
	isStalled := func(node *NodeView) bool { return node.Report.GetDiskStalled() }
	needsUpgrade := func(node *NodeView) bool { return node.needsUpgrade }
	var awaitedNodes []*NodeView
	for _, voter := range shard.Voters {
		for _, nodeID := range voter.Report.GetAwaitedNodeIds() {
			// A live node is about to answer.
			if node := view.nodeByID[nodeID]; node != nil && isDown(node) {
				awaitedNodes = append(awaitedNodes, node)
			}
		}
	}
	switch {
	case lacksQuorum(isDown):
		return wire.RefusalReason_REFUSAL_REASON_NO_QUORUM, shard.listVoterNodes(isDown)
	case len(awaitedNodes) > 0:
		return wire.RefusalReason_REFUSAL_REASON_AWAITED_NODES, awaitedNodes
	case lacksQuorum(isStalled):
		return wire.RefusalReason_REFUSAL_REASON_DISK_STALLED, shard.listVoterNodes(isStalled)
	case lacksQuorum(needsUpgrade):
		return wire.RefusalReason_REFUSAL_REASON_UPGRADE_REQUIRED, shard.listVoterNodes(needsUpgrade)
	default:
		return wire.RefusalReason_REFUSAL_REASON_NO_LEADER, shard.listVoterNodes((*NodeView).IsLive)
	}
}

// isCauseOfRefusal selects the voters' nodes to name for a reason that their leader reports.
func isCauseOfRefusal(node *NodeView, reason wire.RefusalReason) bool {
	switch reason {
	case wire.RefusalReason_REFUSAL_REASON_DISK_FULL, wire.RefusalReason_REFUSAL_REASON_DISK_EXHAUSTED:
		return node.Report.GetDiskFull()
	case wire.RefusalReason_REFUSAL_REASON_CLOCKS_DISAGREE:
		return node.IsLive()
	default:
		return false
	}
}

func (s *ShardView) listVoterNodes(include func(*NodeView) bool) (nodes []*NodeView) {
	for _, voter := range s.Voters {
		if include(voter.Node) {
			nodes = append(nodes, voter.Node)
		}
	}
	return nodes
}

// add takes a nil shard for a reason that is not a shard's.
func (s refusalSet) add(reason wire.RefusalReason, shard *ShardView, nodes []*NodeView) {
	refusal := s[reason]
	if refusal == nil {
		refusal = &wire.Refusal{Reason: reason}
		s[reason] = refusal
	}
	if shard != nil {
		refusal.ShardIds = append(refusal.ShardIds, shard.Descriptor.ShardId)
	}
	for _, node := range nodes {
		refusal.NodeNames = append(refusal.NodeNames, node.Name)
	}
}

func (s refusalSet) listRefusals() (refusals []*wire.Refusal) {
	for _, reason := range slices.Sorted(maps.Keys(s)) {
		refusal, texts := s[reason], refusalTexts[reason]
		slices.Sort(refusal.ShardIds)
		slices.Sort(refusal.NodeNames)
		refusal.ShardIds, refusal.NodeNames = slices.Compact(refusal.ShardIds), slices.Compact(refusal.NodeNames)
		refusal.Description = texts.description
		refusal.Advice = strings.ReplaceAll(texts.advice, "NODES", strings.Join(refusal.NodeNames, " "))
		refusals = append(refusals, refusal)
	}
	return refusals
}
