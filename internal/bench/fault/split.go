package fault

import (
	"context"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// maxSplitCount bounds the shards, and so the probes, that a long run adds.
	maxSplitCount = 48
	// maxSplitLead is about the time from a split's request to the first commit of its child.
	maxSplitLead = 8 * time.Millisecond
)

// startSplit asks a leader to split its widest shard, and returns at a random point of that split. It
// prefers a shard that the victim leads, and then one that it follows.
func (i *injection) startSplit(ctx context.Context) error {
	var leaderName string
	var leader *wire.NodeReport
	if err := i.waitUntil(ctx, confirmationTimeout, func() error {
		reports, err := i.fetchReports(ctx)
		if err != nil {
			return err
		}
		leaderName, i.splitParent = chooseSplitParent(&Snapshot{reports: reports}, i.ListNames(localcluster.RoleStorage), i.victim)
		leader = reports[leaderName]
		return expectTrue(i.splitParent != nil, "no shard that can be split has a leader")
	}); err != nil {
		return err
	}
	i.splitCount++
	hashRange, splitHash := i.splitParent.HashRange, i.splitParent.HashRange.FindMiddleSplitPoint()
	i.prober.ProbeShard(i.splitParent.ShardId, &wire.HashRange{First: hashRange.First, Last: splitHash - 1})
	i.prober.ProbeShard(wire.GetChildShardID(splitHash), &wire.HashRange{First: splitHash, Last: hashRange.Last})
	request := &wire.ShardAdminRequest{NodeId: leader.Node.Id, ShardId: i.splitParent.ShardId, Action: &wire.ShardAdminRequest_SplitShard{
		SplitShard: &wire.SplitShard{ConfigIndex: i.splitParent.ConfigIndex, SplitHash: splitHash},
	}}
	// The fault may keep the request from applying or from being answered; finishSplit settles that.
	_, _ = i.pool.Get(findNode(i.processes, leaderName).Address).Start(wire.Method_METHOD_SHARD_ADMIN, request, func([]byte, error) {})
	return Sleep(ctx, time.Duration(i.random.Int64N(int64(maxSplitLead))))
}

func chooseSplitParent(snapshot *Snapshot, storageNames []string, victim string) (leaderName string, parent *wire.ShardDescriptor) {
	var bestRank []uint64
	for _, name := range storageNames {
		for _, shard := range snapshot.ListLedShards(name) {
			rank := []uint64{0, shard.HashRange.Last - shard.HashRange.First}
			if name == victim {
				rank[0] = 2
			} else if shard.FindReplicaOnNode(snapshot.reports[victim].GetNode().GetId()) != nil {
				rank[0] = 1
			}
			if shard.HashRange.FindMiddleSplitPoint() != 0 && slices.Compare(rank, bestRank) > 0 {
				leaderName, parent, bestRank = name, shard, rank
			}
		}
	}
	return leaderName, parent
}

// finishSplit repeats a split that the fault has prevented, and requires a fully replicated child.
func (i *injection) finishSplit(ctx context.Context) error {
	var childID uint64
	splitErr := i.waitUntil(ctx, confirmationTimeout, func() (err error) {
		childID, err = adminclient.SplitShard(ctx, i.pool, i.listRunningStorageAddresses(), i.splitParent.ShardId, i.splitParent.HashRange.FindMiddleSplitPoint())
		return err
	})
	if splitErr != nil {
		return splitErr
	}
	_, err := i.WaitReplicated(ctx, i.options.ReplicationTimeout, func(snapshot *Snapshot) error {
		hasChild := slices.ContainsFunc(snapshot.listShards(), func(shard *wire.ShardDescriptor) bool { return shard.ShardId == childID })
		return expectTrue(hasChild, "no node has shard_id=%d", childID)
	})
	return err
}
