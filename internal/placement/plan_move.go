package placement

import (
	"slices"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// minImbalance is the least difference in replicas or leaders that moving one of them reduces.
const minImbalance = 2

// reserveBytesPerMemTableByte bounds the rows that a node's shard sizes omit: its memtable is at most an eighth of its reserve.
const reserveBytesPerMemTableByte = 8

// advanceMove finds the learner that is better placed than one of three voters, and exchanges the two
// once it is ready. The demoted voter is then worse placed than any voter, so it is removed as surplus.
func (p *planner) advanceMove(shard *shardPlan) {
	if len(shard.Voters) != topology.ReplicationFactor || shard.Descriptor.IsJoint() {
		return
	}
	for _, learner := range shard.Learners {
		if !p.isViable(shard, learner) {
			continue
		}
		source := p.chooseMoveSource(shard, learner)
		if source == nil {
			continue
		}
		others := excludeNode(shard.members, source)
		// The learner may be the voter that an earlier move has just demoted, in any zone.
		if shard.mustMoveFrom(source) && p.expectsBetterZone(shard, others, p.getNode(learner)) {
			continue
		}
		// A cut link is no worse than a voter that is left behind.
		requiresLinks := source != shard.findStalledVoter()
		if requiresLinks && !p.reachesMembers(others, p.getNode(learner)) {
			continue
		}
		p.setCandidate(shard, learner)
		p.replaceMember(shard, source, p.getNode(learner))
		p.hasUrgentMoves = p.hasUrgentMoves || shard.mustMoveFrom(source) && shard.Leader != nil
		outgoing := shard.findVoter(source)
		switch {
		case !shard.acceptsStep() || !shard.isReady(learner) || !shard.areOtherVotersCaughtUp(outgoing):
		case requiresLinks && hasCutLink(others, p.getNode(learner), 0):
			// The first heartbeats of a new link are pending.
		case outgoing == shard.Leader && !shard.areFollowersFull():
			p.vacateLeadership(shard)
		default:
			change := &wire.ChangeReplicas{PromoteReplicaId: learner.id, DemoteReplicaId: outgoing.id, MayDemoteLeader: outgoing == shard.Leader}
			p.changeReplicas(shard, learner.Node, change, "exchange a voter for a learner")
		}
		return
	}
}

// areFollowersFull reports whether no follower would keep the leadership, so that only the incoming voter can take it.
func (s *shardPlan) areFollowersFull() bool {
	return !slices.ContainsFunc(s.Voters, func(voter *ReplicaView) bool { return voter != s.Leader && !voter.Node.Report.GetDiskFull() })
}

func (s *shardPlan) findVoter(node *nodePlan) *ReplicaView {
	return s.Voters[slices.IndexFunc(s.Voters, func(voter *ReplicaView) bool { return voter.Node == node.NodeView })]
}

// findStalledVoter returns a member that lags on a full disk, has an exhausted one or is in a crash loop, or nil. It may
// never catch up, and until it does no other voter of the shard can move.
func (s *shardPlan) findStalledVoter() *nodePlan {
	for _, member := range s.members {
		if member.isInCrashLoop || s.Leader != nil && member.Report.GetDiskFull() && slices.ContainsFunc(s.Voters, func(voter *ReplicaView) bool {
			return voter.Node == member.NodeView && (!s.isInSync(voter) || member.Report.DiskExhausted)
		}) {
			return member
		}
	}
	return nil
}

// mustMoveFrom reports whether any healthy node is a better member than source.
func (s *shardPlan) mustMoveFrom(source *nodePlan) bool {
	return source.isDraining() || source == s.findStalledVoter()
}

// awaitsDrain reports whether a member must move. advanceMove takes any learner of such a shard for that member's
// replacement, and rejects those that startDrain would not have added.
func (s *shardPlan) awaitsDrain() bool {
	return slices.ContainsFunc(s.members, s.mustMoveFrom)
}

// chooseSource returns the member that target should replace, or nil if no exchange is an improvement.
// Improvements are, in order: fewer draining members, more zones, fewer full disks, more even replica counts.
func (p *planner) chooseSource(members []*nodePlan, target *nodePlan) *nodePlan {
	var best *nodePlan
	var bestCost [5]int
	for _, source := range members {
		others := excludeNode(members, source)
		zoneLoss := countSameZone(others, target) - countSameZone(others, source)
		if !source.isDraining() && (zoneLoss > 0 || zoneLoss == 0 && !source.staysFull && source.voterCount-target.voterCount < minImbalance) {
			continue
		}
		newPeerCount, _ := p.countNewPeers(others, target)
		cost := [5]int{toInt(!source.isDraining()), zoneLoss, toInt(!source.staysFull), newPeerCount, -source.voterCount}
		if best == nil || slices.Compare(cost[:], bestCost[:]) < 0 {
			best, bestCost = source, cost
		}
	}
	return best
}

// isMovable reports whether the shard has three voters and no move in progress.
func (s *shardPlan) isMovable() bool {
	return len(s.Voters) == topology.ReplicationFactor && s.candidate == nil && s.acceptsStep()
}

// findDrainSource returns the member that must move first, or nil.
func (s *shardPlan) findDrainSource() *nodePlan {
	source := s.findStalledVoter()
	if index := slices.IndexFunc(s.members, (*nodePlan).isDraining); source == nil && index >= 0 {
		return s.members[index]
	}
	return source
}

func (p *planner) startDrain(shard *shardPlan) {
	source := shard.findDrainSource()
	if source == nil || !shard.isMovable() {
		return
	}
	others, isLeftBehind := excludeNode(shard.members, source), source == shard.findStalledVoter()
	// If all nodes are in a crash loop, that of some is detected later.
	target := p.chooseTarget(shard, others, nil, func(node *nodePlan) bool {
		return node.isHealthy() && (node.hasLongRun || !source.isInCrashLoop) && (isLeftBehind || p.reachesMembers(others, node))
	})
	if target == nil || p.expectsBetterZone(shard, others, target) {
		return
	}
	description := "add a learner to drain a node"
	if isLeftBehind {
		description = "add a learner to replace a voter on a full disk or in a crash loop"
	}
	p.hasUrgentMoves = true
	if p.addLearner(shard, target, description) {
		p.replaceMember(shard, source, target)
	}
}

// expectsBetterZone reports whether a node in a better zone than target's is healthy, or is down but may
// still return. A drain waits for it, because two replicas in one zone would not survive that zone's failure.
// It does not wait for a node behind a cut link, or for one that chooseTarget would pass over for its space.
func (p *planner) expectsBetterZone(shard *shardPlan, others []*nodePlan, target *nodePlan) bool {
	return slices.ContainsFunc(p.nodes, func(node *nodePlan) bool {
		mayReturn := !node.IsLive() && !node.HasDeparted() && !node.isDraining() && !node.isInCrashLoop &&
			!hasLasted(p.history.nodes[node.Id].downSince, p.policy.ReplaceSilentDelay, p.now)
		// The peers of a node that has just returned may not have reached it yet.
		return (node.isHealthy() || mayReturn) && countSameZone(others, node) < countSameZone(others, target) &&
			(!node.hasLongRun || p.reachesMembers(others, node)) &&
			!shard.wouldFillDisk(node, 0) && computePlacementCost(shard, others, node) < computePlacementCost(shard, others, target)
	})
}

// startZoneMove separates two replicas in one zone if another zone has room. It requires the margin for which a drain or a
// repair gives up a zone, so it undoes a choice that was based on an overestimated size.
func (p *planner) startZoneMove(shard *shardPlan) {
	var source *nodePlan
	for _, member := range shard.members {
		if countSameZone(shard.members, member) > 1 && (source == nil || member.voterCount > source.voterCount) {
			source = member
		}
	}
	if source == nil || !shard.isMovable() || !shard.areOtherVotersCaughtUp(nil) {
		return
	}
	var assumedBytes uint64
	if _, isKnown := shard.GetSizeBytes(); !isKnown {
		assumedBytes = p.maxShardSizeBytes
	}
	target := p.chooseTarget(shard, excludeNode(shard.members, source), nil, func(node *nodePlan) bool {
		return node.isStable && countSameZone(shard.members, node) == 0 && !shard.lacksMargin(node, assumedBytes) && p.reachesMembers(shard.members, node)
	})
	if target != nil && p.addLearner(shard, target, "add a learner in a missing zone") {
		p.replaceMember(shard, source, target)
	}
}

// startFullDiskMove replaces a voter that keeps up on a full disk, because the shard takes writes that add data only
// while its other voters run. That is not worth a zone.
func (p *planner) startFullDiskMove(shard *shardPlan) {
	for _, source := range shard.members {
		if !source.staysFull || !shard.isMovable() || shard.awaitsDrain() || !shard.areOtherVotersCaughtUp(nil) {
			continue
		}
		others := excludeNode(shard.members, source)
		target := p.chooseTarget(shard, others, nil, func(node *nodePlan) bool {
			return node.isStable && countSameZone(others, node) <= countSameZone(others, source) && p.hasSpaceForReplica(node) &&
				p.reachesMembers(others, node)
		})
		if target != nil && p.addLearner(shard, target, "add a learner to replace a voter on a full disk") {
			p.replaceMember(shard, source, target)
		}
	}
}

// hasKnownSpace is false for a file system that reports no size.
func (n *NodeView) hasKnownSpace() bool {
	return n.Report.GetDiskReserveBytes() > 0 && n.Report.DiskFreeBytes > 0
}

// hasSpaceForReplica reports whether the node is known to keep 1.5 reserves after it has received one more shard. Each
// shard in transfer counts as the largest. The margin keeps replicas from moving back and forth.
func (p *planner) hasSpaceForReplica(node *nodePlan) bool {
	return node.hasKnownSpace() && node.Report.DiskFreeBytes >= node.Report.DiskReserveBytes*3/2+p.maxShardSizeBytes*uint64(node.receivingCount+1)
}

// wouldFillDisk reports whether the node is known to be full once it has received the shard and additionalBytes. It is false
// for a node that has a replica of the shard, whose free space already lacks some or all of it.
func (s *shardPlan) wouldFillDisk(node *nodePlan, additionalBytes uint64) bool {
	sizeBytes, _ := s.GetSizeBytes()
	return node.hasKnownSpace() && node.Report.DiskFreeBytes < node.Report.DiskReserveBytes+sizeBytes+additionalBytes &&
		s.Descriptor.FindReplicaOnNode(node.Id) == nil
}

// lacksMargin is wouldFillDisk with a margin of half a reserve, for the Raft log, uncompacted rows and an underestimated size.
func (s *shardPlan) lacksMargin(node *nodePlan, additionalBytes uint64) bool {
	return s.wouldFillDisk(node, node.Report.GetDiskReserveBytes()/2+additionalBytes)
}

// computePlacementCost ranks, from the worst: a disk that the shard would fill, all voters in one zone, a missing margin, and two voters in
// one zone.
func computePlacementCost(shard *shardPlan, others []*nodePlan, node *nodePlan) int {
	sameZoneCount := countSameZone(others, node)
	return toInt(shard.wouldFillDisk(node, 0))<<3 | toInt(sameZoneCount > 1)<<2 | toInt(shard.lacksMargin(node, 0))<<1 | toInt(sameZoneCount > 0)
}

// lacksSpaceForReplica is false for a node whose space is unknown.
func (p *planner) lacksSpaceForReplica(node *nodePlan) bool {
	return node.hasKnownSpace() && !p.hasSpaceForReplica(node)
}

// chooseTarget returns the best eligible node to hold the shard together with others, or nil. It
// prefers working links, then a low computePlacementCost, then successor, then few replicas and few new peers. It ignores the limits on
// concurrent moves: waiting for the best node is better than enlarging the peer sets for good.
// It passes over a disk that the shard would fill, or that its repair would take past the repair limit.
func (p *planner) chooseTarget(shard *shardPlan, others []*nodePlan, successor *nodePlan, isEligible func(*nodePlan) bool) *nodePlan {
	// A new peer costs an eighth of a node's mean replica count, and a whole one past MaxPeerCount.
	meanVoterCount := max(topology.ReplicationFactor*len(p.shards)/len(p.nodes), 1)
	var best *nodePlan
	var bestCost [4]int
	for _, node := range p.nodes {
		if !isEligible(node) || shard.Descriptor.FindReplicaOnNode(node.Id) != nil {
			continue
		}
		if isRepair := len(shard.Voters) < topology.ReplicationFactor; isRepair && p.exceedsRepairLimit(shard, node, 0) ||
			!isRepair && shard.wouldFillDisk(node, 0) {
			continue
		}
		newPeerCount, exceedsLimit := p.countNewPeers(others, node)
		load := 8*node.voterCount + (newPeerCount+8*toInt(exceedsLimit))*meanVoterCount
		cost := [4]int{toInt(!p.reachesMembers(others, node)), computePlacementCost(shard, others, node), toInt(node != successor), load}
		if (best == nil || slices.Compare(cost[:], bestCost[:]) < 0) && !isUnreachable(shard.Leader.Node, node.NodeView, 0, 0) {
			best, bestCost = node, cost
		}
	}
	return best
}

// countNewPeers returns how many of others are not yet peers of target, and whether becoming peers
// takes any of the nodes past MaxPeerCount.
func (p *planner) countNewPeers(others []*nodePlan, target *nodePlan) (newPeerCount int, exceedsLimit bool) {
	for _, other := range others {
		if !p.arePeers(other, target) {
			newPeerCount++
			exceedsLimit = exceedsLimit || max(other.peerCount+1, target.peerCount+newPeerCount) > topology.MaxPeerCount
		}
	}
	return newPeerCount, exceedsLimit
}

// addLearner reports whether it planned the step. It does not while either end is at MaxMovesPerNode,
// while the shard and those in transfer, each counted as the largest, plus the sender's memtable would leave target no margin,
// or while target still has a removed replica of the shard.
func (p *planner) addLearner(shard *shardPlan, target *nodePlan, description string) bool {
	sender := p.getNode(shard.Leader)
	pendingBytes := p.maxShardSizeBytes*uint64(target.receivingCount) + sender.Report.GetDiskReserveBytes()/reserveBytesPerMemTableByte
	if target.receivingCount >= p.policy.MaxMovesPerNode || sender.sendingCount >= p.policy.MaxMovesPerNode ||
		target.receivingCount > 0 && shard.lacksMargin(target, pendingBytes) ||
		slices.ContainsFunc(shard.Strays, func(stray *ReplicaView) bool { return stray.Node == target.NodeView }) {
		return false
	}
	target.receivingCount++
	target.incomingBytes += p.estimateSizeBytes(shard)
	sender.sendingCount++
	p.changeReplicas(shard, target.NodeView, &wire.ChangeReplicas{AddLearnerNodeId: target.Id}, description)
	return true
}

func countSameZone(nodes []*nodePlan, subject *nodePlan) int {
	count := 0
	for _, node := range nodes {
		count += toInt(node.zoneIndex == subject.zoneIndex)
	}
	return count
}
