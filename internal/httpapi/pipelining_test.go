package httpapi

import (
	"context"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/testing/simnet"
	"github.com/kiwave/kvgate/internal/wire"
)

// fixedArrivalListener gives all the data of its connections the timestamp receivedAt.
type fixedArrivalListener struct {
	net.Listener
	receivedAt time.Time
}

type fixedArrivalConn struct {
	net.Conn
	receivedAt time.Time
}

func (l fixedArrivalListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &fixedArrivalConn{conn, l.receivedAt}, err
}

func (c *fixedArrivalConn) ReceivedAt() time.Time { return c.receivedAt }

// delayRecorder takes a second for each request, and receives its queue delay.
type delayRecorder chan time.Duration

func (r delayRecorder) Execute(ctx context.Context, request *wire.Request) *wire.Response {
	r <- time.Since(wire.GetReceivedAt(ctx))
	time.Sleep(time.Second)
	return respondWith(&wire.Result{Version: 1})(request)
}

func TestPipelinedRequestHasNoQueueDelayFromItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const socketDelay = 20 * time.Millisecond
		network, delays := simnet.New(1), make(delayRecorder, 3)
		listener, err := network.Host("gateway").Listen(serverAddress)
		if err != nil {
			t.Fatal(err)
		}
		f := &fixture{t: t, host: network.Host("client"), server: NewServer(delays, Options{})}
		go func() { _ = f.server.Serve(fixedArrivalListener{listener, time.Now().Add(-socketDelay)}) }()
		defer f.server.Close()
		connection := f.dialServer()
		connection.writeText(strings.Repeat(formatHead(putLine, 1)+"v", cap(delays)))
		for index, expected := range []time.Duration{socketDelay, 0, 0} {
			requireBody(t, connection.readReply("PUT"), "")
			if delay := <-delays; delay != expected {
				t.Errorf("request %d has queue delay=%s, expected %s", index, delay, expected)
			}
		}
	})
}
