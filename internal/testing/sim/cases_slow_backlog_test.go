package sim_test

import (
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
)

// The backlog is one append, which fits in the connection's buffer and takes the link for 5 s.
func TestFollowerReceivesBacklogBehindASlowLink(t *testing.T) {
	const bytesPerSecond, valueCount, valueBytes = 100 << 10, 64, 8 << 10
	limiter := rate.NewLimiter(rate.Inf, 1500)
	runScenario(t, sim.Options{}, func(_ *testing.T, s *scenario) {
		s.TransferLeadership(1, "s0")
		s.Partition([]string{"s2"}, []string{"s0", "s1"})
		time.Sleep(time.Second)
		s.putValues(valueCount, valueBytes, 0)
		limiter.SetLimit(bytesPerSecond)
		s.Network.Heal()
		s.WaitHealthy(3 * time.Second * valueCount * valueBytes / bytesPerSecond)
		s.verifyValues()
	}, disableController, func(name string, config *node.StorageConfig) {
		if config.LogSegmentBytes = 1 << 20; name == "s2" {
			config.Network = sim.NewThrottledNetwork(config.Network, limiter)
		}
	})
}
