package sim_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
)

// counterWriter increments one key, and keeps the request IDs whose outcome it does not know.
type counterWriter struct {
	key               client.Key
	acknowledgedCount int
	unknownIDs        []string
}

func (w *counterWriter) increment(s *scenario) {
	ctx, cancel := context.WithTimeout(s.t.Context(), 300*time.Millisecond)
	defer cancel()
	requestID := client.NewRequestID(w.key.Partition)
	// The padding makes the state machine flush and the log truncate between the faults.
	var batch client.AtomicBatch
	batch.Increment(w.key.Sort, 1)
	batch.Put("padding", make([]byte, 2<<10))
	switch _, err := s.kv.Atomic(ctx, w.key.Partition, &batch, client.WithRequestID(requestID)); {
	case err == nil:
		w.acknowledgedCount++
	case !errors.Is(err, client.ErrRefused):
		w.unknownIDs = append(w.unknownIDs, requestID)
	}
}

// resolveCount returns the value that the counter must have.
func (w *counterWriter) resolveCount(s *scenario) int {
	count := w.acknowledgedCount
	for _, requestID := range w.unknownIDs {
		outcome, err := s.kv.Resolve(s.t.Context(), requestID, w.key.Partition)
		if err != nil {
			s.t.Fatal(err)
		}
		if outcome.Applied {
			count++
		}
	}
	return count
}

// https://github.com/etcd-io/etcd/issues/13766
func TestCountersSurviveOneHundredPowerLosses(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		writers := make([]*counterWriter, 3)
		var stops []func()
		for index := range writers {
			writers[index] = &counterWriter{key: client.Key{Partition: counterPartition, Sort: strconv.Itoa(index)}}
			stops = append(stops, s.startLoop(15*time.Millisecond, func() { writers[index].increment(s) }))
		}
		random := rand.New(s.random)
		for round := range 100 {
			time.Sleep(time.Duration(20+random.IntN(100)) * time.Millisecond)
			names := s.StorageNames()
			random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
			names = names[:1+round%3]
			if len(names) == 1 {
				s.CutPowerDuringSync(names[0], []string{"/log", "/pebble", "MANIFEST"}[round/3%3], 1, 500*time.Millisecond)
			} else {
				s.CutPower(names...)
			}
			s.Restart(names...)
			s.WaitHealthy(recoveryTimeout)
		}
		for _, stop := range stops {
			stop()
		}
		for _, writer := range writers {
			if writer.acknowledgedCount < 100 {
				t.Errorf("key=%v has acknowledged_count=%d, expected at least 100", writer.key, writer.acknowledgedCount)
			}
			expected := strconv.Itoa(writer.resolveCount(s))
			s.forEachLeader(func() {
				if item, err := s.kv.Get(t.Context(), writer.key); err != nil || string(item.Value) != expected {
					t.Errorf("key=%v has value=%q, error=%v, expected %s", writer.key, item.Value, err, expected)
				}
			})
		}
		s.CompareChecksums()
	}, disableController, func(_ string, config *node.StorageConfig) { config.LogRetainBytes = 128 << 10 })
}

// The nodes boot seconds apart, and gateways before storage nodes.
func TestTotalPowerLossNeedsNoCommand(t *testing.T) {
	runScenario(t, sim.Options{StorageCount: 4, ShardCount: 4}, func(_ *testing.T, s *scenario) {
		verify := s.startWorkload(300 * time.Millisecond)
		s.putValues(50, 4<<10, 10*time.Millisecond)
		s.CutPower(s.NodeNames()...)
		for _, name := range []string{"g0", "s3", "s1", "s0", "s2"} {
			time.Sleep(4 * time.Second)
			s.Restart(name)
		}
		s.WaitHealthy(10 * time.Second)
		s.putValues(20, 100, 0)
		s.verifyValues()
		verify()
	})
}

// requireCause requires the status to name a cause that contains text, for shard 1.
func (s *scenario) requireCause(timeout time.Duration, text string) {
	s.t.Helper()
	s.WaitUntil(timeout, func() error {
		status, err := s.GetStatus()
		for _, problem := range status.GetProblems() {
			if problem.ShardId == 1 && strings.Contains(problem.Cause, text) {
				return nil
			}
		}
		return errors.Join(fmt.Errorf("problems=%v, expected cause=%q", status.GetProblems(), text), err)
	})
}

