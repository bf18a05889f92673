package placement

import (
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/health"
	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// Step is one request to one node.
type Step struct {
	Address string
	Request *wire.ShardAdminRequest
	// Subject is the node whose replica the step concerns.
	Subject     *wire.Node
	Description string
	// returnDelay is nil unless the step removes a learner whose node cannot keep the shard.
	returnDelay *returnDelay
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
	// hasCurrentDescriptors is ClusterView.HasCurrentDescriptors.
	hasCurrentDescriptors bool
	// meanLoad is the mean of the nodes' getLoad, and at least 1.
	meanLoad float64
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
	// mayReturn is true for a node that has been down for less than ReplaceSilentDelay, and could take replicas once it is back.
	mayReturn bool
	// silences has the time for which this node and a live one have missed each other's heartbeats, in either direction.
	silences map[*nodePlan]time.Duration
	// lastingCuts are the nodes of silences for which that is ReplaceSilentDelay.
	lastingCuts []*nodePlan
	// isCatchingUp is true if a replica on the node is replaying a backlog of entries.
	isCatchingUp bool
	// voterCount, peerCount and leaderCount are projected. leaderCount omits the metadata shard, which
	// has no client traffic.
	voterCount, peerCount, leaderCount int
	// voterBytes and weight are the sums of dataBytes and weight over the projected voters.
	voterBytes       uint64
	weight           float64
	hasUnknownWeight bool
	// receiving and sending count the learners that are catching up on and from this node.
	receiving, sending transferCounts
	// storedBytes and incomingBytes are the sizes of the node's replicas that have their data, and of its other learners.
	storedBytes, incomingBytes uint64
	// isGaining and isMoveSource are true if a move in progress ends or starts here.
	isGaining, isMoveSource bool
	// newLeaderCount is the number of leadership transfers to this node in this round.
	newLeaderCount int
}

// transferCounts keeps a repair from waiting for moves, which the nodes slow down beside it.
type transferCounts struct{ totalCount, repairCount int }

func (c *transferCounts) addTransfer(shard *shardPlan) {
	c.totalCount++
	c.repairCount += toInt(len(shard.Voters) < topology.ReplicationFactor)
}

func (c *transferCounts) acceptsTransfer(shard *shardPlan, policy Policy) bool {
	if len(shard.Voters) < topology.ReplicationFactor {
		return c.repairCount < policy.MaxMovesPerNode
	}
	return c.totalCount < policy.MaxMovesPerNode
}

type shardPlan struct {
	*ShardView
	// members are the nodes of the projected voters.
	members []*nodePlan
	// sizeBytes is the space that a new replica takes. dataBytes is the same, but 0 for the metadata shard.
	sizeBytes, dataBytes uint64
	hasSize              bool
	// weight is the size plus the sustained writes, each as a fraction of its limit, in units of minCostDifference.
	weight float64
	// stalledVoter is the result of findStalledVoter.
	stalledVoter *nodePlan
	// successor runs instead of the node whose replica a repair replaces, or is nil.
	successor *nodePlan
	// awaitsCrashLoop is true if a learner of a repair is in a crash loop and not lost yet.
	awaitsCrashLoop bool
	// returnDelays is by node ID.
	returnDelays map[uint64]returnDelay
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
	}
	for _, phase := range phases {
		for _, shard := range p.shards {
			phase(shard)
		}
	}
	p.startMoves()
	for _, shard := range p.shards {
		p.destroyStrays(shard)
	}
	p.destroySuperseded(view.superseded)
	p.planChecksums()
	if !p.hasUrgentMoves {
		p.planSplits()
		p.rebalanceReplicas()
	}
	p.rebalanceLeaders()
	// Swaps keep the counts, so they wait until those are even.
	if past.load.isPeriodEnd && !p.hasUrgentMoves && len(past.transfers) == 0 &&
		!slices.ContainsFunc(p.nodes, func(node *nodePlan) bool { return node.newLeaderCount > 0 }) {
		p.swapLeaders()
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
		isInCrashLoop := observed.crashLoopTime >= p.policy.ReplaceRefusedDelay
		p.nodes = append(p.nodes, &nodePlan{
			NodeView:  node,
			zoneIndex: slices.Index(zones, node.Zone),
			isStable: hasLasted(observed.healthySince, p.policy.StableDelay, now) && !node.isEvicted() &&
				observed.crashLoopTime == 0 && !node.isDisconnected,
			isInCrashLoop: isInCrashLoop,
			silences:      map[*nodePlan]time.Duration{},
			mayReturn: !node.IsLive() && !node.HasDeparted() && !node.isDraining() && !isInCrashLoop &&
				!hasLasted(observed.downSince, p.policy.ReplaceSilentDelay, now),
			staysFull:  hasLasted(observed.fullSince, p.policy.ReplaceRefusedDelay, now) && node.hasKnownSpace(),
			hasLongRun: hasLasted(observed.healthySince, health.MaxShortRunTime, now),
		})
	}
	p.findSilentLinks(view)
	for _, shard := range view.Shards {
		p.shards = append(p.shards, &shardPlan{
			ShardView: shard, members: make([]*nodePlan, 0, len(shard.Voters)), returnDelays: past.returnDelays[shard.Descriptor.ShardId],
		})
	}
	p.measureShards()
	for _, shard := range p.shards {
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
		shard.stalledVoter = p.findStalledVoter(shard)
		p.meanLoad += topology.ReplicationFactor * (1 + shard.weight) / float64(len(p.nodes))
		p.InProgress = p.InProgress || shard.Descriptor.IsJoint() && shard.IsAvailable()
	}
	p.meanLoad = max(p.meanLoad, 1)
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
	node.voterBytes += shard.dataBytes
	node.weight += shard.weight
}

// projectMove counts m as complete.
func (p *planner) projectMove(m *move) {
	if shard, source := m.shard, m.source; source != nil {
		shard.members = excludeNode(shard.members, source)
		p.adjustMembership(shard.members, source, -1)
		source.voterBytes -= shard.dataBytes
		source.weight -= shard.weight
		source.isMoveSource, m.target.isGaining = true, true
	}
	p.addMember(m.shard, m.target)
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
		p.Steps = append(p.Steps, Step{
			Address: replica.Node.Address, Request: request, Subject: replica.Node.Node, Description: "destroy a replica of a discarded split",
		})
	}
}
