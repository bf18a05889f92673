package backup

import (
	"fmt"
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

// A namespaceFilter fixes the namespaces of a backup at its start. One that a restore publishes later would be incomplete in it.
type namespaceFilter struct {
	Included *wire.NamespaceSet `json:"included"`
	// Known adds the other namespaces and those that restores have reserved.
	Known *wire.NamespaceSet `json:"known"`
	// NextID is the ID of the first namespace that is created later.
	NextID uint32 `json:"next_id"`
}

// newNamespaceFilter includes the namespace with name, or all if that is empty.
func newNamespaceFilter(config *wire.ClusterConfig, name string) *namespaceFilter {
	filter := &namespaceFilter{Included: wire.CollectNamespaceIDs(config.Namespaces), NextID: config.NextNamespaceId}
	filter.Known = filter.Included.Union(config.DroppedNamespaces)
	for _, restore := range config.Restores {
		filter.Known = filter.Known.Union(wire.CollectNamespaceIDs(restore.ListNamespaces()))
	}
	if name != "" {
		filter.Included = wire.NewNamespaceSet(config.FindNamespace(name).Id)
	}
	return filter
}

// deleteExcluded also counts the deleted entries that no client can reach: they have passed no gateway, or
// trust-survivors has lost their namespace.
func (f *namespaceFilter) deleteExcluded(entries *wire.BackupEntries) (deletedCount, lostCount int) {
	deletedCount = deleteEntries(entries, func(stored entry) bool {
		id := getNamespaceID(stored)
		if f.Included.Contains(id) {
			return false
		}
		if id&^wire.ShardKeyNamespaceBit < f.NextID && !f.Known.Contains(id) {
			lostCount++
		}
		return true
	})
	return deletedCount, lostCount
}

// restrictConfig returns the configuration of the manifest, given the cluster's at the end. Its dropped_namespaces are those
// that were dropped meanwhile, of which some parts can have entries. name is that of newNamespaceFilter.
func (f *namespaceFilter) restrictConfig(current *wire.ClusterConfig, name string) (*wire.ClusterConfig, error) {
	config := current.CloneVT()
	config.Restores = nil
	config.Feeds = nil
	config.Namespaces = slices.DeleteFunc(config.Namespaces, func(namespace *wire.Namespace) bool {
		return !f.Included.Contains(namespace.Id)
	})
	switch remaining := wire.CollectNamespaceIDs(config.Namespaces); {
	case remaining.Covers(f.Included):
		config.DroppedNamespaces = nil
	case name != "" || !remaining.Union(current.DroppedNamespaces).Covers(f.Included):
		return nil, fmt.Errorf("%w: a namespace was dropped or lost during the backup; take a new one in another location", ErrConflict)
	}
	if name != "" {
		return &wire.ClusterConfig{Namespaces: config.Namespaces}, nil
	}
	// A restore can add only tokens whose namespaces exist.
	if access := config.Access; access != nil {
		access.Tokens = slices.DeleteFunc(access.Tokens, func(token *wire.Token) bool {
			token.Namespaces = slices.DeleteFunc(token.Namespaces, func(granted string) bool {
				return config.FindNamespace(granted) == nil
			})
			return len(token.Namespaces) == 0
		})
	}
	return config, nil
}
