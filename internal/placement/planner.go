package placement

import (
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/wire"
)

// Step is one request to one node.
type Step struct {
	Address string
	Request *wire.ShardAdminRequest
	// Subject is the node whose replica the step concerns.
	Subject     *wire.Node
	Description string
	// swapSourceNodeID is the node whose replica a new learner replaces in a swap, or 0.
	swapSourceNodeID uint64
}

// Plan is the result of one round.
type Plan struct {
	Steps []Step
	// InProgress is true if a learner is catching up or a configuration is joint.
	InProgress bool
}

// planner holds a projection of the cluster as it will be once all moves in progress are complete.
// Deciding on the projection keeps concurrent moves from overshooting.
type planner struct {
	Plan
	policy  Policy
	limits  *wire.ShardLimits
	history *History
	now     time.Time
	nodes   []*nodePlan
	shards  []*shardPlan
	// sharedShardCounts[a*len(nodes)+b] is the number of shards with members on nodes a and b.
	sharedShardCounts []int32
	// hasUrgentMoves is true while a repair or a drain is in progress or waits for capacity.
	hasUrgentMoves bool
	// HasCurrentDescriptors is that of the view.
	hasCurrentDescriptors bool
	// maxShardSizeBytes is the size of the largest measured shard.
	maxShardSizeBytes uint64
}

type nodePlan struct {
	*NodeView
	zoneIndex int
	// isStable is true if the node has been healthy for StableDelay, and is not evicted, disconnected or in a crash loop.
	isStable bool
	// isInCrashLoop is true once the loop has lasted for ReplaceRefusedDelay. hasLongRun is true if the node has been
	// healthy for longer than any process of a crash loop runs.
	isInCrashLoop, hasLongRun bool
	// staysFull is true once the node's disk has been full for ReplaceRefusedDelay. It requires a known reserve, without
	// which rebalancing would return the replicas that leave the node.
	staysFull bool
	// isCatchingUp is true if a replica on the node is replaying a backlog of entries.
	isCatchingUp bool
	// voterCount, peerCount and leaderCount are projected. leaderCount omits the metadata shard, which
	// has no client traffic.
	voterCount, peerCount, leaderCount int
	// receivingCount and sendingCount are the learners that are catching up on and from this node.
	receivingCount, sendingCount int
	// storedBytes and incomingBytes are the sizes of the node's replicas that have their data, and of its other learners.
	storedBytes, incomingBytes uint64
	// isGaining and isMoveSource are true if a move in progress ends or starts here.
	isGaining, isMoveSource bool
	// newLeaderCount is the number of leadership transfers to this node in this round.
	newLeaderCount int
}

type shardPlan struct {
	*ShardView
	// members are the nodes of the projected voters.
	members []*nodePlan
	// candidate is the learner that is to become a voter, or nil.
	candidate *ReplicaView
	// hasStep is true once this round has a step for the shard's leader, which takes one at a time.
	hasStep bool
}

// PlanSteps returns the next steps, the most urgent first, with at most one step for the leader of
// each shard. It modifies none of its arguments. past must have observed view.
func PlanSteps(view *ClusterView, past *History, now time.Time) Plan {
	p := newPlanner(view, past, now)
	phases := []func(*shardPlan){
		p.isolateCorruptReplicas, p.demoteFailedVoter,
		// Moves in progress enter the projection before any new move is chosen.
		p.advanceRepair, p.advanceMove, p.removeSurplusLearner,
		p.startRepair, p.startDrain, p.startZoneMove, p.startFullDiskMove,
		p.destroyStrays,
	}
	for _, phase := range phases {
		for _, shard := range p.shards {
			phase(shard)
		}
	}
	p.destroySuperseded(view.superseded)
	p.planChecksums()
	if !p.hasUrgentMoves {
		p.planSplits()
		p.rebalanceReplicas()
	}
	p.rebalanceLeaders()
	// Swaps keep the counts, so they wait until those are even.
	if past.load.isPeriodEnd && !p.hasUrgentMoves && len(past.transfers) == 0 {
		if !p.InProgress && len(past.swapMoves) == 0 && !slices.ContainsFunc(p.nodes, func(node *nodePlan) bool { return node.isGaining }) {
			p.swapReplicas()
		}
		if !slices.ContainsFunc(p.nodes, func(node *nodePlan) bool { return node.newLeaderCount > 0 }) {
			p.swapLeaders()
		}
	}
	return p.Plan
}

