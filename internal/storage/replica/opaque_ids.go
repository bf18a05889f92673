package replica

import "github.com/kiwave/kvgate/internal/wire"

// setOpaqueIDFields completes the request of write for a command of entryVersion.
func (r *Replica) setOpaqueIDFields(write *Write, entryVersion uint32) {
	request := write.Request
	request.OpaqueIdRetentionHours, request.RejectsOpaqueIds, request.UnrecordedIndex = 0, false, 0
	if !wire.RuleOpaqueIDPolicy.IsActive(entryVersion) {
		return
	}
	policy := r.set.FindNamespace(request.NamespaceId)
	request.OpaqueIdRetentionHours, request.RejectsOpaqueIds = policy.GetOpaqueIdRetentionHours(), policy.GetRejectsOpaqueIds()
	// A snapshot that has replaced the shard may have deleted records during the search.
	if write.prefetchedShard == r.shard.Load() {
		request.UnrecordedIndex = write.unrecordedIndex
	}
}
