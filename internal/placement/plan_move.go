package placement

import (
	"cmp"
	"slices"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// advanceMove finds the learner whose exchange for a voter is an improvement, and makes that exchange once it is ready.
// Any other learner is surplus, as the demoted voter then is.
func (p *planner) advanceMove(shard *shardPlan) {
	if len(shard.Voters) != topology.ReplicationFactor || shard.Descriptor.IsJoint() {
		return
	}
	for _, learner := range shard.Learners {
		m := p.findStartedMove(shard, learner)
		if m == nil {
			continue
		}
		p.setCandidate(shard, learner)
		p.projectMove(m)
		p.hasUrgentMoves = p.hasUrgentMoves || shard.mustMoveFrom(m.source) && shard.Leader != nil
		outgoing := shard.findVoter(m.source)
		switch {
		case !shard.acceptsStep() || !shard.isReady(learner) || !shard.areOtherVotersCaughtUp(outgoing):
		case hasSilentLink(shard.members) && m.source != shard.stalledVoter:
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

// listSources returns the members that a move may replace: a stalled voter, the one with replicaID, or else all.
func (p *planner) listSources(shard *shardPlan, replicaID uint64) []*nodePlan {
	if shard.stalledVoter != nil {
		return []*nodePlan{shard.stalledVoter}
	}
	for _, voter := range shard.Voters {
		if voter.id == replicaID {
			return []*nodePlan{p.getNode(voter)}
		}
	}
	return shard.members
}

// findStartedMove returns the move to learner, or nil if that is no improvement or gives up a zone without need.
func (p *planner) findStartedMove(shard *shardPlan, learner *ReplicaView) (best *move) {
	if !p.isViable(shard, learner) {
		return nil
	}
	for _, source := range p.listSources(shard, shard.Descriptor.FindReplica(learner.id).ReplacedReplicaId) {
		m := p.scoreMove(shard, source, p.getNode(learner), true)
		if isImprovement(&m) && (best == nil || p.isPreferred(&m, best)) {
			best = &m
		}
	}
	if best == nil {
		return nil
	}
	// A learner that is older than a voter may have just been demoted. The lower thresholds of a started move would return it.
	isOlder := slices.ContainsFunc(shard.Voters, func(voter *ReplicaView) bool { return voter.id > learner.id })
	if isOlder && !best.score.isSaferThan(scoreVoters(shard, shard.members, maxDiskPercent)) {
		return nil
	}
	if best.score[sharedZone] != 0 {
		if other := p.findBestMove(shard, []*nodePlan{best.source}); other != nil && other.score.isSaferThan(best.score) {
			return nil
		}
	}
	return best
}

// isEligible reports whether a move of shard from source may end at target, now or once that has returned.
func (p *planner) isEligible(shard *shardPlan, source, target *nodePlan) bool {
	if source == nil {
		// A voter in a crash loop, or one that only some peers reach, is better than none.
		isUsable := target.isHealthy() || target.NodeView.isHealthy() && !shard.awaitsCrashLoop
		// startMove waits for transfers, but learners that receive nothing may keep their space for good.
		if !isUsable || target.exceedsRepairLimit(shard, target.incomingBytes*uint64(toInt(target.receiving.totalCount == 0))) {
			return false
		}
	} else if !target.isStable && (!shard.mustMoveFrom(source) || !target.isHealthy() && !target.mayReturn) {
		return false
	}
	delay := shard.returnDelays[target.Id]
	return shard.Descriptor.FindReplicaOnNode(target.Id) == nil && (source == nil || delay.isOnlyCrowded || delay.hasEnded(target, p.now))
}

// findBestMove returns the best improvement that replaces one of sources, or nil. It ignores the limits on concurrent moves:
// waiting for the best node is better than enlarging the peer sets for good.
func (p *planner) findBestMove(shard *shardPlan, sources []*nodePlan) *move {
	current := scoreVoters(shard, shard.members, maxDiskPercent)
	var best move
	for _, source := range sources {
		remaining := scoreVoters(shard, excludeNode(shard.members, source), maxDiskPercent)
		if source != nil && slices.Equal(remaining[missingVoters+1:], current[missingVoters+1:]) {
			continue // It has no part in any defect.
		}
		for _, target := range p.nodes {
			if !p.isEligible(shard, source, target) {
				continue
			}
			m := p.scoreMove(shard, source, target, false)
			isPossible := shard.mustMoveFrom(source) || m.score[targetIsAbsent] == 0
			if isPossible && slices.Compare(m.score[:], current[:]) < 0 && (best.target == nil || p.isPreferred(&m, &best)) {
				best = m
			}
		}
	}
	if best.target == nil {
		return nil
	}
	return &best
}

// startMoves starts the best move of every shard whose score it lowers. The shards with the fewest current replicas go first,
// and then those with the worst scores.
func (p *planner) startMoves() {
	type defectiveShard struct {
		*shardPlan
		inSyncCount int
		score       score
	}
	var shards []defectiveShard
	for _, shard := range p.shards {
		if current := scoreVoters(shard, shard.members, maxDiskPercent); current != (score{}) && shard.candidate == nil && shard.acceptsStep() {
			shards = append(shards, defectiveShard{shard, CountMatches(shard.Voters, shard.isInSync), current})
		}
	}
	slices.SortStableFunc(shards, func(a, b defectiveShard) int {
		return cmp.Or(cmp.Compare(a.inSyncCount, b.inSyncCount), slices.Compare(b.score[:], a.score[:]))
	})
	// Every shard of a cluster in two zones has a defect. One search covers those with the same nodes that are no smaller.
	type searchKey struct {
		members memberSet
		score   score
	}
	failedSizes := map[searchKey]uint64{}
	for _, shard := range shards {
		if shard.score[missingVoters] > 0 {
			p.startRepair(shard.shardPlan)
			continue
		}
		if !shard.isMovable() {
			continue
		}
		key := searchKey{shard.getMemberSet(), shard.score}
		isTypical := shard.isSettled() && shard.stalledVoter == nil && len(shard.returnDelays) == 0
		if failedSizeBytes, found := failedSizes[key]; found && isTypical && shard.sizeBytes >= failedSizeBytes {
			continue
		}
		if m := p.findBestMove(shard.shardPlan, p.listSources(shard.shardPlan, 0)); m != nil {
			p.startMove(m)
		} else if isTypical {
			failedSizes[key] = shard.sizeBytes
		}
	}
}

// startMove reports whether it has added the learner of m. The move waits while either end is at MaxMovesPerNode, while the
// transfers to the target may leave too little space, and while the target still has a removed replica of the shard.
func (p *planner) startMove(m *move) bool {
	shard, target, sender := m.shard, m.target, p.getNode(m.shard.Leader)
	if m.score[targetIsAbsent] != 0 || m.awaitsMargin() || !shard.mustMoveFrom(m.source) && !shard.areOtherVotersCaughtUp(nil) ||
		m.source != nil && sender.silences[target] > 0 {
		return false
	}
	p.hasUrgentMoves = p.hasUrgentMoves || shard.mustMoveFrom(m.source)
	if target.awaitsTransfers(shard) || !target.receiving.acceptsTransfer(shard, p.policy) ||
		slices.ContainsFunc(shard.Strays, func(stray *ReplicaView) bool { return stray.Node == target.NodeView }) {
		return false
	}
	if !sender.sending.acceptsTransfer(shard, p.policy) {
		p.changeSender(shard)
		return false
	}
	target.receiving.addTransfer(shard)
	target.incomingBytes += shard.sizeBytes
	sender.sending.addTransfer(shard)
	change := &wire.ChangeReplicas{AddLearnerNodeId: target.Id, FirstIncarnation: target.Report.Incarnation}
	if m.source != nil {
		change.ReplacedReplicaId = shard.findVoter(m.source).id
	}
	p.changeReplicas(shard, target.NodeView, change, "add a learner to "+describePurpose(m))
	p.projectMove(m)
	return true
}

// describePurpose names the first term that m lowers.
func describePurpose(m *move) string {
	purposes := [termCount]string{
		missingVoters:   "replace a lost replica",
		stalledVoters:   "replace a stalled voter",
		drainingVoters:  "drain a node",
		singleZone:      "fill a missing zone",
		lastingCutLinks: "replace a voter behind a cut link",
		sharedZone:      "fill a missing zone",
		fullDisks:       "replace a voter on a full disk",
		overusedDisks:   "relieve a nearly full disk",
	}
	for term, count := range scoreVoters(m.shard, m.shard.members, maxDiskPercent) {
		if m.score[term] < count {
			return purposes[term]
		}
	}
	if !isImbalanced(m.source.voterCount, m.target.voterCount) {
		return "balance size and writes"
	}
	return "balance replicas"
}

// areFollowersFull reports whether no follower would keep the leadership, so that only the incoming voter can take it.
func (s *shardPlan) areFollowersFull() bool {
	return !slices.ContainsFunc(s.Voters, func(voter *ReplicaView) bool { return voter != s.Leader && !voter.Node.Report.GetDiskFull() })
}

func (s *shardPlan) findVoter(node *nodePlan) *ReplicaView {
	return s.Voters[slices.IndexFunc(s.Voters, func(voter *ReplicaView) bool { return voter.Node == node.NodeView })]
}

// findStalledVoter returns a member that may never catch up, or nil: one that lags on a full disk or without progress, has an
// exhausted disk, or is in a crash loop. Until it does, no other voter of the shard can move.
func (p *planner) findStalledVoter(shard *shardPlan) *nodePlan {
	for _, voter := range shard.Voters {
		node, progress := p.getNode(voter), p.history.laggingVoters[replicaKey{shard.Descriptor.ShardId, voter.id}]
		lacksSpace := shard.Leader != nil && node.Report.GetDiskFull() && (!shard.isInSync(voter) || node.Report.DiskExhausted)
		isStalled := lacksSpace || node.isInCrashLoop || hasLasted(progress.reachedAt, p.policy.ReplaceSilentDelay, p.now)
		if isStalled && slices.Contains(shard.members, node) {
			return node
		}
	}
	return nil
}

// isMovable reports whether the shard has three voters and no move in progress.
func (s *shardPlan) isMovable() bool {
	return len(s.Voters) == topology.ReplicationFactor && s.candidate == nil && s.acceptsStep()
}

func countSameZone(nodes []*nodePlan, subject *nodePlan) int {
	count := 0
	for _, node := range nodes {
		count += toInt(node.zoneIndex == subject.zoneIndex)
	}
	return count
}
