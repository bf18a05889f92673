package httpapi

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/kiwave/kvgate/internal/connlimit"
	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/wire"
)

// net/http parses every request and its body. The loop around it is this package's, because that of http.Server
// doubles the cost of a refusal and has no hook for its own errors. See journal/http-overhead.md.

const (
	// idleTimeout is above the idle timeouts of common clients, so that they close first. Closing an idle
	// connection races with the client's next request.
	idleTimeout = 2 * time.Minute
	// unchargedHeaderBytes of the memory of incomplete headers are free.
	unchargedHeaderBytes = 8 << 10
	// maxHeaderBytes is over twice the longest valid request line, and bounds a connection's memory.
	maxHeaderBytes = connlimit.MaxHeaderBytes + 4<<10
)

var (
	errHeaderMemory = errors.New("too many large request headers are in transfer")
	errHeaderSize   = errors.New("the request headers exceed maxHeaderBytes")
	readerPool      = sync.Pool{New: func() any { return bufio.NewReader(nil) }}
)

// Read is the source of c.reader. Its first error is final, because the parser takes the bytes before an error for a complete line.
func (c *connection) Read(buffer []byte) (size int, _ error) {
	if c.readErr == nil {
		c.readErr = c.checkHeaderLimits()
	}
	if c.readErr == nil {
		size, c.readErr = c.headers.ReadInput(c.stream, buffer)
	}
	return size, c.readErr
}

func (c *connection) checkHeaderLimits() error {
	if c.headers.GetSizeBytes() >= maxHeaderBytes {
		return errHeaderSize
	}
	extraBytes := c.headers.EstimateMemoryBytes() - unchargedHeaderBytes - c.headerCharge.Size()
	if c.headerCharge.Pool != nil && extraBytes > 0 && !c.headerCharge.TryAdd(extraBytes) {
		return errHeaderMemory
	}
	return nil
}

// serveConnection serves the requests of c one at a time, and closes it unless a request is suspended. serveFirst returns
// the exchange that it has served, or nil.
func (s *Server) serveConnection(c *connection, serveFirst func() *exchange) {
	if c.reader == nil {
		c.reader = readerPool.Get().(*bufio.Reader)
		c.reader.Reset(c)
	}
	var e *exchange
	defer func() {
		if cause := recover(); cause != nil {
			s.options.Logger.Error("an HTTP request has panicked", "cause", cause, "stack", string(debug.Stack()))
		} else if e != nil && e.startWait != nil {
			e.suspend()
			return
		}
		c.headerCharge.Release()
		c.releaseReader()
		s.removeConnection(c)
	}()
	for e = serveFirst(); e != nil && e.startWait == nil; e = s.serveRequest(c) {
		if e.isLast {
			e.discardInput()
			return
		}
		e = nil // An idle connection must not keep its latest request in memory.
		c.headers.Reset()
		// Shutdown closes the connection if it finds it idle, and otherwise this finds the shutdown.
		if c.state.Store(stateIdle); s.draining.Err() != nil || !c.waitForRequest(idleTimeout) {
			return
		}
	}
}

func (c *connection) releaseReader() {
	c.reader.Reset(nil)
	readerPool.Put(c.reader)
	c.reader = nil
}

func (s *Server) serveFirstRequest(c *connection) *exchange {
	if !s.waitForFirstRequest(c) {
		return nil
	}
	return s.serveRequest(c)
}

func (s *Server) waitForFirstRequest(c *connection) bool {
	if _, isSecure := c.stream.(securedConn); isSecure {
		s.inactiveCount.Add(1)
		defer s.inactiveCount.Add(-1)
	}
	return c.waitForRequest(s.options.HeaderTimeout)
}

// waitForRequest reports whether the first byte of a request has arrived. A failure to set a deadline means that
// the connection is closed, which the next read or write reports.
func (c *connection) waitForRequest(timeout time.Duration) bool {
	_ = c.SetDeadline(time.Now().Add(timeout))
	first, err := c.reader.Peek(1)
	// Some clients end a body with a further line break.
	for skippedCount := 0; err == nil && skippedCount < 4 && (first[0] == '\r' || first[0] == '\n'); skippedCount++ {
		_, _ = c.reader.Discard(1)
		first, err = c.reader.Peek(1)
	}
	if header, ok := errors.AsType[tls.RecordHeaderError](err); ok && header.Conn != nil {
		_, _ = c.Write(formatLastResponse(newInvalidArgument("the request has no TLS, expected https://")))
	}
	return err == nil && c.state.Swap(stateActive) != stateClosed
}

