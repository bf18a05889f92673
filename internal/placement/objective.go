package placement

import (
	"slices"

	"github.com/kiwave/kvgate/internal/topology"
)

// A score counts the defects of a replica set, and a lower one is better. Scores compare lexicographically.
//
// The terms that are named after the target are 0 for the current set. They only make a move look worse, so every move lowers
// the other terms or the imbalance, and moves end. They also are the hysteresis of the terms below them.
// See journal/placement-objective.md.
type score [termCount]int

// The terms of a score, the most important first.
const (
	missingVoters = iota
	// targetOverflows is 1 if the shard would fill the target's disk.
	targetOverflows
	// stalledVoters may never catch up; see findStalledVoter.
	stalledVoters
	// targetCutLinks counts a cut link of the target, and one between the voters that stay, whose exchange could not finish.
	targetCutLinks
	drainingVoters
	// singleZone is 1 if no voter survives the loss of one zone.
	singleZone
	// targetMayOverflow is 1 if the target lacks the margin and runs an earlier release, which does not report its growth; see awaitsMargin.
	targetMayOverflow
	// lastingCutLinks stop the shard once the third voter fails.
	lastingCutLinks
	// sharedZone is 1 if the loss of one zone stops the shard.
	sharedZone
	// targetIsAbsent makes a move wait for a node that may return, if no other node is as good in the terms above.
	targetIsAbsent
	// targetLacksMargin is 1 if the target's disk would be low.
	targetLacksMargin
	fullDisks
	// targetIsNoSuccessor keeps the shards of a replaced disk on their machine.
	targetIsNoSuccessor
	// targetIsCrowded is 1 if the target would be above maxBalancedDiskPercent, or recently was with this shard.
	targetIsCrowded
	// overusedDisks are above maxDiskPercent.
	overusedDisks
	termCount
)

// isSaferThan compares the terms that decide which failures a shard survives.
func (s score) isSaferThan(other score) bool {
	return slices.Compare(s[:sharedZone+1], other[:sharedZone+1]) < 0
}

// minStartGain is half of the least gain in balance between two counts. The rest absorbs changes of the shards' weights.
const minStartGain = 0.5

// A move replaces the voter on source with one on target. source is nil in a repair.
type move struct {
	shard          *shardPlan
	source, target *nodePlan
	// isStarted means that target has a learner. Its free space lacks a part of the shard already, so its space is not scored.
	isStarted bool
	// score is that of the new replica set.
	score score
}

// mustMoveFrom reports whether the shard cannot keep source, which is nil in a repair. Other moves wait for a stable target.
func (s *shardPlan) mustMoveFrom(source *nodePlan) bool {
	return source == nil || source == s.stalledVoter || source.isDraining()
}

// scoreVoters scores the voters of shard on nodes. A disk is overused above maxPercent.
func scoreVoters(shard *shardPlan, nodes []*nodePlan, maxPercent uint64) (s score) {
	s[missingVoters] = topology.ReplicationFactor - len(nodes)
	sameZonePairCount := 0
	for index, node := range nodes {
		s[stalledVoters] += toInt(node == shard.stalledVoter)
		s[drainingVoters] += toInt(node.isDraining())
		s[fullDisks] += toInt(node.staysFull)
		s[overusedDisks] += toInt(shard.dataBytes > 0 && node.isOverused(maxPercent))
		for _, other := range nodes[:index] {
			sameZonePairCount += toInt(node.zoneIndex == other.zoneIndex)
			s[lastingCutLinks] += toInt(hasLastingCut(node, other))
		}
	}
	s[sharedZone] = toInt(sameZonePairCount > 0)
	s[singleZone] = toInt(sameZonePairCount > 1)
	return s
}

