package sim_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
)

// waitForCause returns once the status names expectedText as a cause of a shard's problem.
func (s *scenario) waitForCause(timeout time.Duration, expectedText string) {
	s.t.Helper()
	s.WaitUntil(timeout, func() error {
		status, err := s.GetStatus()
		for _, problem := range status.GetProblems() {
			if strings.Contains(problem.Cause, expectedText) {
				return nil
			}
		}
		return errors.Join(err, fmt.Errorf("problems=%v, expected cause=%q", status.GetProblems(), expectedText))
	})
}

func TestStatusReportsPartitionBetweenFollowers(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		s.TransferLeadership(0, "s0")
		s.TransferLeadership(1, "s0")
		s.Partition([]string{"s1"}, []string{"s2"})
		s.putValues(20, 100, 100*time.Millisecond)
		s.waitForCause(time.Second, "cannot reach each other")
		s.Network.Heal()
		s.WaitHealthy(recoveryTimeout)
	}, disableController)
}
