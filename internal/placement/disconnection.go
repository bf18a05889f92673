package placement

import (
	"fmt"
	"slices"
)

// resolveDisconnections sets NodeView.isDisconnected. A broken link looks the same from both ends, so only nodes with a
// caught-up replica judge, and only the others are judged.
func (v *ClusterView) resolveDisconnections() {
	isWorking := make([]bool, len(v.Nodes))
	for _, shard := range v.Shards {
		for _, replica := range slices.Concat(shard.Voters, shard.Learners) {
			isWorking[replica.Node.index] = isWorking[replica.Node.index] || shard.isInSync(replica)
		}
	}
	observerCounts, failureCounts := make([]int, len(v.Nodes)), make([]int, len(v.Nodes))
	for _, observer := range v.Nodes {
		for _, peer := range observer.Report.GetPeers() {
			if judged := v.nodeByID[peer.NodeId]; judged != nil && isWorking[observer.index] {
				observerCounts[judged.index]++
				failureCounts[judged.index] += toInt(isUnreachable(observer, judged, maxLinkSilence, maxLinkSilence))
			}
		}
	}
	for index, node := range v.Nodes {
		// A stalled disk also makes the peers report a failure.
		node.isDisconnected = node.IsLive() && !node.Report.DiskStalled && !isWorking[index] && failureCounts[index] > max(observerCounts[index]/2, 1)
	}
}

// describeExclusion returns the value of wire.NodeStatus.ExclusionCause.
func (n *NodeView) describeExclusion() string {
	switch {
	case n.IsLive() && n.crashLoopTime > 0:
		return "it is in a crash loop; see its log"
	case n.needsUpgrade:
		return fmt.Sprintf("its release has max_entry_version=%d, which is below the cluster's entry version; upgrade it", n.Report.MaxEntryVersion)
	case n.isDisconnected:
		return "it cannot exchange messages with most of its peers; check the firewalls and routes in both directions"
	}
	return ""
}
