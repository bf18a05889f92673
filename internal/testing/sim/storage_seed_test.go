package sim_test

import (
	"errors"
	"testing"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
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

func TestGatewayDoesNotActAsStorageNode(t *testing.T) {
	runScenario(t, sim.Options{GatewayCount: 1}, func(t *testing.T, s *scenario) {
		for _, namespaceID := range []uint32{wire.MetadataNamespaceID, 1} {
			response := &wire.Response{}
			request := &wire.Request{NamespaceId: namespaceID, Operations: []*wire.Operation{{Type: wire.OpGet, PartitionKey: []byte("p")}}}
			if err := s.Call("g0", wire.Method_METHOD_EXECUTE, request, response); err != nil || response.ResultAt(0).Code != wire.CodeNotLeader {
				t.Errorf("namespace_id=%d: response=%v, error=%v, expected code=not_leader", namespaceID, response, err)
			}
		}
	})
}
