package gateway

import (
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestOutdatedGatewayDoesNotDenyNewNamespace(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *fakeCluster) {
		requireCode := func(namespace string, expected wire.Code) {
			t.Helper()
			(<-c.startCall(&wire.Request{Namespace: namespace, Operations: []*wire.Operation{newGet(2)}})).requireCodes(t, expected)
		}
		c.network.Pause(formatHost(1))
		requireCode("billing", wire.CodeNamespaceNotFound)
		c.network.Pause(formatHost(2))
		requireCode("billing", wire.CodeUnavailable)
		c.network.Resume(formatHost(1))
		c.network.Resume(formatHost(2))
		advanceTime(time.Second)

		// The gateway's long poll is not woken, as if its source lagged.
		c.mutex.Lock()
		c.state.Version++
		c.state.Config.Namespaces = append(c.state.Config.Namespaces, &wire.Namespace{Name: "billing", Id: fakeNamespaceID + 1})
		c.mutex.Unlock()
		requireCode("billing", wire.CodeUnavailable)
		requireCode("missing", wire.CodeNamespaceNotFound)
		c.update(func() {})
		advanceTime(100 * time.Millisecond)
		requireCode("billing", wire.CodeNotFound)
	})
}
