package httpapi

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestExecutingRequestsOfOneTenantLeaveConnectionsToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxConnections = 16
		f := startFixture(t, Options{MaxConnections: maxConnections}, func(request *wire.Request) *wire.Response {
			if request.Namespace == "slow" {
				time.Sleep(time.Second)
			}
			return respondWith(&wire.Result{Version: 1})(request)
		})
		var last *rawConnection
		for range maxConnections {
			last = f.dialServer()
			last.writeText(formatHead("PUT /v1/kv/slow/p/s", 0, heavyHeader))
			synctest.Wait()
		}
		requireBody(t, f.sendRequest(putLine, "v", lightHeader), "")
		requireProblem(t, last.readReply("PUT"), 429, "overloaded", "beyond its share")
		time.Sleep(time.Minute)
	})
}
