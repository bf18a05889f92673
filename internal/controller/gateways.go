package controller

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/placement"
	"github.com/kiwave/kvgate/internal/wire"
)

// gatewaySyncInterval bounds the updates while a fleet starts, because each one is written on every storage node.
const gatewaySyncInterval = time.Second

// syncGateways stores the known gateways in the cluster state, where they outlast leader changes and restarts.
func (l *controlLoop) syncGateways(view *placement.ClusterView, now time.Time) {
	if now.Sub(l.gatewaysSyncedAt) < gatewaySyncInterval {
		return
	}
	l.gatewaysSyncedAt = now
	if slices.EqualFunc(view.State.Gateways, placement.ReviseGateways(view.State.Gateways, view, now), (*wire.KnownGateway).EqualVT) {
		return
	}
	// The short timeout keeps a slow metadata shard from delaying repair. A later round repeats the update.
	ctx, cancel := context.WithTimeout(l.ctx, l.config.ReportTimeout)
	defer cancel()
	_, err := l.commitChange(ctx, func(state *wire.ClusterState) error {
		revised := placement.ReviseGateways(state.Gateways, view, now)
		if slices.EqualFunc(state.Gateways, revised, (*wire.KnownGateway).EqualVT) {
			return nil
		}
		if state.LastEquivalentVersion != state.Version {
			state.FirstEquivalentVersion = state.Version
		}
		state.Gateways, state.LastEquivalentVersion = revised, state.Version+1
		return nil
	})
	if err != nil && !errors.Is(err, context.Canceled) {
		l.config.Logger.Warn("storing the known gateways failed", "error", err)
	}
}

// dismissGateways ignores unknown addresses, so that it is idempotent.
func dismissGateways(state *wire.ClusterState, addresses []string) {
	sorted := slices.Sorted(slices.Values(addresses))
	state.Gateways = slices.DeleteFunc(state.Gateways, func(gateway *wire.KnownGateway) bool {
		_, isDismissed := slices.BinarySearch(sorted, gateway.Address)
		return isDismissed
	})
}
