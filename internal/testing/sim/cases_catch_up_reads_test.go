package sim_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
)

// The follower misses more appends than the leader's log caches, in every shard.
func TestShardsShareTheCatchUpReadsOfOneFollower(t *testing.T) {
	const shardCount, expectedPeakCount = 24, 16
	var mutex sync.Mutex
	var readCount, peakCount int
	addReads := func(delta int) int {
		mutex.Lock()
		defer mutex.Unlock()
		readCount += delta
		peakCount = max(peakCount, readCount)
		return peakCount
	}
	countLogReads := func(name string, config *node.StorageConfig) {
		config.LogSegmentBytes, config.LogRetainBytes = 1<<20, 16<<20
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if name == "s0" && operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, "/node/log/") {
				addReads(1)
				time.Sleep(50 * time.Millisecond)
				addReads(-1)
			}
			return nil
		}))
	}
	runScenario(t, sim.Options{ShardCount: shardCount}, func(t *testing.T, s *scenario) {
		for _, shardID := range s.ListShardIDs() {
			s.TransferLeadership(shardID, "s0")
		}
		s.Crash("s2")
		s.putValues(1300, 10, 0)
		s.Restart("s2")
		s.WaitHealthy(recoveryTimeout)
		s.CompareChecksums()
		if actual := addReads(0); actual != expectedPeakCount {
			t.Errorf("peak_read_count=%d, expected %d", actual, expectedPeakCount)
		}
	}, disableController, countLogReads)
}
