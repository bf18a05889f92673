package placement

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/clustermodel"
	"github.com/kiwave/kvgate/internal/wire"
)

var (
	seedCountFlag    = flag.Uint64("placement.seeds", 40, "the number of seeds of TestSeededClusters")
	maxNodeCountFlag = flag.Int("placement.nodes", 24, "the most nodes of a cluster of TestSeededClusters, up to 1000")
)

const (
	seededReserveBytes = 1 << 30
	seededGrowthBytes  = seededReserveBytes / 4
	// seededMaxShardBytes is also the least capacity, because a repair gives an empty node its first replica at any size.
	seededMaxShardBytes = 1 << 34
)

type moveKey struct{ shardID, targetNodeID uint64 }

// A seededCluster has shards and disks of unequal sizes. It checks the invariants of placement in every round.
type seededCluster struct {
	*modelCluster
	zoneCount int
	// capacityBytes and usedBytes are by node ID. The capacity excludes the reserve and the growth.
	capacityBytes, usedBytes map[uint64]uint64
	isCut                    map[uint64]bool
	meanCapacityBytes        float64
	// hasEarlierRelease makes the leaders drop replaced_replica_id, and half of the nodes omit their growth.
	hasEarlierRelease bool
	// exchangeCounts has, by shard and node, how often a learner there has replaced a voter.
	exchangeCounts map[moveKey]int
}

func drawLogUniform(random *rand.Rand, minimum, maximum float64) float64 {
	return minimum * math.Pow(maximum/minimum, random.Float64())
}

func newSeededCluster(t *testing.T, seed uint64) *seededCluster {
	random := rand.New(rand.NewPCG(seed, 2))
	// Squaring makes large clusters rare, because they take most of the time.
	nodeCount := int(math.Round(3 * math.Pow(float64(*maxNodeCountFlag)/3, math.Pow(random.Float64(), 2))))
	if seed == 0 {
		nodeCount = *maxNodeCountFlag
	}
	c := &seededCluster{
		zoneCount: []int{3, 3, 3, 1, 2, 4, 5}[seed%7], hasEarlierRelease: seed%5 == 4,
		capacityBytes: map[uint64]uint64{}, isCut: map[uint64]bool{}, exchangeCounts: map[moveKey]int{},
	}
	c.modelCluster = newModelCluster(t, seed, nodeCount, c.zoneCount, nodeCount+random.IntN(min(8*nodeCount, 1000)), Policy{})
	c.activeInterval, c.idleInterval = time.Second, 20*time.Second
	c.checkStep = c.checkFaultTolerance
	for _, shard := range c.Shards {
		shard.Usage = &wire.ShardUsage{SizeBytes: uint64(drawLogUniform(random, 1<<28, seededMaxShardBytes)) * min(shard.Descriptor.ShardId, 1)}
	}
	c.measureUsedBytes()
	minShare := 0.2 + 0.6*random.Float64()
	for _, node := range c.State.Nodes {
		capacityBytes := float64(c.usedBytes[node.Id]+seededReserveBytes) / drawLogUniform(random, minShare, 0.95)
		c.capacityBytes[node.Id] = max(uint64(capacityBytes), seededMaxShardBytes)
		c.meanCapacityBytes += capacityBytes / float64(nodeCount)
	}
	c.beforeRound = c.updateDisks
	return c
}

// measureUsedBytes counts half of a replica that is in transfer.
func (c *seededCluster) measureUsedBytes() {
	c.usedBytes = map[uint64]uint64{}
	for _, shard := range c.Shards {
		for nodeID, replica := range shard.ReplicaByNodeID {
			c.usedBytes[nodeID] += shard.Usage.SizeBytes >> toInt(c.Now.Before(replica.CaughtUpAt))
		}
	}
}

func (c *seededCluster) updateDisks() {
	c.measureUsedBytes()
	for nodeID, node := range c.Nodes {
		if c.usedBytes[nodeID] > c.capacityBytes[nodeID] {
			c.T.Fatalf("node_id=%x has used_bytes=%d, above capacity_bytes=%d", nodeID, c.usedBytes[nodeID], c.capacityBytes[nodeID])
		}
		node.DiskReserveBytes = seededReserveBytes
		node.DiskFreeBytes = seededReserveBytes + seededGrowthBytes + c.capacityBytes[nodeID] - c.usedBytes[nodeID]
		if !c.hasEarlierRelease || nodeID%2 == 0 {
			node.DiskGrowthBytes = new(uint64(seededGrowthBytes))
		}
	}
}

