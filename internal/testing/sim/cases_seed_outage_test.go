package sim_test

import (
	"context"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/seeds"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestGatewaysWithoutStorageOutvoteAnotherCluster(t *testing.T) {
	for name, startOutage := range map[string]func(*scenario){
		"crashed": func(s *scenario) { s.Crash("s0", "s1", "s2") },
		"slow": func(s *scenario) {
			for _, storageName := range []string{"s0", "s1", "s2"} {
				s.Network.SetLinkLatency(storageName, "g0", time.Minute, 0)
				s.Network.SetLinkLatency(storageName, "g1", time.Minute, 0)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithForeignCluster(t, func(t *testing.T, s *scenario, _ map[string][]string) {
				expectedID := s.requireReport("s0").ClusterId
				startOutage(s)
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				var selector seeds.Selector[*wire.ClusterStatus]
				if _, status, err := adminclient.SelectCluster(ctx, s.Pool, listAddresses("g0", "g1", "g2"), &selector); err == nil || selector.ClusterID != expectedID {
					t.Errorf("status=%v and cluster_id=%x, expected an error of cluster_id=%x", status, selector.ClusterID, expectedID)
				}
			})
		})
	}
}
