package integration

import (
	"io"
	"net"
	"strings"
	"syscall"
	"testing"

	"github.com/kiwave/kvgate/internal/localcluster"
)

func TestHalfClosedRequestsAndShortStatusTimeoutsAreAnswered(t *testing.T) {
	ctx := newTestContext(t)
	c := &secureCluster{ctx: ctx, Cluster: startCluster(ctx, t, localcluster.Options{GatewayCount: 1, ShardCount: 3})}
	nodes := c.Manifest().Nodes
	for requestLine, address := range map[string]string{"PUT /v1/kv/default/p/s": nodes[3].HTTPAddress, "GET /v1/status": nodes[3].AdminAddress} {
		connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
		requireNoError(t, err)
		_, err = io.WriteString(connection, requestLine+" HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n")
		requireNoError(t, err)
		requireNoError(t, connection.(*net.TCPConn).CloseWrite())
		if response, err := io.ReadAll(connection); !strings.HasPrefix(string(response), "HTTP/1.1 200") {
			t.Errorf("%s: response=%q and error=%v, expected status 200", requestLine, response, err)
		}
		requireNoError(t, connection.Close())
	}
	requireNoError(t, c.Signal(nodes[0].Name, syscall.SIGSTOP))
	c.requireCommand(t, "status", "--timeout", "1s", "--address", nodes[0].Address+","+nodes[1].Address)
	requireNoError(t, c.Kill(nodes[0].Name))
}
