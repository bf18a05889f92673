package controller

import (
	"fmt"
	"slices"
)

// resolveDisconnections sets nodeView.isDisconnected. A broken link looks the same from both ends, so only nodes with a
// caught-up replica judge, and only the others are judged.
func (v *clusterView) resolveDisconnections() {
	isWorking := make([]bool, len(v.nodes))
	for _, shard := range v.shards {
		for _, replica := range slices.Concat(shard.voters, shard.learners) {
			isWorking[replica.node.index] = isWorking[replica.node.index] || shard.isInSync(replica)
		}
	}
	observerCounts, failureCounts := make([]int, len(v.nodes)), make([]int, len(v.nodes))
	for _, observer := range v.nodes {
		for _, peer := range observer.report.GetPeers() {
			if judged := v.nodeByID[peer.NodeId]; judged != nil && isWorking[observer.index] {
				observerCounts[judged.index]++
				failureCounts[judged.index] += toInt(isUnreachable(observer, judged, maxLinkSilence, maxLinkSilence))
			}
		}
	}
	for index, node := range v.nodes {
		// A stalled disk also makes the peers report a failure.
		node.isDisconnected = node.isLive() && !node.report.DiskStalled && !isWorking[index] && failureCounts[index] > max(observerCounts[index]/2, 1)
	}
}

// describeExclusion returns the value of wire.NodeStatus.ExclusionCause.
func (n *nodeView) describeExclusion() string {
	switch {
	case n.isLive() && n.crashLoopTime > 0:
		return "it is in a crash loop; see its log"
	case n.needsUpgrade:
		return fmt.Sprintf("its release has max_entry_version=%d, which is below the cluster's entry version; upgrade it", n.report.MaxEntryVersion)
	case n.isDisconnected:
		return "it cannot exchange messages with most of its peers; check the firewalls and routes in both directions"
	}
	return ""
}
