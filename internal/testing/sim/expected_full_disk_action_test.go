package sim_test

import (
	"errors"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/testing/sim"
)

// It shows a known issue of the README, and fails once that is gone. See journal/bugs/full-disks-break-actions.md.
func TestExpectedFailureFillingDisksBreakActionAfterItsWrite(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.putValues(1, 100, 0)
		ctx := client.WithAction(t.Context())
		_, err := s.kv.Put(ctx, client.Key{Partition: "action", Sort: "first"}, nil)
		s.requireNoError(err)
		for _, name := range s.StorageNames() {
			s.DiskFaults(name).SetFreeBytes(smallReserveBytes * 9 / 10)
		}
		time.Sleep(time.Second)
		if _, err = s.kv.Put(ctx, client.Key{Partition: "action", Sort: "second"}, nil); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("the action's second put returned error=%v, so the known issue is gone", err)
		}
	}, useSmallDisk)
}
