package controller

import (
	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// reviseConfig replaces state.Config. A request that changes nothing passes whatever revision it
// expects, because it may be the retry of one that has applied.
func reviseConfig(state *wire.ClusterState, requested *wire.ClusterConfig, expectedRevision uint64) error {
	revised, err := topology.ReviseConfig(state.Config, requested)
	if revised != state.Config && expectedRevision != 0 && expectedRevision != state.Config.Revision {
		return wire.NewRequestError(wire.CodeConditionFailed, "the configuration has revision=%d, expected %d", state.Config.Revision, expectedRevision)
	}
	if err != nil {
		return wire.NewRequestError(wire.CodeInvalidArgument, "%v", err)
	}
	state.Config = revised
	return nil
}
