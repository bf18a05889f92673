package placement

import (
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const repairReserveBytes = 8 << 30

// A repairModel has equal shards and disks. A replica takes its space once it is caught up, so free space hides every transfer.
type repairModel struct {
	*modelCluster
	shardBytes, diskBytes uint64
	// maxUsedBytes is the most that any disk has held.
	maxUsedBytes uint64
}

func newRepairModel(t *testing.T, nodeCount, shardCount int, shardBytes, diskBytes uint64) *repairModel {
	r := &repairModel{modelCluster: newModelCluster(t, 1, nodeCount, 3, shardCount, Policy{}), shardBytes: shardBytes, diskBytes: diskBytes}
	r.activeInterval, r.idleInterval = 20*time.Second, time.Minute
	for _, shard := range r.Shards[1:] {
		shard.Usage = &wire.ShardUsage{SizeBytes: shardBytes}
	}
	r.runWithDisks(time.Minute)
	return r
}

func (r *repairModel) runWithDisks(duration time.Duration) {
	for deadline := r.Now.Add(duration); r.Now.Before(deadline); r.runRound() {
		usedBytes := map[uint64]uint64{}
		for _, shard := range r.Shards[1:] {
			for nodeID, replica := range shard.ReplicaByNodeID {
				if !r.Now.Before(replica.CaughtUpAt) {
					usedBytes[nodeID] += r.shardBytes
				}
			}
		}
		for nodeID, node := range r.Nodes {
			r.maxUsedBytes = max(r.maxUsedBytes, usedBytes[nodeID])
			node.DiskReserveBytes = repairReserveBytes
			node.DiskFreeBytes = r.diskBytes - min(usedBytes[nodeID], r.diskBytes-1)
			node.DiskFull = node.DiskFreeBytes < repairReserveBytes
		}
	}
}

func TestZoneOutageFillsNoDisk(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount, shardCount int
		shardBytes, diskBytes uint64
	}{"120 nodes": {120, 4096, 10e9, 1.5e12}, "6 nodes": {6, 200, 1e9, 160e9}, "few large shards": {9, 12, 100e9, 600e9}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRepairModel(t, test.nodeCount, test.shardCount, test.shardBytes, test.diskBytes)
			for index := 1; index < test.nodeCount; index += 3 {
				r.StopNode(r.State.Nodes[index], true)
			}
			r.runWithDisks(40 * time.Minute)
			view := r.buildView()
			status := SummarizeStatus(view)
			newPlanner(view, r.history, r.Now).explainBlockedRepairs(status)
			t.Logf("max_used_bytes=%d, under_replicated_shard_count=%d, add_count=%d", r.maxUsedBytes, len(status.Problems), r.AddCount)
			limitBytes := (test.diskBytes - repairReserveBytes) / 100 * maxDiskPercent
			if r.maxUsedBytes > limitBytes || r.maxUsedBytes <= limitBytes-test.shardBytes || len(status.Problems) == 0 {
				t.Fatalf("max_used_bytes=%d, expected within one shard below %d, and shards that wait", r.maxUsedBytes, limitBytes)
			}
			waitingReplicas := map[uint64]*wire.Replica{}
			for _, problem := range status.Problems {
				if problem.Unavailable || !strings.Contains(problem.Cause, "within 85% of its usable disk space") {
					t.Fatalf("problem={%v}, expected an available shard that waits for space", problem)
				}
				for _, replica := range r.Shards[problem.ShardId].Descriptor.Replicas {
					if !r.IsUp(replica.NodeId) {
						waitingReplicas[problem.ShardId] = replica
					}
				}
			}
			requireEqual(t, "shards that keep their replica in the zone", len(waitingReplicas), len(status.Problems))

			for index := 1; index < test.nodeCount; index += 3 {
				r.RestartNode(r.State.Nodes[index])
			}
			r.runWithDisks(time.Second)
			for shardID, replica := range waitingReplicas {
				if descriptor := r.Shards[shardID].Descriptor; !descriptor.FindReplica(replica.Id).IsVoter() {
					t.Fatalf("replica_id=%d is no voter of {%v} after its zone's return", replica.Id, descriptor)
				}
			}
			r.runWithDisks(40 * time.Minute)
			r.RequireRepaired()
		})
	}
}

// The disks are as full as docs/scaling.md allows for: 1.2 TB of tables in 1.5 TB.
func TestLostNodeIsRepairedWithinTheLimit(t *testing.T) {
	r := newRepairModel(t, 120, 4096, 11.7e9, 1.5e12)
	r.StopNode(r.State.Nodes[7], false)
	r.runWithDisks(15 * time.Minute)
	r.RequireRepaired()
}

// The learner's shard has no leader, so its copy never ends.
func TestRepairDoesNotWaitForAStoppedTransfer(t *testing.T) {
	m := newModelCluster(t, 1, 3, 3, 2, Policy{})
	blocked, spare, stopped, repaired := m.AddNode(3), m.AddNode(3), m.Shards[1], m.Shards[2]
	m.setFreeBytes(blocked, 1<<30)
	stopped.Usage, repaired.Usage = &wire.ShardUsage{SizeBytes: 500 << 20}, &wire.ShardUsage{SizeBytes: 500 << 20}
	m.ApplyChange(stopped, nil, &wire.ChangeReplicas{AddLearnerNodeId: blocked.Id})
	// With storage-0, this voter is a majority that is down.
	lost := m.AddNode(3)
	stopped.Descriptor.FindReplicaOnNode(m.State.Nodes[1].Id).NodeId = lost.Id
	delete(stopped.ReplicaByNodeID, m.State.Nodes[1].Id)
	m.AdvanceRaft()
	m.StopNode(lost, false)
	m.StopNode(m.State.Nodes[0], false)
	m.runFor(time.Minute)
	requireEqual(t, "the spare has a voter", repaired.Descriptor.FindReplicaOnNode(spare.Id).IsVoter(), true)
}
