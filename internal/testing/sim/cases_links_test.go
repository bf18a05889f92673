package sim_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// requireBaseline fails unless the actions that start after evictionTimeout succeed, and are about as fast as before.
func (s *scenario) requireBaseline(injectFault func(), duration time.Duration) {
	s.t.Helper()
	measure := s.startActions(40*time.Millisecond, evictionOptions.ShardCount)
	baselineP99, _ := measure(2 * time.Second)
	injectFault()
	time.Sleep(evictionTimeout)
	if p99, maximum := measure(duration); p99 > 2*baselineP99 || maximum == math.MaxInt64 {
		s.t.Errorf("p99=%v, maximum=%v, expected no failure and at most twice the baseline of %v", p99, maximum, baselineP99)
	}
}

func TestNodeCutInOneDirectionIsDemoted(t *testing.T) {
	t.Parallel()
	s0, s1, s2, peers := []string{"s0"}, []string{"s1"}, []string{"s2"}, []string{"s1", "s2"}
	for name, injectFault := range map[string]func(*scenario){
		"opens no connection":   func(s *scenario) { s.CutConnections(s0, peers) },
		"accepts no connection": func(s *scenario) { s.CutConnections(peers, s0) },
		"one cut of each kind":  func(s *scenario) { s.CutConnections(s0, s1); s.CutConnections(s2, s0) },
		"restarts during the cut": func(s *scenario) {
			s.CutConnections(s0, peers)
			s.Crash("s0")
			s.Restart("s0")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, evictionOptions, func(t *testing.T, s *scenario) {
				s.TransferLeadership(1, "s0")
				s.requireBaseline(func() { injectFault(s) }, 3*time.Second)
				s.WaitUntil(40*time.Second, func() error {
					for shardID := range uint64(evictionOptions.ShardCount + 1) {
						shard := s.GetReplicas(shardID)["s1"].GetShard()
						if !slices.ContainsFunc(shard.GetReplicas(), func(member *wire.Replica) bool { return !member.IsVoter() }) {
							return fmt.Errorf("shard=%v, expected s0 as a learner", shard)
						}
					}
					return nil
				})
				s.Network.Heal()
				s.WaitHealthy(recoveryTimeout)
				if count := s.CountLogs("quarantin"); count > 0 {
					t.Errorf("%d log records mention a quarantine, expected none", count)
				}
			})
		})
	}
}

// measureSeeds returns the sorted results of one scenario for each of seedCount seeds.
func measureSeeds(t *testing.T, seedCount int, measure func(s *scenario, index int) time.Duration) []time.Duration {
	results := make([]time.Duration, seedCount)
	t.Run("seeds", func(t *testing.T) {
		for index := range seedCount {
			t.Run(fmt.Sprint(index), func(t *testing.T) {
				options := evictionOptions
				options.Seed = uint64(index + 1)
				runScenario(t, options, func(_ *testing.T, s *scenario) { results[index] = measure(s, index) }, disableController)
			})
		}
	})
	slices.Sort(results)
	return results
}

// measureEviction returns the time until a node's condition changes, or timeout.
func (s *scenario) measureEviction(timeout time.Duration) time.Duration {
	start := time.Now()
	for s.CountLogs("node condition changed") == 0 && time.Since(start) < timeout {
		time.Sleep(100 * time.Millisecond)
	}
	return time.Since(start)
}

// Loss is random, so the bound applies to the median.
func TestTenPercentLossEvictsWithinTwoSeconds(t *testing.T) {
	t.Parallel()
	const seedCount, timeout = 11, 3 * evictionTimeout
	for name, listReceivers := range map[string]func(*sim.Cluster) []string{
		"storage nodes": (*sim.Cluster).StorageNames, "gateways": (*sim.Cluster).GatewayNames, "all nodes": (*sim.Cluster).NodeNames,
	} {
		t.Run(name, func(t *testing.T) {
			times := measureSeeds(t, seedCount, func(s *scenario, _ int) time.Duration {
				s.TransferLeadership(1, "s0")
				s.startActions(40*time.Millisecond, evictionOptions.ShardCount)
				s.SetPacketLoss([]string{"s0"}, listReceivers(s.Cluster), 0.1)
				return s.measureEviction(timeout)
			})
			if times[seedCount/2] > evictionTimeout || times[seedCount-2] >= timeout {
				t.Errorf("eviction times=%v, expected a median of at most %v, and at most one of %v", times, evictionTimeout, timeout)
			}
		})
	}
}

