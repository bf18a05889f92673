package sim_test

import (
	"errors"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/testing/sim"
)

// The test shows a documented limit, and fails once that is gone. See journal/bugs/lagging-full-follower-stops-reads.md.
func TestReadsWaitForSpaceAfterCurrentVoterRestarts(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		key := s.getUnusedKey()
		s.requireNoError(s.putValue(key, 100))
		restoreDisk := s.exhaustDisk("s2")
		s.putValues(100, 10<<10, 0)
		time.Sleep(time.Second)
		s.Crash("s0")
		time.Sleep(15 * time.Second)
		s.verifyValues()

		s.Restart("s1")
		time.Sleep(15 * time.Second)
		if _, err := s.kv.Get(t.Context(), key); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("Get(%v) has error=%v instead of a refusal, so the documented limit is gone", key, err)
		}
		restoreDisk()
		s.requireService(recoveryTimeout)
		s.verifyValues()
	})
}
