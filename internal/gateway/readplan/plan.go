package readplan

import (
	"math"
	"math/rand/v2"
	"slices"
)

// NoNode is the node index of a node that a Cluster does not have.
const NoNode int32 = -1

// Cluster is what a gateway knows of the storage nodes at one instant. It names them by index.
type Cluster interface {
	// ListReplicas returns the nodes of the shard's replicas.
	ListReplicas(shardID uint64) []int32
	// FindNode returns NoNode for an unknown ID.
	FindNode(nodeID uint64) int32
	IsConnected(nodeIndex int32) bool
	// IsUnreachable reports a lasting failure.
	IsUnreachable(nodeIndex int32) bool
	// IsAvailable reports whether the node may get a first attempt.
	IsAvailable(nodeIndex int32) bool
	GetRank(nodeIndex int32) Rank
}

// Rank orders the available nodes.
type Rank struct {
	// LateAt is when the node was last late, or 0 if it has been prompt since.
	LateAt                 int64
	IsShedding, IsSameZone bool
}

// Plan collects the frames that a request sends at once, one for each node.
type Plan[C Cluster] struct {
	Cluster C
	Frames  []Frame
}

// Frame is one request with a wire.ReadQuery. Parts is parallel to the query's shards.
type Frame struct {
	Parts     []Part
	NodeIndex int32
	// ReadCount is the number of operations.
	ReadCount int32
}

// Part is the share of one attempt in a frame. Without reads it asks only for evidence.
type Part struct {
	Attempt  *Attempt
	HasReads bool
}

// AddParallelReads returns plan with frames that ask each attempt's leader for the data, and a follower for its term at once.
func AddParallelReads[C Cluster](plan Plan[C], attempts []*Attempt) Plan[C] {
	for _, attempt := range attempts {
		plan.AddLeaderData(attempt)
	}
	for _, attempt := range attempts {
		if attempt.LeaderID != 0 {
			plan.AddQuorumReplica(attempt)
		}
	}
	return plan
}

// AddLeaderData asks the leader for the data, unless it or all its followers are unavailable. AddQuorumReplica must follow,
// after all leaders have been added, so that it can choose among the nodes that get a frame anyway.
func (p *Plan[C]) AddLeaderData(attempt *Attempt) bool {
	leaderIndex := p.Cluster.FindNode(attempt.Route.LeaderNodeID)
	isQuorumReplica := func(nodeIndex int32) bool { return nodeIndex != leaderIndex && p.Cluster.IsAvailable(nodeIndex) }
	if leaderIndex == NoNode || !p.Cluster.IsAvailable(leaderIndex) ||
		!slices.ContainsFunc(p.Cluster.ListReplicas(attempt.Route.ShardID), isQuorumReplica) {
		return false
	}
	attempt.Source = SourceLeader
	attempt.LeaderID = attempt.Route.LeaderNodeID
	p.addPart(leaderIndex, attempt, true)
	return true
}

// AddQuorumReplica asks a follower for its term. If the last one has just become unavailable, the leader's answer
// proves nothing and ends the attempt.
func (p *Plan[C]) AddQuorumReplica(attempt *Attempt) {
	replicas := p.Cluster.ListReplicas(attempt.Route.ShardID)
	if nodeIndex := p.SelectNode(replicas, p.Cluster.FindNode(attempt.LeaderID)); nodeIndex != NoNode {
		p.addPart(nodeIndex, attempt, false)
	}
}

// AddEveryQuorumReplica asks all followers for the evidence that the attempt's first quorum replica has not given.
func (p *Plan[C]) AddEveryQuorumReplica(attempt *Attempt) {
	leaderIndex := p.Cluster.FindNode(attempt.LeaderID)
	for _, nodeIndex := range p.Cluster.ListReplicas(attempt.Route.ShardID) {
		if nodeIndex != leaderIndex && p.Cluster.IsConnected(nodeIndex) {
			p.addPart(nodeIndex, attempt, false)
		}
	}
}

