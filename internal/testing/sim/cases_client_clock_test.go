package sim_test

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// Gateways and clients have the simulation's clock, so an offset on every storage node makes theirs the wrong one.
func TestGeneratedRequestIDsDoNotDependOnTheLocalClock(t *testing.T) {
	for _, offset := range []time.Duration{-3 * time.Hour, 30 * time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
				key := client.Key{Partition: "p"}
				for _, kv := range []*client.Client{s.kv, s.NewClient("c1", func(config *client.Config) { config.DisableDiscovery = true })} {
					for _, options := range [][]client.WriteOption{nil, {client.WithRequestID(kv.NewRequestID(key.Partition))}} {
						_, err := kv.Put(t.Context(), key, nil, options...)
						s.requireNoError(err)
					}
				}
				if result, err := s.Execute("g0", &wire.Operation{Type: wire.OpPut, PartitionKey: []byte("p")}); err != nil || result.Code != wire.CodeOK {
					t.Errorf("put with the gateway's ID: result=%v, error=%v, expected success", result, err)
				}
			}, func(_ string, config *node.StorageConfig) {
				config.WallClock = func() time.Time { return time.Now().Add(offset) }
			})
		})
	}
}

func TestRejectedRequestIDCorrectsTheClockOfAClientWithoutDiscovery(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		kv := s.NewClient("c1", func(config *client.Config) { config.DisableDiscovery = true })
		for _, name := range s.StorageNames() {
			s.SetClockOffset(name, 30*time.Hour)
		}
		time.Sleep(time.Second)
		_, firstErr := kv.Put(t.Context(), client.Key{Partition: "p"}, nil)
		if _, err := kv.Put(t.Context(), client.Key{Partition: "p"}, nil); firstErr == nil || err != nil {
			t.Errorf("errors=%v and %v, expected only the first put to fail", firstErr, err)
		}
	})
}

func TestSlowClockBesideDeadVoterExpiresNoGeneratedRequestID(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		key := client.Key{Partition: "p"}
		s.requireNoError(s.putValue(key, 1))
		s.SetClockOffset("s0", -30*time.Hour)
		s.Crash("s1")
		for range 30 {
			time.Sleep(time.Second)
			s.requireNoError(s.putValue(key, 1))
			if result, err := s.Execute("g0", &wire.Operation{Type: wire.OpPut, PartitionKey: []byte("q")}); err != nil || result.Code != wire.CodeOK {
				t.Fatalf("put with the gateway's ID: result=%v, error=%v, expected success", result, err)
			}
		}
	})
}
