package sim_test

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
)

// s0 hands over the leadership while it retains entries for s2.
func TestFormerLeaderTruncatesItsLog(t *testing.T) {
	const retainBytes = 256 << 10
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		s.setFilter(func(sent frame) frameAction {
			if sent.to == "s2" && len(sent.listPeerMessages()) > 0 {
				return dropFrame
			}
			return deliverFrame
		})
		s.putValues(3, 100, 0)
		time.Sleep(3 * time.Second)
		s.TransferLeadership(1, "s1")
		s.setFilter(nil)
		s.WaitHealthy(recoveryTimeout)
		s.putValues(3*retainBytes/(4<<10), 4<<10, 20*time.Millisecond)
		for _, name := range s.StorageNames() {
			if logBytes := s.sumFileBytes(name, sim.DataDirectory+"/node/log"); logBytes > 2*retainBytes {
				t.Errorf("node=%s has log_bytes=%d, expected at most twice retain_bytes=%d", name, logBytes, retainBytes)
			}
		}
	}, disableController, func(_ string, config *node.StorageConfig) { config.LogRetainBytes = retainBytes })
}