// AddEveryReplica makes any two replicas that answer suffice, and the caller must then set attempt.TouchHashes. On the leader's
// path a late leader may be waiting for a follower's confirmation, so a hedge of that path sets includesLeaderData.
func (p *Plan[C]) AddEveryReplica(attempt *Attempt, includesLeaderData bool) bool {
	nodeIndexes := slices.DeleteFunc(slices.Clone(p.Cluster.ListReplicas(attempt.Route.ShardID)), func(nodeIndex int32) bool {
		return !p.Cluster.IsConnected(nodeIndex) || p.Cluster.IsUnreachable(nodeIndex)
	})
	if len(nodeIndexes) < 2 {
		return false
	}
	attempt.Source = SourceFollower
	leaderIndex := p.Cluster.FindNode(attempt.Route.LeaderNodeID)
	for _, nodeIndex := range nodeIndexes {
		p.addPart(nodeIndex, attempt, includesLeaderData || nodeIndex != leaderIndex)
	}
	return true
}

// AddValidation asks any two replicas about the attempt's snapshot. A node describes the data of a shard in the first
// evidence of that shard, so validations come last.
func (p *Plan[C]) AddValidation(attempt *Attempt) bool {
	replicas := p.Cluster.ListReplicas(attempt.Route.ShardID)
	first := p.SelectNode(replicas, NoNode)
	second := p.SelectNode(replicas, first)
	if second == NoNode {
		return false
	}
	p.addPart(first, attempt, false)
	p.addPart(second, attempt, false)
	return true
}

// SelectNode returns an available one of candidates other than excluded, or NoNode. A node that was late comes last,
// unless it gets a frame anyway. Under saturation every node is late now and then, so lateness excludes none. Among
// equals it prefers a node that sheds no load, then one that gets a frame anyway, then one in the gateway's zone.
func (p *Plan[C]) SelectNode(candidates []int32, excluded int32) int32 {
	best, bestScore, bestLateAt := NoNode, -1, int64(math.MaxInt64)
	start := rand.IntN(max(len(candidates), 1))
	for offset := range candidates {
		nodeIndex := candidates[(start+offset)%len(candidates)]
		if nodeIndex == excluded || !p.Cluster.IsAvailable(nodeIndex) {
			continue
		}
		rank, hasFrame, score := p.Cluster.GetRank(nodeIndex), p.findFrame(nodeIndex) != nil, 0
		if hasFrame {
			rank.LateAt = 0
		}
		for _, isPreferred := range [...]bool{!rank.IsShedding, hasFrame, rank.IsSameZone} {
			score *= 2
			if isPreferred {
				score++
			}
		}
		if rank.LateAt < bestLateAt || rank.LateAt == bestLateAt && score > bestScore {
			best, bestScore, bestLateAt = nodeIndex, score, rank.LateAt
		}
	}
	return best
}

func (p *Plan[C]) findFrame(nodeIndex int32) *Frame {
	for index := range p.Frames {
		if p.Frames[index].NodeIndex == nodeIndex {
			return &p.Frames[index]
		}
	}
	return nil
}

const (
	// usualFrameCount covers a cluster of three nodes, and a request to two shards of any cluster.
	usualFrameCount = 4
	usualPartCount  = 4
)

func (p *Plan[C]) addPart(nodeIndex int32, attempt *Attempt, hasReads bool) {
	frame := p.findFrame(nodeIndex)
	if frame == nil {
		if p.Frames == nil {
			p.Frames = make([]Frame, 0, usualFrameCount)
		}
		p.Frames = append(p.Frames, Frame{NodeIndex: nodeIndex, Parts: make([]Part, 0, usualPartCount)})
		frame = &p.Frames[len(p.Frames)-1]
	}
	frame.Parts = append(frame.Parts, Part{attempt, hasReads})
	attempt.awaitedCount++
	if hasReads {
		attempt.awaitedDataCount++
		frame.ReadCount += int32(len(attempt.TaskIndexes))
	}
}
