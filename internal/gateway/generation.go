package gateway

import (
	"fmt"

	"github.com/kiwave/kvgate/internal/wire"
)

func (m *membership) getGeneration() uint64 {
	return m.version / wire.StateVersionMargin
}

// describeCluster sets the fields of load by which a client identifies the cluster and its history.
func (m *membership) describeCluster(load *wire.Load) {
	load.ClusterId = m.clusterID
	load.Generation = m.getGeneration()
}

// checkGeneration returns an error if the generation of members is below Config.MinGeneration or clientGeneration, because
// its nodes may then be those that trust-survivors has retired. The gateway does not retain clientGeneration: one
// client's wrong value would make it refuse all others.
func (g *Gateway) checkGeneration(members *membership, clientGeneration uint64) error {
	generation := members.getGeneration()
	switch {
	case generation < g.config.MinGeneration:
		return fmt.Errorf("the gateway's cluster state has generation=%d, below --min-generation=%d", generation, g.config.MinGeneration)
	case generation < clientGeneration:
		return fmt.Errorf("the gateway's cluster state has generation=%d, below the client's generation=%d", generation, clientGeneration)
	}
	return nil
}
