package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// buildRequest returns the namespaces that the options select, each with its whole definition.
func (r *restoration) buildRequest() (*wire.NamespaceRestore, error) {
	config, name := r.source.config, cmp.Or(r.Namespace, r.source.manifest.Namespace)
	requested := &wire.NamespaceRestore{BackupId: uint64(r.source.manifest.BackupID), IsWholeCluster: name == "" && r.IntoNamespace == ""}
	var names []string
	for _, namespace := range config.Namespaces {
		if names = append(names, namespace.Name); name == "" || namespace.Name == name {
			requested.Namespaces = append(requested.Namespaces,
				&wire.RestoredNamespace{SourceId: namespace.Id, Namespace: namespace.CloneVT()})
		}
	}
	switch {
	case requested.IsWholeCluster:
		return requested, nil
	case name == "" && len(names) != 1:
		return nil, fmt.Errorf("%w: --into-namespace needs --namespace to select one of the backup's namespaces=%.500q",
			ErrInvalidOptions, names)
	case len(requested.Namespaces) == 0:
		return nil, fmt.Errorf("%w: the backup has no namespace=%.128q, only %.500q", ErrInvalidOptions, name, names)
	case r.RestoreTokens:
		return nil, fmt.Errorf("%w: --restore-tokens applies only to a whole cluster; use 'kvgate token create' after the restore",
			ErrInvalidOptions)
	}
	restored := requested.Namespaces[0].Namespace
	restored.Name = cmp.Or(r.IntoNamespace, restored.Name)
	if err := topology.ValidateNamespaceName(restored.Name); err != nil {
		return nil, fmt.Errorf("%w: --into-namespace: %w", ErrInvalidOptions, err)
	}
	return requested, nil
}

// findExistingNamespaces returns the IDs that the requested names have in config.
func (r *restoration) findExistingNamespaces(config *wire.ClusterConfig) *wire.NamespaceSet {
	var ids []uint32
	for _, requested := range r.requested.ListNamespaces() {
		if existing := config.FindNamespace(requested.Name); existing != nil {
			ids = append(ids, existing.Id)
		}
	}
	return wire.NewNamespaceSet(ids...)
}

// listConflictingRestores returns the other restores that have reserved a requested name.
func (r *restoration) listConflictingRestores(config *wire.ClusterConfig) (others []*wire.NamespaceRestore) {
	for _, requested := range r.requested.ListNamespaces() {
		if other := config.FindUnpublishedRestore(requested.Name); other != nil && other.Id != r.reserved.GetId() &&
			!slices.Contains(others, other) {
			others = append(others, other)
		}
	}
	return others
}

// reserveNamespaces sets r.reserved. A whole cluster also gets the lost namespaces of the files that have been read.
func (r *restoration) reserveNamespaces(ctx context.Context) error {
	requested := r.requested.CloneVT()
	if requested.Id = r.reserved.GetId(); requested.IsWholeCluster {
		lost := r.source.ListLostNamespaces()
		for _, id := range slices.Sorted(maps.Keys(lost)) {
			requested.Namespaces = append(requested.Namespaces,
				&wire.RestoredNamespace{SourceId: id, Namespace: &wire.Namespace{Name: lost[id]}})
		}
	}
	config, err := r.cluster.changeNamespaces(ctx, &wire.NamespaceChange{Action: &wire.NamespaceChange_Reserve{Reserve: requested}})
	if err == nil {
		r.reserved = config.FindEqualRestore(requested)
	}
	return err
}

// mapNamespaces returns the cluster's ID for each ID to restore in the files that have been read.
func (r *restoration) mapNamespaces(ctx context.Context) (map[uint32]uint32, error) {
	r.reservedMutex.Lock()
	defer r.reservedMutex.Unlock()
	for id := range r.source.ListLostNamespaces() {
		isLost := func(restored *wire.RestoredNamespace) bool { return restored.SourceId == id }
		if !r.requested.IsWholeCluster || slices.ContainsFunc(r.reserved.Namespaces, isLost) {
			continue
		}
		if err := r.reserveNamespaces(ctx); err != nil {
			return nil, err
		}
		if err := r.startShards(ctx, r.survey.shards); err != nil {
			return nil, err
		}
	}
	ids := map[uint32]uint32{}
	for _, restored := range r.reserved.Namespaces {
		ids[restored.SourceId] = restored.Namespace.Id
	}
	return ids, nil
}

// restoreSettings applies the backup's tenants and limits to a whole cluster, and returns the configuration. It follows the
// entries, because discarding an unfinished restore cannot revert it.
func (r *restoration) restoreSettings(ctx context.Context) (*wire.ClusterConfig, error) {
	current, err := r.cluster.FetchConfig(ctx)
	// An operator may have changed the settings since another run has published the restore.
	if restore := current.FindRestore(r.reserved.Id); err != nil || r.KeepConfig || !restore.GetIsWholeCluster() || restore.IsPublished {
		return current, err
	}
	requested := r.source.config.CloneVT()
	requested.Namespaces = current.Namespaces
	config, err := r.cluster.sendAdminRequest(ctx, &wire.ClusterAdminRequest{
		Action: &wire.ClusterAdminRequest_ApplyConfig{ApplyConfig: requested}, ExpectedRevision: current.Revision,
	})
	if errors.Is(err, ErrConflict) {
		// The revision has changed, as it does when another worker finishes at the same time.
		return r.restoreSettings(ctx)
	}
	return config, err
}

func (r *restoration) changeAccess(ctx context.Context, change *wire.AccessPolicy) (*wire.ClusterConfig, error) {
	return r.cluster.sendAdminRequest(ctx, &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_ChangeAccess{ChangeAccess: change}})
}

// restoreTokens must follow the publication, so that no token outlives a discarded restore.
func (r *restoration) restoreTokens(ctx context.Context) (*wire.ClusterConfig, error) {
	config, err := r.changeAccess(ctx, &wire.AccessPolicy{Tokens: r.source.config.Access.GetTokens()})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrTokensMissing, err)
	}
	return config, nil
}

// hasMissingToken reports whether config does not know a token of the backup that has not expired.
func (r *restoration) hasMissingToken(config *wire.ClusterConfig) bool {
	isKnown := map[string]bool{}
	for _, token := range config.Access.GetTokens() {
		isKnown[string(token.Hash)] = true
	}
	return slices.ContainsFunc(r.source.config.Access.GetTokens(), func(token *wire.Token) bool {
		return !isKnown[string(token.Hash)] && token.ExpiresUnixMs > r.survey.getTime().UnixMilli()
	})
}
