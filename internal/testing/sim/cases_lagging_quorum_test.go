package sim_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/storage/replica"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// exhaustDisk keeps a node below an eighth of its reserve, where it takes no entries.
func (s *scenario) exhaustDisk(name string) (restore func()) {
	stop := s.startLoop(100*time.Millisecond, func() { s.DiskFaults(name).SetFreeBytes(sim.DiskReserveBytes / 10) })
	time.Sleep(time.Second)
	return func() {
		stop()
		s.DiskFaults(name).SetFreeBytes(-1)
	}
}

// The new leader cannot commit its first entry, because the other voter has no space for the entries before it.
func TestReadsContinueBesideLaggingVoterOnExhaustedDisk(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*sim.Cluster, ...string){"killed": (*sim.Cluster).Crash, "silent": (*sim.Cluster).CutPower} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
				s.TransferLeadership(1, "s0")
				key := s.getUnusedKey()
				s.requireNoError(s.putValue(key, 100))
				restoreDisk := s.exhaustDisk("s2")
				s.requireNoError(s.putValue(key, 100))
				s.putValues(100, 10<<10, 0)
				time.Sleep(time.Second)
				stop(s.Cluster, "s0")
				time.Sleep(15 * time.Second)
				s.verifyValues()
				if err := s.putValue(s.getUnusedKey(), 100); !errors.Is(err, client.ErrUnavailable) {
					t.Errorf("put returned error=%v, expected a refusal", err)
				}
				if item, err := s.kv.Get(t.Context(), key); err != nil || !bytes.Equal(item.Value, s.acknowledged[key]) {
					t.Errorf("Get(%v) returned error=%v or an outdated value", key, err)
				}
				restoreDisk()
				s.requireService(recoveryTimeout)
			})
		})
	}
}

// A demotion needs both remaining voters for all its entries. If it started, the returning voter could not end it.
func TestDemotionWaitsForRemainingVoterThatTakesNoEntries(t *testing.T) {
	t.Parallel()
	for name, exhaustDisks := range map[string]func(*scenario) (restoreLeader func()){
		"follower": func(s *scenario) func() {
			s.exhaustDisk("s1")
			s.Crash("s2")
			return func() {}
		},
		"follower shortly before the demotion": func(s *scenario) func() {
			s.Crash("s2")
			time.Sleep(9 * time.Second)
			s.exhaustDisk("s1")
			return func() {}
		},
		"leader and follower": func(s *scenario) func() {
			restoreByName := map[string]func(){"s0": s.exhaustDisk("s0"), "s1": s.exhaustDisk("s1")}
			s.Crash("s2")
			return func() { restoreByName[s.FindLeader(1)]() }
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
				s.putValues(10, 100, 0)
				restoreLeader := exhaustDisks(s)
				time.Sleep(30 * time.Second)
				restoreLeader()
				s.Restart("s2")
				s.requireService(recoveryTimeout)
			})
		})
	}
}

func TestDemotionProceedsWhileRemainingVoterTakesEntries(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		s.Crash("s2")
		leaderName := s.FindLeader(1)
		followerName := s.listOtherNodes("s2", leaderName)[0]
		s.startLoop(100*time.Millisecond, func() { s.DiskFaults(followerName).SetFreeBytes(sim.DiskReserveBytes / 5) })
		s.exhaustDisk(leaderName)
		s.WaitUntil(30*time.Second, func() error {
			if descriptor := s.GetReplicas(1)[leaderName].GetShard(); countVoters(descriptor) != 2 {
				return fmt.Errorf("descriptor=%v, expected 2 voters", descriptor)
			}
			return nil
		})
	})
}

func countVoters(descriptor *wire.ShardDescriptor) (voterCount int) {
	for _, member := range descriptor.GetReplicas() {
		if member.IsVoter() {
			voterCount++
		}
	}
	return voterCount
}

// The disk of s2 could hold the remaining rows, but not beside its outdated copy.
func TestReplicaOnFullDiskStaysBehindAfterDeletes(t *testing.T) {
	if testing.Short() {
		t.Skip("filling a disk takes most of a minute with the race detector")
	}
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		const rowCount, remainingRowCount = 3 * smallDiskBytes / 2 / fillValueBytes, 2 * smallReserveBytes / fillValueBytes
		for range rowCount {
			s.WaitUntil(recoveryTimeout, func() error { return s.putValue(s.getUnusedKey(), fillValueBytes) })
			time.Sleep(10 * time.Millisecond)
		}
		s.deleteKeys(slices.Collect(maps.Keys(s.acknowledged))[remainingRowCount:])
		time.Sleep(3 * replica.ReplacementSnapshotInterval)
		if s.CheckHealthy() == nil {
			t.Error("s2 has caught up, so the documented limit is gone")
		}
		s.putValues(1, 100, 0)
		s.RestartWithEmptyDisk("s2")
		s.WaitHealthy(recoveryTimeout)
		s.verifyValues()
	}, useSmallDisk, limitDisks("s2"))
}
