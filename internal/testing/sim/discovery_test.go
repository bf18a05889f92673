package sim_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// startWriters has a client per gateway write every 100 ms with a timeout of 2 s. Each client gets its
// first list from its gateway, and then polls a random one.
func (s *scenario) startWriters() (failureCount *atomic.Int64) {
	failureCount = &atomic.Int64{}
	for index, gateway := range slices.Repeat(s.GatewayNames(), 2) {
		kv := s.NewClient(fmt.Sprint("writer", index), func(config *client.Config) { config.Seeds = []string{sim.GetAddress(gateway)} })
		writeCount := 0
		s.startLoop(100*time.Millisecond, func() {
			ctx, cancel := context.WithTimeout(s.t.Context(), 2*time.Second)
			defer cancel()
			writeCount++
			if _, err := kv.Put(ctx, client.Key{Partition: fmt.Sprint(index, "-", writeCount)}, nil); err != nil && s.t.Context().Err() == nil {
				s.t.Logf("%s: writer=%d: %v", time.Now().Format(time.TimeOnly), index, err)
				failureCount.Add(1)
			}
		})
	}
	return failureCount
}

func (s *scenario) fetchGatewayList(gateway string) *wire.GatewayList {
	list := &wire.GatewayList{}
	s.requireNoError(s.Call(gateway, wire.Method_METHOD_WATCH_GATEWAYS, &wire.WatchGatewaysRequest{}, list))
	return list
}

func TestIsolatedSourcesRemoveNoHealthyGateway(t *testing.T) {
	for name, scenarioOptions := range map[string]struct {
		storageCount       int
		isolated, reaching []string
		restartsGateway    bool
	}{
		"gateway and storage node":    {storageCount: 3, isolated: []string{"g0", "s0"}},
		"gateway that restarts there": {storageCount: 3, isolated: []string{"g0", "s0"}, restartsGateway: true},
		"zone":                        {storageCount: 6, isolated: []string{"g0", "s0", "s3"}},
		"storage node that one gateway still reaches": {storageCount: 3, isolated: []string{"s0"}, reaching: []string{"g0"}},
	} {
		if testing.Short() && !scenarioOptions.restartsGateway {
			continue
		}
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{StorageCount: scenarioOptions.storageCount, GatewayCount: 4, ShardCount: 6}, func(t *testing.T, s *scenario) {
				failureCount := s.startWriters()
				time.Sleep(2 * time.Second)
				s.Partition(scenarioOptions.isolated, slices.DeleteFunc(s.NodeNames(), func(name string) bool {
					return slices.Contains(scenarioOptions.isolated, name) || slices.Contains(scenarioOptions.reaching, name)
				}))
				time.Sleep(20 * time.Second)
				if scenarioOptions.restartsGateway {
					s.Restart("g0")
				}
				time.Sleep(10 * time.Second)
				if count := failureCount.Load(); count > 0 {
					t.Errorf("%d writes failed", count)
				}
				if list := s.fetchGatewayList("g0"); len(list.Addresses) < 4 && !list.IsPartial {
					t.Errorf("g0 publishes %v as complete", list.Addresses)
				}
				if isReady := s.Gateway("g0").Ready(); isReady != (scenarioOptions.reaching != nil) {
					t.Errorf("g0 has is_ready=%t", isReady)
				}
			})
		})
	}
}

func TestStoppedGatewaysLeaveTheListWhileAZoneIsDown(t *testing.T) {
	runScenario(t, sim.Options{GatewayCount: 4, ShardCount: 3}, func(t *testing.T, s *scenario) {
		requireList := func(timeout time.Duration, expectedCount int) {
			t.Helper()
			s.WaitUntil(timeout, func() error {
				if list := s.fetchGatewayList("g0"); len(list.Addresses) != expectedCount || list.IsPartial {
					return fmt.Errorf("list=%v, expected a complete one of %d gateways", list, expectedCount)
				}
				return nil
			})
		}
		s.Crash("s0")
		time.Sleep(time.Second)
		s.Gateway("g3").Gateway().Withdraw()
		requireList(200*time.Millisecond, 3)
		s.Crash("g2")
		requireList(2*time.Second, 2)
		s.CutPower("g1")
		requireList(20*time.Second, 1)
	})
}

func TestClientStaysWithItsCluster(t *testing.T) {
	runScenario(t, sim.Options{GatewayCount: 2}, func(t *testing.T, s *scenario) {
		key := client.Key{Partition: "key"}
		clients := map[string]*client.Client{
			"discovering": s.kv,
			"seeds only":  s.NewClient("c1", func(config *client.Config) { config.DisableDiscovery = true }),
		}
		time.Sleep(time.Second)
		s.requireNoError(errors.Join(clients["discovering"].CheckReady(), clients["seeds only"].CheckReady()))
		s.Crash(s.StorageNames()...)
		for _, name := range s.StorageNames() {
			s.RestartWithEmptyDisk(name)
		}
		s.requireNoError(adminclient.Bootstrap(t.Context(), s.Network.Host(sim.OperatorHost), s.StorageAddresses(), 2))
		// g1 outlives its cluster, and g0's address goes to the new one.
		s.Restart("g0")
		time.Sleep(5 * time.Second)
		if !s.Gateway("g0").Ready() || s.Gateway("g1").Ready() {
			t.Errorf("g0 has is_ready=%t and g1 is_ready=%t", s.Gateway("g0").Ready(), s.Gateway("g1").Ready())
		}
		for range 2 {
			for _, name := range slices.Sorted(maps.Keys(clients)) {
				_, putErr := clients[name].Put(t.Context(), key, nil)
				_, getErr := clients[name].Get(t.Context(), key)
				if readyErr := clients[name].CheckReady(); !errors.Is(putErr, client.ErrUnavailable) || !errors.Is(getErr, client.ErrUnavailable) || !errors.Is(readyErr, client.ErrUnavailable) {
					t.Errorf("%s: put: %v; get: %v; readiness: %v; expected each to be unavailable", name, putErr, getErr, readyErr)
				}
			}
			s.Crash("g1")
			time.Sleep(time.Second)
		}
		if _, err := s.NewClient("c2").Get(t.Context(), key); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("get from the new cluster: %v, expected no key", err)
		}
	})
}

func TestServiceResumesAfterFlowsAreDropped(t *testing.T) {
	writers := []string{"writer0", "writer1", "writer2", "writer3"}
	gateways, storageNodes := []string{"g0", "g1"}, []string{"s0", "s1", "s2"}
	for name, hop := range map[string][2][]string{
		"client to gateway":  {writers, gateways},
		"gateway to storage": {gateways, storageNodes},
		"storage to storage": {storageNodes, storageNodes},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{GatewayCount: 2, ShardCount: 3}, func(t *testing.T, s *scenario) {
				failureCount := s.startWriters()
				time.Sleep(2 * time.Second)
				s.DropFlows(hop[0], hop[1])
				time.Sleep(5 * time.Second)
				failureCount.Store(0)
				time.Sleep(15 * time.Second)
				if count := failureCount.Load(); count > 0 {
					t.Errorf("%d writes failed later than 5 s after the flows were dropped", count)
				}
			})
		})
	}
}
