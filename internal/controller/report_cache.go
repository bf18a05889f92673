package controller

import (
	"github.com/kiwave/kvgate/internal/wire"
)

// maxRefreshedReplicaCount bounds the unchanged replicas that one round fetches again for their usage.
const maxRefreshedReplicaCount = 1024

// reportCache keeps the last report of each node, so that a round transfers and decodes only the
// replicas of nodes on which something has changed. The controller's node also serves clients, and
// most actions wait for it if it is busy.
type reportCache struct {
	byAddress map[string]*wire.NodeReport
	// nextIndex is the position in the addresses at which the next refresh starts.
	nextIndex int
}

// evictReports drops the reports whose turn it is to be refreshed: at least one, and all those of a
// small cluster.
func (c *reportCache) evictReports(addresses []string) {
	for visitedCount, replicaCount := 0, 0; visitedCount < len(addresses) && replicaCount < maxRefreshedReplicaCount; visitedCount++ {
		c.nextIndex = (c.nextIndex + 1) % len(addresses)
		replicaCount += len(c.byAddress[addresses[c.nextIndex]].GetReplicas())
		delete(c.byAddress, addresses[c.nextIndex])
	}
}

func (c *reportCache) storeReports(reports []*wire.NodeReport) {
	if c.byAddress == nil {
		c.byAddress = map[string]*wire.NodeReport{}
	}
	for _, report := range reports {
		c.byAddress[report.Node.Address] = report
	}
}
