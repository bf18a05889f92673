package wire

import "slices"

func findElement[Element any](elements []*Element, matches func(*Element) bool) *Element {
	if index := slices.IndexFunc(elements, matches); index >= 0 {
		return elements[index]
	}
	return nil
}

// FindNamespace returns the published namespace with name, or nil.
func (x *ClusterConfig) FindNamespace(name string) *Namespace {
	return findElement(x.GetNamespaces(), func(namespace *Namespace) bool { return namespace.Name == name })
}

// FindNamespaceByID returns the published namespace with id, or nil.
func (x *ClusterConfig) FindNamespaceByID(id uint32) *Namespace {
	return findElement(x.GetNamespaces(), func(namespace *Namespace) bool { return namespace.Id == id })
}

// FindRestore returns the restore with id, or nil.
func (x *ClusterConfig) FindRestore(id uint32) *NamespaceRestore {
	return findElement(x.GetRestores(), func(restore *NamespaceRestore) bool { return restore.Id == id })
}

// FindUnpublishedRestore returns the restore that has reserved name, or nil.
func (x *ClusterConfig) FindUnpublishedRestore(name string) *NamespaceRestore {
	return findElement(x.GetRestores(), func(restore *NamespaceRestore) bool {
		hasName := func(restored *RestoredNamespace) bool { return restored.Namespace.GetName() == name }
		return !restore.IsPublished && slices.ContainsFunc(restore.Namespaces, hasName)
	})
}

// FindEqualRestore returns the restore of the same namespaces of the same backup under the same names as requested, or nil.
func (x *ClusterConfig) FindEqualRestore(requested *NamespaceRestore) *NamespaceRestore {
	isEqual := func(a, b *RestoredNamespace) bool {
		return a.SourceId == b.SourceId && a.Namespace.GetName() == b.Namespace.GetName()
	}
	return findElement(x.GetRestores(), func(restore *NamespaceRestore) bool {
		return restore.BackupId == requested.BackupId && restore.IsWholeCluster == requested.IsWholeCluster &&
			(restore.IsWholeCluster || slices.EqualFunc(restore.Namespaces, requested.Namespaces, isEqual))
	})
}

// ListNamespaces returns the namespaces with their IDs in the cluster.
func (x *NamespaceRestore) ListNamespaces() []*Namespace {
	namespaces := make([]*Namespace, len(x.GetNamespaces()))
	for index, restored := range x.GetNamespaces() {
		namespaces[index] = restored.Namespace
	}
	return namespaces
}

// FindRestore returns the shard's progress in the restore with id, or nil.
func (x *ShardNamespaces) FindRestore(id uint32) *ShardRestore {
	return findElement(x.GetRestores(), func(restore *ShardRestore) bool { return restore.RestoreId == id })
}

// FindBlockingRestore returns the restore that makes the shard refuse clients in namespaceID, or nil.
func (x *ShardNamespaces) FindBlockingRestore(namespaceID uint32) *ShardRestore {
	return findElement(x.GetRestores(), func(restore *ShardRestore) bool {
		return restore.isLoading(namespaceID) || restore.ReplacedNamespaces.Contains(namespaceID)
	})
}

func (x *ShardRestore) isLoading(namespaceID uint32) bool {
	return !x.IsFinished && x.LoadedNamespaces.Contains(namespaceID)
}

// IsRestoring reports whether the shard may have only some of the rows that a restore gives namespaceID.
func (x *ShardState) IsRestoring(namespaceID uint32) bool {
	isLoading := func(restore *ShardRestore) bool { return restore.isLoading(namespaceID) }
	return x.Restore.GetLocked() || slices.ContainsFunc(x.Namespaces.GetRestores(), isLoading)
}

// IsLockedByRestore reports whether an unfinished restore makes the shard refuse clients in a namespace that they can name.
func (x *ShardState) IsLockedByRestore() bool {
	replacesNamespace := func(restore *ShardRestore) bool { return !restore.IsFinished && restore.ReplacedNamespaces != nil }
	return x.GetRestore().GetLocked() || slices.ContainsFunc(x.GetNamespaces().GetRestores(), replacesNamespace)
}
