package gateway

import (
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestReadyGatewayHasCheckedItsPolicy(t *testing.T) {
	runWithCluster(t, Config{OnConfig: func(*wire.ClusterConfig) {}}, func(t *testing.T, c *fakeCluster) {
		if c.gateway.needsPolicyCheck() {
			t.Error("the first request of a ready gateway would wait for the metadata shard")
		}
	})
}
