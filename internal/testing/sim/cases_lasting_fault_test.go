package sim_test

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/placement"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// The node runs for too long to count as in a crash loop, so it stays a voter. The death of a second voter meets each phase of its cycle.
func TestDeadNodeIsReplacedBesideNodeThatCrashesPeriodically(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{75 * time.Second, 79 * time.Second, 95 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			runScenario(t, sim.Options{StorageCount: 4}, func(_ *testing.T, s *scenario) {
				s.putValues(10, 100, 0)
				voterNames := slices.Sorted(maps.Keys(s.GetReplicas(1)))
				s.startCrashLoop(voterNames[0], 25*time.Second)
				time.Sleep(delay)
				s.Crash(voterNames[1])
				for range 12 {
					time.Sleep(5 * time.Second)
					s.requireService(restartServiceTimeout)
				}
				s.WaitHealthy(recoveryTimeout)
			})
		})
	}
}

// Nothing rebuilds the metadata shard, so every process must start from the nodes' cached state.
func TestKeysAreServedAfterLossOfEveryMetadataReplica(t *testing.T) {
	runScenario(t, sim.Options{StorageCount: 6, ShardCount: 2}, func(t *testing.T, s *scenario) {
		_, key := s.findShardApartFromMetadata()
		s.requireNoError(s.putValue(key, 100))
		lostNames := slices.Sorted(maps.Keys(s.GetReplicas(wire.MetadataShardID)))
		s.Crash(lostNames...)
		time.Sleep(3 * time.Second)
		result, err := adminclient.TrustSurvivors(t.Context(), s.Pool, s.StorageAddresses(), lostNames)
		orphaned, isOrphaned := errors.AsType[*placement.NoSurvivorError](err)
		if !isOrphaned || result.Generation != 0 || !slices.Contains(orphaned.ShardIDs, wire.MetadataShardID) {
			t.Fatalf("result=%+v, error=%v, expected a refusal that names the metadata shard", result, err)
		}
		_, err = adminclient.TrustSurvivors(t.Context(), s.Pool, s.StorageAddresses(), lostNames, orphaned.ShardIDs...)
		s.requireNoError(err)
		survivorNames := s.listOtherNodes(lostNames...)
		s.CutPower(survivorNames...)
		s.Restart(survivorNames...)
		s.Restart("g0")
		time.Sleep(10 * time.Second)
		s.verifyValues()
		s.requireNoError(s.putValue(key, 100))
		s.verifyValues()
	})
}