// describeVoters returns the number of zones of the shard's voters, with addedID in place of removedID, and of cut links between them.
func (c *seededCluster) describeVoters(shard *wire.ShardDescriptor, removedID, addedID uint64) (zoneCount, cutCount int) {
	var nodeIDs []uint64
	for _, replica := range shard.Replicas {
		if replica.IsVoter() && replica.Id != removedID || replica.Id == addedID {
			nodeIDs = append(nodeIDs, replica.NodeId)
		}
	}
	zones := map[string]bool{}
	for _, nodeID := range nodeIDs {
		zones[c.State.FindNode(nodeID).Zone] = true
		cutPeerID := c.Nodes[nodeID].CutPeer.GetId()
		cutCount += toInt(slices.Contains(nodeIDs, cutPeerID) && c.IsUp(nodeID) && c.IsUp(cutPeerID))
	}
	return len(zones), cutCount
}

// checkFaultTolerance lets no exchange add a cut link, and lets one give up a zone only to leave a draining node or a cut link.
func (c *seededCluster) checkFaultTolerance(request *wire.ShardAdminRequest) {
	change, shard := request.GetChangeReplicas(), c.Shards[request.ShardId]
	if nodeID := change.GetAddLearnerNodeId(); nodeID != 0 {
		limitBytes := (c.capacityBytes[nodeID] + seededGrowthBytes) / 100 * maxDiskPercent
		if change.ReplacedReplicaId == 0 && request.ShardId != wire.MetadataShardID && c.usedBytes[nodeID] > 0 &&
			c.usedBytes[nodeID]+shard.Usage.SizeBytes > limitBytes {
			c.T.Fatalf("request={%v} repairs past limit_bytes=%d", request, limitBytes)
		}
		if c.hasEarlierRelease {
			change.ReplacedReplicaId = 0
		}
	}
	if change.GetPromoteReplicaId() == 0 || change.DemoteReplicaId == 0 {
		return
	}
	c.exchangeCounts[moveKey{request.ShardId, shard.Descriptor.FindReplica(change.PromoteReplicaId).NodeId}]++
	zoneCount, cutCount := c.describeVoters(shard.Descriptor, 0, 0)
	nextZoneCount, nextCutCount := c.describeVoters(shard.Descriptor, change.DemoteReplicaId, change.PromoteReplicaId)
	isDrain := c.State.FindNode(shard.Descriptor.FindReplica(change.DemoteReplicaId).NodeId).State == wire.NodeState_NODE_STATE_DRAINING
	if nextCutCount > 0 || nextZoneCount < zoneCount && !isDrain && (cutCount == 0 || nextZoneCount == 1) {
		c.T.Fatalf("request={%v} changes zone_count from %d to %d and cut_count from %d to %d",
			request, zoneCount, nextZoneCount, cutCount, nextCutCount)
	}
}

func (c *seededCluster) injectFault() {
	node := c.State.Nodes[c.Random.IntN(len(c.State.Nodes))]
	switch c.Random.IntN(8) {
	case 0, 1:
		c.StopNode(node, c.Random.IntN(2) == 0)
	case 2:
		c.RestartNode(node)
	case 3:
		c.capacityBytes[c.AddNode(c.zoneCount).Id] = max(uint64(c.meanCapacityBytes*drawLogUniform(c.Random, 0.1, 10)), seededMaxShardBytes)
	case 4:
		// The error for too few remaining nodes leaves the state unchanged.
		_ = SetNodeState(c.buildView(), node.Name, wire.NodeState_NODE_STATE_DRAINING)
	case 5:
		node.State = wire.NodeState_NODE_STATE_ACTIVE
	case 6:
		replicas := c.Shards[c.Random.IntN(len(c.Shards))].Descriptor.Replicas
		// A node with two cut links could be demoted, which the model permits only for one that is down.
		if !c.isCut[replicas[0].NodeId] && !c.isCut[replicas[1].NodeId] {
			c.isCut[replicas[0].NodeId], c.isCut[replicas[1].NodeId] = true, true
			c.Nodes[replicas[0].NodeId].CutPeer = c.State.FindNode(replicas[1].NodeId)
		}
	case 7:
		c.history = NewHistory(c.history.policy)
	}
}