func TestNodeWithBadReplicationLinksLosesItsLeaderships(t *testing.T) {
	t.Parallel()
	s0 := []string{"s0"}
	addDelay := func(s *scenario) (restore func()) {
		setDelay := func(delay time.Duration) {
			for _, name := range s.listOtherNodes("s0") {
				s.Network.SetLinkLatency("s0", name, delay+500*time.Microsecond, 500*time.Microsecond)
			}
		}
		setDelay(100 * time.Millisecond)
		return func() { setDelay(0) }
	}
	for name, injectFault := range map[string]func(*scenario) (restore func()){
		"outgoing loss": func(s *scenario) func() { return s.SetPacketLoss(s0, s.StorageNames(), 0.1) },
		"incoming loss": func(s *scenario) func() { return s.SetPacketLoss(s.StorageNames(), s0, 0.1) },
		"delay":         addDelay,
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, evictionOptions, func(_ *testing.T, s *scenario) {
				s.TransferLeadership(1, "s0")
				var restore func()
				// The period is longer than the probation, which must not end while the fault lasts.
				s.requireBaseline(func() { restore = injectFault(s); s.measureEviction(recoveryTimeout) }, 15*time.Second)
				s.WaitUntil(5*time.Second, func() error { return s.checkNode("s0", "slow", false) })
				restore()
				s.WaitUntil(recoveryTimeout, func() error { return s.checkNode("s0", "healthy", true) })
			})
		})
	}
}

// As on a path that drops large packets, a connection stops for good at its first large frame.
func TestLeaderWhoseRaftConnectionsStallIsReplaced(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		s.setFilter(func(sent frame) frameAction {
			isPing := sent.getKind() < kindOneWay && sent.getMethod() == wire.Method_METHOD_UNSPECIFIED
			if sent.from == "s0" && (isPing || len(sent.listPeerMessages()) > 0) {
				return dropFrame
			}
			return deliverFrame
		})
		start := time.Now()
		if s.incrementOn("g0"); time.Since(start) > 2*evictionTimeout {
			t.Errorf("the first write succeeded %v after the fault", time.Since(start))
		}
	}, disableController)
}

// The first losses fall on one node by chance in about 2% of the runs.
func TestEquallyLossyLinksEvictNothing(t *testing.T) {
	t.Parallel()
	const duration, maxEvictionCount = 10 * time.Second, 3
	lossRatios := []float64{0.005, 0.02, 0.1}
	times := measureSeeds(t, 3*len(lossRatios), func(s *scenario, index int) time.Duration {
		s.startActions(100*time.Millisecond, evictionOptions.ShardCount)
		s.SetPacketLoss(s.NodeNames(), s.NodeNames(), lossRatios[index%len(lossRatios)])
		return s.measureEviction(duration)
	})
	if times[maxEvictionCount] < duration {
		t.Errorf("eviction times=%v, expected at most %d below %v", times, maxEvictionCount, duration)
	}
}

func TestOneLossyLinkEvictsNothing(t *testing.T) {
	runScenario(t, evictionOptions, func(_ *testing.T, s *scenario) {
		s.startActions(100*time.Millisecond, evictionOptions.ShardCount)
		s.requireNoEviction(func() {
			defer s.SetPacketLoss([]string{"s0", "s1"}, []string{"s0", "s1"}, 0.1)()
			time.Sleep(15 * time.Second)
		})
	}, disableController)
}
