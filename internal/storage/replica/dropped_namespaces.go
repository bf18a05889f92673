package replica

import "github.com/kiwave/kvgate/internal/wire"

// proposeDrop copies the dropped namespaces of the cluster's configuration into the shard, and reports whether it has
// proposed that. It waits for the migration of records, whose steps need the same records on every replica, and for
// the withdrawal of their cache grants.
func (r *Replica) proposeDrop(current *Leadership) bool {
	state := r.GetState()
	dropped := r.host.ClusterState().GetConfig().GetDroppedNamespaces()
	if r.ShardID == wire.MetadataShardID || state.Namespaces.GetDropped().Covers(dropped) ||
		!wire.RuleNamespaceLifeCycle.IsActive(state.EntryVersion) || len(state.RecordMigrationCursor) > 0 ||
		state.CacheGrants.Intersects(dropped) {
		return false
	}
	for _, own := range r.proposals.inFlight {
		if own.command.DroppedNamespaces != nil {
			return false
		}
	}
	r.propose(current, &proposal{command: &wire.Command{DroppedNamespaces: dropped}})
	return true
}

// DeleteDroppedKeys scans about maxBytes of the shard, and returns the number of keys of dropped namespaces that it has found.
func (r *Replica) DeleteDroppedKeys(maxBytes int) (keyCount int, err error) {
	shard := r.shard.Load()
	found, err := shard.FindDroppedKeys(maxBytes)
	if err != nil {
		return 0, err
	}
	return found.Count(), r.runShardTask(shard, func() error { return shard.DeleteDroppedKeys(found) })
}
