package sim_test

import (
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
)

// A load has left a backlog of compactions, and only reads follow.
func TestSnapshotIgnoresBacklogThatLimitsNoWrites(t *testing.T) {
	const bytesPerSecond, minBytesPerSecond, valueBytes, sublevelCount = 512 << 10, 64 << 10, 16 << 10, 10
	var areCompactionsBlocked atomic.Bool
	registry := prometheus.NewRegistry()
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		defer areCompactionsBlocked.Store(false)
		s.addReadyStorage()
		s.TransferLeadership(1, "s0")
		areCompactionsBlocked.Store(true)
		writtenBytes := 0
		for ; readGauge(t, registry, "kvgate_storage_level0_sublevels") < sublevelCount; writtenBytes += valueBytes {
			s.putValues(1, valueBytes, 10*time.Millisecond)
		}
		// Each get has another partition, which the gateway cannot answer itself. Only the traffic matters.
		getCount := 0
		s.startLoop(10*time.Millisecond, func() {
			getCount++
			_, _ = s.kv.Get(t.Context(), client.Key{Partition: strconv.Itoa(getCount)})
		})
		time.Sleep(2 * time.Second)
		startedAt := time.Now()
		s.addLearner(1, "s3")
		minRateDuration := time.Duration(writtenBytes) * time.Second / minBytesPerSecond
		if elapsed := time.Since(startedAt); elapsed > minRateDuration/2 {
			t.Errorf("the snapshot of %d bytes took %v, expected under half of the %v at the minimum rate", writtenBytes, elapsed, minRateDuration)
		}
	}, disableController, func(name string, config *node.StorageConfig) {
		config.SnapshotBytesPerSecond = bytesPerSecond
		if name == "s0" {
			config.Registerer = registry
		}
		config.FS = compactionGateFS{config.FS, &areCompactionsBlocked}
	})
}
