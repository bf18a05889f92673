package sim_test

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/testing/sim"
)

// After the restart the disks are far from low, and the deletes are only in the log and the memtable.
func TestRestartContinuesReclamation(t *testing.T) {
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		for _, name := range s.StorageNames() {
			s.DiskFaults(name).SetFreeBytes(4 * smallReserveBytes)
		}
		s.putValues(60, fillValueBytes, 10*time.Millisecond)
		for _, name := range s.StorageNames() {
			s.DiskFaults(name).SetFreeBytes(smallReserveBytes * 14 / 10)
		}
		time.Sleep(25 * time.Second)
		s.Restart(s.StorageNames()...)
		var keys []client.Key
		for key := range s.acknowledged {
			keys = append(keys, key)
		}
		s.deleteKeys(keys)
		s.waitForSpace(smallReserveBytes / 2)
	}, useSmallDisk)
}
