package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/clustermodel"
	"github.com/kiwave/kvgate/internal/wire"
)

// The spare of the source's zone fits the shards without the margin. The node of another zone may be as full, and reports
// either no growth, as release v0.4.0 does, or no disk size.
func TestShardsKeepTheirZoneBesideNodesOfUnknownSpace(t *testing.T) {
	for _, test := range []struct{ isRepair, reportsSize bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			d := newDiskModel(t, 1, 4, 1<<20, 1<<20)
			d.State.Nodes[2].State = wire.NodeState_NODE_STATE_DRAINING
			other := d.setFreeBytes(d.JoinNode(clustermodel.NewNode(3, 3)), testReserveBytes*4/3)
			if !test.reportsSize {
				other.DiskReserveBytes = 0
			}
			d.reportGrowth(d.addSpare(5, testReserveBytes/3), testReserveBytes/4)
			if test.isRepair {
				d.StopNode(d.State.Nodes[2], false)
			}
			d.runWithDisks(5 * time.Minute)
			d.requireReplicated(0)
		})
	}
}

func TestDrainedNodeOfUnknownSpaceLeavesTheMarginInForce(t *testing.T) {
	d := newDiskModel(t, 1, 8, 7<<20, 7<<20)
	drained := d.JoinNode(clustermodel.NewNode(4, 3))
	d.State.FindNode(drained.Id).State = wire.NodeState_NODE_STATE_DRAINING
	d.setFreeBytes(drained, 100<<30).DiskReserveBytes = 0
	spare := d.startDrain(45 << 20)
	d.runWithDisks(2 * time.Minute)
	d.capacityBytes[spare.Id] -= testReserveBytes / 3
	d.runWithDisks(time.Minute)
	requireEqual(t, "full_round_count", d.fullRoundCount, 0)
	d.requireReplicated(5)
}
