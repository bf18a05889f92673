package sim_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/storage/replica"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// The output of a compaction takes most of the reserve for a second.
func TestBrieflyCriticalDiskGetsNoReplacementSnapshot(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		var chunkCount atomic.Int64
		s.setFilter(func(sent frame) frameAction {
			if sent.decodeRequest(wire.Method_METHOD_SNAPSHOT, &wire.SnapshotChunk{}) {
				chunkCount.Add(1)
			}
			return deliverFrame
		})
		s.TransferLeadership(1, "s0")
		s.DiskFaults("s2").SetFreeBytes(sim.DiskReserveBytes * 2 / 5)
		s.putValues(20, 100, 50*time.Millisecond)
		s.DiskFaults("s2").SetFreeBytes(-1)
		time.Sleep(replica.ReplacementSnapshotInterval)
		if s.CompareChecksums(); chunkCount.Load() > 0 {
			t.Errorf("chunk_count=%d, expected the follower to catch up from the log", chunkCount.Load())
		}
	}, disableController)
}
