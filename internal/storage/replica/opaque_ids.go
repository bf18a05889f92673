package replica

import "github.com/kiwave/kvgate/internal/wire"

// opaqueIDPolicies has the namespaces of config that do not keep opaque request IDs permanently, by ID.
type opaqueIDPolicies struct {
	config     *wire.ClusterConfig
	namespaces map[uint32]*wire.Namespace
}

// findOpaqueIDPolicy returns the namespace with namespaceID, or nil if it has the default policy or is unknown.
func (s *Set) findOpaqueIDPolicy(namespaceID uint32) *wire.Namespace {
	config, policies := s.host.ClusterState().GetConfig(), s.opaqueIDPolicies.Load()
	if policies == nil || policies.config != config {
		policies = &opaqueIDPolicies{config: config, namespaces: map[uint32]*wire.Namespace{}}
		for _, namespace := range config.GetNamespaces() {
			if namespace.FormatOpaqueIDPolicy() != "" {
				policies.namespaces[namespace.Id] = namespace
			}
		}
		s.opaqueIDPolicies.Store(policies)
	}
	return policies.namespaces[namespaceID]
}

// setOpaqueIDFields completes the request of write for a command of entryVersion.
func (r *Replica) setOpaqueIDFields(write *Write, entryVersion uint32) {
	request := write.Request
	request.OpaqueIdRetentionHours, request.RejectsOpaqueIds, request.UnrecordedIndex = 0, false, 0
	if !wire.RuleOpaqueIDPolicy.IsActive(entryVersion) {
		return
	}
	policy := r.set.findOpaqueIDPolicy(request.NamespaceId)
	request.OpaqueIdRetentionHours, request.RejectsOpaqueIds = policy.GetOpaqueIdRetentionHours(), policy.GetRejectsOpaqueIds()
	// A snapshot that has replaced the shard may have deleted records during the search.
	if write.prefetchedShard == r.shard.Load() {
		request.UnrecordedIndex = write.unrecordedIndex
	}
}
