package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/clustermodel"
	"github.com/kiwave/kvgate/internal/wire"
)

// A diskModel derives the free space of nodes from their replicas, whose actual sizes may differ from the reported ones.
type diskModel struct {
	*modelCluster
	// capacityBytes has, by node ID, the free space without any replica.
	capacityBytes map[uint64]int
	// actualBytes has the size of each shard, by index.
	actualBytes []int
	// fullRoundCount counts the rounds in which a disk was full.
	fullRoundCount    int
	installedReplicas map[*clustermodel.Replica]bool
}

// newDiskModel returns three nodes on large disks, with data shards of actualBytes that report estimatedBytes.
func newDiskModel(t *testing.T, seed uint64, shardCount, actualBytes, estimatedBytes int) *diskModel {
	d := &diskModel{modelCluster: newModelCluster(t, seed, 3, 3, shardCount, Policy{}), capacityBytes: map[uint64]int{}, actualBytes: make([]int, shardCount+1)}
	d.installedReplicas = map[*clustermodel.Replica]bool{}
	for _, node := range d.State.Nodes {
		d.setFreeBytes(node, 100<<30).DiskReserveBytes = 1 << 30
	}
	for index := 1; index <= shardCount; index++ {
		d.actualBytes[index], d.Shards[index].Usage = actualBytes, &wire.ShardUsage{SizeBytes: uint64(estimatedBytes)}
	}
	return d
}

// addSpare adds a node to the zone index%3, with usableBytes above its reserve.
func (d *diskModel) addSpare(index, usableBytes int) *wire.Node {
	node := d.JoinNode(clustermodel.NewNode(index, 3))
	d.capacityBytes[node.Id] = testReserveBytes + usableBytes
	return node
}

// reportGrowth makes node report its projected growth, which a node of an earlier release does not.
func (d *diskModel) reportGrowth(node *wire.Node, growthBytes uint64) *wire.Node {
	d.Nodes[node.Id].DiskGrowthBytes = &growthBytes
	return node
}

// startDrain drains the node of zone 2 beside a small spare in that zone, which it returns, and a large one in zone 0.
func (d *diskModel) startDrain(usableBytes int) *wire.Node {
	d.State.Nodes[2].State = wire.NodeState_NODE_STATE_DRAINING
	d.addSpare(3, 100<<30)
	return d.addSpare(5, usableBytes)
}

// runWithDisks returns the number of learners that were added during duration.
func (d *diskModel) runWithDisks(duration time.Duration) int {
	addCount := d.AddCount
	for deadline := d.Now.Add(duration); d.Now.Before(deadline); d.runRound() {
		for nodeID, freeBytes := range d.capacityBytes {
			for index := range d.Shards {
				if d.installedReplicas[d.Shards[index].ReplicaByNodeID[nodeID]] {
					freeBytes -= d.actualBytes[index]
				}
			}
			for index := range d.Shards {
				freeBytes -= d.installSnapshot(nodeID, index, freeBytes)
			}
			d.fullRoundCount += toInt(d.setFreeBytes(d.State.FindNode(nodeID), uint64(max(freeBytes, 1))).DiskFull)
		}
	}
	return d.AddCount - addCount
}

// installSnapshot returns the bytes that the node's replica of a shard takes from now on. A node that reports its growth
// refuses a move that would not leave it, as the receiver of a snapshot does.
func (d *diskModel) installSnapshot(nodeID uint64, index, freeBytes int) int {
	shard, growthBytes := d.Shards[index], d.Nodes[nodeID].DiskGrowthBytes
	replica := shard.ReplicaByNodeID[nodeID]
	if replica == nil || d.installedReplicas[replica] || d.Now.Before(replica.CaughtUpAt) {
		return 0
	}
	isMove := CountMatches(shard.Descriptor.Replicas, (*wire.Replica).IsVoter) >= 3
	if isMove && growthBytes != nil && freeBytes-d.actualBytes[index] < testReserveBytes+int(*growthBytes) {
		replica.LacksSpace = true
		replica.CaughtUpAt = d.Now.Add(time.Hour)
		return 0
	}
	d.installedReplicas[replica] = true
	return d.actualBytes[index]
}

