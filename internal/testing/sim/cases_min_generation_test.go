package sim_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestClientWithGenerationUsesNoSecondGroup(t *testing.T) {
	runScenario(t, sim.Options{GatewayCount: 2}, func(t *testing.T, s *scenario) {
		s.startSecondGroup()
		informed := s.NewClient("informed")
		key := client.Key{Partition: counterPartition}
		_, err := informed.Get(t.Context(), key)
		s.requireNoError(err)
		s.Partition([]string{"g1"}, []string{"s0", "s3"})
		s.Restart("g1")
		s.incrementOn("g1")
		s.Crash("g0")
		// The client has only g0 in its list, so the outdated gateway takes over that address too.
		s.Partition([]string{"g0"}, []string{"s0", "s3"})
		s.Restart("g0")
		s.incrementOn("g0")
		for range 20 {
			if _, err := informed.Get(t.Context(), key); !errors.Is(err, client.ErrUnavailable) {
				t.Fatalf("error=%v, expected a refusal by the outdated gateways", err)
			}
			time.Sleep(500 * time.Millisecond)
		}
		if err := informed.CheckReady(); err == nil || !strings.Contains(err.Error(), "generation=") {
			t.Errorf("CheckReady returned error=%v, expected one that names the generation", err)
		}
		s.Network.Heal()
		s.WaitUntil(recoveryTimeout, func() error {
			_, err := informed.Get(t.Context(), key)
			return err
		})
	}, disableController)
}

func TestGatewayWithMinGenerationUsesNoSecondGroup(t *testing.T) {
	var minGeneration atomic.Uint64
	configure := func(_ string, config *node.GatewayConfig) { config.MinGeneration = minGeneration.Load() }
	runScenario(t, sim.Options{GatewayCount: 2, ConfigureGateway: configure}, func(t *testing.T, s *scenario) {
		value := s.startSecondGroup()
		load := &wire.Load{}
		s.requireNoError(s.Pool.Get(sim.GetAddress("g0")).Call(t.Context(), wire.Method_METHOD_PROBE, &wire.ProbeRequest{}, load))
		minGeneration.Store(load.Generation)
		s.Partition([]string{"g1"}, []string{"s0", "s3"})
		s.Restart("g1")
		for range 20 {
			if _, err := s.tryIncrement("g1"); err == nil || s.checkRead("g1", value) || s.Gateway("g1").Ready() {
				t.Fatalf("g1 is ready or has served a request below min_generation=%d", load.Generation)
			}
			time.Sleep(500 * time.Millisecond)
		}
		s.Network.Heal()
		if next := s.incrementOn("g1"); next <= value {
			t.Errorf("an increment returned value=%d after value=%d", next, value)
		}
	}, disableController)
}

// Only s1, s2 and the gateways learn of the namespace before those nodes are lost.
func TestTrustSurvivorsReportsPossibleLossOfConfig(t *testing.T) {
	for _, test := range []struct {
		name               string
		injectFault        func(*scenario)
		isKept, isReported bool
	}{
		{"running gateways", func(*scenario) {}, true, false},
		{"one stopped gateway", func(s *scenario) { s.Crash("g1") }, true, false},
		{"one unreachable gateway", func(s *scenario) { s.Partition([]string{"g1"}, []string{sim.OperatorHost}) }, true, true},
		{"stopped gateways", func(s *scenario) { s.Crash("g0", "g1") }, false, true},
		{"restarted gateways", func(s *scenario) {
			s.Crash("g0", "g1")
			s.Restart("g0", "g1")
		}, false, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			runScenario(t, sim.Options{GatewayCount: 2}, func(t *testing.T, s *scenario) {
				time.Sleep(3 * time.Second)
				s.Crash("s0")
				namespaceCount := len(s.addNamespace("chat").Namespaces)
				time.Sleep(5 * time.Second)
				s.Crash("s1", "s2")
				test.injectFault(s)
				s.Restart("s0")
				s.RestartWithEmptyDisk("s1")
				time.Sleep(3 * time.Second)
				result := s.requireRecovery("s1", "s2")
				if isKept := len(s.fetchConfig().Namespaces) == namespaceCount; isKept != test.isKept || result.MayHaveLostConfig != test.isReported {
					t.Errorf("is_kept=%t and may_have_lost_config=%t, expected %t and %t", isKept, result.MayHaveLostConfig, test.isKept, test.isReported)
				}
			})
		})
	}
}
