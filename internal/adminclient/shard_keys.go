package adminclient

import (
	"context"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// FindNewShardKey returns a namespace of requested that has a shard key and that current lacks, or nil.
func FindNewShardKey(current, requested *wire.ClusterConfig) *wire.Namespace {
	for _, namespace := range requested.GetNamespaces() {
		if namespace.ShardKey != nil && current.FindNamespace(namespace.Name) == nil {
			return namespace
		}
	}
	return nil
}

// CheckShardKeyVersion refuses namespace, which has a shard key, if the entry version of state has no shard keys.
func CheckShardKeyVersion(state *wire.ClusterState, namespace *wire.Namespace) error {
	if wire.RuleShardKeys.IsActive(state.EntryVersion) {
		return nil
	}
	return wire.NewRequestError(wire.CodeConditionFailed,
		"namespace %q has a shard_key, which the cluster's entry_version=%d lacks; upgrade every storage node first",
		namespace.Name, state.EntryVersion)
}

// checkShardKeySupport runs in the caller, because a node of an earlier release would create the namespace without its shard key.
func checkShardKeySupport(
	ctx context.Context, pool *transport.Pool, addresses []string, clusterID uint64, requested *wire.ClusterConfig,
) error {
	namespace := FindNewShardKey(nil, requested)
	if namespace == nil {
		return nil
	}
	read := &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_ReadState{ReadState: true}, ClusterId: clusterID}
	state, err := Administer(ctx, pool, addresses, read)
	if err != nil {
		return err
	}
	return CheckShardKeyVersion(state, namespace)
}
