package sim_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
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

// Release 8f21311 forwards a state without the fields that it does not know.
func TestForwardedStateDoesNotLowerTheEntryVersion(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		forwarded := s.Storage("s1").Node().ClusterState().CloneVT()
		forwarded.Version, forwarded.EntryVersion = forwarded.Version+1, 0
		if err := s.Call("s1", wire.Method_METHOD_PUSH_CLUSTER_STATE, forwarded, &wire.AdminResponse{}); err != nil {
			t.Fatal(err)
		}
		if state := s.Storage("s1").Node().ClusterState(); state.Version != forwarded.Version || state.EntryVersion != wire.MaxEntryVersion {
			t.Errorf("version=%d and entry_version=%d, expected %d and %d", state.Version, state.EntryVersion, forwarded.Version, wire.MaxEntryVersion)
		}
	}, disableController)
}
