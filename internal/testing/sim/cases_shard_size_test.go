package sim_test

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/sim"
)

func TestUsageIncludesUnflushedRows(t *testing.T) {
	const valueCount, valueBytes = 8, 2 << 10
	runScenario(t, sim.Options{ShardCount: 1}, func(t *testing.T, s *scenario) {
		s.putValues(valueCount, valueBytes, 0)
		time.Sleep(10 * time.Second)
		for name, replica := range s.GetReplicas(1) {
			if usage := replica.Usage; usage.SizeBytes >= valueBytes || usage.UnflushedBytes < valueCount*valueBytes {
				t.Errorf("node=%s has usage={%v}, expected no table and unflushed_bytes of at least %d", name, usage, valueCount*valueBytes)
			}
			if report := s.requireReport(name); report.GetDiskGrowthBytes() == 0 {
				t.Errorf("node=%s has disk_growth_bytes=0, expected the space of its log and memtables", name)
			}
		}
	})
}
