package sim_test

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// The spare's disk is full for less than a poll of the controller, which then sees the refusal beside plenty of space.
func TestMoveContinuesAfterItsTargetWasBrieflyFull(t *testing.T) {
	for _, duration := range []time.Duration{300 * time.Millisecond, 600 * time.Millisecond, 3 * time.Second} {
		t.Run(duration.String(), func(t *testing.T) {
			runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
				s.putValues(32, 16<<10, 0)
				s.addReadyStorage()
				s.drainNode("s0")
				time.Sleep(3 * time.Second)
				s.DiskFaults("s3").SetFreeBytes(sim.DiskReserveBytes)
				time.Sleep(duration)
				s.DiskFaults("s3").SetFreeBytes(1 << 30)
				time.Sleep(20 * time.Second)
				s.waitUntilEmpty("s0")
			}, func(_ string, config *node.StorageConfig) {
				config.SnapshotBytesPerSecond = 64 << 10
				config.Controller.ActivePollInterval = time.Second
			})
		})
	}
}

// The spare loses space after the controller has chosen it, which has the effect of a shard that is larger than its estimate.
func TestMoveThatDoesNotFitLeavesItsTargetSpaceToGrow(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.putValues(32, 16<<10, 0)
		s.addReadyStorage()
		s.drainNode("s0")
		waitForLearner := func(isExpected bool) {
			s.WaitUntil(time.Minute, func() error {
				if (s.GetReplicas(1)["s3"] != nil) != isExpected {
					return errors.New("the replica of shard_id=1 on s3 has not changed")
				}
				return nil
			})
		}
		waitForLearner(true)
		report := s.requireReport("s3")
		minFreeBytes := report.DiskReserveBytes + report.GetDiskGrowthBytes()
		s.DiskFaults("s3").SetFreeBytes(int64(minFreeBytes) + 64<<10)
		waitForLearner(false)
		time.Sleep(20 * time.Second)
		if report := s.requireReport("s3"); report.DiskFull || s.GetReplicas(1)["s3"] != nil {
			t.Errorf("report={%v}, expected free space and no replica of shard_id=1", report)
		}
		// This is enough for the estimate, so only the refusal explains the wait.
		s.DiskFaults("s3").SetFreeBytes(int64(minFreeBytes) + 1<<20)
		time.Sleep(5 * time.Second)
		status, err := s.GetStatus()
		s.requireNoError(err)
		if !strings.Contains(status.String(), "it would fill the disk") {
			t.Errorf("status={%v}, expected the cause of the drain's wait", status)
		}
		s.DiskFaults("s3").SetFreeBytes(1 << 30)
		waitForLearner(true)
		s.waitUntilEmpty("s0")
		s.verifyValues()
	}, func(_ string, config *node.StorageConfig) { config.SnapshotBytesPerSecond = 64 << 10 })
}

// An empty shard's first table is the one with its state, which is written during the installation.
func TestNodeWithoutSpaceToInstallASnapshotKeepsRunning(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.addReadyStorage()
		s.DiskFaults("s3").SetFailureFilter(sim.IsIncomingFile)
		s.DiskFaults("s3").FailSyncs(syscall.EDQUOT)
		s.requireNoError(s.changeReplicas(1, &wire.ChangeReplicas{AddLearnerNodeId: s.requireReport("s3").Node.Id}))
		time.Sleep(3 * time.Second)
		if count := s.CountLogs(`msg="storage node stops"`); count > 0 {
			t.Fatalf("stop_count=%d, expected 0", count)
		}
		if report := s.requireReport("s3"); report.SnapshotError == "" {
			t.Errorf("report={%v}, expected a snapshot_error", report)
		}
	}, disableController)
}
