package gateway

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// ReadPath selects the replicas that get the first attempt of a request without writes. Every path is
// linearizable, and on every path the followers answer if the leader is late. journal/quorum-reads.md has the
// measurements.
type ReadPath int

const (
	// ReadPathParallel asks the leader for the data and a follower for its term at once.
	ReadPathParallel ReadPath = iota
	// ReadPathLeader asks the leader, which then asks a follower. That takes a round trip more, and saves no
	// CPU. It lets tests serve every read as the fallback and the requests with writes do.
	ReadPathLeader
	// ReadPathFollowers asks both followers for the data. It gains nothing while the leader answers, because followers
	// apply late and recent writes send the read to the leader after all. It lets the simulation serve most
	// reads from followers.
	ReadPathFollowers
)

// ReadConfig selects among the ways to read. Production uses the zero value.
type ReadConfig struct {
	Path          ReadPath
	HotPartitions HotPartitionPolicy
}

// readPlan collects the frames of one attempt, one for each node.
type readPlan struct {
	view        *view
	age         time.Duration
	zone        string
	namespaceID uint32
	frames      []*quorumFrame
}

func (e *execution) newReadPlan(now time.Time) readPlan {
	return readPlan{view: e.gateway.view.Load(), age: now.Sub(e.gateway.startedAt), zone: e.gateway.config.Zone, namespaceID: e.namespaceID}
}

// startQuorumReadsLocked holds the reads that a hot partition or a pair of replicas should answer first.
func (e *execution) startQuorumReadsLocked(now time.Time) {
	g := e.gateway
	if e.pendingCount == 0 || len(e.fanOuts) > 0 {
		return
	}
	g.hotPartitions.sampleRequest(e.namespaceID, e.tasks)
	hotPartitions := g.hotPartitions.list()
	// A write takes longer than a read on any path.
	mayPair := e.quorum.leaderOnlyCount == 0 && g.config.Reads.Path != ReadPathLeader
	// A snapshot's results would bypass the reservations of a contended tenant.
	if e.resources.tenant.IsContended(now) {
		hotPartitions = nil
	}
	if len(hotPartitions) == 0 && !mayPair && g.outages.load() == nil {
		return
	}
	plan := e.newReadPlan(now)
	var cached []*readGroup
	for _, partition := range hotPartitions {
		if group := e.groupCachedReadsLocked(now, &plan, partition); group != nil {
			cached = append(cached, group)
			e.holdLocked(group)
		}
	}
	groups := slices.DeleteFunc(e.groupReadsLocked(plan.view, func(task *task) bool { return task.holder == nil }), func(group *readGroup) bool {
		return plan.addLeaderlessAttempt(e, now, group)
	})
	if mayPair {
		plan.addFirstAttempts(e, groups)
	}
	// A node describes the data of a shard in the first evidence of that shard, so these come last.
	for _, group := range cached {
		if !plan.addValidation(group) {
			e.releaseLocked(group)
		}
	}
	e.sendPlanLocked(now, &plan)
}

// groupReadsLocked groups by shard the unfinished tasks that isSelected accepts.
func (e *execution) groupReadsLocked(view *view, isSelected func(*task) bool) (groups []*readGroup) {
	var group *readGroup
	for index := range e.tasks {
		task := &e.tasks[index]
		if e.results[index] != nil || !isSelected(task) {
			continue
		}
		if group == nil || task.hash < group.route.First || task.hash > group.route.Last {
			route := view.table.FindRoute(task.hash)
			position := slices.IndexFunc(groups, func(other *readGroup) bool { return other.route.ShardID == route.ShardID })
			if position < 0 {
				position, groups = len(groups), append(groups, &readGroup{route: route})
			}
			group = groups[position]
		}
		group.taskIndexes = append(group.taskIndexes, int32(index))
	}
	return groups
}

// addLeaderlessAttempt holds a group of reads whose shard is in a long outage, and reports whether it did. The leader's path
// would refuse them at once, but two voters can prove data current although they can commit nothing.
func (p *readPlan) addLeaderlessAttempt(e *execution, now time.Time, group *readGroup) bool {
	known, isInOutage := e.gateway.outages.load()[group.route.ShardID]
	group.isLeaderless = isInOutage && known.term >= group.route.Term && now.Sub(known.startedAt) >= e.gateway.config.MaxParkTime ||
		p.view.isUnreachable(p.age, p.view.findNode(group.route.LeaderNodeID))
	isLeaderOnly := func(index int32) bool { return e.tasks[index].isLeaderOnly }
	if !group.isLeaderless || slices.ContainsFunc(group.taskIndexes, isLeaderOnly) || !p.addEveryReplica(e, group, true) {
		group.isLeaderless = false
		return false
	}
	e.holdLocked(group)
	return true
}

// addFirstAttempts holds the groups whose reads go to a pair of replicas. All leaders are added first, so that
// the quorum replicas can be chosen among the nodes that get a frame anyway.
func (p *readPlan) addFirstAttempts(e *execution, groups []*readGroup) {
	for _, group := range groups {
		if p.addData(e, group) {
			e.holdLocked(group)
		}
	}
	for _, group := range groups {
		if group.leader == nil {
			continue
		}
		// If the last quorum replica has just become unavailable, the leader's answer proves nothing and releases the group.
		if replica := p.selectQuorumReplica(group.route, group.leader); replica != nil {
			p.addPart(replica, group, false)
		}
	}
}

