package controller

import (
	"errors"
	"testing"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestRejectionAfterUnknownOutcomeIsUnknownOutcome(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *fakeCluster) {
		c.bootstrapCluster()
		c.runLocked(func() { c.lostPutResponseCount = 1 })
		_, err := c.nodes[0].service.commitChange(t.Context(), func(state *wire.ClusterState) error {
			if state.Nodes[0].State == wire.NodeState_NODE_STATE_DRAINING {
				return wire.NewRequestError(wire.CodeConditionFailed, "the node is draining")
			}
			state.Nodes[0].State = wire.NodeState_NODE_STATE_DRAINING
			return nil
		})
		requireEqual(t, "is errOutcomeUnknown", errors.Is(err, adminclient.ErrOutcomeUnknown), true)
		requireEqual(t, "code", newAdminResponse(nil, err).Code, wire.CodeOutcomeUnknown)
	})
}
