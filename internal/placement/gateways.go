package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// maxLostGatewayCount bounds the cluster state of a fleet whose gateways crash and return at new addresses.
const maxLostGatewayCount = 2048

// ReviseGateways returns the gateways that view lists, and as lost those of known that have not drained.
// Past maxLostGatewayCount it drops the earliest losses. It does not modify known.
func ReviseGateways(known []*wire.KnownGateway, view *ClusterView, now time.Time) []*wire.KnownGateway {
	isListed, isDrained := map[string]bool{}, map[string]bool{}
	for _, node := range view.Nodes {
		for _, address := range node.Report.GetGatewayAddresses() {
			isListed[address] = true
		}
		for _, address := range node.Report.GetDrainedGatewayAddresses() {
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
