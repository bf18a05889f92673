package sim_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/testing/sim"
)

// The gateways get no request while their only client's flows are dropped, so they find their own dropped flows late.
func TestDroppedFlowsOnAllHopsAreReplacedWithinFiveSeconds(t *testing.T) {
	t.Parallel()
	for _, trafficDuration := range []time.Duration{0, 1100 * time.Millisecond, 1300 * time.Millisecond} {
		t.Run(fmt.Sprint("traffic_duration=", trafficDuration), func(t *testing.T) {
			runScenario(t, sim.Options{GatewayCount: 2, ShardCount: 3}, func(t *testing.T, s *scenario) {
				s.putValues(20, 10, 0)
				time.Sleep(3 * time.Second)
				s.putValues(int(trafficDuration/(20*time.Millisecond)), 10, 20*time.Millisecond)
				s.DropFlows([]string{"c0"}, s.GatewayNames())
				s.DropFlows(s.NodeNames(), s.StorageNames())
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				var writes sync.WaitGroup
				droppedAt := time.Now()
				for index := range 70 {
					writes.Go(func() {
						startedAt := time.Now()
						_, err := s.kv.Put(ctx, client.Key{Partition: fmt.Sprint(index)}, nil)
						if elapsed := time.Since(droppedAt); elapsed > 5*time.Second && (err != nil || time.Since(startedAt) > peerTimeout) {
							t.Errorf("write %d ended %v after the fault with error=%v, expected no failure or delay after 5s", index, elapsed, err)
						}
					})
					time.Sleep(100 * time.Millisecond)
				}
				writes.Wait()
			})
		})
	}
}