// scoreMove returns the move of shard from source to target.
func (p *planner) scoreMove(shard *shardPlan, source, target *nodePlan, isStarted bool) move {
	m := move{shard: shard, source: source, target: target, isStarted: isStarted}
	nodes := make([]*nodePlan, 0, topology.ReplicationFactor)
	for _, member := range shard.members {
		if member != source {
			nodes = append(nodes, member)
		}
	}
	nodes = append(nodes, target)
	m.score = scoreVoters(shard, nodes, m.getMaxDiskPercent())
	hasCutLink := p.hasCutLink(nodes[:len(nodes)-1], target)
	m.score[targetCutLinks] = toInt(hasCutLink) + toInt(p.hasCutLink(nodes[:1], nodes[1]))
	if isStarted {
		return m
	}
	// The peers of a node that has just returned may not have reached it yet, and a crash loop shows only after some exits.
	isAbsent := !target.IsLive() || source != nil && !target.hasLongRun && (hasCutLink || source.isInCrashLoop)
	m.score[targetIsAbsent] = toInt(isAbsent)
	m.score[targetCutLinks] -= toInt(hasCutLink && isAbsent)
	m.score[stalledVoters] += toInt(target.IsLive() && !target.isHealthy())
	m.score[targetOverflows] = toInt(target.wouldOverflow(shard.sizeBytes))
	m.score[targetMayOverflow] = toInt(target.lacksMargin(shard.sizeBytes) && target.Report.DiskGrowthBytes == nil)
	// Without a known size, the target of a move off a full disk may be as full.
	mayBeFull := source != nil && source.staysFull && !target.hasKnownSpace()
	m.score[targetLacksMargin] = toInt(mayBeFull || target.lacksMargin(shard.sizeBytes))
	m.score[targetIsNoSuccessor] = toInt(shard.successor != nil && target != shard.successor)
	m.score[targetIsCrowded] = toInt(target.exceedsShare(target.voterBytes+shard.dataBytes, maxBalancedDiskPercent) ||
		!shard.returnDelays[target.Id].hasEnded(target, p.now))
	return m
}

// awaitsMargin reports whether m must wait for a target that may overflow. Only a shard that lacks a working voter takes that risk.
// Any other is safer where it is, than on a full disk or in a single zone.
func (m *move) awaitsMargin() bool {
	return m.score[targetMayOverflow] != 0 && m.source != nil && m.source != m.shard.stalledVoter
}

// getMaxDiskPercent is lower for a started move, so that a small change of a size does not cancel it.
func (m *move) getMaxDiskPercent() uint64 {
	if m.isStarted {
		return maxBalancedDiskPercent
	}
	return maxDiskPercent
}

// isImprovement reports whether m lowers the shard's score, or keeps it and lowers the imbalance.
func isImprovement(m *move) bool {
	current := scoreVoters(m.shard, m.shard.members, m.getMaxDiskPercent())
	if order := slices.Compare(m.score[:], current[:]); order != 0 {
		return order < 0
	}
	gain := computeBalanceGain(m.shard, m.source, m.target)
	return m.isStarted && gain > 0 || gain >= minStartGain && areImbalanced(m.source, m.target)
}

// computeBalanceGain returns half of the amount by which a move lowers the imbalance, which is the sum of the squares of every
// node's voterCount and weight.
func computeBalanceGain(shard *shardPlan, source, target *nodePlan) float64 {
	return float64(source.voterCount-target.voterCount-1) + shard.weight*(source.weight-target.weight-shard.weight)
}

// isPreferred orders moves by score, and then by computeMoveCost.
func (p *planner) isPreferred(m, other *move) bool {
	if order := slices.Compare(m.score[:], other.score[:]); order != 0 {
		return order < 0
	}
	return p.computeMoveCost(m.shard.members, m.source, m.target) < p.computeMoveCost(other.shard.members, other.source, other.target)
}

// computeMoveCost prefers a loaded source, an unloaded target and few new peers. A new peer costs an eighth of a node's load,
// and a whole one past MaxPeerCount.
func (p *planner) computeMoveCost(members []*nodePlan, source, target *nodePlan) float64 {
	newPeerCount, exceedsLimit := p.countNewPeers(members, source, target)
	var sourceLoad float64
	if source != nil {
		sourceLoad = source.getLoad()
	}
	return (target.getLoad()-sourceLoad)/max(sourceLoad, p.meanLoad) + float64(newPeerCount)/8 + float64(toInt(exceedsLimit))
}

func (n *nodePlan) getLoad() float64 { return float64(n.voterCount) + n.weight }

// countNewPeers returns how many of members, apart from source, are not yet peers of target, and whether becoming peers
// takes any of the nodes past MaxPeerCount.
func (p *planner) countNewPeers(members []*nodePlan, source, target *nodePlan) (newPeerCount int, exceedsLimit bool) {
	for _, member := range members {
		if member != source && !p.arePeers(member, target) {
			newPeerCount++
			exceedsLimit = exceedsLimit || max(member.peerCount+1, target.peerCount+newPeerCount) > topology.MaxPeerCount
		}
	}
	return newPeerCount, exceedsLimit
}
