package placement

import (
	"fmt"
	"maps"
	"slices"
	"time"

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

// diagnoseTarget returns the reason for which startDrain rejects target, or an empty string.
func (p *planner) diagnoseTarget(drain pendingDrain, target *nodePlan) string {
	if drain.shard.wouldFillDisk(target, 0) {
		return "it would fill the disk; free some space or add a node"
	}
	if drain.source != drain.shard.findStalledVoter() {
		for _, member := range drain.shard.members {
			if member != drain.source && !p.reachesMembers([]*nodePlan{member}, target) {
				return fmt.Sprintf("the link to its voter on %s is cut; check the firewalls and routes in both directions, or add a node", member.Name)
			}
		}
	}
	return ""
}

// describeBlockedDrains returns a wire.NodeStatus.ExclusionCause, by node ID, for the targets of each drain that can use none of them.
func (p *planner) describeBlockedDrains(drains []pendingDrain) map[uint64]string {
	causes := map[uint64]string{}
	for _, drain := range slices.Backward(drains) {
		if slices.ContainsFunc(drain.targets, func(target *nodePlan) bool { return p.diagnoseTarget(drain, target) == "" }) {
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
