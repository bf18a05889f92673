package httpapi

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/connlimit"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

// rejectingConn turns the plain-text errors with which net/http answers a request that it cannot parse
// into problems. net/http has no hook for them: it writes each to the connection in one call, and closes it.
type rejectingConn struct {
	net.Conn
	// hasHandler is set from the start of a handler until the connection is idle, so that a stored value
	// that looks like such an error is never replaced.
	hasHandler atomic.Bool
	headers    connlimit.HeaderCounter
	connection *connection
	// headerCharge covers the headers of a later request until they are complete. It has no pool during the first,
	// whose sender may have no credential.
	headerCharge    quota.Charge
	isHeaderRefused bool
}

// unchargedHeaderBytes of the memory of incomplete headers are free.
const unchargedHeaderBytes = 8 << 10

var errHeaderMemory = errors.New("too many large request headers are in transfer")

func (c *rejectingConn) Write(data []byte) (int, error) {
	var problem *problem
	switch {
	case c.hasHandler.Load():
		writtenBytes, err := c.Conn.Write(data)
		c.connection.writtenAt = time.Now()
		return writtenBytes, err
	case c.isHeaderRefused:
		problem = newResultProblem(wire.NewRefusal(wire.CodeOverloaded, quota.RetryAfter, errHeaderMemory.Error()), nil)
	case bytes.HasPrefix(data, []byte("HTTP/1.1 431 ")):
		problem = newTooLarge("the request line and headers exceed the limit of %d bytes; a key part has at most 1 KiB", maxHeaderBytes)
	case bytes.HasPrefix(data, []byte("HTTP/1.1 400 ")) && c.headers.IsExceeded():
		problem = newTooLarge("%v", connlimit.ErrTooManyHeaders)
	case bytes.HasPrefix(data, []byte("HTTP/1.1 400 ")):
		_, reason, _ := bytes.Cut(data, []byte("\r\n\r\n400 "))
		problem = newInvalidArgument("the request is not valid HTTP (%.200s); check the percent escapes of the path, and the headers", reason)
	default:
		return c.Conn.Write(data)
	}
	if _, err := c.Conn.Write(formatLastResponse(problem)); err != nil {
		return 0, err
	}
	// Closing a socket with unread data resets it, and a client that is still sending would lose the response.
	if c.CloseWrite() == nil && c.SetReadDeadline(time.Now().Add(discardTimeout)) == nil {
		_, _ = io.CopyN(io.Discard, c.Conn, maxDiscardBytes) // The connection closes in any case.
	}
	return len(data), nil
}

// Read answers a client that omits TLS, which net/http does only for a bare *tls.Conn.
func (c *rejectingConn) Read(buffer []byte) (int, error) {
	// A read of one byte is on another goroutine, and is no part of the headers. With it net/http detects a disconnection,
	// which no handler here observes. It accepts an empty result, which saves a system call and a wake-up.
	if len(buffer) == 1 && c.hasHandler.Load() {
		return 0, nil
	}
	if len(buffer) > 1 && c.headerCharge.Pool != nil {
		if sizeBytes := c.headers.EstimateMemoryBytes() - unchargedHeaderBytes - c.headerCharge.Size(); sizeBytes > 0 && !c.headerCharge.TryAdd(sizeBytes) {
			c.isHeaderRefused = true
			return 0, errHeaderMemory
		}
	}
	count, err := c.headers.ReadInput(c.Conn, buffer)
	if err == nil {
		return count, nil
	}
	if header, ok := errors.AsType[tls.RecordHeaderError](err); ok && header.Conn != nil {
		// A failure means that the client is gone.
		_, _ = header.Conn.Write(formatLastResponse(newInvalidArgument("the request has no TLS, expected https://")))
		_ = header.Conn.Close()
	}
	return count, err
}

// CloseWrite does nothing if the connection has no half-close.
func (c *rejectingConn) CloseWrite() error {
	if conn, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return conn.CloseWrite()
	}
	return nil
}

// formatLastResponse returns the bytes of a response that ends its connection.
func formatLastResponse(problem *problem) []byte {
	body := append(appendProblem(nil, problem), '\n')
	response := fmt.Appendf(nil, "HTTP/1.1 %d %s\r\nContent-Type: %s\r\n", problem.Status, http.StatusText(problem.Status), contentTypeProblem[0])
	if problem.RetryAfterMs > 0 {
		response = fmt.Appendf(response, "Retry-After: %d\r\nRetry-After-Ms: %d\r\n", (problem.RetryAfterMs+999)/1000, problem.RetryAfterMs)
	}
	return fmt.Appendf(response, "Connection: close\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
}
