package topology

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

// ChangeNamespaces returns the revision that follows current and has change, or current itself if that changes nothing.
func ChangeNamespaces(current *wire.ClusterConfig, change *wire.NamespaceChange) (*wire.ClusterConfig, error) {
	revised := current.CloneVT()
	var err error
	switch action := change.GetAction().(type) {
	case *wire.NamespaceChange_Reserve:
		err = reserveNamespaces(revised, action.Reserve)
	case *wire.NamespaceChange_PublishRestoreId:
		err = publishRestore(revised, action.PublishRestoreId)
	case *wire.NamespaceChange_DiscardRestoreId:
		err = discardRestore(revised, action.DiscardRestoreId)
	case *wire.NamespaceChange_DropNamespaceId:
		err = dropNamespace(revised, action.DropNamespaceId)
	case *wire.NamespaceChange_EnableFeedNamespaceId:
		err = enableFeed(revised, action.EnableFeedNamespaceId)
	case *wire.NamespaceChange_DisableFeedNamespaceId:
		disableFeeds(revised, wire.NewNamespaceSet(action.DisableFeedNamespaceId))
	default:
		err = errors.New("the change of namespaces has no known action")
	}
	if err != nil {
		return nil, err
	}
	if revised.EqualVT(current) {
		return current, nil
	}
	revised.Revision++
	return revised, nil
}

func newUnfinishedRestoreError(name string, restore *wire.NamespaceRestore) error {
	return fmt.Errorf("the restore of backup_id=%016x into namespace=%q has not finished; finish it, or discard it "+
		"with 'kvgate namespace drop'",
		restore.BackupId, name)
}

func newDiscardedRestoreError(id uint32) error {
	return fmt.Errorf("restore_id=%d has been discarded", id)
}

func reserveNamespaces(config *wire.ClusterConfig, requested *wire.NamespaceRestore) error {
	restore := config.FindEqualRestore(requested)
	switch {
	case requested.GetId() != 0 && restore.GetId() != requested.Id:
		return newDiscardedRestoreError(requested.Id)
	case len(requested.GetNamespaces()) == 0:
		return errors.New("the backup has no namespace")
	case restore == nil:
		restore = &wire.NamespaceRestore{Id: config.NextNamespaceId, BackupId: requested.BackupId, IsWholeCluster: requested.IsWholeCluster}
		config.Restores = append(config.Restores, restore)
	case restore.IsPublished:
		return nil
	}
	isNew := len(restore.Namespaces) == 0
	for _, added := range requested.CloneVT().Namespaces {
		if slices.ContainsFunc(restore.Namespaces,
			func(reserved *wire.RestoredNamespace) bool { return reserved.SourceId == added.SourceId }) {
			continue
		}
		name := added.Namespace.GetName()
		if other := config.FindUnpublishedRestore(name); other != nil {
			return newUnfinishedRestoreError(name, other)
		}
		if existing := config.FindNamespace(name); existing != nil {
			// The command checks only at its start that the namespaces which it replaces are empty.
			if !isNew || !requested.ReplacedNamespaces.Contains(existing.Id) {
				return fmt.Errorf("namespace=%q already exists", name)
			}
			restore.ReplacedNamespaces = restore.ReplacedNamespaces.Union(wire.NewNamespaceSet(existing.Id))
		}
		if err := ValidateConfig(&wire.ClusterConfig{Namespaces: []*wire.Namespace{added.Namespace}}); err != nil {
			return err
		}
		assignNamespaceID(config, added.Namespace)
		restore.Namespaces = append(restore.Namespaces, added)
	}
	return checkReservedNames(config)
}

// assignNamespaceID gives namespace the next ID of config.
func assignNamespaceID(config *wire.ClusterConfig, namespace *wire.Namespace) {
	namespace.Id = config.NextNamespaceId
	if namespace.ShardKey != nil {
		namespace.Id |= wire.ShardKeyNamespaceBit
	}
	config.NextNamespaceId++
}

// ValidateNamespaceName returns a *ConfigError if no namespace can have name.
func ValidateNamespaceName(name string) error {
	return ValidateConfig(&wire.ClusterConfig{Namespaces: []*wire.Namespace{{Name: name}}})
}

