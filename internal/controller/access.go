package controller

import (
	"context"
	"time"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

func reviseAccess(state *wire.ClusterState, change *wire.AccessPolicy) error {
	revised, err := topology.ReviseAccess(state.Config, change, time.Now())
	if err != nil {
		return newRequestError(wire.CodeInvalidArgument, "%v", err)
	}
	state.Config = revised
	return nil
}

// ChangeAccess commits change to the access policy, through a storage node that one of addresses
// lists, and waits until the gateways use it or ctx ends. It returns those that have not confirmed.
// A rejection is a *RequestError.
func ChangeAccess(ctx context.Context, pool *transport.Pool, addresses []string, change *wire.AccessPolicy) (unconfirmedGateways []string, err error) {
	status, err := FetchStatus(ctx, pool, addresses)
	if err != nil {
		return nil, err
	}
	state, err := Administer(ctx, pool, ListLiveAddresses(status), &wire.ClusterAdminRequest{
		Action: &wire.ClusterAdminRequest_ChangeAccess{ChangeAccess: change}, ClusterId: status.ClusterId,
	})
	if err != nil {
		return nil, err
	}
	return WaitForRevision(ctx, pool, status.GatewayAddresses, state.Config.Revision), nil
}

// ListLiveAddresses returns the addresses of the live storage nodes in status, which may be nil.
func ListLiveAddresses(status *wire.ClusterStatus) []string {
	var addresses []string
	for _, node := range status.GetNodes() {
		if node.Live {
			addresses = append(addresses, node.Node.GetAddress())
		}
	}
	return addresses
}
