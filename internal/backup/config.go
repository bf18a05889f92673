package backup

import (
	"context"
	"errors"

	"github.com/kiwave/kvgate/internal/wire"
)

// FetchConfig returns the committed configuration. The caller must not modify it.
func (c *Cluster) FetchConfig(ctx context.Context) (*wire.ClusterConfig, error) {
	if c.finalConfig != nil {
		return c.finalConfig, nil
	}
	return c.sendAdminRequest(ctx, newReadStateRequest())
}

// sendAdminRequest returns the configuration after request.
func (c *Cluster) sendAdminRequest(ctx context.Context, request *wire.ClusterAdminRequest) (config *wire.ClusterConfig, err error) {
	err = c.retryCall(ctx, func() (*wire.Result, error) {
		state, err := c.administer(ctx, c.ListAddresses(), c.ID(), request)
		if rejection, ok := errors.AsType[*wire.RequestError](err); ok {
			return wire.NewFailure(rejection.Code, "%s", rejection.Message), nil
		}
		config = state.GetConfig()
		return nil, err
	})
	return config, err
}