// addData reports whether it has asked for the data of a first attempt.
func (p *readPlan) addData(e *execution, group *readGroup) bool {
	if e.gateway.config.Reads.Path == ReadPathFollowers {
		return p.addEveryReplica(e, group, false)
	}
	leaderIndex := p.view.findNode(group.route.LeaderNodeID)
	if leaderIndex == noNode {
		return false
	}
	p.probeLateReplicas(group.route.ShardID)
	isQuorumReplica := func(nodeIndex int32) bool {
		return nodeIndex != leaderIndex && p.view.nodes[nodeIndex].isAvailable(p.age)
	}
	if !p.view.nodes[leaderIndex].isAvailable(p.age) || !slices.ContainsFunc(p.view.replicaNodes[group.route.ShardID], isQuorumReplica) {
		return false
	}
	group.kind, group.leader = readKindLeader, p.view.nodes[leaderIndex]
	p.addPart(group.leader, group, true)
	return true
}

// addEveryQuorumReplica asks all followers for the evidence that the group's first quorum replica has not given.
func (p *readPlan) addEveryQuorumReplica(group *readGroup) {
	for _, nodeIndex := range p.view.replicaNodes[group.route.ShardID] {
		if node := p.view.nodes[nodeIndex]; node != group.leader && node.channel.Ready() {
			p.addPart(node, group, false)
		}
	}
}

// addEveryReplica makes any two replicas that answer suffice. On the leader's path a late leader may be waiting
// for a follower's confirmation, so a hedge of that path sets includesLeaderData.
func (p *readPlan) addEveryReplica(e *execution, group *readGroup, includesLeaderData bool) bool {
	var nodes []*storageNode
	for _, nodeIndex := range p.view.replicaNodes[group.route.ShardID] {
		if node := p.view.nodes[nodeIndex]; node.channel.Ready() && !p.view.isUnreachable(p.age, nodeIndex) {
			nodes = append(nodes, node)
		}
	}
	if len(nodes) < 2 {
		return false
	}
	group.kind = readKindFollower
	for _, index := range group.taskIndexes {
		group.touchHashes = wire.AppendReadHashes(group.touchHashes, e.tasks[index].operation)
	}
	slices.Sort(group.touchHashes)
	group.touchHashes = slices.Compact(group.touchHashes)
	for _, node := range nodes {
		p.addPart(node, group, includesLeaderData || node.id != group.route.LeaderNodeID)
	}
	return true
}

// addValidation asks any two replicas about the group's snapshot.
func (p *readPlan) addValidation(group *readGroup) bool {
	first := p.selectQuorumReplica(group.route, nil)
	second := p.selectQuorumReplica(group.route, first)
	if second == nil {
		return false
	}
	p.addPart(first, group, false)
	p.addPart(second, group, false)
	return true
}

// selectQuorumReplica returns an available replica's node other than excluded, or nil. A node that was late comes last,
// unless it gets a frame anyway. Under saturation every node is late now and then, so lateness excludes none. Among
// equals it prefers a node that sheds no load, then one that gets a frame anyway, then one in the gateway's zone.
func (p *readPlan) selectQuorumReplica(route *topology.Route, excluded *storageNode) (best *storageNode) {
	replicas, bestScore, bestLateAt := p.view.replicaNodes[route.ShardID], -1, int64(math.MaxInt64)
	start := rand.IntN(max(len(replicas), 1))
	for offset := range replicas {
		node, score := p.view.nodes[replicas[(start+offset)%len(replicas)]], 0
		if node == excluded || !node.isAvailable(p.age) {
			continue
		}
		hasFrame, lateAt := p.findFrame(node) != nil, int64(0)
		if !hasFrame {
			lateAt = node.timing.lateAt.Load()
		}
		for _, isPreferred := range [...]bool{node.report.Load() == nil, hasFrame, node.zone == p.zone} {
			if score *= 2; isPreferred {
				score++
			}
		}
		if lateAt < bestLateAt || lateAt == bestLateAt && score > bestScore {
			best, bestScore, bestLateAt = node, score, lateAt
		}
	}
	return best
}

func (p *readPlan) findFrame(node *storageNode) *quorumFrame {
	for _, frame := range p.frames {
		if frame.node == node {
			return frame
		}
	}
	return nil
}

func (p *readPlan) addPart(node *storageNode, group *readGroup, hasReads bool) {
	frame := p.findFrame(node)
	if frame == nil {
		frame = &quorumFrame{node: node, hedgeDelay: p.view.getShardHedgeDelay(group.route.ShardID)}
		p.frames = append(p.frames, frame)
	}
	frame.parts = append(frame.parts, framePart{group, hasReads})
	if group.awaitedCount++; hasReads {
		group.awaitedDataCount++
		frame.readCount += len(group.taskIndexes)
	}
}
