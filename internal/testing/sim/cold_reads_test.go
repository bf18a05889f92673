package sim_test

import (
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
)

// Twice as many gets as a node has request workers wait for the disk at any time.
func TestColdGetsDoNotOccupyAllRequestWorkers(t *testing.T) {
	const readLatency, readerCount, getsPerReader = 15 * time.Millisecond, 4, 20
	// Admission control can take the slow gets for an overload, and its retry hints would delay the puts.
	options := sim.Options{ConfigureGateway: func(_ string, config *node.GatewayConfig) { config.Admission.Disabled = true }}
	runScenario(t, options, func(t *testing.T, s *scenario) {
		s.putValues(readerCount*getsPerReader, 32<<10, 10*time.Millisecond)
		time.Sleep(15 * time.Second)
		for _, name := range s.StorageNames() {
			s.DiskFaults(name).SetReadLatency(readLatency)
			defer s.DiskFaults(name).SetReadLatency(0)
		}
		// A few puts still wait, because two workers that need the same block count as one read.
		var waitingTime time.Duration
		stop := s.startLoop(time.Millisecond, func() {
			startedAt := time.Now()
			if _, err := s.kv.Put(t.Context(), client.Key{Partition: "other"}, []byte("value")); err != nil {
				t.Errorf("put: %v", err)
			}
			if latency := time.Since(startedAt); latency >= readLatency/2 {
				waitingTime += latency
			}
		})
		var readers sync.WaitGroup
		startedAt := time.Now()
		for keys := range slices.Chunk(slices.Collect(maps.Keys(s.acknowledged)), getsPerReader) {
			time.Sleep(readLatency / readerCount)
			readers.Go(func() {
				for _, key := range keys {
					if _, err := s.kv.Get(t.Context(), key); err != nil {
						t.Errorf("get of key=%v: %v", key, err)
					}
				}
			})
		}
		readers.Wait()
		elapsed := time.Since(startedAt)
		if stop(); elapsed < getsPerReader*readLatency/2 || waitingTime > elapsed/4 {
			t.Errorf("puts waited for %s and the gets took %s, expected only the gets to wait for reads of %s", waitingTime, elapsed, readLatency)
		}
	}, disableController, func(_ string, config *node.StorageConfig) { config.Admission.Disabled = true })
}
