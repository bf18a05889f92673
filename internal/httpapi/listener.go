package httpapi

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"github.com/kiwave/kvgate/internal/connlimit"
	"github.com/kiwave/kvgate/internal/fdlimit"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

// refusalTimeout bounds the wait for a refused connection's request, and then for its close.
const refusalTimeout = 250 * time.Millisecond

// Serve accepts connections until Shutdown or Close, and then returns http.ErrServerClosed. It closes listener.
func (s *Server) Serve(listener net.Listener) error {
	defer listener.Close()
	defer context.AfterFunc(s.draining, func() { _ = listener.Close() })()
	message := fmt.Sprintf("the gateway has reached its limit of %d HTTP connections", s.options.MaxConnections)
	refusal := newResultProblem(wire.NewRefusal(wire.CodeOverloaded, quota.RetryAfter, message), nil)
	// While this semaphore is full, connections wait in the kernel's accept queue.
	refusalSlots := make(chan struct{}, fdlimit.HTTPRefusals.GetCount())
	for {
		stream, err := listener.Accept()
		if err != nil && s.draining.Err() != nil {
			return http.ErrServerClosed
		}
		if err != nil {
			return err
		}
		c := newConnection(stream)
		s.waitToAccept(c)
		isAdmitted := s.limiter.Admit(stream)
		s.addConnection(c)
		if isAdmitted {
			go s.serveConnection(c, func() *exchange { return s.serveFirstRequest(c) })
			continue
		}
		refusalSlots <- struct{}{}
		go func() {
			c.refuse(refusal)
			s.removeConnection(c)
			<-refusalSlots
		}()
	}
}

func newConnection(stream net.Conn) *connection {
	now := time.Now()
	c := &connection{Conn: stream, stream: stream, openedAt: now, lastRequestAt: now, capFraction: 1 - rand.Float64()/2}
	// Timestamps belong to the socket, and closing the socket never waits for the peer.
	if secured, ok := stream.(securedConn); ok {
		c.Conn = secured.NetConn()
	}
	return c
}

// refuse reads before it writes, because clients treat an unsolicited response as a broken
// connection. It reads afterwards too, because closing a socket with unread data resets it.
func (c *connection) refuse(refusal *problem) {
	// Any error means that the client is gone or silent, and the connection closes in either case.
	_ = c.SetDeadline(time.Now().Add(refusalTimeout))
	if _, err := c.stream.Read(make([]byte, 1)); err == nil {
		_ = c.SetDeadline(time.Now().Add(refusalTimeout))
		_, _ = c.stream.Write(formatLastResponse(refusal))
		_, _ = io.Copy(io.Discard, c.stream)
	}
}

func (s *Server) addConnection(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.connections[c] = struct{}{}
	s.connectionCount.Add(1)
	if s.draining.Err() != nil {
		_ = c.Close()
	}
}

func (s *Server) removeConnection(c *connection) {
	_ = c.stream.Close() // An error means that the connection is already closed.
	s.limiter.Release(c.stream)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, c)
	s.connectionCount.Add(-1)
	select {
	case s.removed <- struct{}{}:
	default:
	}
}

// Shutdown stops accepting connections and waits for the requests in progress.
func (s *Server) Shutdown(ctx context.Context) error {
	s.closeConnections(func(c *connection) bool {
		if c.state.Load() == stateNew {
			// Its first request is probably on its way.
			_ = c.SetReadDeadline(time.Now().Add(discardTimeout))
		}
		return c.state.CompareAndSwap(stateIdle, stateClosed)
	})
	for s.connectionCount.Load() > 0 {
		select {
		case <-s.removed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Close drops every connection.
func (s *Server) Close() error {
	s.closeConnections(func(*connection) bool { return true })
	return nil
}

func (s *Server) closeConnections(shouldClose func(*connection) bool) {
	s.startDrain()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for c := range s.connections {
		if shouldClose(c) {
			connlimit.CloseSocket(c.stream)
		}
	}
}
