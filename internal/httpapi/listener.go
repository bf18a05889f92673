package httpapi

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/fdlimit"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

// refusalTimeout bounds the wait for a refused connection's request, and then for its close.
const refusalTimeout = 250 * time.Millisecond

// limitedListener answers the connections beyond Options.MaxConnections with 429 itself, which
// takes a fraction of the memory that net/http would.
type limitedListener struct {
	net.Listener
	server   *Server
	response []byte
	// refusalSlots is a semaphore. While it is full, connections wait in the kernel's accept queue.
	refusalSlots chan struct{}
	refusals     sync.WaitGroup
	ctx          context.Context
	cancel       context.CancelFunc
}

func newLimitedListener(listener net.Listener, server *Server) *limitedListener {
	message := fmt.Sprintf("the gateway has reached its limit of %d HTTP connections", server.options.MaxConnections)
	problem := newResultProblem(wire.NewRefusal(wire.CodeOverloaded, quota.RetryAfter, message), nil)
	l := &limitedListener{Listener: listener, server: server, response: formatLastResponse(problem), refusalSlots: make(chan struct{}, fdlimit.HTTPRefusals.GetCount())}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	return l
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		stream := &rejectingConn{Conn: conn}
		l.server.waitToAccept(stream)
		if l.server.limiter.Admit(conn) {
			return stream, nil
		}
		l.refusalSlots <- struct{}{}
		l.refusals.Go(func() {
			l.refuseConnection(conn)
			<-l.refusalSlots
		})
	}
}

// refuseConnection reads before it writes, because clients treat an unsolicited response as a broken
// connection. It reads afterwards too, because closing a socket with unread data resets it.
func (l *limitedListener) refuseConnection(conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(l.ctx, func() { _ = conn.Close() })()
	// Any error means that the client is gone or silent, and the connection closes in either case.
	_ = conn.SetDeadline(time.Now().Add(refusalTimeout))
	if _, err := conn.Read(make([]byte, 1)); err == nil {
		_ = conn.SetDeadline(time.Now().Add(refusalTimeout))
		_, _ = conn.Write(l.response)
		_, _ = io.Copy(io.Discard, conn)
	}
}

func (l *limitedListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}

// waitForRefusals must follow the last Accept.
func (l *limitedListener) waitForRefusals() { l.refusals.Wait() }
