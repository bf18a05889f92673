package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestGatewayOfFormerClusterIsNeitherListedNorServed(t *testing.T) {
	runScenario(t, sim.Options{GatewayCount: 1}, func(t *testing.T, s *scenario) {
		s.Crash(s.StorageNames()...)
		for _, name := range s.StorageNames() {
			s.RestartWithEmptyDisk(name)
		}
		s.requireNoError(adminclient.Bootstrap(t.Context(), s.Network.Host(sim.OperatorHost), s.StorageAddresses(), 2))
		newGateway := s.AddGateway()
		time.Sleep(20 * time.Second)

		expected := []string{sim.GetAddress(newGateway)}
		if addresses := s.requireReport("s0").GatewayAddresses; !slices.Equal(addresses, expected) {
			t.Errorf("gateways=%v, expected %v", addresses, expected)
		}
		for gateway, expectedCode := range map[string]wire.Code{"g0": wire.CodeUnavailable, newGateway: wire.CodeOK} {
			result, err := s.Execute(gateway, &wire.Operation{Type: wire.OpPut, PartitionKey: []byte("key")})
			if err != nil || result.Code != expectedCode {
				t.Errorf("put through gateway=%s: result=%v, error=%v, expected code=%s", gateway, result, err, expectedCode)
			}
		}
	})
}
