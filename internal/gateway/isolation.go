package gateway

import (
	"time"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// getUnavailableRatio returns what the gateway reports in its load. One that is cut off from most leaders
// may hold its calls until they time out, so clients must avoid it before it has refused any.
func (g *Gateway) getUnavailableRatio(now time.Time) float64 {
	if g.directory.sources.isUnavailable.Load() {
		return 1
	}
	return g.unavailable.GetRatio(now)
}

// isFailing reports whether the node's leadership poll fails, or its connection has gone silent.
func (n *storageNode) isFailing() bool {
	return n.failingSince.Load() != 0 || n.channel.IsSilent()
}

// reachesCluster reports whether over half of the data shards have a leader that answers this gateway.
// A gateway that reaches only one of three or more zones with voters reaches no quorum, so its leaders do not count.
func (v *view) reachesCluster() bool {
	isFailing := make([]bool, len(v.nodes))
	zones, reachedZones := map[string]bool{}, map[string]bool{}
	for index, node := range v.nodes {
		if isFailing[index] = node.isFailing(); v.isVoter[index] {
			if zones[node.zone] = true; !isFailing[index] {
				reachedZones[node.zone] = true
			}
		}
	}
	if len(zones) >= topology.ReplicationFactor && len(reachedZones) == 1 {
		return false
	}
	surplus := 0
	for route := range v.table.Routes() {
		switch index := v.findNode(route.LeaderNodeID); {
		case route.Last == wire.MetadataHash:
		case index != noNode && !isFailing[index]:
			surplus++
		default:
			surplus--
		}
	}
	return surplus > 0
}

// handleSilence runs while a storage node leaves a ping unanswered.
func (g *Gateway) handleSilence() {
	for _, source := range g.listStateSources() {
		source.CheckLiveness()
	}
	select {
	case g.silenceDetected <- struct{}{}:
	default:
	}
	g.refreshDirectory()
}
