package sim

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	maxSplitCount = 6
	// maxAutomaticShardCount bounds the real time of a seed whose controller splits shards.
	maxAutomaticShardCount = 8
)

// splitKinds are drawn apart from faultKinds, and start close to those faults.
var splitKinds = []faultKind{
	{name: "split", weight: 6, inject: (*activeFault).splitRandomShard},
	{name: "split_with_power_loss", weight: 1, inject: (*activeFault).cutPowerAfterSplit},
	{name: "split_with_isolated_voter", weight: 2, inject: (*activeFault).isolateVoterDuringSplit},
	{name: "low_shard_limits", weight: 1, inject: (*activeFault).lowerShardLimits},
}

// drawSplits starts each split within a few round trips of a fault's start or end, so that the fault
// meets every step of a split, or in the middle of the fault.
func (s *schedule) drawSplits(random *rand.Rand) {
	var kinds []*faultKind
	for index, kind := range splitKinds {
		for range kind.weight {
			kinds = append(kinds, &splitKinds[index])
		}
	}
	faultCount := len(s.faults)
	for range random.IntN(maxSplitCount + 1) {
		fault := s.faults[random.IntN(faultCount)]
		offset := drawElement(random, []time.Duration{0, 0, fault.duration / 2, fault.duration + 500*time.Millisecond})
		s.faults = append(s.faults, scheduledFault{
			kind:     drawElement(random, kinds),
			startAt:  fault.startAt + offset - time.Duration(random.Int64N(int64(2*s.options.getSplitDuration()))),
			duration: drawDuration(random, 50*time.Millisecond, 6*time.Second),
			seed:     random.Uint64(),
		})
	}
}

// getSplitDuration estimates the time from a split's request to the first commit of its child.
func (o Options) getSplitDuration() time.Duration {
	return 8*(o.NetworkLatency+o.NetworkJitter/2) + 3*o.SyncLatency
}

// splitRandomShard is skipped if the leader refuses, as it does while a voter is down.
func (f *activeFault) splitRandomShard() {
	if shardID := f.drawDataShard(); f.SplitShard(shardID) == nil {
		f.recordStart(shardID)
	}
}

// cutPowerAfterSplit discards the state of a split that no node has flushed, while the child's log has
// acknowledged writes.
func (f *activeFault) cutPowerAfterSplit() {
	f.stopNodes(func(names ...string) {
		_ = f.SplitShard(f.drawDataShard()) // The power loss is a fault by itself.
		time.Sleep(drawDuration(f.random, 0, time.Second))
		f.CutPower(names...)
	}, f.StorageNames()...)
}

// isolateVoterDuringSplit makes a voter miss the split's entry or its commit. It then gets snapshots of
// the parent and the child in either order, or is removed.
func (f *activeFault) isolateVoterDuringSplit() {
	isolated, shardID := []string{f.drawStorage()}, f.drawDataShard()
	delay := time.Duration(f.random.Int64N(int64(f.options.getSplitDuration())))
	var split sync.WaitGroup
	defer split.Wait()
	split.Go(func() { _ = f.SplitShard(shardID) }) // The partition is a fault by itself.
	time.Sleep(delay)
	f.recordStart(isolated, shardID)
	defer f.blockLinks(isolated, f.StorageNames())()
	defer f.blockLinks(f.StorageNames(), isolated)()
	time.Sleep(f.duration)
}

// lowerShardLimits makes the controller split and swap shards under the clients' light load.
func (f *activeFault) lowerShardLimits() {
	config := &wire.ClusterConfig{
		Namespaces: f.listNamespaces(),
		Shards:     &wire.ShardLimits{MaxCallsPerSecond: 5, LoadWindowMs: 3000, MaxCount: maxAutomaticShardCount},
	}
	if f.Administer(&wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_ApplyConfig{ApplyConfig: config}}) == nil {
		f.recordStart()
	}
}

func (f *activeFault) drawDataShard() uint64 {
	return drawElement(f.random, f.ListShardIDs()[1:])
}
