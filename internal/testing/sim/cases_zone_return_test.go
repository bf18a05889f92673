package sim_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/testing/sim"
)

// sumCallSeconds returns the integral of the outstanding calls at each gateway, by address.
func sumCallSeconds(clients []*client.Client) map[string]float64 {
	sums := map[string]float64{}
	for _, kv := range clients {
		for address, stats := range kv.Stats().Gateways {
			sums[address] += stats.OutstandingCallSeconds
		}
	}
	return sums
}

// Clients that send one action every 10 s have no current load reports, and rotate their subsets slowly.
func TestIdleClientsBalanceAfterAZoneReturns(t *testing.T) {
	t.Parallel()
	t.Run("180_frames_per_gateway", func(t *testing.T) { runZoneReturn(t, 12, 60, 3) })
	t.Run("66_frames_per_gateway", func(t *testing.T) {
		if testing.Short() {
			t.Skip("the large fleet is slow with the race detector")
		}
		runZoneReturn(t, 36, 200, 1)
	})
}

// runZoneReturn measures the concurrency over actionCount actions of each client.
func runZoneReturn(t *testing.T, gatewayCount, clientCount, actionCount int) {
	const actionInterval = 10 * time.Second
	runScenario(t, sim.Options{GatewayCount: gatewayCount, ShardCount: 6, NetworkLatency: 2 * time.Millisecond}, func(t *testing.T, s *scenario) {
		zone, others := []string{"s2"}, []string{"s0", "s1"}
		for index, name := range s.GatewayNames() {
			if index%sim.ZoneCount == 2 {
				zone = append(zone, name)
			} else {
				others = append(others, name)
			}
		}
		var clients []*client.Client
		var latencies readLatencies
		for index := range clientCount {
			name := fmt.Sprint("idle", index)
			kv := s.NewClient(name)
			clients, others = append(clients, kv), append(others, name)
			s.startLoop(actionInterval, func() {
				for stage := range 12 {
					latencies.recordRead(t.Context(), kv, fmt.Sprint("partition-", index, "-", stage), 5*time.Second)
				}
			})
			time.Sleep(actionInterval / time.Duration(clientCount))
		}
		s.Partition(zone, others)
		time.Sleep(25 * time.Second)
		s.Network.Heal()
		// The links from two gateways to the zone's storage node stay broken.
		s.Partition(others[2:4], []string{"s2"})
		time.Sleep(10 * time.Second)
		latencies.takePercentile(100)
		before := sumCallSeconds(clients)
		time.Sleep(time.Duration(actionCount) * actionInterval)

		callSeconds, total, zoneTotal := sumCallSeconds(clients), 0.0, 0.0
		for address := range callSeconds {
			callSeconds[address] -= before[address]
			total += callSeconds[address]
		}
		for _, name := range zone[1:] {
			zoneTotal += callSeconds[sim.GetAddress(name)]
		}
		ratio, zoneShare, slowest := slices.Max(slices.Collect(maps.Values(callSeconds)))*float64(gatewayCount)/total, zoneTotal/total, latencies.takePercentile(100)
		t.Logf("concurrency_ratio=%.2f zone_share=%.2f slowest=%v", ratio, zoneShare, slowest)
		if ratio > 2 || zoneShare < 0.25 || slowest > time.Second {
			t.Errorf("concurrency_ratio=%.2f zone_share=%.2f slowest=%v, expected at most 2, at least 0.25 and at most 1s", ratio, zoneShare, slowest)
		}
	})
}
