package gateway

import (
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/gateway/readplan"
	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// ReadConfig has the policies of reads. None of them affects a result. A nil field selects its default.
type ReadConfig struct {
	// Path defaults to readplan.AddParallelReads.
	Path ReadPath
	// HotPartitions defaults to SampledHotPartitions.
	HotPartitions HotPartitionPolicy
}

func (c ReadConfig) withDefaults() ReadConfig {
	if c.Path == nil {
		c.Path = readplan.AddParallelReads
	}
	if c.HotPartitions == nil {
		c.HotPartitions = SampledHotPartitions{}
	}
	return c
}

// A ReadPath returns plan with the frames for the first attempts of a request without writes. An attempt that gets no frame
// goes to the leader, which then asks a follower. journal/quorum-reads.md compares the paths.
type ReadPath func(plan readPlan, attempts []*readplan.Attempt) readPlan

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

func (r *admittedRequest) newReadPlan(now time.Time) readPlan {
	g := r.gateway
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
	mayPair := e.quorum.leaderOnlyCount == 0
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
func (e *execution) groupReadsLocked(view *view, isSelected func(*task) bool) []*readplan.Attempt {
	type shardGroup struct {
		route     *topology.Route
		taskCount int
	}
	type selectedTask struct{ taskIndex, groupIndex int32 }
	// The first pass counts on the stack, so that each list on the heap is allocated once.
	groups, selected, groupIndex := make([]shardGroup, 0, 16), make([]selectedTask, 0, 128), 0
	for index := range e.tasks {
		task := &e.tasks[index]
		if task.state == readplan.TaskFinished || !isSelected(task) {
			continue
		}
		if len(groups) == 0 || task.hash < groups[groupIndex].route.First || task.hash > groups[groupIndex].route.Last {
			route := view.table.FindRoute(task.hash)
			groupIndex = slices.IndexFunc(groups, func(group shardGroup) bool { return group.route.ShardID == route.ShardID })
			if groupIndex < 0 {
				groupIndex, groups = len(groups), append(groups, shardGroup{route: route})
			}
		}
		groups[groupIndex].taskCount++
		selected = append(selected, selectedTask{int32(index), int32(groupIndex)})
	}
	slab, attempts, taskIndexes := make([]readplan.Attempt, len(groups)), make([]*readplan.Attempt, len(groups)), make([]int32, len(selected))
	for index, group := range groups {
		attempts[index] = &slab[index]
		attempts[index].Route = group.route
		attempts[index].TaskIndexes, taskIndexes = taskIndexes[:0:group.taskCount], taskIndexes[group.taskCount:]
	}
	for _, task := range selected {
		attempt := attempts[task.groupIndex]
		attempt.TaskIndexes = append(attempt.TaskIndexes, task.taskIndex)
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
		plan.Cluster.probeLateReplicas(attempt.Route.ShardID, e.namespace.Id)
	}
	*plan = e.gateway.config.Reads.Path(*plan, attempts)
	for _, attempt := range attempts {
		if attempt.IsAwaited() {
			e.setTouchHashesLocked(attempt)
			e.holdLocked(attempt)
		}
	}
}

// addEveryReplicaLocked is readplan.Plan.AddEveryReplica with the touch hashes of the attempt's reads.
func (e *execution) addEveryReplicaLocked(plan *readPlan, attempt *readplan.Attempt, includesLeaderData bool) bool {
	if !plan.AddEveryReplica(attempt, includesLeaderData) {
		return false
	}
	e.setTouchHashesLocked(attempt)
	return true
}

// setTouchHashesLocked does nothing for the leader's data, which its term proves.
func (e *execution) setTouchHashesLocked(attempt *readplan.Attempt) {
	if attempt.Source == readplan.SourceLeader {
		return
	}
	for _, index := range attempt.TaskIndexes {
		attempt.TouchHashes = wire.AppendReadHashes(attempt.TouchHashes, e.tasks[index].operation)
	}
	slices.Sort(attempt.TouchHashes)
	attempt.TouchHashes = slices.Compact(attempt.TouchHashes)
}
