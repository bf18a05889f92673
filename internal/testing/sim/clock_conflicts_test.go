package sim_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
)

func TestStatusNamesAWrongClockWhileAllVotersRun(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		for _, test := range []struct {
			offset  time.Duration
			pattern string
		}{
			{2 * time.Second, `^the clock of s2 is \S+ ahead of that of s0;the clock of s2 is \S+ ahead of that of s1$`},
			{-time.Minute, `^the clock of s0 is \S+ ahead of that of s2;the clock of s1 is \S+ ahead of that of s2$`},
			{300 * time.Millisecond, `^$`},
		} {
			s.SetClockOffset("s2", test.offset)
			s.WaitUntil(recoveryTimeout, func() error {
				status, err := s.GetStatus()
				if conflicts := strings.Join(status.GetClockConflicts(), ";"); err == nil && !regexp.MustCompile(test.pattern).MatchString(conflicts) {
					return fmt.Errorf("clock_conflicts=%q with offset=%s, expected %s", conflicts, test.offset, test.pattern)
				}
				return err
			})
		}
	})
}
