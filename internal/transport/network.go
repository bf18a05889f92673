package transport

import (
	"context"
	"net"
	"time"
)

// Network opens connections. Production uses TCP, and tests use package simnet.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// Marshaler is a message that can be sent. Generated wire messages implement it.
type Marshaler interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// Unmarshaler is a message that can be received. The decoded message aliases the payload.
type Unmarshaler interface {
	UnmarshalVTUnsafe([]byte) error
}

// TCP is the operating system's network. Its connections break about 30 s after a peer has stopped
// acknowledging data or keepalive probes. That frees a server's end; a Channel replaces its own sooner.
var TCP Network = tcpNetwork{}

const deadPeerTimeout = 30 * time.Second

type tcpNetwork struct{}

func newKeepAliveConfig() net.KeepAliveConfig {
	return net.KeepAliveConfig{Enable: true, Idle: deadPeerTimeout / 2, Interval: deadPeerTimeout / 6, Count: 3}
}

func (tcpNetwork) Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAliveConfig: newKeepAliveConfig(), Control: setDeadPeerTimeout}
	// Go listens with Multipath TCP by default, which lacks several socket options used here.
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), "tcp", address)
}

func (n tcpNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{KeepAliveConfig: newKeepAliveConfig()}
	return dialRandomAddress(ctx, &dialer, address, n.ResolveAddress(ctx, address))
}