// checkReservedNames returns an error unless every restore of config can be published.
func checkReservedNames(config *wire.ClusterConfig) error {
	count := len(config.Namespaces)
	for _, restore := range config.Restores {
		if restore.IsPublished {
			continue
		}
		for _, reserved := range restore.ListNamespaces() {
			if existing := config.FindNamespace(reserved.Name); existing == nil {
				count++
			} else if !restore.ReplacedNamespaces.Contains(existing.Id) {
				return newUnfinishedRestoreError(reserved.Name, restore)
			}
		}
	}
	if count > MaxNamespaceCount {
		return fmt.Errorf("namespace_count=%d, with those of unfinished restores, exceeds the limit of %d", count, MaxNamespaceCount)
	}
	return nil
}

func publishRestore(config *wire.ClusterConfig, id uint32) error {
	restore := config.FindRestore(id)
	if restore == nil {
		return newDiscardedRestoreError(id)
	}
	if restore.IsPublished {
		return nil
	}
	restore.IsPublished = true
	config.Namespaces = append(config.Namespaces, restore.CloneVT().ListNamespaces()...)
	dropIDs(config, restore.ReplacedNamespaces)
	// A configuration file lists them in this order, so applying an equal one adds no revision.
	slices.SortFunc(config.Namespaces, func(a, b *wire.Namespace) int { return cmp.Compare(a.Name, b.Name) })
	return nil
}

func discardRestore(config *wire.ClusterConfig, id uint32) error {
	restore := config.FindRestore(id)
	if restore.GetIsPublished() {
		return fmt.Errorf("the restore of backup_id=%016x has finished meanwhile", restore.BackupId)
	}
	dropIDs(config, wire.CollectNamespaceIDs(restore.ListNamespaces()))
	return nil
}

func dropNamespace(config *wire.ClusterConfig, id uint32) error {
	index := slices.IndexFunc(config.Namespaces, func(namespace *wire.Namespace) bool { return namespace.Id == id })
	if index < 0 {
		return nil
	}
	name := config.Namespaces[index].Name
	if restore := config.FindUnpublishedRestore(name); restore != nil {
		return newUnfinishedRestoreError(name, restore)
	}
	dropIDs(config, wire.NewNamespaceSet(id))
	// A later namespace of that name can belong to somebody else.
	for _, token := range config.Access.GetTokens() {
		remaining := slices.DeleteFunc(slices.Clone(token.Namespaces), func(granted string) bool { return granted == name })
		if len(remaining) == 0 {
			token.Revoked = true
		} else {
			token.Namespaces = remaining
		}
	}
	return nil
}

func dropIDs(config *wire.ClusterConfig, ids *wire.NamespaceSet) {
	config.DroppedNamespaces = config.DroppedNamespaces.Union(ids).Union(ids.ToggleShardKeyBit())
	disableFeeds(config, ids)
	isDropped := func(namespace *wire.Namespace) bool { return ids.Contains(namespace.Id) }
	config.Namespaces = slices.DeleteFunc(config.Namespaces, isDropped)
	config.Restores = slices.DeleteFunc(config.Restores, func(restore *wire.NamespaceRestore) bool {
		return slices.ContainsFunc(restore.ListNamespaces(), isDropped)
	})
}

func enableFeed(config *wire.ClusterConfig, id uint32) error {
	if config.FindNamespaceByID(id) == nil {
		return fmt.Errorf("namespace_id=%d has been dropped", id)
	}
	if !config.Feeds.IsEnabled(id) {
		ids := append(config.Feeds.GetNamespaceIds(), id)
		slices.Sort(ids)
		config.Feeds = &wire.FeedSettings{Revision: config.Revision + 1, NamespaceIds: ids}
	}
	return nil
}

func disableFeeds(config *wire.ClusterConfig, ids *wire.NamespaceSet) {
	if enabled := config.Feeds.GetNamespaceIds(); slices.ContainsFunc(enabled, ids.Contains) {
		config.Feeds = &wire.FeedSettings{Revision: config.Revision + 1, NamespaceIds: slices.DeleteFunc(enabled, ids.Contains)}
	}
}
