package sim_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/testing/sim"
)

const zoneGatewayCount, zoneClientCount = 6, 6

// startZoneClients starts clients that read about 100 times a second, in the first zoneCount zones. The result
// runs for duration. It returns the share of the calls that stayed in their zone, and the highest concurrency of
// a gateway over the mean.
func (s *scenario) startZoneClients(zoneCount int) (measure func(duration time.Duration) (localShare, concurrencyRatio float64)) {
	var clients []*client.Client
	for index := range zoneClientCount {
		host := fmt.Sprint("zoned", index)
		for gatewayIndex, name := range s.GatewayNames() {
			if gatewayIndex%sim.ZoneCount == index%zoneCount {
				s.Network.SetLinkLatency(host, name, 50*time.Microsecond, 0)
				s.Network.SetLinkLatency(name, host, 50*time.Microsecond, 0)
			}
		}
		kv := s.NewClient(host, func(config *client.Config) { config.Zone = fmt.Sprint("zone", index%zoneCount) })
		clients = append(clients, kv)
		random := rand.New(rand.NewPCG(uint64(index), 0))
		s.startLoop(0, func() {
			time.Sleep(time.Duration(random.Int64N(int64(15 * time.Millisecond))))
			if _, err := kv.Get(s.t.Context(), client.Key{Partition: fmt.Sprint(random.Uint64())}); !errors.Is(err, client.ErrNotFound) && s.t.Context().Err() == nil {
				s.t.Errorf("error=%v, expected ErrNotFound", err)
			}
		})
	}
	return func(duration time.Duration) (localShare, concurrencyRatio float64) {
		var localCount, callCount, totalSeconds float64
		seconds := make([]float64, zoneGatewayCount)
		addStats := func(sign float64) {
			for index, kv := range clients {
				gateways := kv.Stats().Gateways
				for gatewayIndex, name := range s.GatewayNames() {
					stats := gateways[sim.GetAddress(name)]
					seconds[gatewayIndex] += sign * stats.OutstandingCallSeconds
					totalSeconds, callCount = totalSeconds+sign*stats.OutstandingCallSeconds, callCount+sign*float64(stats.Calls)
					if gatewayIndex%sim.ZoneCount == index%zoneCount {
						localCount += sign * float64(stats.Calls)
					}
				}
			}
		}
		addStats(-1)
		time.Sleep(duration)
		addStats(1)
		localShare, concurrencyRatio = localCount/callCount, slices.Max(seconds)*zoneGatewayCount/totalSeconds
		s.t.Logf("local_share=%.2f concurrency_ratio=%.2f", localShare, concurrencyRatio)
		return localShare, concurrencyRatio
	}
}

func TestClientsStayInTheirZoneWhileItIsHealthy(t *testing.T) {
	runScenario(t, sim.Options{GatewayCount: zoneGatewayCount}, func(t *testing.T, s *scenario) {
		measure := s.startZoneClients(sim.ZoneCount)
		measure(4 * time.Second)
		if localShare, ratio := measure(5 * time.Second); localShare < 0.9 || ratio > 1.3 {
			t.Errorf("local_share=%.2f and concurrency_ratio=%.2f, expected at least 0.9 and at most 1.3", localShare, ratio)
		}
		s.Network.Pause("g0")
		s.Crash("g3")
		measure(time.Second)
		if localShare, _ := measure(time.Second); localShare > 0.75 {
			t.Errorf("local_share=%.2f after zone0 failed, expected its third of the calls in other zones", localShare)
		}
	})
}

func TestZoneWithAllClientsKeepsOnlyItsShare(t *testing.T) {
	runScenario(t, sim.Options{GatewayCount: zoneGatewayCount}, func(t *testing.T, s *scenario) {
		measure := s.startZoneClients(1)
		measure(4 * time.Second)
		if _, ratio := measure(5 * time.Second); ratio > 1.3 {
			t.Errorf("concurrency_ratio=%.2f, expected at most 1.3", ratio)
		}
	})
}
