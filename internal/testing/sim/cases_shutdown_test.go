package sim_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
)

// The deletion of a drained replica waits for a flush that does not fit.
func TestDrainedNodeWithFullDiskCloses(t *testing.T) {
	runScenario(t, sim.Options{StorageCount: 4}, func(t *testing.T, s *scenario) {
		name := s.FindLeader(1)
		s.putValues(4, 100, 0)
		s.DiskFaults(name).FailCreates(syscall.ENOSPC)
		s.drainNode(name)
		time.Sleep(10 * time.Second)
		if s.DiskFaults(name).InjectedErrorCount() == 0 || s.Storage(name).Node() == nil {
			t.Fatal("the scenario needs an open node whose flush fails")
		}
		closed := make(chan error, 1)
		go func() { closed <- s.Storage(name).Close() }()
		select {
		case err := <-closed:
			if err != nil {
				t.Errorf("Close: %v", err)
			}
		case <-time.After(time.Second):
			t.Error("Close has not returned after 1s")
			s.DiskFaults(name).FailCreates(nil)
		}
		s.Restart(name)
		s.waitUntilEmpty(name)
		s.verifyValues()
	})
}