func (d *diskModel) requireReplicated(expectedSharedZoneCount int) {
	d.T.Helper()
	status := SummarizeStatus(d.buildView())
	sharedZoneCount := 0
	for _, shard := range status.Shards {
		sharedZoneCount += toInt(shard.SharedZone != "")
	}
	if status.UnderReplicatedShardCount != 0 || status.Nodes[2].ReplicaCount != 0 || sharedZoneCount != expectedSharedZoneCount {
		d.T.Errorf("under_replicated_shard_count=%d, replica_count=%d on the source and shared_zone_count=%d, expected 0, 0 and %d",
			status.UnderReplicatedShardCount, status.Nodes[2].ReplicaCount, sharedZoneCount, expectedSharedZoneCount)
	}
}

func TestDrainAndRepairLeaveSpaceForTheLog(t *testing.T) {
	for _, isRepair := range []bool{false, true} {
		t.Run(fmt.Sprintf("isRepair=%t", isRepair), func(t *testing.T) {
			d := newDiskModel(t, 1, 8, 7<<20, 7<<20)
			spare := d.startDrain(45 << 20)
			if isRepair {
				d.StopNode(d.State.Nodes[2], false)
			}
			d.runWithDisks(2 * time.Minute)
			// The Raft log and the uncompacted rows grow.
			d.capacityBytes[spare.Id] -= testReserveBytes / 3
			requireEqual(t, "learners after the growth", d.runWithDisks(2*time.Minute), 0)
			requireEqual(t, "full_round_count", d.fullRoundCount, 0)
			d.requireReplicated(5)
		})
	}
}

// The larger shard never fits on the spare, and must not keep the smaller one from it.
func TestShardReturnsToItsZoneOnceItsSizeIsCorrected(t *testing.T) {
	d := newDiskModel(t, 1, 2, 200<<20, 200<<20)
	d.actualBytes[1], d.Shards[1].Usage.SizeBytes = 57<<20, 88<<20
	d.startDrain(57<<20 + testReserveBytes/2)
	d.runWithDisks(time.Minute)
	d.requireReplicated(2)
	d.Shards[1].Usage = nil
	requireEqual(t, "learners while the size is unknown", d.runWithDisks(time.Minute), 0)
	d.Shards[1].Usage = &wire.ShardUsage{SizeBytes: 57 << 20}
	d.runWithDisks(time.Minute)
	d.requireReplicated(1)
}

func TestUnflushedShardsMoveToASmallSpareOneAtATime(t *testing.T) {
	d := newDiskModel(t, 1, 2, 29<<20, 0)
	d.startDrain(45 << 20)
	d.runWithDisks(time.Minute)
	requireEqual(t, "full_round_count", d.fullRoundCount, 0)
	d.requireReplicated(1)
}

// Each size is wrong by up to the margin, in either direction, and changes its error once.
func TestMovesEndWithInexactSizes(t *testing.T) {
	for _, reportsGrowth := range []bool{false, true} {
		t.Run(fmt.Sprintf("reportsGrowth=%t", reportsGrowth), func(t *testing.T) { checkInexactSizes(t, reportsGrowth) })
	}
}

