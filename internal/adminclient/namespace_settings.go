package adminclient

import (
	"context"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// A NewSetting is a setting of a namespace that a storage node without Rule would ignore.
type NewSetting struct {
	Namespace, Name string
	Rule            wire.Rule
}

// FindNewSetting returns such a setting that requested has and current lacks, or nil.
func FindNewSetting(current, requested *wire.ClusterConfig) *NewSetting {
	for _, namespace := range requested.GetNamespaces() {
		switch {
		case namespace.ShardKey != nil && current.FindNamespace(namespace.Name) == nil:
			return &NewSetting{namespace.Name, "shard_key", wire.RuleShardKeys}
		case namespace.DefaultTtlMs != 0 && current.FindNamespace(namespace.Name).GetDefaultTtlMs() == 0:
			return &NewSetting{namespace.Name, "default_ttl", wire.RuleDefaultTTL}
		}
	}
	return nil
}

// CheckVersion refuses the setting if the entry version of state lacks its rule.
func (s *NewSetting) CheckVersion(state *wire.ClusterState) error {
	if s.Rule.IsActive(state.EntryVersion) {
		return nil
	}
	return wire.NewRequestError(wire.CodeConditionFailed,
		"namespace %q has a %s, which the cluster's entry_version=%d lacks; upgrade every storage node first",
		s.Namespace, s.Name, state.EntryVersion)
}

// checkSettingSupport runs in the caller, because a node of an earlier release would accept the namespace and ignore its setting.
func checkSettingSupport(
	ctx context.Context, pool *transport.Pool, addresses []string, clusterID uint64, requested *wire.ClusterConfig,
) error {
	setting := FindNewSetting(nil, requested)
	if setting == nil {
		return nil
	}
	read := &wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_ReadState{ReadState: true}, ClusterId: clusterID}
	state, err := Administer(ctx, pool, addresses, read)
	if err != nil {
		return err
	}
	return setting.CheckVersion(state)
}
