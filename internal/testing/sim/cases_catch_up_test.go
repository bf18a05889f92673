package sim_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
)

// delayLogReads makes each read of s0's Raft log take as long as one from a network disk.
func delayLogReads(name string, config *node.StorageConfig) {
	config.LogSegmentBytes, config.LogRetainBytes = 1<<20, 16<<20
	config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if name == "s0" && operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, "/node/log/") {
			time.Sleep(time.Millisecond)
		}
		return nil
	}))
}

// The follower misses more appends than the leader's log caches.
func TestCatchUpFromDiskDoesNotDelayWrites(t *testing.T) {
	const maxWriteLatency = 50 * time.Millisecond
	for name, writeCount := range map[string]int{"busy": 200, "idle": 0} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
				s.TransferLeadership(1, "s0")
				s.Crash("s2")
				s.putValues(1200, 10, 0)
				s.Restart("s2")
				for range writeCount {
					startedAt := time.Now()
					s.putValues(1, 10, 0)
					if latency := time.Since(startedAt); latency > maxWriteLatency {
						t.Fatalf("write_latency=%s during the catch-up, expected at most %s", latency, maxWriteLatency)
					}
					time.Sleep(5 * time.Millisecond)
				}
				s.WaitHealthy(recoveryTimeout)
				s.CompareChecksums()
			}, disableController, delayLogReads)
		})
	}
}