func checkInexactSizes(t *testing.T, reportsGrowth bool) {
	seeds := []uint64{322, 413, 535} // These moved one shard back and forth.
	for seed := range max(*seedCountFlag, 100) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		random := rand.New(rand.NewPCG(seed, 1))
		d := newDiskModel(t, seed, 1+random.IntN(8), 0, 0)
		for index := 1; index < len(d.Shards); index++ {
			d.actualBytes[index] = random.IntN(testReserveBytes)
		}
		for _, spare := range []*wire.Node{d.startDrain(random.IntN(4 * testReserveBytes)), d.addSpare(8, random.IntN(2*testReserveBytes))} {
			if reportsGrowth {
				d.reportGrowth(spare, testReserveBytes*28/75)
			}
		}
		for range 2 {
			for index := 1; index < len(d.Shards); index++ {
				d.Shards[index].Usage.SizeBytes = uint64(max(d.actualBytes[index]+random.IntN(testReserveBytes)-testReserveBytes/2, 0))
			}
			d.runWithDisks(time.Minute)
			if addCount := d.runWithDisks(time.Minute); addCount != 0 || d.fullRoundCount != 0 || SummarizeStatus(d.buildView()).Nodes[2].ReplicaCount != 0 {
				t.Errorf("seed=%d: add_count=%d in the second minute and full_round_count=%d, expected 0, 0 and an empty source", seed, addCount, d.fullRoundCount)
			}
		}
	}
}

// The voters share zones, and the node of the third zone has no replica.
func TestEquallyLowDisksMoveNothing(t *testing.T) {
	for _, freeBytes := range []uint64{testReserveBytes * 3 / 4, testReserveBytes, testReserveBytes*3/2 - 1} {
		m := newModelCluster(t, 1, 4, 2, 8, Policy{})
		m.JoinNode(clustermodel.NewNode(5, 3))
		for _, node := range m.State.Nodes {
			m.setFreeBytes(node, freeBytes)
		}
		m.runFor(5 * time.Minute)
		requireEqual(t, fmt.Sprintf("add_count with free_bytes=%d", freeBytes), m.AddCount, 0)
	}
}

func TestMarginNeverTakesTheLastCopyOutsideAZone(t *testing.T) {
	for _, test := range []struct{ isRepair, reportsGrowth bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		d := newDiskModel(t, 1, 4, 1<<20, 1<<20)
		d.addSpare(3, 100<<30)
		d.addSpare(6, 100<<30)
		for _, index := range []int{4, 5} {
			if spare := d.addSpare(index, testReserveBytes/3); test.reportsGrowth {
				d.reportGrowth(spare, testReserveBytes/4)
			}
		}
		for _, source := range d.State.Nodes[1:3] {
			if source.State = wire.NodeState_NODE_STATE_DRAINING; test.isRepair {
				d.StopNode(source, false)
			}
			d.runWithDisks(5 * time.Minute)
		}
		if !test.isRepair && !test.reportsGrowth {
			d.requireDrainAwaitsUpgrade(d.State.Nodes[5:])
		}
		for _, shard := range d.buildView().Shards {
			zones := map[string]bool{}
			for _, voter := range shard.Voters {
				zones[voter.Node.Zone] = !voter.Node.isDraining()
			}
			if len(zones) < 2 || slices.Contains(slices.Collect(maps.Values(zones)), false) {
				t.Errorf("%+v: shard_id=%d has zones=%v, expected active voters in at least two", test, shard.Descriptor.ShardId, zones)
			}
		}
	}
}

// requireDrainAwaitsUpgrade expects two zones for every shard and a cause in the status. It then upgrades spares.
func (d *diskModel) requireDrainAwaitsUpgrade(spares []*wire.Node) {
	d.T.Helper()
	for _, shard := range d.buildView().Shards {
		if !slices.ContainsFunc(shard.Voters, func(voter *ReplicaView) bool { return voter.Node.Zone != shard.Voters[0].Node.Zone }) {
			d.T.Errorf("shard={%v} has all voters in one zone", shard.Descriptor)
		}
	}
	if causes := fmt.Sprint(d.describeBlockedDrains()); !strings.Contains(causes, "upgrade this node") {
		d.T.Errorf("causes=%s, expected the advice to upgrade a spare", causes)
	}
	for _, spare := range spares {
		d.reportGrowth(spare, testReserveBytes/4)
	}
	d.runWithDisks(5 * time.Minute)
}

