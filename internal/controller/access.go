package controller

import (
	"context"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// reviseAccess drops an expired entry only on the evidence of two clocks, because nothing brings it back.
func (s *Service) reviseAccess(ctx context.Context, state *wire.ClusterState, change *wire.AccessPolicy) error {
	revised, err := topology.ReviseAccess(state.Config, change, time.UnixMilli(0))
	if pruned, _ := topology.ReviseAccess(state.Config, change, time.Now()); !pruned.EqualVT(revised) {
		revised, err = topology.ReviseAccess(state.Config, change, s.fetchMetadataTime(ctx, state))
	}
	if err != nil {
		return wire.NewRequestError(wire.CodeInvalidArgument, "%v", err)
	}
	state.Config = revised
	return nil
}

// fetchMetadataTime returns the second-highest clock among the metadata shard's voters, or the epoch if fewer than two tell theirs.
func (s *Service) fetchMetadataTime(ctx context.Context, state *wire.ClusterState) time.Time {
	clocksMs := []int64{0, 0}
	for _, voter := range s.collectView(ctx, state).Shards[0].Voters {
		clocksMs = append(clocksMs, voter.Node.Report.GetTimeMs())
	}
	slices.Sort(clocksMs)
	return time.UnixMilli(clocksMs[len(clocksMs)-2])
}
