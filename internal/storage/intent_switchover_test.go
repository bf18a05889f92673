package storage_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// The sidecar has disappeared, before or after its decision.
func TestSwitchoverEndsPreparedPipelines(t *testing.T) {
	for _, isDecided := range []bool{false, true} {
		t.Run(fmt.Sprint("is_decided=", isDecided), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				options := sim.Options{Seed: 1, GatewayCount: 1, ShardCount: 2}
				pair := sim.NewStandbyPair(sim.Start(t, options), sim.Start(t, sim.Options{Seed: 2, GatewayCount: 1}))
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				defer cancel()
				if err := pair.RunWorker(ctx, backup.Worker{}); err != nil {
					t.Fatal(err)
				}
				p, expected := preparePair(t, pair.Clusters[0], pair.Namespace, buildIncrement), ""
				if isDecided {
					p.expectCode(p.first, wire.CodeOK)
					expected = "1"
				}
				if err := pair.SwitchOver(t.Context(), 1); err != nil {
					t.Fatal(err)
				}
				p.expectCode(buildPreparation(buildIncrement("new"), p.first, wire.PreparedWrite), wire.CodeConditionFailed)
				for _, p.cluster = range pair.Clusters {
					p.expectValue(p.first, expected)
					p.expectValue(p.second, expected)
					if !isDecided {
						p.expectCode(p.first, wire.CodeRequestFenced)
					}
				}
			})
		})
	}
}
