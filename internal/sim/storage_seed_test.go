package sim_test

import (
	"errors"
	"testing"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/sim"
)

func TestStorageNodeDoesNotActAsGateway(t *testing.T) {
	runScenario(t, sim.Options{GatewayCount: 1}, func(t *testing.T, s *scenario) {
		key := client.Key{Partition: "p"}
		kv := s.NewClient("c1", func(config *client.Config) { config.Seeds = []string{sim.GetAddress(s.FindLeader(s.FindShard("p")))} })
		_, err := kv.Put(t.Context(), key, nil)
		s.requireNoError(err)
		s.Crash("g0")
		for range 10 {
			if _, err := kv.Get(t.Context(), key); !errors.Is(err, client.ErrUnavailable) {
				t.Fatalf("get without a gateway: error=%v, expected ErrUnavailable", err)
			}
			if _, err := kv.Put(t.Context(), key, nil); !errors.Is(err, client.ErrUnavailable) {
				t.Fatalf("put without a gateway: error=%v, expected ErrUnavailable", err)
			}
		}
	})
}
