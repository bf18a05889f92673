package controller

import (
	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// changeNamespaces replaces state.Config.
func changeNamespaces(state *wire.ClusterState, change *wire.NamespaceChange) error {
	if !wire.RuleNamespaceLifeCycle.IsActive(state.EntryVersion) {
		return wire.NewRequestError(wire.CodeConditionFailed,
			"the cluster has entry_version=%d, which can neither restore nor drop a namespace, nor start its feed; upgrade every "+
				"storage node first", state.EntryVersion)
	}
	revised, err := topology.ChangeNamespaces(state.Config, change)
	if err != nil {
		return wire.NewRequestError(wire.CodeConditionFailed, "%v", err)
	}
	state.Config = revised
	return nil
}