// readRequest sets e.request. If it cannot, it returns the problem to answer with, or nil if the client is gone or too slow.
func (e *exchange) readRequest() *problem {
	c, options := e.connection, &e.server.options
	_ = c.SetDeadline(e.startedAt.Add(options.HeaderTimeout))
	request, err := http.ReadRequest(c.reader)
	if e.headerBytes = c.headers.GetSizeBytes(); err == nil {
		err = c.headers.StartHandler(request)
	} else {
		err = cmp.Or(c.readErr, err)
	}
	c.headerCharge.Release()
	switch {
	case errors.Is(err, errHeaderMemory):
		return newResultProblem(wire.NewRefusal(wire.CodeOverloaded, quota.RetryAfter, err.Error()), nil)
	case errors.Is(err, errHeaderSize):
		return newTooLarge("the request line and headers exceed the limit of %d bytes; a key part has at most 1 KiB", maxHeaderBytes)
	case errors.Is(err, connlimit.ErrTooManyHeaders):
		return newTooLarge("%v", err)
	case err != nil && c.readErr != nil:
		return nil
	case err != nil:
		return newInvalidArgument("the request is not valid HTTP (%.200s); check the percent escapes of the path, and the headers", err)
	}
	if problem := checkRequest(request); problem != nil {
		return problem
	}
	e.request, e.isBodyRead, e.isLast = request, request.ContentLength == 0, request.Close
	e.awaitsContinue = request.Header["Expect"] != nil && request.ProtoAtLeast(1, 1) && !e.isBodyRead
	if !e.isBodyRead {
		_ = c.SetDeadline(e.startedAt.Add(options.TransferTimeout))
	}
	return nil
}

// checkRequest has the rules of RFC 9112 that http.ReadRequest leaves to a server.
func checkRequest(request *http.Request) *problem {
	if request.ProtoMajor != 1 {
		return newProblem(http.StatusHTTPVersionNotSupported, wire.CodeInvalidArgument.Name(), "protocol=%s, expected HTTP/1.1", request.Proto)
	}
	if request.Host == "" && request.ProtoAtLeast(1, 1) || !httpguts.ValidHostHeader(request.Host) {
		return newInvalidArgument("the request is not valid HTTP: header Host=%.100q is missing or malformed", request.Host)
	}
	for name := range request.Header {
		// A proxy could read "Content-Length :" as the length that the parser has ignored.
		if !httpguts.ValidHeaderFieldName(name) {
			return newInvalidArgument("the request is not valid HTTP: header name=%.100q is malformed", name)
		}
	}
	if values := request.Header["Expect"]; values != nil && !strings.EqualFold(values[0], "100-continue") {
		return newProblem(http.StatusExpectationFailed, wire.CodeInvalidArgument.Name(), "header Expect=%.100q, expected 100-continue", values[0])
	}
	return nil
}

// openBody returns the request's body, after it has told a client that waits to send it.
func (e *exchange) openBody() io.Reader {
	if e.awaitsContinue {
		e.awaitsContinue = false
		e.sendBytes([]byte("HTTP/1.1 100 Continue\r\n\r\n"))
	}
	return e.request.Body
}

// skipBody precedes a response. It reads the rest of a short body, and otherwise makes the response the connection's last.
func (e *exchange) skipBody() {
	if e.isBodyRead {
		return
	}
	if length := e.request.ContentLength; length >= 0 && length <= maxSkippedBytes && !e.awaitsContinue {
		_, err := io.Copy(io.Discard, e.request.Body)
		e.isBodyRead = err == nil
	}
	e.isLast = e.isLast || !e.isBodyRead
}

// discardInput follows a connection's last response. Closing a socket with unread data resets it, and a client
// that is still sending would lose the response.
func (e *exchange) discardInput() {
	c := e.connection
	if e.isBroken || e.isInputConsumed() {
		return
	}
	if stream, ok := c.stream.(interface{ CloseWrite() error }); ok {
		_ = stream.CloseWrite()
	}
	_ = c.SetReadDeadline(time.Now().Add(discardTimeout))
	_, _ = io.CopyN(io.Discard, c.stream, maxDiscardBytes) // The connection closes in any case.
}
