package adminclient

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const revisionPollInterval = 10 * time.Millisecond

// FetchConfig returns the committed configuration, from one of the storage nodes at addresses.
func FetchConfig(ctx context.Context, pool *transport.Pool, addresses []string) (*wire.ClusterConfig, error) {
	return FetchClusterConfig(ctx, pool, addresses, 0)
}

// FetchClusterConfig is FetchConfig, but unless clusterID is 0 the nodes of other clusters refuse it.
func FetchClusterConfig(ctx context.Context, pool *transport.Pool, addresses []string, clusterID uint64) (*wire.ClusterConfig, error) {
	state, err := Administer(ctx, pool, addresses, &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_ReadState{ReadState: true}, ClusterId: clusterID})
	return state.GetConfig(), err
}

// ApplyConfig commits config if the current revision is expectedRevision, or that is 0, and returns
// the resulting revision. A rejection is a *RequestError. Unless clusterID is 0, the nodes of other clusters refuse it.
func ApplyConfig(ctx context.Context, pool *transport.Pool, addresses []string, clusterID uint64, config *wire.ClusterConfig, expectedRevision uint64) (uint64, error) {
	if err := checkSettingSupport(ctx, pool, addresses, clusterID, config); err != nil {
		return 0, err
	}
	state, err := Administer(ctx, pool, addresses, &wire.ClusterAdminRequest{
		Action: &wire.ClusterAdminRequest_ApplyConfig{ApplyConfig: config}, ExpectedRevision: expectedRevision, ClusterId: clusterID,
	})
	return state.GetConfig().GetRevision(), err
}

// WaitForRevision waits until every gateway in gatewayAddresses uses revision or a later one, or has
// exited, or ctx ends. It returns the gateways that have not confirmed the revision.
func WaitForRevision(ctx context.Context, pool *transport.Pool, gatewayAddresses []string, revision uint64) []string {
	pending := slices.Clone(gatewayAddresses)
	var group sync.WaitGroup
	for index, address := range gatewayAddresses {
		group.Go(func() {
			for isActive := true; isActive; isActive = contexttime.Sleep(ctx, revisionPollInterval) {
				load := &wire.Load{}
				err := pool.Get(address).Call(ctx, wire.Method_METHOD_PROBE, &wire.ProbeRequest{}, load)
				if errors.Is(err, transport.ErrRefused) {
					return
				}
				if err == nil && load.ConfigRevision >= revision {
					pending[index] = ""
					return
				}
			}
		})
	}
	group.Wait()
	return slices.DeleteFunc(pending, func(address string) bool { return address == "" })
}
