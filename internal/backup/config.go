package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/kiwave/kvgate/internal/controller"
	"github.com/kiwave/kvgate/internal/wire"
)

// FetchConfig returns the committed configuration.
func (c *Cluster) FetchConfig(ctx context.Context) (*wire.ClusterConfig, error) {
	return c.sendAdminRequest(ctx, &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_ReadState{ReadState: true}})
}

// sendAdminRequest returns the configuration after request.
func (c *Cluster) sendAdminRequest(ctx context.Context, request *wire.ClusterAdminRequest) (config *wire.ClusterConfig, err error) {
	err = c.retryCall(ctx, func() (*wire.Result, error) {
		callCtx, cancel := context.WithTimeout(ctx, c.options.CallTimeout)
		defer cancel()
		state, err := controller.Administer(callCtx, c.pool, c.ListAddresses(), request)
		if rejection, ok := errors.AsType[*controller.RequestError](err); ok {
			return wire.NewFailure(rejection.Code, "%s", rejection.Message), nil
		}
		config = state.GetConfig()
		return nil, err
	})
	return config, err
}

// restoreConfig keeps the cluster's own namespaces, which cannot be dropped, and its own tokens.
func (r *restoration) restoreConfig(ctx context.Context) (revision uint64, err error) {
	current, err := r.cluster.FetchConfig(ctx)
	if err != nil {
		return 0, err
	}
	requested, other := r.source.config.CloneVT(), current
	if r.KeepConfig {
		requested, other = current, r.source.config
	}
	for _, namespace := range other.Namespaces {
		if !slices.ContainsFunc(requested.Namespaces, func(listed *wire.Namespace) bool { return listed.Name == namespace.Name }) {
			requested.Namespaces = append(requested.Namespaces, namespace)
		}
	}
	_, err = r.cluster.sendAdminRequest(ctx, &wire.ClusterAdminRequest{
		Action: &wire.ClusterAdminRequest_ApplyConfig{ApplyConfig: requested}, ExpectedRevision: current.Revision,
	})
	if err != nil {
		return 0, err
	}
	access := &wire.AccessPolicy{RevokedCertificates: r.source.config.Access.GetRevokedCertificates()}
	if r.RestoreTokens {
		access.Tokens = r.source.config.Access.GetTokens()
	}
	restored, err := r.cluster.sendAdminRequest(ctx, &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_ChangeAccess{ChangeAccess: access}})
	if err != nil {
		return 0, err
	}
	idsByName := map[string]uint32{}
	for _, namespace := range restored.Namespaces {
		idsByName[namespace.Name] = namespace.Id
	}
	r.namespaceIDs = map[uint32]uint32{}
	for id, name := range r.source.namespaceNames {
		r.namespaceIDs[id] = idsByName[name]
	}
	return restored.Revision, nil
}
