package sim_test

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/admin"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
)

func TestStatusEstimatesTheEndOfARepair(t *testing.T) {
	runScenario(t, sim.Options{ShardCount: 2}, func(t *testing.T, s *scenario) {
		getRepair := func() *admin.RepairProgress {
			status, err := s.GetStatus()
			if err != nil {
				t.Fatal(err)
			}
			return admin.NewStatus(status).Repair
		}
		s.putValues(384, 16<<10, 0)
		time.Sleep(5 * time.Second)
		for _, shardID := range s.ListShardIDs() {
			s.TransferLeadership(shardID, "s0")
		}
		s.RestartWithEmptyDisk("s2")
		s.waitForCause(recoveryTimeout, "% copied)")
		time.Sleep(5 * time.Second)
		repair, estimatedAt := getRepair(), time.Now()
		s.WaitHealthy(time.Minute)
		actualSeconds := uint64(time.Since(estimatedAt).Seconds())
		if repair == nil || repair.RemainingSeconds < actualSeconds*3/4 || repair.RemainingSeconds > actualSeconds*5/4 {
			t.Errorf("repair=%+v, expected about remaining_seconds=%d", repair, actualSeconds)
		}
		if repair := getRepair(); repair != nil {
			t.Errorf("repair=%+v in a healthy cluster, expected none", repair)
		}
	}, func(_ string, config *node.StorageConfig) { config.SnapshotBytesPerSecond = 256 << 10 })
}
