package gateway

import (
	"context"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// checkSeedRelease returns wire.ErrUnsupportedRelease if the seed at address, which has sent state, is too old for this gateway.
// The other members need no check, because a storage node of this release does not run beside such a node.
func (g *Gateway) checkSeedRelease(ctx context.Context, address string, state *wire.ClusterState) error {
	if !state.MayHaveUnsupportedNodes() {
		return nil
	}
	channel := transport.NewChannel(address, transport.ChannelOptions{Network: g.config.Network})
	defer channel.Close()
	status := &wire.ClusterStatus{}
	if err := callWithTimeout(ctx, startupWait+pollGrace, channel, wire.Method_METHOD_CLUSTER_STATUS, &wire.ClusterStatusRequest{}, status); err != nil {
		return err
	}
	return status.CheckRelease(address)
}
