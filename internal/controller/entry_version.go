package controller

import (
	"context"
	"math"
	"time"

	"github.com/kiwave/kvgate/internal/placement"
	"github.com/kiwave/kvgate/internal/wire"
)

// nodeVersions has the last known max_entry_version of each node, by node ID.
type nodeVersions map[uint64]nodeVersion

type nodeVersion struct {
	maxEntryVersion uint32
	// seenAt is when the node last reported, or when this controller first missed it.
	seenAt time.Time
}

// findCommonVersion returns the highest entry version that every node applies, except those that have been
// down for absenceTimeout. A dead node must not withhold a version from the cluster for good.
func (v *nodeVersions) findCommonVersion(view *placement.ClusterView, now time.Time, absenceTimeout time.Duration) uint32 {
	previous, common := *v, uint32(math.MaxUint32)
	*v = make(nodeVersions, len(view.Nodes))
	for _, node := range view.Nodes {
		known, isKnown := previous[node.Id]
		if node.IsLive() || !isKnown {
			known = nodeVersion{node.Report.GetMaxEntryVersion(), now}
		}
		(*v)[node.Id] = known
		if !node.HasDeparted() && now.Sub(known.seenAt) < absenceTimeout {
			common = min(common, known.maxEntryVersion)
		}
	}
	return min(common, wire.MaxEntryVersion)
}

// raiseEntryVersion ends a rolling upgrade. Until then no shard uses the new version, so replicas can
// move to any node, and every node can go back to its previous release.
func (l *controlLoop) raiseEntryVersion(view *placement.ClusterView) {
	if view.State.EntryVersion >= wire.MaxEntryVersion {
		return
	}
	version := l.nodeVersions.findCommonVersion(view, time.Now(), l.config.ReplaceSilentDelay)
	if version <= max(view.State.EntryVersion, wire.EntryVersion1) {
		return
	}
	ctx, cancel := context.WithTimeout(l.ctx, l.config.StepTimeout)
	defer cancel()
	_, err := l.commitChange(ctx, func(state *wire.ClusterState) error {
		state.EntryVersion = max(state.EntryVersion, version)
		return nil
	})
	if err == nil {
		l.config.Logger.Info("entry version raised", "entry_version", version)
	} else if l.ctx.Err() == nil {
		l.config.Logger.Warn("raising the entry version failed", "entry_version", version, "error", err)
	}
}
