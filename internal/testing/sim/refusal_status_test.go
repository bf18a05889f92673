package sim_test

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestStatusFollowsTheReasonsForRefusals(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		s.waitForRefusals(recoveryTimeout)

		s.Crash("s2")
		s.SetClockOffset("s1", time.Minute)
		s.waitForRefusals(recoveryTimeout, wire.RefusalReason_REFUSAL_REASON_CLOCKS_DISAGREE)
		s.SetClockOffset("s1", 0)
		s.waitForRefusals(recoveryTimeout)

		s.CutPower("s1")
		s.waitForRefusals(recoveryTimeout, wire.RefusalReason_REFUSAL_REASON_NO_QUORUM)
		s.Restart("s1")
		s.waitForRefusals(recoveryTimeout, wire.RefusalReason_REFUSAL_REASON_AWAITED_NODES)
		s.Restart("s2")
		s.waitForRefusals(recoveryTimeout)

		s.Crash(s.GatewayNames()...)
		s.waitForRefusals(recoveryTimeout, wire.RefusalReason_REFUSAL_REASON_NO_GATEWAY)
	}, disableController)
}
