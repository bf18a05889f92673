package sim_test

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestFleetLimitHoldsThroughNewGatewaysAndALostLeader(t *testing.T) {
	runScenario(t, sim.Options{GatewayCount: 2, ShardCount: 2}, func(t *testing.T, s *scenario) {
		const limit, actionCalls, actionInterval, phaseDuration = 200, 10, 20 * time.Millisecond, 8 * time.Second
		config := &wire.ClusterConfig{
			Namespaces: []*wire.Namespace{{Name: "default"}}, Tenants: []*wire.Tenant{{Name: "limited", MaxFleetCallsPerSecond: limit}},
		}
		s.requireNoError(s.Administer(&wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_ApplyConfig{ApplyConfig: config}}))
		kv := s.NewClient("limited", func(config *client.Config) { config.Tenant, config.MaxAttempts = "limited", 1 })
		var admittedCalls atomic.Int64
		var actions sync.WaitGroup
		defer actions.Wait()
		defer s.startLoop(actionInterval, func() {
			actions.Go(func() {
				ctx := client.WithAction(t.Context())
				if _, err := kv.Get(ctx, client.Key{Partition: "first"}); !errors.Is(err, client.ErrNotFound) {
					if errors.Is(err, client.ErrOverloaded) && !strings.Contains(err.Error(), "max_fleet_calls_per_second=200") {
						t.Errorf("error=%v, expected the name of the limit", err)
					}
					return
				}
				var batch client.Batch
				for index := range actionCalls - 1 {
					batch.Get(client.Key{Partition: fmt.Sprint(index)})
				}
				if results, _ := kv.Do(ctx, &batch); len(results) > 0 && errors.Is(results[0].Err, client.ErrOverloaded) {
					t.Errorf("an admitted action has error=%v, expected it to finish", results[0].Err)
				}
				admittedCalls.Add(actionCalls)
			})
		})()
		time.Sleep(3 * time.Second)
		for index, change := range []func(){func() { s.AddGateway(); s.AddGateway() }, func() { s.Crash(s.FindLeader(1), "g0") }} {
			change()
			admittedCalls.Store(0)
			time.Sleep(phaseDuration)
			if rate := float64(admittedCalls.Load()) / phaseDuration.Seconds(); math.Abs(rate/limit-1) > 0.1 {
				t.Errorf("phase %d has calls_per_second=%.0f, expected %d within a tenth", index, rate, limit)
			}
		}
		s.putValues(5, 10, 0)
	})
}
