package controller

import (
	"context"
	"sync"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/wire"
)

// pushState sends state to all addresses at once: as delta, unless that is nil or does not apply. The
// control loop repeats a push that fails.
func (s *Service) pushState(ctx context.Context, state *wire.ClusterState, delta *wire.ClusterStateDelta, addresses []string) {
	ctx, cancel := context.WithTimeout(ctx, s.config.ReportTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, address := range addresses {
		group.Go(func() {
			if delta != nil {
				if _, err := adminclient.CallAdmin(ctx, s.pool, address, wire.Method_METHOD_PUSH_CLUSTER_DELTA, delta); err == nil || ctx.Err() != nil {
					return
				}
			}
			if _, err := adminclient.CallAdmin(ctx, s.pool, address, wire.Method_METHOD_PUSH_CLUSTER_STATE, state); err != nil {
				s.config.Logger.Debug("cluster state push failed", "address", address, "version", state.Version, "error", err)
			}
		})
	}
	group.Wait()
}