// requireConvergence runs without faults until the planner has been idle for longer than any of its delays.
func (c *seededCluster) requireConvergence() {
	clear(c.exchangeCounts)
	c.StepLossRate = 0
	idleInterval := c.idleInterval
	c.idleInterval = 2 * time.Minute
	for roundCount, activeAt := 0, c.Now; c.Now.Sub(activeAt) < c.history.policy.LearnerTimeout; roundCount++ {
		if c.runRound() {
			activeAt = c.Now
		}
		if roundCount > 1000 {
			c.T.Fatalf("the planner is still active after %d rounds", roundCount)
		}
	}
	for key, count := range c.exchangeCounts {
		// A light shard may return once, to even out the counts after heavier ones have moved.
		if count > 2 {
			c.T.Fatalf("shard_id=%d has moved to node_id=%x %d times", key.shardID, key.targetNodeID, count)
		}
	}
	stepCount := c.StepCount
	c.history = NewHistory(c.history.policy)
	c.runFor(20 * time.Minute)
	requireEqual(c.T.(*testing.T), "step_count of a new controller", c.StepCount-stepCount, 0)
	c.idleInterval = idleInterval
}

// requireNoAvoidableDefect looks for a shard with a defect that a node with ample space would remove.
func (c *seededCluster) requireNoAvoidableDefect() {
	for _, shard := range c.Shards {
		var voters []*wire.Node
		for _, replica := range shard.Descriptor.Replicas {
			if replica.IsVoter() {
				voters = append(voters, c.State.FindNode(replica.NodeId))
			}
		}
		zoneCount, _ := c.describeVoters(shard.Descriptor, 0, 0)
		for _, target := range c.State.Nodes {
			if target.State != wire.NodeState_NODE_STATE_ACTIVE || slices.Contains(voters, target) ||
				c.usedBytes[target.Id]+shard.Usage.SizeBytes+seededReserveBytes > c.capacityBytes[target.Id]/100*maxBalancedDiskPercent {
				continue
			}
			isNewZone := !slices.ContainsFunc(voters, func(voter *wire.Node) bool { return voter.Zone == target.Zone })
			if len(voters) < 3 || zoneCount < 3 && isNewZone || slices.ContainsFunc(voters, func(voter *wire.Node) bool {
				isOverused := c.usedBytes[voter.Id] > (c.capacityBytes[voter.Id]+seededGrowthBytes)/100*maxDiskPercent
				return voter.State == wire.NodeState_NODE_STATE_DRAINING ||
					isOverused && shard.Usage.SizeBytes > 0 && (isNewZone || voter.Zone == target.Zone)
			}) {
				c.T.Fatalf("shard={%v} could move to node_id=%x", shard.Descriptor, target.Id)
			}
		}
	}
}

func (c *seededCluster) healFaults() {
	for _, node := range c.State.Nodes {
		if c.Nodes[node.Id].CutPeer = nil; !c.IsUp(node.Id) {
			c.RestartNode(node)
		}
	}
}

// runZoneOutage stops a zone for a minute to a month. Every shard with at most one voter there must stay available.
func (c *seededCluster) runZoneOutage() {
	zone := c.State.Nodes[c.Random.IntN(len(c.State.Nodes))].Zone
	for _, node := range c.State.Nodes {
		if node.Zone == zone {
			c.StopNode(node, true)
		}
	}
	survivors := slices.DeleteFunc(slices.Clone(c.Shards), func(shard *clustermodel.Shard) bool {
		return !shard.Descriptor.HasQuorum(func(replica *wire.Replica) bool { return c.IsUp(replica.NodeId) })
	})
	duration, idleInterval := time.Duration(drawLogUniform(c.Random, float64(time.Minute), float64(30*24*time.Hour))), c.idleInterval
	c.idleInterval = max(duration/20, idleInterval)
	c.runFor(duration)
	c.idleInterval = idleInterval
	for _, shard := range survivors {
		if shard.LeaderNodeID == 0 {
			c.T.Fatalf("shard={%v} has no leader after %s without zone=%s", shard.Descriptor, duration, zone)
		}
	}
}

func TestSeededClusters(t *testing.T) {
	t.Parallel()
	for seed := range *seedCountFlag {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newSeededCluster(t, seed)
			c.StepLossRate = 0.1
			for range 10 {
				c.injectFault()
				c.runFor(time.Duration(drawLogUniform(c.Random, float64(time.Second), float64(4*time.Minute))))
			}
			// The first run keeps the faults.
			c.requireConvergence()
			c.healFaults()
			c.requireConvergence()
			c.requireNoAvoidableDefect()
			c.runZoneOutage()
			c.healFaults()
			c.requireConvergence()
			c.requireNoAvoidableDefect()
			t.Logf("node_count=%d shard_count=%d add_count=%d", len(c.Nodes), len(c.Shards), c.AddCount)
		})
	}
}
