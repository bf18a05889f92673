package controller

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxLostGatewayCount bounds the cluster state of a fleet whose gateways crash and return at new addresses.
	maxLostGatewayCount = 2048
	// gatewaySyncInterval bounds the updates while a fleet starts, because each one is written on every storage node.
	gatewaySyncInterval = time.Second
)

// reviseGateways returns the gateways that view lists, and as lost those of known that have not drained.
// Past maxLostGatewayCount it drops the earliest losses. It does not modify known.
func reviseGateways(known []*wire.KnownGateway, view *clusterView, now time.Time) []*wire.KnownGateway {
	isListed, isDrained := map[string]bool{}, map[string]bool{}
	for _, node := range view.nodes {
		for _, address := range node.report.GetGatewayAddresses() {
			isListed[address] = true
		}
		for _, address := range node.report.GetDrainedGatewayAddresses() {
			isDrained[address] = true
		}
	}
	var revised []*wire.KnownGateway
	for _, gateway := range known {
		if !isListed[gateway.Address] && !isDrained[gateway.Address] {
			revised = append(revised, &wire.KnownGateway{Address: gateway.Address, LostUnixMs: cmp.Or(gateway.LostUnixMs, now.UnixMilli())})
		}
	}
	slices.SortStableFunc(revised, func(a, b *wire.KnownGateway) int { return cmp.Compare(b.LostUnixMs, a.LostUnixMs) })
	revised = revised[:min(len(revised), maxLostGatewayCount)]
	for address := range isListed {
		revised = append(revised, &wire.KnownGateway{Address: address})
	}
	slices.SortFunc(revised, func(a, b *wire.KnownGateway) int { return cmp.Compare(a.Address, b.Address) })
	return revised
}

func listLostGateways(gateways []*wire.KnownGateway) []*wire.KnownGateway {
	return slices.DeleteFunc(slices.Clone(gateways), func(gateway *wire.KnownGateway) bool { return gateway.LostUnixMs == 0 })
}

// syncGateways stores the known gateways in the cluster state, where they outlast leader changes and restarts.
func (l *controlLoop) syncGateways(view *clusterView, now time.Time) {
	if now.Sub(l.gatewaysSyncedAt) < gatewaySyncInterval {
		return
	}
	l.gatewaysSyncedAt = now
	if slices.EqualFunc(view.state.Gateways, reviseGateways(view.state.Gateways, view, now), (*wire.KnownGateway).EqualVT) {
		return
	}
	// The short timeout keeps a slow metadata shard from delaying repair. A later round repeats the update.
	ctx, cancel := context.WithTimeout(l.ctx, l.config.ReportTimeout)
	defer cancel()
	_, err := l.commitChange(ctx, func(state *wire.ClusterState) error {
		revised := reviseGateways(state.Gateways, view, now)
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
