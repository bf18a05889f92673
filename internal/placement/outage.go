package placement

import (
	"fmt"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/topology"
)

const (
	// largeClusterNodeCount is the size from which losing a third of the nodes is an outage. In a smaller
	// cluster it can be two independent failures.
	largeClusterNodeCount = 9
	// maxOutageDelay is the longest time for which an outage postpones the replacement of a node's replicas.
	maxOutageDelay = 10 * time.Minute
)

// outages describes the nodes that are down together. They probably return sooner than their data can be copied.
type outages struct {
	zones         []string
	isClusterWide bool
}

// findOutages ignores the nodes that are down and that no shard waits for, because they were drained or have been replaced.
// It also ignores a node between two processes of a crash loop, whose every exit would renew the outage.
func (v *ClusterView) findOutages() (found outages) {
	isAwaited := make([]bool, len(v.Nodes))
	for _, shard := range v.Shards {
		for _, member := range shard.Descriptor.Replicas {
			if member.IsVoter() || len(shard.Voters) < topology.ReplicationFactor {
				isAwaited[v.nodeByID[member.NodeId].index] = true
			}
		}
	}
	nodeCounts, downCounts := map[string]int{}, map[string]int{}
	nodeCount, downCount := 0, 0
	for _, node := range v.Nodes {
		if node.HasDeparted() || !node.IsLive() && (!isAwaited[node.index] || node.crashLoopTime > 0) {
			continue
		}
		nodeCounts[node.Zone]++
		nodeCount++
		if !node.IsLive() {
			downCounts[node.Zone]++
			downCount++
		}
	}
	for zone, zoneDownCount := range downCounts {
		if zoneDownCount > 1 && zoneDownCount == nodeCounts[zone] {
			found.zones = append(found.zones, zone)
		}
	}
	found.isClusterWide = nodeCount >= largeClusterNodeCount && 3*downCount > nodeCount
	return found
}

func (h *History) observeOutages(view *ClusterView, now time.Time) {
	for _, zone := range view.outages.zones {
		h.zoneOutageAt[zone] = now
	}
	if view.outages.isClusterWide {
		h.clusterOutageAt = now
	}
}

// isInOutage reports whether node may be down as part of an outage. An outage counts for
// ReplaceSilentDelay after its end; otherwise the first node to return would receive the replicas of
// all those that are still starting.
func (h *History) isInOutage(node *NodeView, now time.Time) bool {
	return slices.ContainsFunc([]time.Time{h.zoneOutageAt[node.Zone], h.clusterOutageAt}, func(observedAt time.Time) bool {
		return !observedAt.IsZero() && now.Sub(observedAt) < h.policy.ReplaceSilentDelay
	})
}

// describeOutageDelay returns why the replica of a node that is down is not being replaced, as a clause, or an empty string.
func describeOutageDelay(view *ClusterView, shard *ShardView, node *NodeView) string {
	var cause string
	switch {
	case shard.Leader == nil || len(shard.Voters) >= topology.ReplicationFactor || node.HasDeparted() ||
		isUnreachable(shard.Leader.Node, node, maxOutageDelay, maxOutageDelay):
		return ""
	case slices.Contains(view.outages.zones, node.Zone):
		cause = fmt.Sprintf("all of zone %q is down", node.Zone)
	case view.outages.isClusterWide:
		cause = "over a third of the nodes are down"
	default:
		return ""
	}
	return fmt.Sprintf(", and is replaced only after %.0f minutes or 'kvgate node remove', because %s", maxOutageDelay.Minutes(), cause)
}
