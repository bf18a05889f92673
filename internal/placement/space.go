package placement

import (
	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// The shares of a node's usable space. See journal/repair-space.md.
const (
	// maxDiskPercent is the share up to which a repair fills a node, and above which replicas leave it. A shard with two voters
	// takes writes, and a full disk stops those of all its shards.
	maxDiskPercent = 85
	// maxBalancedDiskPercent is the share up to which balancing fills a node.
	maxBalancedDiskPercent = 75
)

// measureShards sets the sizes and weights of the shards, and the bytes of their nodes. A data shard that has not been measured
// counts as the largest.
func (p *planner) measureShards() {
	var maxSizeBytes uint64
	for _, shard := range p.shards {
		shard.sizeBytes, shard.hasSize = shard.GetSizeBytes()
		maxSizeBytes = max(maxSizeBytes, shard.sizeBytes)
	}
	for _, shard := range p.shards {
		if shard.Descriptor.ShardId == wire.MetadataShardID {
			continue
		}
		if !shard.hasSize {
			shard.sizeBytes = maxSizeBytes
		}
		shard.dataBytes = shard.sizeBytes
		rates, hasRates := p.history.load.getSustainedRates(shard.Descriptor.ShardId)
		shard.weight = (rates.Writes/p.limits.MaxCallRate() + float64(shard.sizeBytes)/float64(p.limits.MaxSizeBytes())) / minCostDifference
		for _, voter := range shard.Voters {
			node := p.getNode(voter)
			node.storedBytes += shard.dataBytes
			node.hasUnknownWeight = node.hasUnknownWeight || !hasRates || !shard.hasSize
		}
		for _, stray := range shard.Strays {
			p.getNode(stray).storedBytes += shard.dataBytes
		}
		for _, learner := range shard.Learners {
			if shard.isCaughtUp(learner) {
				p.getNode(learner).storedBytes += shard.dataBytes
			} else {
				p.getNode(learner).incomingBytes += shard.sizeBytes
			}
		}
	}
}

// hasKnownSpace is false for a file system that reports no size.
func (n *NodeView) hasKnownSpace() bool {
	return n.Report.GetDiskReserveBytes() > 0 && n.Report.DiskFreeBytes > 0
}

// wouldOverflow reports whether the node is known to be full once it has addedBytes more and its projected growth.
func (n *nodePlan) wouldOverflow(addedBytes uint64) bool {
	return n.hasKnownSpace() && n.Report.DiskFreeBytes < n.Report.DiskReserveBytes+n.Report.GetDiskGrowthBytes()+addedBytes
}

// lacksMargin reports whether the node is known to keep less than 1.5 reserves once it has addedBytes more.
func (n *nodePlan) lacksMargin(addedBytes uint64) bool {
	return n.hasKnownSpace() && n.Report.DiskFreeBytes < n.Report.DiskReserveBytes*3/2+addedBytes
}

// awaitsTransfers reports whether shard must wait for the transfers to the node. Each needs a margin of its own, because its size
// is an estimate. The free space lacks a part of them already, so the node may prove to have room.
func (n *nodePlan) awaitsTransfers(shard *shardPlan) bool {
	marginBytes := uint64(n.receiving.totalCount) * n.Report.GetDiskReserveBytes() / 2
	return n.receiving.totalCount > 0 && n.lacksMargin(n.incomingBytes+marginBytes+shard.sizeBytes) ||
		len(shard.Voters) < topology.ReplicationFactor && n.exceedsRepairLimit(shard, n.incomingBytes)
}

// exceedsShare reports whether replicaBytes are known to be more than percent of the node's usable space. That is the size of its
// replicas plus its free space above the reserve, so other files on the disk do not count.
func (n *nodePlan) exceedsShare(replicaBytes, percent uint64) bool {
	if !n.hasKnownSpace() {
		return false
	}
	usableBytes := n.storedBytes + n.Report.DiskFreeBytes - min(n.Report.DiskReserveBytes, n.Report.DiskFreeBytes)
	return replicaBytes > usableBytes/100*percent
}

// isOverused reports whether the node's projected voters exceed percent. It omits the transfers, which lower the usable space.
func (n *nodePlan) isOverused(percent uint64) bool {
	return n.exceedsShare(n.voterBytes-min(n.incomingBytes, n.voterBytes), percent)
}

// exceedsRepairLimit reports whether the node's replicas, with shard and incomingBytes, would exceed maxDiskPercent.
// The metadata shard has no limit, because it does not grow with the data and every other repair needs it. Neither has a node's first
// replica: it can stop no other shard's writes, and its estimate includes deleted rows that the copy omits.
func (n *nodePlan) exceedsRepairLimit(shard *shardPlan, incomingBytes uint64) bool {
	return shard.Descriptor.ShardId != wire.MetadataShardID && n.storedBytes+incomingBytes > 0 &&
		n.exceedsShare(n.storedBytes+incomingBytes+shard.dataBytes, maxDiskPercent)
}
