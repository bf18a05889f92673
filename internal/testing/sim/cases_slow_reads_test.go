package sim_test

import (
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// startUncachedReads makes s0 the leader of more data than its caches hold, and reads that data from readerCount clients.
func (s *scenario) startUncachedReads(readerCount int) {
	s.putValues(200, 16<<10, 10*time.Millisecond)
	time.Sleep(15 * time.Second)
	s.TransferLeadership(1, "s0")
	keys := slices.Collect(maps.Keys(s.acknowledged))
	var readCount atomic.Int64
	for range readerCount {
		s.startLoop(20*time.Millisecond, func() {
			_, _ = s.kv.Get(s.t.Context(), keys[int(readCount.Add(1))%len(keys)]) // The fault may fail it.
		})
	}
}

func TestLeaderWithSlowReadsHandsOverItsShards(t *testing.T) {
	t.Parallel()
	for _, latency := range []time.Duration{80 * time.Millisecond, 300 * time.Millisecond, time.Hour} {
		t.Run(latency.String(), func(t *testing.T) {
			runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
				s.startUncachedReads(4)
				s.DiskFaults("s0").SetReadLatency(latency)
				time.Sleep(4 * time.Second)
				if leaderName := s.FindLeader(1); leaderName == "s0" {
					t.Fatalf("leader=%s, expected a node whose reads work", leaderName)
				}
				s.putValues(20, 100, 100*time.Millisecond)
				s.DiskFaults("s0").SetReadLatency(0)
				s.WaitHealthy(recoveryTimeout)
				s.verifyValues()
			}, disableController)
		})
	}
}

func TestEquallySlowReadsMoveNoLeader(t *testing.T) {
	t.Parallel()
	for _, latency := range []time.Duration{15 * time.Millisecond, 80 * time.Millisecond, 300 * time.Millisecond, 2 * time.Second} {
		t.Run(latency.String(), func(t *testing.T) {
			runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
				s.startUncachedReads(4)
				term := s.GetReplicas(1)["s0"].Term
				for _, name := range s.StorageNames() {
					s.DiskFaults(name).SetReadLatency(latency)
					defer s.DiskFaults(name).SetReadLatency(0)
				}
				time.Sleep(20 * time.Second)
				for name, replica := range s.GetReplicas(1) {
					if condition := s.requireReport(name).Condition; replica.Term != term || condition != wire.NodeCondition_NODE_CONDITION_HEALTHY {
						t.Errorf("node=%s has term=%d and condition=%s, expected term=%d and no eviction", name, replica.Term, condition, term)
					}
				}
			}, disableController)
		})
	}
}
