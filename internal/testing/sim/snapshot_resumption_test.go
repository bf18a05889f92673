package sim_test

import (
	"errors"
	"maps"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// prepareLearner gives shard 1, which s0 leads, dataBytes of rows, and adds the empty node s3.
func (s *scenario) prepareLearner(dataBytes int) {
	const valueBytes = 16 << 10
	s.addReadyStorage()
	s.TransferLeadership(1, "s0")
	s.putValues(dataBytes/valueBytes, valueBytes, 0)
}

func TestSnapshotResumesAfterBrokenConnections(t *testing.T) {
	const expectedResetCount = 5
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.prepareLearner(4 << 20)
		s.Network.SetLinkLatency("s0", "s3", 30*time.Millisecond, 0)
		s.Network.SetLinkLatency("s3", "s0", 30*time.Millisecond, 0)
		var transferCount, resetCount atomic.Int64
		s.setFilter(func(sent frame) frameAction {
			if chunk := (&wire.SnapshotChunk{}); sent.decodeRequest(wire.Method_METHOD_SNAPSHOT, chunk) && chunk.Sequence == 0 {
				transferCount.Add(1)
			}
			return deliverFrame
		})
		// The resets lose requests and responses, at different points of the window.
		random := rand.New(rand.NewPCG(1, 2))
		s.startLoop(400*time.Millisecond, func() {
			if transferCount.Load() > 0 && resetCount.Load() < expectedResetCount {
				time.Sleep(time.Duration(100+random.IntN(100)) * time.Millisecond)
				s.Network.ResetConnections("s0", "s3")
				resetCount.Add(1)
			}
		})
		s.addLearner(1, "s3")
		if transferCount.Load() != 1 || resetCount.Load() != expectedResetCount {
			t.Errorf("transfer_count=%d after reset_count=%d, expected 1 after %d", transferCount.Load(), resetCount.Load(), expectedResetCount)
		}
		s.CompareChecksums()
	}, disableController, func(_ string, config *node.StorageConfig) { config.SnapshotBytesPerSecond = 1 << 20 })
}

func TestSnapshotKeepsSeveralMessagesInFlight(t *testing.T) {
	const roundTrip, expectedCount = 100 * time.Millisecond, 4
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.prepareLearner(4 << 20)
		s.Network.SetLinkLatency("s0", "s3", roundTrip/2, 0)
		s.Network.SetLinkLatency("s3", "s0", roundTrip/2, 0)
		sentAtByCallID, maxCount := map[uint64]time.Time{}, 0
		s.setFilter(func(sent frame) frameAction {
			if sent.getKind() < kindOneWay && sent.getMethod() == wire.Method_METHOD_SNAPSHOT {
				maps.DeleteFunc(sentAtByCallID, func(_ uint64, sentAt time.Time) bool { return time.Since(sentAt) >= roundTrip })
				sentAtByCallID[sent.getCallID()] = time.Now()
				maxCount = max(maxCount, len(sentAtByCallID))
			}
			return deliverFrame
		})
		s.addLearner(1, "s3")
		s.CompareChecksums()
		s.setFilter(nil)
		if maxCount != expectedCount {
			t.Errorf("message_count=%d in one round trip, expected %d", maxCount, expectedCount)
		}
	}, disableController, func(_ string, config *node.StorageConfig) { config.SnapshotBytesPerSecond = 16 << 20 })
}

func TestRebuildSurvivesCrashesOfEitherEnd(t *testing.T) {
	runScenario(t, sim.Options{ShardCount: 4}, func(_ *testing.T, s *scenario) {
		s.putValues(256, 16<<10, 0)
		s.RestartWithEmptyDisk("s2")
		for _, name := range []string{"s2", "s0", "s2", "s1"} {
			s.WaitUntil(recoveryTimeout, func() error {
				if s.sumFileBytes("s2", sim.DataDirectory+"/node/state/incoming") == 0 {
					return errors.New("s2 has written no part of a snapshot")
				}
				return nil
			})
			s.Crash(name)
			s.Restart(name)
			time.Sleep(time.Second)
		}
		s.WaitHealthy(time.Minute)
		s.CompareChecksums()
		s.verifyValues()
	}, func(_ string, config *node.StorageConfig) { config.SnapshotBytesPerSecond = 256 << 10 })
}
