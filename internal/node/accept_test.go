package node

import (
	"io"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/gateway"
	"github.com/kiwave/kvgate/internal/transport"
)

// failingNetwork makes each of its listeners return errnos before its first connection.
type failingNetwork struct {
	transport.Network
	errnos []syscall.Errno
}

func (n failingNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.Network.Listen(address)
	return &failingListener{listener, n.errnos}, err
}

type failingListener struct {
	net.Listener
	errnos []syscall.Errno
}

func (l *failingListener) Accept() (net.Conn, error) {
	if len(l.errnos) == 0 {
		return l.Listener.Accept()
	}
	err := &net.OpError{Op: "accept", Err: l.errnos[0]}
	l.errnos = l.errnos[1:]
	return nil, err
}

func TestEveryPortServesAfterAcceptErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startTestCluster(t)
		errnos := []syscall.Errno{syscall.ENOBUFS, syscall.ENOMEM, syscall.EPROTO, syscall.EPERM, syscall.EHOSTUNREACH, syscall.EMFILE}
		gatewayNode, err := StartGateway(GatewayConfig{
			Config:      gateway.Config{Address: "gateway:1", Seeds: seeds, Network: failingNetwork{network.Host("gateway"), errnos}},
			HTTPAddress: "gateway:2", AdminAddress: "gateway:3",
		})
		if err != nil {
			t.Fatal(err)
		}
		defer gatewayNode.Close()
		sidecarNode, err := StartSidecar(SidecarConfig{
			Client: client.Config{Seeds: []string{"gateway:1"}}, Network: failingNetwork{network.Host("sidecar"), errnos},
			RedisAddress: "sidecar:1", HTTPAddress: "sidecar:2", AdminAddress: "sidecar:3",
		})
		if err != nil {
			t.Fatal(err)
		}
		defer sidecarNode.Close()
		waitUntil(t, "the sidecar is ready", func() bool { return gatewayNode.Ready() && sidecarNode.checkReady() == nil })

		const httpRequest = "GET /healthz HTTP/1.0\r\nHost: localhost\r\n\r\n"
		for address, request := range map[string]string{
			"gateway:2": httpRequest, "gateway:3": httpRequest, "sidecar:1": "PING\r\n", "sidecar:2": httpRequest, "sidecar:3": httpRequest,
		} {
			conn, err := network.Host("caller").Dial(t.Context(), address)
			if err != nil {
				t.Fatal(err)
			}
			_ = conn.SetDeadline(time.Now().Add(5 * time.Second))
			_, _ = io.WriteString(conn, request) // The read shows a failure.
			if _, err := conn.Read(make([]byte, 1)); err != nil {
				t.Errorf("address=%s: %v, expected a response", address, err)
			}
			_ = conn.Close()
		}
	})
}
