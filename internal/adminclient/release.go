package adminclient

import (
	"context"
	"fmt"
	"slices"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// A ReleaseChecker finds the storage nodes of a release before wire.OldestRelease. It is not safe for concurrent use.
type ReleaseChecker struct {
	Pool *transport.Pool

	supportedAddresses []string
}

// CheckMembers asks the members of state, which may be nil, that have not answered an earlier call. It returns
// wire.ErrUnsupportedRelease for the first one whose report has no wall clock, which wire.OldestRelease added.
func (c *ReleaseChecker) CheckMembers(ctx context.Context, state *wire.ClusterState) error {
	addresses := slices.DeleteFunc(topology.ListAddresses(state), func(address string) bool { return slices.Contains(c.supportedAddresses, address) })
	for _, report := range CollectReports(ctx, c.Pool, addresses, clientCallTimeout) {
		switch {
		case report.ClusterId != state.ClusterId:
		case report.TimeMs == 0:
			return fmt.Errorf("storage node %q at address=%s %w", report.Node.Name, report.Node.Address, wire.ErrUnsupportedRelease)
		default:
			c.supportedAddresses = append(c.supportedAddresses, report.Node.Address)
		}
	}
	return nil
}
