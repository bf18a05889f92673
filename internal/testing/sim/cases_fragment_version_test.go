package sim_test

import (
	"testing"

	"github.com/kiwave/kvgate/internal/testing/sim"
)

// A shard that was opened from format 1 has entry version 1 until the controller raises it.
func TestFragmentsApplyUnderEntryVersion1(t *testing.T) {
	var nodes releases
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		s.putValues(3, 100<<10, 0)
		s.Restart(s.StorageNames()...)
		s.WaitHealthy(recoveryTimeout)
		s.requireNoError(s.checkEntryVersion(0))
		s.verifyValues()
		s.CompareChecksums()
	}, nodes.configure)
}
