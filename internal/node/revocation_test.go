package node

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/gateway"
	"github.com/kiwave/kvgate/internal/security"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestRevocationReportsLostGatewayThatMayStillRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, gateways := startTestCluster(t), map[string]*Gateway{}
		for _, name := range []string{"paused", "exited"} {
			started, err := StartGateway(GatewayConfig{Config: gateway.Config{Address: name + ":1", Seeds: seeds, Network: network.Host(name)}})
			if err != nil {
				t.Fatal(err)
			}
			defer started.Close()
			gateways[name] = started
		}
		pool := transport.NewPool(transport.ChannelOptions{Network: network.Host("operator")})
		defer pool.Close()
		time.Sleep(5 * time.Second)
		network.Pause("paused")
		_ = gateways["exited"].Close()
		time.Sleep(time.Minute)
		_, token := security.NewToken("chat", []string{"default"}, time.Now().Add(time.Hour))
		requireUnconfirmed := func(expected ...string) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			if actual, err := adminclient.ChangeAccess(ctx, pool, seeds, &wire.AccessPolicy{Tokens: []*wire.Token{token}}); err != nil || !slices.Equal(actual, expected) {
				t.Errorf("revoked=%t: unconfirmed=%q and error=%v, expected %q", token.Revoked, actual, err, expected)
			}
		}
		requireUnconfirmed()
		token.Revoked = true
		requireUnconfirmed("paused:1")
		network.Resume("paused")
		requireUnconfirmed()
	})
}
