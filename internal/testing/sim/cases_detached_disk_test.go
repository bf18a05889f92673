package sim_test

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
)

// detachDiskThenRollBackSurvivor runs the sequence of journal/bugs/disk-loss-after-demotion.md, in which only s0 loses
// data. It calls duringOutage while the disk of s1 is detached, and returns the last increments before and after the rollback.
func (s *scenario) detachDiskThenRollBackSurvivor(duringOutage func()) (before, after int64) {
	s.t.Helper()
	s.Crash("s2")
	s.requireCause(12*time.Second, "only 2 voters")
	time.Sleep(time.Second)
	before = s.incrementOn("g0")
	s.CutPower("s1")
	olderDisk, detachedDisk := s.CopyDisk("s0"), s.CopyDisk("s1")
	s.RestartWithEmptyDisk("s1")
	s.Restart("s2")
	time.Sleep(2 * time.Minute)
	duringOutage()
	for range 10 {
		if value, err := s.tryIncrement("g0"); err == nil {
			before = value
		}
		time.Sleep(time.Second)
	}
	s.CutPower("s0", "s1", "s2")
	s.Crash("g0")
	s.RestartWithDisk("s0", olderDisk)
	s.RestartWithDisk("s1", detachedDisk)
	s.Restart("g0")
	return before, s.incrementOn("g0")
}

func TestDetachedDiskAndRollbackAfterDemotionLoseNoWrite(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		if before, after := s.detachDiskThenRollBackSurvivor(func() {}); after <= before {
			t.Errorf("an increment returned value=%d after value=%d was acknowledged", after, before)
		}
	})
}

// The command stands in for a rule that recovers by itself, and shows that the test above would detect one.
func TestRecoveryBesideDetachedDiskLosesWritesAtRollback(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		before, after := s.detachDiskThenRollBackSurvivor(func() {
			s.requireRecovery("s1")
			s.WaitHealthy(2 * recoveryTimeout)
		})
		if after > before {
			t.Errorf("an increment returned value=%d after value=%d, expected a lost write", after, before)
		}
	})
}