func newPlanner(view *ClusterView, past *History, now time.Time) *planner {
	p := &planner{policy: past.policy, history: past, now: now, sharedShardCounts: make([]int32, len(view.Nodes)*len(view.Nodes))}
	p.limits, p.hasCurrentDescriptors = view.State.GetConfig().GetShards(), view.HasCurrentDescriptors
	var zones []string
	for _, node := range view.Nodes {
		if !slices.Contains(zones, node.Zone) {
			zones = append(zones, node.Zone)
		}
		observed := past.nodes[node.Id]
		p.nodes = append(p.nodes, &nodePlan{
			NodeView:      node,
			zoneIndex:     slices.Index(zones, node.Zone),
			isStable:      hasLasted(observed.healthySince, p.policy.StableDelay, now) && !node.isEvicted() && observed.crashLoopTime == 0 && !node.isDisconnected,
			isInCrashLoop: observed.crashLoopTime >= p.policy.ReplaceRefusedDelay,
			staysFull:     hasLasted(observed.fullSince, p.policy.ReplaceRefusedDelay, now) && node.hasKnownSpace(),
			hasLongRun:    hasLasted(observed.healthySince, health.MaxShortRunTime, now),
		})
	}
	for _, shardView := range view.Shards {
		shard := &shardPlan{ShardView: shardView, members: make([]*nodePlan, 0, len(shardView.Voters))}
		p.shards = append(p.shards, shard)
		for _, voter := range shard.Voters {
			if shard.Descriptor.FindReplica(voter.id).Role != wire.RoleVoterOutgoing {
				p.addMember(shard, p.getNode(voter))
			}
		}
		for _, replica := range slices.Concat(shard.Voters, shard.Learners) {
			if shard.Leader != nil && replica.Report.GetShard() != nil && !shard.isInSync(replica) {
				p.getNode(replica).isCatchingUp = true
			}
		}
		if shard.Leader != nil && shard.Descriptor.ShardId != wire.MetadataShardID {
			p.getProjectedLeader(shard).leaderCount++
		}
		sizeBytes, _ := shard.GetSizeBytes()
		p.maxShardSizeBytes = max(p.maxShardSizeBytes, sizeBytes)
		p.InProgress = p.InProgress || shard.Descriptor.IsJoint() && shard.IsAvailable()
	}
	p.countReplicaBytes()
	return p
}

// isHealthy adds the crash loops, which one round of reports does not always show, and the disconnected nodes.
func (n *nodePlan) isHealthy() bool {
	return n.NodeView.isHealthy() && !n.isInCrashLoop && !n.isDisconnected
}

func (p *planner) getNode(replica *ReplicaView) *nodePlan { return p.nodes[replica.Node.index] }

func (p *planner) addMember(shard *shardPlan, node *nodePlan) {
	p.adjustMembership(shard.members, node, 1)
	shard.members = append(shard.members, node)
}

func (p *planner) replaceMember(shard *shardPlan, source, target *nodePlan) {
	shard.members = excludeNode(shard.members, source)
	p.adjustMembership(shard.members, source, -1)
	p.addMember(shard, target)
	source.isMoveSource, target.isGaining = true, true
}

// adjustMembership counts one more (delta 1) or one fewer (delta -1) shard that node shares with others.
func (p *planner) adjustMembership(others []*nodePlan, node *nodePlan, delta int) {
	node.voterCount += delta
	for _, other := range others {
		werePeers := p.arePeers(node, other)
		p.sharedShardCounts[node.index*len(p.nodes)+other.index] += int32(delta)
		p.sharedShardCounts[other.index*len(p.nodes)+node.index] += int32(delta)
		if werePeers != p.arePeers(node, other) {
			node.peerCount += delta
			other.peerCount += delta
		}
	}
}

func (p *planner) arePeers(a, b *nodePlan) bool {
	return p.sharedShardCounts[a.index*len(p.nodes)+b.index] > 0
}

func excludeNode(nodes []*nodePlan, excluded *nodePlan) []*nodePlan {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *nodePlan) bool { return node == excluded })
}

// acceptsStep reports whether the shard can take a change of replicas or leader in this round.
func (s *shardPlan) acceptsStep() bool {
	return !s.hasStep && s.Leader != nil && !s.Descriptor.IsJoint() && s.IsAvailable()
}

// areOtherVotersCaughtUp reports whether the shard keeps a working quorum without excluded, which may be nil.
func (s *shardPlan) areOtherVotersCaughtUp(excluded *ReplicaView) bool {
	return !slices.ContainsFunc(s.Voters, func(voter *ReplicaView) bool { return voter != excluded && !s.isCaughtUp(voter) })
}

func (p *planner) addStep(shard *shardPlan, recipient, subject *NodeView, request *wire.ShardAdminRequest, description string) {
	request.NodeId, request.ShardId = recipient.Id, shard.Descriptor.ShardId
	p.Steps = append(p.Steps, Step{Address: recipient.Address, Request: request, Subject: subject.Node, Description: description})
}

func (p *planner) changeReplicas(shard *shardPlan, subject *NodeView, change *wire.ChangeReplicas, description string) {
	change.ConfigIndex = shard.Descriptor.ConfigIndex
	request := &wire.ShardAdminRequest{Action: &wire.ShardAdminRequest_ChangeReplicas{ChangeReplicas: change}}
	p.addStep(shard, shard.Leader.Node, subject, request, description)
	shard.hasStep = true
}

func (p *planner) destroyStrays(shard *shardPlan) {
	for _, stray := range shard.Strays {
		if shard.Descriptor.ProvesRemoval(stray.id) {
			request := &wire.ShardAdminRequest{Action: &wire.ShardAdminRequest_DestroyRemovedReplica{DestroyRemovedReplica: shard.Descriptor}}
			p.addStep(shard, stray.Node, stray.Node, request, "destroy a removed replica")
		}
	}
}

func (p *planner) destroySuperseded(replicas []supersededReplica) {
	for _, replica := range replicas {
		request := &wire.ShardAdminRequest{
			NodeId: replica.Node.Id, ShardId: replica.Report.ShardId,
			Action: &wire.ShardAdminRequest_DestroyRemovedReplica{DestroyRemovedReplica: replica.proof},
		}
		p.Steps = append(p.Steps, Step{Address: replica.Node.Address, Request: request, Subject: replica.Node.Node, Description: "destroy a replica of a discarded split"})
	}
}
