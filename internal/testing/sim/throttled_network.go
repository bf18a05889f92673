package sim

import (
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/kiwave/kvgate/internal/transport"
)

// NewThrottledNetwork limits the bytes that all accepted connections receive together, as a slow link does.
func NewThrottledNetwork(network transport.Network, limiter *rate.Limiter) transport.Network {
	return throttledNetwork{network, limiter}
}

type throttledNetwork struct {
	transport.Network
	limiter *rate.Limiter
}

func (n throttledNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.Network.Listen(address)
	return throttledListener{listener, n.limiter}, err
}

type throttledListener struct {
	net.Listener
	limiter *rate.Limiter
}

func (l throttledListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return throttledConnection{connection, l.limiter}, err
}

type throttledConnection struct {
	net.Conn
	limiter *rate.Limiter
}

func (c throttledConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer[:min(len(buffer), c.limiter.Burst())])
	time.Sleep(c.limiter.ReserveN(time.Now(), byteCount).Delay())
	return byteCount, err
}
