package connlimit

import (
	"context"
	"net"
	"net/http"
)

type connKey struct{}

// LimitHTTP caps the connections of server, and protects one only while a handler serves it. It suits
// a port whose clients reconnect without harm. It sets ConnContext and ConnState, and wraps Handler.
func LimitHTTP(server *http.Server, maxCount int) {
	limiter, handler := New(maxCount), server.Handler
	// The accept loop calls ConnContext.
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		if !limiter.Admit(conn) {
			CloseSocket(conn)
		}
		return context.WithValue(ctx, connKey{}, conn)
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			limiter.Release(conn)
		}
	}
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		conn := request.Context().Value(connKey{}).(net.Conn)
		// Slow handlers leave half of the port to health checks.
		if limiter.Protect(conn, maxCount/2) {
			defer limiter.Unprotect(conn)
		}
		handler.ServeHTTP(writer, request)
	})
}
