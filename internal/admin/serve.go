package admin

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"

	"github.com/kiwave/kvgate/internal/connlimit"
	"github.com/kiwave/kvgate/internal/fdlimit"
	"github.com/kiwave/kvgate/internal/transport"
)

type connKey struct{}

// LimitServer bounds the connections and the headers of server, and returns the listener that it must serve.
func LimitServer(server *http.Server, listener net.Listener) net.Listener {
	connlimit.LimitHTTP(server, fdlimit.AdminPort.GetCount())
	handler, attachConn, trackConn := server.Handler, server.ConnContext, server.ConnState
	server.MaxHeaderBytes = connlimit.MaxHeaderBytes
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(attachConn(ctx, conn), connKey{}, conn)
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if trackConn(conn, state); state == http.StateIdle {
			conn.(*countingConn).headers.Reset()
		}
	}
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		conn := request.Context().Value(connKey{}).(*countingConn)
		if err := conn.headers.StartHandler(request); err != nil {
			writer.Header().Set("Connection", "close")
			http.Error(writer, err.Error(), http.StatusRequestHeaderFieldsTooLarge)
			return
		}
		// net/http does this only for a bare *tls.Conn.
		if stream, ok := conn.Conn.(*transport.TLSStream); ok {
			request.TLS = new(stream.ConnectionState())
			// A health probe has no credential, so any request counts. The port's low cap bounds the memory.
			stream.MarkAuthenticated()
		}
		handler.ServeHTTP(writer, request)
	})
	return countingListener{listener}
}

type countingListener struct{ net.Listener }

func (l countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &countingConn{Conn: conn}, nil
}

type countingConn struct {
	net.Conn
	headers connlimit.HeaderCounter
}

func (c *countingConn) Read(buffer []byte) (int, error) {
	size, err := c.headers.ReadInput(c.Conn, buffer)
	if header, ok := errors.AsType[tls.RecordHeaderError](err); ok && header.Conn != nil {
		// A failure means that the client is gone.
		_, _ = io.WriteString(header.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nthe request has no TLS, expected https://\n")
		_ = header.Conn.Close()
	}
	return size, err
}

// NetConn lets an eviction close the socket.
func (c *countingConn) NetConn() net.Conn { return c.Conn }
