package dashboard

import (
	"cmp"
	"slices"

	"github.com/kiwave/kvgate/internal/admin"
	"github.com/kiwave/kvgate/internal/wire"
)

const maxListedProblems = 50

// The characters of clusterSummary.ShardStates. A shard has the last one that applies.
const (
	shardHealthy         = 'h'
	shardSharedZone      = 'z'
	shardMoving          = 'm'
	shardUnderReplicated = 'r'
	shardRepairing       = 'c'
	shardUnavailable     = 'u'
)

// clusterSummary is the status in the form that the page draws.
type clusterSummary struct {
	// ShardCount includes the metadata shard, as the other counts do.
	ShardCount           uint32 `json:"shard_count"`
	UnavailableCount     uint32 `json:"unavailable_count"`
	UnderReplicatedCount uint32 `json:"under_replicated_count"`
	SharedZoneCount      int    `json:"shared_zone_count"`
	MayBeOutdated        bool   `json:"may_be_outdated"`
	// ShardIDs and ShardStates are parallel, in hash order.
	ShardIDs    []uint64      `json:"shard_ids"`
	ShardStates string        `json:"shard_states"`
	Nodes       []nodeSummary `json:"nodes"`
	// Problems lists unavailable shards first.
	Problems     []admin.ShardProblem `json:"problems"`
	LostGateways []admin.LostGateway  `json:"lost_gateways"`
}

type nodeSummary struct {
	admin.NodeStatus
	LearnerCount int `json:"learner_count"`
}

func summarizeCluster(status *wire.ClusterStatus) *clusterSummary {
	converted := admin.NewStatus(status)
	summary := &clusterSummary{
		ShardCount: status.ShardCount + 1, UnavailableCount: status.UnavailableShardCount, UnderReplicatedCount: status.UnderReplicatedShardCount,
		SharedZoneCount: converted.SharedZoneShardCount, ShardIDs: []uint64{}, Nodes: []nodeSummary{}, Problems: []admin.ShardProblem{},
		LostGateways: converted.LostGateways, MayBeOutdated: status.MayBeOutdated,
	}
	problems := map[uint64]*wire.ShardProblem{}
	for _, problem := range status.Problems {
		problems[problem.ShardId] = problem
	}
	learnerCounts := map[uint64]int{}
	var states []byte
	for _, shard := range status.Shards {
		summary.ShardIDs, states = append(summary.ShardIDs, shard.ShardId), append(states, classifyShard(shard, problems[shard.ShardId]))
		for _, nodeID := range shard.LearnerNodeIds {
			learnerCounts[nodeID]++
		}
	}
	summary.ShardStates = string(states)
	for index, node := range converted.Nodes {
		summary.Nodes = append(summary.Nodes, nodeSummary{node, learnerCounts[status.Nodes[index].Node.GetId()]})
	}
	for _, isUnavailable := range []bool{true, false} {
		for _, problem := range converted.Problems {
			if problem.Unavailable == isUnavailable && len(summary.Problems) < maxListedProblems {
				summary.Problems = append(summary.Problems, problem)
			}
		}
	}
	return summary
}

// classifyShard takes a nil problem for a fully replicated shard.
func classifyShard(shard *wire.ShardSummary, problem *wire.ShardProblem) byte {
	switch hasLearner := len(shard.LearnerNodeIds) > 0; {
	case problem.GetUnavailable():
		return shardUnavailable
	case problem != nil && hasLearner:
		return shardRepairing
	case problem != nil:
		return shardUnderReplicated
	case hasLearner:
		return shardMoving
	case shard.SharedZone != "":
		return shardSharedZone
	}
	return shardHealthy
}

// locateHash returns the shard of a partition hash and the name of its leader, which may be empty.
func locateHash(status *wire.ClusterStatus, hash uint64) (shardID uint64, leaderName string) {
	shards := status.GetShards()
	index, _ := slices.BinarySearchFunc(shards, hash, func(shard *wire.ShardSummary, hash uint64) int { return cmp.Compare(shard.LastHash, hash) })
	if index == len(shards) {
		return 0, ""
	}
	for _, node := range status.Nodes {
		if node.Node.GetId() == shards[index].LeaderNodeId {
			leaderName = node.Node.GetName()
		}
	}
	return shards[index].ShardId, leaderName
}
