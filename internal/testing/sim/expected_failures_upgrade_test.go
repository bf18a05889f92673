package sim_test

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
)

// The test shows a known issue of the README, and fails once that is gone. See journal/bugs/upgrade-loop-outlasts-rollback.md.
func TestExpectedFailureLastNodeCannotRollBackAfterTwoMinutes(t *testing.T) {
	var nodes releases
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		nodes.upgrade(s, "s0", "s1")
		s.Crash("s2")
		time.Sleep(135 * time.Second)
		s.Restart("s2")
		s.waitForCause(recoveryTimeout, "on s2 cannot apply the cluster's entry_version")
	}, nodes.configure)
}
