package placement

import (
	"fmt"
	"slices"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// maxRepairedDiskPercent is the share of a node's usable space up to which a repair fills it. A shard with two voters
// takes writes, and a full disk stops those of all its shards. See journal/repair-space.md.
const maxRepairedDiskPercent = 85

// estimateSizeBytes counts a data shard that has not been measured as the largest, and the metadata shard as empty.
func (p *planner) estimateSizeBytes(shard *shardPlan) uint64 {
	if shard.Descriptor.ShardId == wire.MetadataShardID {
		return 0
	}
	if sizeBytes, isKnown := shard.GetSizeBytes(); isKnown {
		return sizeBytes
	}
	return p.maxShardSizeBytes
}

// countReplicaBytes sets storedBytes and incomingBytes of every node. It requires maxShardSizeBytes.
func (p *planner) countReplicaBytes() {
	for _, shard := range p.shards {
		sizeBytes := p.estimateSizeBytes(shard)
		for _, voter := range shard.Voters {
			p.getNode(voter).storedBytes += sizeBytes
		}
		for _, learner := range shard.Learners {
			if shard.isCaughtUp(learner) {
				p.getNode(learner).storedBytes += sizeBytes
			} else {
				p.getNode(learner).incomingBytes += sizeBytes
			}
		}
	}
}

// exceedsRepairLimit reports whether the node's replicas, with shard and incomingBytes, would take more than maxRepairedDiskPercent
// of its usable space. That is the size of those it has plus its free space above the reserve, so other files on the disk do not count.
// The metadata shard has no limit, because it does not grow with the data and every other repair needs it. Neither has a node's first
// replica: it can stop no other shard's writes, and its estimate includes deleted rows that the copy omits.
func (p *planner) exceedsRepairLimit(shard *shardPlan, node *nodePlan, incomingBytes uint64) bool {
	if !node.hasKnownSpace() || shard.Descriptor.ShardId == wire.MetadataShardID || node.storedBytes+incomingBytes == 0 {
		return false
	}
	usableBytes := node.storedBytes + node.Report.DiskFreeBytes - min(node.Report.DiskReserveBytes, node.Report.DiskFreeBytes)
	return node.storedBytes+incomingBytes+p.estimateSizeBytes(shard) > usableBytes/100*maxRepairedDiskPercent
}

// isRepairBlockedBySpace reports whether shard lacks a voter, and exceedsRepairLimit on each of the nodes that could take one.
func (p *planner) isRepairBlockedBySpace(shard *shardPlan) bool {
	if len(shard.Voters) >= topology.ReplicationFactor || !shard.IsAvailable() || slices.ContainsFunc(shard.Learners, shard.isReachable) {
		return false
	}
	hasTarget := false
	for _, node := range p.nodes {
		if !node.IsLive() || node.isDraining() || shard.Descriptor.FindReplicaOnNode(node.Id) != nil {
			continue
		}
		if !p.exceedsRepairLimit(shard, node, 0) {
			return false
		}
		hasTarget = true
	}
	return hasTarget
}

// explainBlockedRepairs extends the cause of each problem in status for which isRepairBlockedBySpace.
func (p *planner) explainBlockedRepairs(status *wire.ClusterStatus) {
	isBlocked := map[uint64]bool{}
	for _, shard := range p.shards {
		isBlocked[shard.Descriptor.ShardId] = p.isRepairBlockedBySpace(shard)
	}
	for _, problem := range status.Problems {
		if isBlocked[problem.ShardId] {
			problem.Cause += fmt.Sprintf("; no node can take a new replica within %d%% of its usable disk space: "+
				"start the nodes that are down, add a node or enlarge a disk", maxRepairedDiskPercent)
		}
	}
}
