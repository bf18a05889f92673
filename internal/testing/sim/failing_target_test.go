package sim_test

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// The target's only failing write is the snapshot's table, so nothing else would stop it.
func TestFailedSnapshotSyncStopsTheReceiver(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.putValues(5, 100, 0)
		s.addReadyStorage()
		target, targetID := s.Storage("s3"), s.requireReport("s3").Node.Id
		disk := s.DiskFaults("s3")
		disk.SetFailureFilter(func(path string) bool { return strings.Contains(path, "/incoming/") })
		disk.FailSyncs(syscall.EIO)
		s.WaitUntil(recoveryTimeout, func() error { return s.changeReplicas(1, &wire.ChangeReplicas{AddLearnerNodeId: targetID}) })
		waitForClose(t, target.Done(), "the receiver's stop")
		if !errors.Is(target.Err(), syscall.EIO) {
			t.Errorf("the receiver stopped with error=%v, expected EIO", target.Err())
		}
	}, disableController)
}