func TestUnflushedShardMovesOnce(t *testing.T) {
	d := newDiskModel(t, 1, 1, 57<<20, 0)
	d.Shards[1].Usage.UnflushedBytes = 57 << 20
	d.reportGrowth(d.startDrain(45<<20), testReserveBytes/4)
	requireEqual(t, "add_count", d.runWithDisks(5*time.Minute), len(d.Shards))
	requireEqual(t, "full_round_count", d.fullRoundCount, 0)
	d.requireReplicated(1)
}

// The source omits the unflushed rows, as an earlier release does.
func TestMoveThatFillsItsTargetBacksOff(t *testing.T) {
	d := newDiskModel(t, 1, 1, 57<<20, 0)
	d.startDrain(45 << 20)
	d.runWithDisks(time.Hour)
	d.requireReplicated(1)
	if addCount := d.runWithDisks(time.Hour); addCount > 2 {
		t.Errorf("add_count=%d in the second hour, expected at most 2", addCount)
	}
}

func TestShardKeepsItsZoneExactlyIfItFitsBesideTheGrowth(t *testing.T) {
	for growthBytes, sharedZoneCount := range map[uint64]int{11 << 20: 0, 11<<20 + 1: 1} {
		d := newDiskModel(t, 1, 1, 57<<20, 57<<20)
		d.reportGrowth(d.startDrain(68<<20), growthBytes)
		d.runWithDisks(5 * time.Minute)
		d.requireReplicated(sharedZoneCount)
	}
}

func TestShardLeavesItsOnlyZoneForANodeWithoutTheMargin(t *testing.T) {
	d := newDiskModel(t, 1, 4, 1<<20, 1<<20)
	d.addSpare(3, 100<<30)
	d.addSpare(6, 100<<30)
	for _, source := range d.State.Nodes[1:3] {
		source.State = wire.NodeState_NODE_STATE_DRAINING
		d.runWithDisks(5 * time.Minute)
	}
	d.reportGrowth(d.addSpare(4, testReserveBytes/3), testReserveBytes/4)
	d.runWithDisks(5 * time.Minute)
	requireEqual(t, "replica_count of the spare", int(SummarizeStatus(d.buildView()).Nodes[5].ReplicaCount), len(d.Shards))
	requireEqual(t, "full_round_count", d.fullRoundCount, 0)
	requireEqual(t, "later add_count", d.runWithDisks(5*time.Minute), 0)
}

func TestLastCopyOutsideAZoneLeavesSpaceForTheGrowth(t *testing.T) {
	const growthBytes = testReserveBytes / 3
	d := newDiskModel(t, 1, 8, 7<<20, 7<<20)
	// The other two voters end in zone 0.
	d.addSpare(6, 100<<30)
	d.State.Nodes[1].State = wire.NodeState_NODE_STATE_DRAINING
	d.runWithDisks(5 * time.Minute)
	spare := d.reportGrowth(d.startDrain(45<<20), growthBytes)
	d.runWithDisks(2 * time.Minute)
	d.capacityBytes[d.reportGrowth(spare, 0).Id] -= growthBytes
	d.runWithDisks(time.Minute)
	requireEqual(t, "full_round_count", d.fullRoundCount, 0)
	requireEqual(t, "replica_count of the spare", SummarizeStatus(d.buildView()).Nodes[5].ReplicaCount, 5)
}

func TestMoveIsRepeatedAfterAStaleReportOfAFullDisk(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 1, Policy{})
	spare := m.setFreeBytes(m.JoinNode(clustermodel.NewNode(5, 3)), 1<<30)
	spare.DropsSnapshots = true
	m.State.Nodes[2].State = wire.NodeState_NODE_STATE_DRAINING
	m.runFor(time.Second)
	spare.DiskFull = true
	m.runFor(time.Second)
	spare.DiskFull = false
	spare.DropsSnapshots = false
	m.runFor(10 * time.Second)
	requireEqual(t, "replica_count of the source", SummarizeStatus(m.buildView()).Nodes[2].ReplicaCount, 0)
}
