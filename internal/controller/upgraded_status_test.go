package controller

import (
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestStatusOfAnEarlierReleaseIsReplacedByAnUpgradedOne(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *fakeCluster) {
		c.bootstrapCluster()
		earlier := c.fetchStatus()
		requireEqual(t, "the status stays without an upgraded node", PreferUpgradedStatus(t.Context(), c.pool, earlier), earlier)

		c.runLocked(func() {
			c.modifyReport = func(report *wire.NodeReport) {
				if report.Node.Id == c.nodes[2].node.Id {
					report.MaxEntryVersion = wire.MaxEntryVersion
					report.Peers = []*wire.PeerReport{{NodeId: c.nodes[0].node.Id, ClockConflictMs: -2000}}
				}
			}
		})
		requireEqual(t, "clock_conflict_count", len(PreferUpgradedStatus(t.Context(), c.pool, earlier).ClockConflicts), 1)

		earlier.ReporterName = c.nodes[2].node.Name
		requireEqual(t, "the status of an upgraded node stays", PreferUpgradedStatus(t.Context(), c.pool, earlier), earlier)
	})
}
