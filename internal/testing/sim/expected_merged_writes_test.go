package sim_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/testing/simnet"
)

// It shows a known issue, and fails once that is gone. The puts of a separate client are the control.
func TestExpectedFailurePausedWriteDelaysMergedWrites(t *testing.T) {
	const maxPromptDuration = 55 * time.Millisecond
	options := sim.Options{GatewayCount: 4, NetworkLatency: time.Millisecond, OmitsSyncedCopies: true}
	runCacheScenario(t, options, func(t *testing.T, s cacheScenario) {
		load := &sharedLoad{cacheScenario: s}
		shared, separate := s.NewClient("c1"), s.NewClient("c2")
		var calls sync.WaitGroup
		var mutex sync.Mutex
		var sharedTimes, separateTimes, hotTimes []time.Duration
		startPut := func(store *client.Client, partition string, durations *[]time.Duration) {
			calls.Go(func() {
				startedAt := time.Now()
				if _, err := store.Put(t.Context(), client.Key{Partition: partition}, nil); err != nil {
					t.Errorf("partition=%s: %v", partition, err)
				}
				mutex.Lock()
				defer mutex.Unlock()
				*durations = append(*durations, time.Since(startedAt))
			})
		}
		stopWrites := s.startLoop(20*time.Millisecond, func() {
			startPut(separate, "undeclared", &separateTimes)
			for range 4 {
				startPut(shared, "undeclared", &sharedTimes)
				startPut(shared, formatSharedKey(0), &hotTimes)
			}
		})
		stopReads := s.startLoop(2*time.Millisecond, func() {
			for _, name := range s.GatewayNames() {
				calls.Go(func() { load.readKeys(name, "user", make([]uint64, 10)) })
			}
		})
		time.Sleep(time.Second)
		stopWrites()
		stopReads()
		calls.Wait()
		slowestShared, slowestSeparate := slices.Max(sharedTimes), slices.Max(separateTimes)
		t.Logf("slowest puts: hot=%s, shared=%s, separate=%s", slices.Max(hotTimes), slowestShared, slowestSeparate)
		if slowestSeparate > maxPromptDuration {
			t.Errorf("a put of the separate client took %s, expected at most %s", slowestSeparate, maxPromptDuration)
		}
		if slowestShared <= maxPromptDuration {
			t.Errorf("the shared client's puts of an undeclared key took at most %s, so the known issue is gone", slowestShared)
		}
	}, disableController, func(_ string, config *node.StorageConfig) {
		config.Network = simnet.NewProcessor(config.Network, simnet.Costs{Call: 200 * time.Microsecond}, 1)
	})
}
