package gateway

import (
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/gateway/readplan"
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

type readPlan = readplan.Plan[clusterSample]

// clusterSample implements readplan.Cluster with a view at the gateway's age.
type clusterSample struct {
	view *view
	age  time.Duration
	zone string
}

func (c clusterSample) ListReplicas(shardID uint64) []int32 { return c.view.replicaNodes[shardID] }
func (c clusterSample) FindNode(nodeID uint64) int32        { return c.view.findNode(nodeID) }
func (c clusterSample) IsConnected(nodeIndex int32) bool {
	return c.view.nodes[nodeIndex].channel.Ready()
}
func (c clusterSample) IsUnreachable(nodeIndex int32) bool {
	return c.view.isUnreachable(c.age, nodeIndex)
}
func (c clusterSample) IsAvailable(nodeIndex int32) bool {
	return c.view.nodes[nodeIndex].isAvailable(c.age)
}

func (c clusterSample) GetRank(nodeIndex int32) readplan.Rank {
	node := c.view.nodes[nodeIndex]
	return readplan.Rank{LateAt: node.timing.lateAt.Load(), IsShedding: node.report.Load() != nil, IsSameZone: node.zone == c.zone}
}

func (e *execution) newReadPlan(now time.Time) readPlan {
	g := e.gateway
	return readPlan{Cluster: clusterSample{view: g.view.Load(), age: now.Sub(g.startedAt), zone: g.config.Zone}}
}

// startQuorumReadsLocked holds the reads that a hot partition or a pair of replicas should answer first.
func (e *execution) startQuorumReadsLocked(now time.Time) {
	g := e.gateway
	if e.pendingCount == 0 || len(e.fanOuts) > 0 {
		return
	}
	g.hotPartitions.sampleRequest(e.namespace.Id, e.tasks)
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
	var cached []*readplan.Attempt
	for _, partition := range hotPartitions {
		if attempt := e.groupCachedReadsLocked(now, &plan, partition); attempt != nil {
			cached = append(cached, attempt)
			e.holdLocked(attempt)
		}
	}
	attempts := e.groupReadsLocked(plan.Cluster.view, func(task *task) bool { return task.state == readplan.TaskUnsent })
	attempts = slices.DeleteFunc(attempts, func(attempt *readplan.Attempt) bool {
		return e.addLeaderlessAttemptLocked(now, &plan, attempt)
	})
	if mayPair {
		e.addFirstAttemptsLocked(&plan, attempts)
	}
	for _, attempt := range cached {
		if !plan.AddValidation(attempt) {
			e.releaseLocked(attempt)
		}
	}
	e.sendPlanLocked(now, &plan)
}

// groupReadsLocked groups by shard the unfinished tasks that isSelected accepts.
func (e *execution) groupReadsLocked(view *view, isSelected func(*task) bool) (attempts []*readplan.Attempt) {
	var attempt *readplan.Attempt
	for index := range e.tasks {
		task := &e.tasks[index]
		if task.state == readplan.TaskFinished || !isSelected(task) {
			continue
		}
		if attempt == nil || task.hash < attempt.Route.First || task.hash > attempt.Route.Last {
			route := view.table.FindRoute(task.hash)
			position := slices.IndexFunc(attempts, func(other *readplan.Attempt) bool { return other.Route.ShardID == route.ShardID })
			if position < 0 {
				position, attempts = len(attempts), append(attempts, &readplan.Attempt{Route: route})
			}
			attempt = attempts[position]
		}
		attempt.TaskIndexes = append(attempt.TaskIndexes, int32(index))
	}
	return attempts
}

// addLeaderlessAttemptLocked holds an attempt whose shard is in a long outage, and reports whether it did. The leader's path
// would refuse its reads at once, but two voters can prove data current although they can commit nothing.
func (e *execution) addLeaderlessAttemptLocked(now time.Time, plan *readPlan, attempt *readplan.Attempt) bool {
	known, isInOutage := e.gateway.outages.load()[attempt.Route.ShardID]
	isLeaderless := isInOutage && known.term >= attempt.Route.Term && now.Sub(known.startedAt) >= e.gateway.config.MaxParkTime ||
		plan.Cluster.IsUnreachable(plan.Cluster.FindNode(attempt.Route.LeaderNodeID))
	isLeaderOnly := func(index int32) bool { return e.tasks[index].isLeaderOnly }
	if !isLeaderless || slices.ContainsFunc(attempt.TaskIndexes, isLeaderOnly) || !e.addEveryReplicaLocked(plan, attempt, true) {
		return false
	}
	attempt.IsLeaderless = true
	e.holdLocked(attempt)
	return true
}

// addFirstAttemptsLocked holds the attempts whose reads go to a pair of replicas.
func (e *execution) addFirstAttemptsLocked(plan *readPlan, attempts []*readplan.Attempt) {
	for _, attempt := range attempts {
		if e.addDataLocked(plan, attempt) {
			e.holdLocked(attempt)
		}
	}
	for _, attempt := range attempts {
		if attempt.LeaderID != 0 {
			plan.AddQuorumReplica(attempt)
		}
	}
}

// addDataLocked reports whether it has asked for the data of a first attempt.
func (e *execution) addDataLocked(plan *readPlan, attempt *readplan.Attempt) bool {
	if e.gateway.config.Reads.Path == ReadPathFollowers {
		return e.addEveryReplicaLocked(plan, attempt, false)
	}
	plan.Cluster.probeLateReplicas(attempt.Route.ShardID, e.namespace.Id)
	return plan.AddLeaderData(attempt)
}

// addEveryReplicaLocked is readplan.Plan.AddEveryReplica with the touch hashes of the attempt's reads.
func (e *execution) addEveryReplicaLocked(plan *readPlan, attempt *readplan.Attempt, includesLeaderData bool) bool {
	if !plan.AddEveryReplica(attempt, includesLeaderData) {
		return false
	}
	for _, index := range attempt.TaskIndexes {
		attempt.TouchHashes = wire.AppendReadHashes(attempt.TouchHashes, e.tasks[index].operation)
	}
	slices.Sort(attempt.TouchHashes)
	attempt.TouchHashes = slices.Compact(attempt.TouchHashes)
	return true
}
