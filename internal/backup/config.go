package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/kiwave/kvgate/internal/controller"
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
	if !request.GetReadState() {
		// A node of an earlier release would apply the change to its own cluster, so it must not be asked.
		c.refreshRoutes(ctx)
	}
	err = c.retryCall(ctx, func() (*wire.Result, error) {
		state, err := c.administer(ctx, c.ListAddresses(), c.ID(), request)
		if rejection, ok := errors.AsType[*controller.RequestError](err); ok {
			return wire.NewFailure(rejection.Code, "%s", rejection.Message), nil
		}
		config = state.GetConfig()
		return nil, err
	})
	return config, err
}

// mergeConfig adds the backup's namespaces to the cluster's, which cannot be dropped. With replacesSettings, it
// also applies the backup's tenants and limits.
func (r *restoration) mergeConfig(ctx context.Context, replacesSettings bool) (*wire.ClusterConfig, error) {
	current, err := r.cluster.FetchConfig(ctx)
	if err != nil {
		return nil, err
	}
	requested, other := current, r.source.config
	if replacesSettings {
		// An overlapping run may have finished, and an operator may have changed the settings since. The check
		// follows the fetch, so that a later change fails the condition on the revision.
		if err := r.verifyLockState(ctx, true, "is not locked for the backup"); err != nil {
			return nil, err
		}
		requested, other = r.source.config.CloneVT(), current
	}
	added := slices.Clone(other.Namespaces)
	for _, name := range r.source.ListLostNamespaces() {
		added = append(added, &wire.Namespace{Name: name})
	}
	for _, namespace := range added {
		if !slices.ContainsFunc(requested.Namespaces, func(listed *wire.Namespace) bool { return listed.Name == namespace.Name }) {
			requested.Namespaces = append(requested.Namespaces, namespace)
		}
	}
	return r.cluster.sendAdminRequest(ctx, &wire.ClusterAdminRequest{
		Action: &wire.ClusterAdminRequest_ApplyConfig{ApplyConfig: requested}, ExpectedRevision: current.Revision,
	})
}

func (r *restoration) changeAccess(ctx context.Context, change *wire.AccessPolicy) (*wire.ClusterConfig, error) {
	return r.cluster.sendAdminRequest(ctx, &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_ChangeAccess{ChangeAccess: change}})
}

// prepareConfig creates the namespaces that the entries need, and revokes certificates. The rest of the
// configuration follows the entries, because discarding an unfinished restore cannot revert it.
func (r *restoration) prepareConfig(ctx context.Context) (*wire.ClusterConfig, error) {
	if _, err := r.mapNamespaces(ctx); err != nil {
		return nil, err
	}
	return r.changeAccess(ctx, &wire.AccessPolicy{RevokedCertificates: r.source.config.Access.GetRevokedCertificates()})
}

// mapNamespaces returns the cluster's ID for each namespace ID in the files that have been read, and creates the
// missing namespaces. The result must not be modified.
func (r *restoration) mapNamespaces(ctx context.Context) (map[uint32]uint32, error) {
	r.namespaceMutex.Lock()
	defer r.namespaceMutex.Unlock()
	names := r.source.ListLostNamespaces()
	if maps.Copy(names, r.source.namespaceNames); r.namespaceIDs != nil && len(r.namespaceIDs) == len(names) {
		return r.namespaceIDs, nil
	}
	merged, err := r.mergeConfig(ctx, false)
	if err != nil {
		return nil, err
	}
	idsByName, ids := map[string]uint32{}, map[uint32]uint32{}
	for _, namespace := range merged.Namespaces {
		idsByName[namespace.Name] = namespace.Id
	}
	for id, name := range names {
		if ids[id] = idsByName[name]; ids[id] == 0 {
			return nil, fmt.Errorf("namespace=%q is missing from revision=%d", name, merged.Revision)
		}
	}
	r.namespaceIDs = ids
	return ids, nil
}

// restoreTokens must follow the last unlock, so that no token outlives a discarded restore.
func (r *restoration) restoreTokens(ctx context.Context) (revision uint64, err error) {
	config, err := r.changeAccess(ctx, &wire.AccessPolicy{Tokens: r.source.config.Access.GetTokens()})
	if err != nil {
		return 0, fmt.Errorf("%w: %w", ErrTokensMissing, err)
	}
	return config.Revision, nil
}

// hasMissingToken reports whether the cluster does not know a token of the backup that has not expired.
func (r *restoration) hasMissingToken(ctx context.Context) (bool, error) {
	config, err := r.cluster.FetchConfig(ctx)
	if err != nil {
		return false, err
	}
	isKnown := map[string]bool{}
	for _, token := range config.Access.GetTokens() {
		isKnown[string(token.Hash)] = true
	}
	return slices.ContainsFunc(r.source.config.Access.GetTokens(), func(token *wire.Token) bool {
		return !isKnown[string(token.Hash)] && token.ExpiresUnixMs > r.getTime().UnixMilli()
	}), nil
}
