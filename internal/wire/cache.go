package wire

import (
	"bytes"
	"cmp"
	"slices"
)

// CacheLogHash belongs to the shard that has the invalidation log. That is the first data shard, which keeps it in every split.
const CacheLogHash = MetadataHash + 1

// MaxCachedValueBytes is the largest value that a gateway caches.
const MaxCachedValueBytes = 64 << 10

// CauseUnmarked is the short name of its refusal cause.
const CauseUnmarked = RefusalCause_REFUSAL_CAUSE_UNMARKED

// IsCached reports whether the namespace declares partitionKey as cached. x may be nil.
func (x *Namespace) IsCached(partitionKey []byte) bool {
	for _, prefix := range x.GetCachedPrefixes() {
		if len(partitionKey) >= len(prefix) && string(partitionKey[:len(prefix)]) == prefix {
			return true
		}
	}
	return false
}

// HasCachedPrefixes reports whether any namespace has one.
func (x *ClusterConfig) HasCachedPrefixes() bool {
	return slices.ContainsFunc(x.GetNamespaces(), func(namespace *Namespace) bool { return len(namespace.CachedPrefixes) > 0 })
}

// BuildCacheGrants returns the grants that every data shard should have.
func (x *ClusterConfig) BuildCacheGrants() *CacheGrants {
	grants := &CacheGrants{Revision: x.GetRevision()}
	for _, namespace := range x.GetNamespaces() {
		if len(namespace.CachedPrefixes) == 0 {
			continue
		}
		granted := &GrantedNamespace{Id: namespace.Id}
		for _, prefix := range namespace.CachedPrefixes {
			granted.Prefixes = append(granted.Prefixes, []byte(prefix))
		}
		grants.Namespaces = append(grants.Namespaces, granted)
	}
	slices.SortFunc(grants.Namespaces, func(left, right *GrantedNamespace) int { return cmp.Compare(left.Id, right.Id) })
	return grants
}

// IsEmpty accepts nil.
func (x *CacheGrants) IsEmpty() bool {
	return len(x.GetNamespaces()) == 0
}

// Contains reports whether the partition is granted.
func (x *CacheGrants) Contains(namespaceID uint32, partitionKey []byte) bool {
	index, found := slices.BinarySearchFunc(x.GetNamespaces(), namespaceID, func(granted *GrantedNamespace, id uint32) int {
		return cmp.Compare(granted.Id, id)
	})
	isPrefix := func(prefix []byte) bool { return bytes.HasPrefix(partitionKey, prefix) }
	return found && slices.ContainsFunc(x.Namespaces[index].Prefixes, isPrefix)
}

// Covers reports whether x contains every partition that other does.
func (x *CacheGrants) Covers(other *CacheGrants) bool {
	return !slices.ContainsFunc(other.GetNamespaces(), func(granted *GrantedNamespace) bool {
		return slices.ContainsFunc(granted.Prefixes, func(prefix []byte) bool { return !x.Contains(granted.Id, prefix) })
	})
}

// Intersects reports whether a partition of one of namespaces is granted.
func (x *CacheGrants) Intersects(namespaces *NamespaceSet) bool {
	return slices.ContainsFunc(x.GetNamespaces(), func(granted *GrantedNamespace) bool { return namespaces.Contains(granted.Id) })
}

// Reaches reports whether the update brings its recipient to position or beyond. Both may be nil.
func (x *CacheUpdate) Reaches(position *CachePosition) bool {
	return x != nil && position != nil && x.Generation == position.Generation && x.Position >= position.Position
}

// IsCacheableRead reports whether a gateway may answer the operation from cached rows.
func (x *Operation) IsCacheableRead() bool {
	return x.Type == OpGet || x.Type == OpRedisRead && !x.HasRedisFlag(RedisConditional) && !x.FetchesScriptClock()
}

// IsCacheable reports whether the result of a get can stay current until a write.
func (x *Result) IsCacheable() bool {
	return x.Code == CodeNotFound || x.Code == CodeOK && x.ExpiresAtMs == 0 && len(x.Value) <= MaxCachedValueBytes
}
