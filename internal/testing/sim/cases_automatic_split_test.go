package sim_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

func (s *scenario) applyShardLimits(limits *wire.ShardLimits) {
	s.t.Helper()
	config := &wire.ClusterConfig{Namespaces: []*wire.Namespace{{Name: "default"}}, Shards: limits}
	s.requireNoError(s.Administer(&wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_ApplyConfig{ApplyConfig: config}}))
}

func (s *scenario) requireShardCount(minCount, maxCount int) {
	s.t.Helper()
	if shards := s.listShards(); len(shards) < minCount || len(shards) > maxCount {
		s.t.Fatalf("shard_count=%d, expected %d to %d: %+v", len(shards), minCount, maxCount, shards)
	}
}

// readFor sends about 1,000 gets per second, evenly over partitionCount partitions.
func (s *scenario) readFor(duration time.Duration, partitionCount int) {
	s.t.Helper()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(95 * time.Millisecond) {
		var batch client.Batch
		for range 100 {
			batch.Get(client.Key{Partition: fmt.Sprint("read-", s.random.Uint64()%uint64(partitionCount))})
		}
		_, err := s.kv.Do(s.t.Context(), &batch)
		s.requireNoError(err)
	}
}

func TestLargeShardIsSplitBelowItsSizeLimit(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.applyShardLimits(&wire.ShardLimits{MaxSizeMib: 1})
		s.putValues(200, 16<<10, 20*time.Millisecond)
		time.Sleep(30 * time.Second)
		s.requireShardCount(3, 8)
		for _, shard := range s.listShards() {
			if shard.SizeBytes == 0 || shard.SizeBytes > 1<<20 {
				t.Errorf("shard_id=%d has size_bytes=%d, expected 1 to %d", shard.Descriptor.ShardId, shard.SizeBytes, 1<<20)
			}
		}
		if stored := s.Storage("s0").Node().ClusterState().Shards; len(stored) != len(s.listShards())+1 {
			t.Errorf("the cluster state has shards=%v, expected every shard", stored)
		}
		s.verifyValues()
		s.CompareChecksums()
	})
}

func TestLargePartitionCausesNoSplit(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.applyShardLimits(&wire.ShardLimits{MaxSizeMib: 1})
		for index := range 150 {
			s.requireNoError(s.putValue(client.Key{Partition: "large", Sort: strconv.Itoa(index)}, 16<<10))
			time.Sleep(20 * time.Millisecond)
		}
		s.putValues(10, 1<<10, 0)
		time.Sleep(20 * time.Second)
		s.requireShardCount(1, 1)
		if sizeBytes := s.listShards()[0].SizeBytes; sizeBytes <= 1<<20 {
			t.Errorf("size_bytes=%d, but the scenario needs more than 1 MiB", sizeBytes)
		}
	})
}

func TestOnlySustainedAndDivisibleLoadSplitsShard(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		s.applyShardLimits(&wire.ShardLimits{MaxCallsPerSecond: 700, LoadWindowMs: 6000})
		time.Sleep(7 * time.Second)
		s.readFor(3*time.Second, 1000)
		time.Sleep(4 * time.Second)
		s.requireShardCount(1, 1)
		s.readFor(12*time.Second, 1)
		s.requireShardCount(1, 1)
		s.readFor(20*time.Second, 1000)
		s.requireShardCount(2, 3)
	})
}