func TestSurvivorsRestartOnceDeadVoterIsDemoted(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		s.putValues(10, 100, 0)
		s.Crash("s2")
		s.requireCause(12*time.Second, "only 2 voters")
		for _, names := range [][]string{{"s0"}, {"s1"}, {"s0", "s1"}} {
			s.CutPower(names...)
			s.Restart(names...)
			s.WaitUntil(5*time.Second, func() error { return s.putValue(s.getUnusedKey(), 100) })
			s.verifyValues()
		}
		s.Restart("s2")
		s.WaitHealthy(recoveryTimeout)
		s.CompareChecksums()
	})
}

func TestShardWaitsForLostVoterUntilOperatorTrustsSurvivors(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.putValues(10, 100, 0)
		s.Crash("s2")
		s.CutPower("s1")
		s.Restart("s1")
		time.Sleep(15 * time.Second)
		s.requireCause(0, "is recovering and awaits s2")
		if err := s.putValue(s.getUnusedKey(), 100); err == nil {
			t.Fatal("a write succeeded with one voter down and one recovering")
		}
		if _, err := adminclient.TrustSurvivors(t.Context(), s.Pool, s.StorageAddresses(), []string{"s2"}); err != nil {
			t.Fatal(err)
		}
		s.WaitUntil(5*time.Second, func() error { return s.putValue(s.getUnusedKey(), 100) })
		s.verifyValues()
	})
}

// The seeded faults exclude this sequence, because they require recovery with no command. The demoted
// replica and the empty node are a majority of the nodes, and neither has the last increment.
func TestDiskLossAfterDemotionLosesNoWrite(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.incrementOn(s.StorageNames()...)
		s.Crash("s2")
		s.requireCause(12*time.Second, "only 2 voters")
		s.putValues(10, 100, 0)
		value := s.incrementOn("s0", "s1")
		s.CutPower("s0", "s1")
		lostDisk := s.CopyDisk("s1")
		s.RestartWithEmptyDisk("s1")
		s.Restart("s2")
		checkReads := func(names ...string) {
			for range 30 {
				for _, name := range names {
					s.checkRead(name, value)
				}
				time.Sleep(500 * time.Millisecond)
			}
		}
		checkReads("s1", "s2")
		s.Restart("s0")
		checkReads(s.StorageNames()...)
		s.requireCause(0, "voter on s1 is unreachable")
		s.RestartWithDisk("s1", lostDisk)
		s.WaitHealthy(recoveryTimeout)
		if next := s.incrementOn(s.StorageNames()...); next != value+1 {
			t.Errorf("an increment returned value=%d after the recovery, expected %d", next, value+1)
		}
		s.verifyValues()
		s.CompareChecksums()
	})
}

// Raft messages to the restarted node are dropped, so it answers status calls but cannot catch up.
func TestStatusNeverReportsFullReplicationDuringRecovery(t *testing.T) {
	runScenario(t, sim.Options{ShardCount: 2}, func(t *testing.T, s *scenario) {
		olderDisk := s.CopyDisk("s2")
		for _, restart := range []func(){
			func() { s.Restart("s2") }, func() { s.RestartWithDisk("s2", olderDisk) }, func() { s.RestartWithEmptyDisk("s2") },
		} {
			// The floor answers arrive in the second phase, and the entries in neither.
			for _, isDropped := range []func(frame) bool{
				func(sent frame) bool { return len(sent.listPeerMessages()) > 0 },
				func(sent frame) bool { return hasRaftMessage(sent, isLeaderMessage) },
			} {
				s.setFilter(func(sent frame) frameAction {
					if sent.to == "s2" && isDropped(sent) {
						return dropFrame
					}
					return deliverFrame
				})
				restart()
				for range 30 {
					for _, address := range s.StorageAddresses() {
						status, err := adminclient.FetchStatus(t.Context(), s.Pool, []string{address})
						if err == nil && status.UnderReplicatedShardCount == 0 || err != nil && address == sim.GetAddress("s0") {
							t.Fatalf("address=%s returned status=%v, error=%v while s2 recovers", address, status, err)
						}
					}
					time.Sleep(20 * time.Millisecond)
				}
			}
			s.setFilter(nil)
			s.WaitHealthy(recoveryTimeout)
			s.putValues(10, 100, 0)
		}
	})
}
