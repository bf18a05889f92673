package placement

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// maxProbedTargetCount bounds the calls that one status request adds to the controller's node.
const maxProbedTargetCount = 4

// A pendingDrain is a member that must move from a shard without a learner.
type pendingDrain struct {
	shard  *shardPlan
	source *nodePlan
	// targets are the healthy nodes that are not members.
	targets []*nodePlan
}

func (p *planner) listPendingDrains() (drains []pendingDrain) {
	for _, shard := range p.shards {
		if source := shard.findDrainSource(); source != nil && shard.isMovable() && len(shard.Learners) == 0 {
			targets := slices.DeleteFunc(slices.Clone(p.nodes), func(node *nodePlan) bool { return !node.isHealthy() || slices.Contains(shard.members, node) })
			drains = append(drains, pendingDrain{shard, source, targets})
		}
	}
	return drains
}

// diagnoseTarget returns the reason for which a move to target is no improvement, or an empty string.
func (p *planner) diagnoseTarget(drain pendingDrain, target *nodePlan) string {
	if target.wouldOverflow(drain.shard.sizeBytes) || slices.Contains(target.Report.RefusedShardIds, drain.shard.Descriptor.ShardId) {
		return "it would fill the disk; free some space or add a node"
	}
	if drain.source != drain.shard.stalledVoter {
		for _, member := range drain.shard.members {
			if member != drain.source && p.hasCutLink([]*nodePlan{member}, target) {
				return fmt.Sprintf("the link to its voter on %s is cut; check the firewalls and routes in both directions, or add a node", member.Name)
			}
		}
	}
	return ""
}

// describeBlockedDrains returns a wire.NodeStatus.ExclusionCause, by node ID, for the targets of each drain that can use none of them,
// and for the target whose margin a drain awaits.
func (p *planner) describeBlockedDrains(drains []pendingDrain) map[uint64]string {
	causes := map[uint64]string{}
	for _, drain := range slices.Backward(drains) {
		if slices.ContainsFunc(drain.targets, func(target *nodePlan) bool { return p.diagnoseTarget(drain, target) == "" }) {
			if m := p.findBestMove(drain.shard, []*nodePlan{drain.source}); m != nil && m.awaitsMargin() {
				causes[m.target.Id] = fmt.Sprintf("shard %d cannot move there from %s, because it may fill the disk; "+
					"upgrade this node, free some space or add a node", drain.shard.Descriptor.ShardId, drain.source.Name)
			}
			continue
		}
		for _, target := range drain.targets {
			causes[target.Id] = fmt.Sprintf("shard %d cannot move there from %s, because %s", drain.shard.Descriptor.ShardId, drain.source.Name, p.diagnoseTarget(drain, target))
		}
	}
	return causes
}

// A LinkProber sets NodeView.UnreachableController for those of targets that controller cannot call.
type LinkProber func(controller *NodeView, targets []*NodeView)

// ExplainBlockedMoves adds to status why repairs and drains cannot start. view must not be shared.
func ExplainBlockedMoves(view *ClusterView, policy Policy, status *wire.ClusterStatus, now time.Time, probeLinks LinkProber) {
	if len(status.Problems) > 0 {
		newPlanner(view, NewHistory(policy), now).explainBlockedRepairs(status)
	}
	if !slices.ContainsFunc(view.Nodes, func(node *NodeView) bool {
		return node.voterShardCount > 0 && (node.isDraining() || node.Report.GetDiskFull())
	}) {
		return
	}
	p := newPlanner(view, NewHistory(policy), now)
	drains := p.listPendingDrains()
	p.probeControllerLinks(drains, probeLinks)
	causes := p.describeBlockedDrains(drains)
	for _, node := range status.Nodes {
		if node.ExclusionCause == "" {
			node.ExclusionCause = causes[node.Node.Id]
		}
	}
}

// probeControllerLinks sets NodeView.UnreachableController for the targets that the controller's node cannot call, unless there are
// more than maxProbedTargetCount. No report shows such a link, because the controller adds no learner that would start its heartbeats.
func (p *planner) probeControllerLinks(drains []pendingDrain, probeLinks LinkProber) {
	index := slices.IndexFunc(p.shards, func(shard *shardPlan) bool { return shard.Descriptor.ShardId == wire.MetadataShardID })
	if index < 0 || p.shards[index].Leader == nil {
		return
	}
	controller, isProbed := p.getNode(p.shards[index].Leader), map[*NodeView]bool{}
	for _, drain := range drains {
		if drain.source == controller || !slices.Contains(drain.shard.members, controller) {
			continue
		}
		for _, target := range drain.targets {
			if p.diagnoseTarget(drain, target) == "" {
				isProbed[target.NodeView] = true
			}
		}
		if len(isProbed) > maxProbedTargetCount {
			return
		}
	}
	probeLinks(controller.NodeView, slices.Collect(maps.Keys(isProbed)))
}

// isRepairBlockedBySpace reports whether shard lacks a voter, and exceedsRepairLimit on each of the nodes that could take one.
func (p *planner) isRepairBlockedBySpace(shard *shardPlan) bool {
	if len(shard.Voters) >= topology.ReplicationFactor || !shard.IsAvailable() || slices.ContainsFunc(shard.Learners, shard.isReachable) {
		return false
	}
	hasTarget := false
	for _, node := range p.nodes {
		if !node.IsLive() || node.isDraining() || shard.Descriptor.FindReplicaOnNode(node.Id) != nil {
			continue
		}
		if !node.exceedsRepairLimit(shard, 0) {
			return false
		}
		hasTarget = true
	}
	return hasTarget
}

// explainBlockedRepairs extends the cause of each problem in status for which isRepairBlockedBySpace.
func (p *planner) explainBlockedRepairs(status *wire.ClusterStatus) {
	isBlocked := map[uint64]bool{}
	for _, shard := range p.shards {
		isBlocked[shard.Descriptor.ShardId] = p.isRepairBlockedBySpace(shard)
	}
	for _, problem := range status.Problems {
		if isBlocked[problem.ShardId] {
			problem.Cause += fmt.Sprintf("; no node can take a new replica within %d%% of its usable disk space: "+
				"start the nodes that are down, add a node or enlarge a disk", maxDiskPercent)
		}
	}
}

// findDrainSource returns the member that must move first, or nil.
func (s *shardPlan) findDrainSource() *nodePlan {
	if index := slices.IndexFunc(s.members, (*nodePlan).isDraining); s.stalledVoter == nil && index >= 0 {
		return s.members[index]
	}
	return s.stalledVoter
}
