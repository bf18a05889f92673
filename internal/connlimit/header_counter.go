package connlimit

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
)

// The limits of a request's line and headers. net/http limits only the bytes, and holds about 100 for each header.
const (
	MaxHeaderBytes = 16 << 10
	MaxHeaderCount = 200
)

const headerOverheadBytes = 100

// ErrTooManyHeaders is the error of a request past MaxHeaderCount.
var ErrTooManyHeaders = fmt.Errorf("the request has more than %d headers", MaxHeaderCount)

// HeaderCounter enforces MaxHeaderCount under net/http, on one connection. The zero value expects a request.
// Only the connection's goroutine may call its methods, except for ReadInput with a buffer of one byte.
type HeaderCounter struct {
	hasHandler bool
	lineCount  int
	sizeBytes  int
}

// ReadInput is source.Read, unless the headers that have been read so far are too many.
func (c *HeaderCounter) ReadInput(source io.Reader, buffer []byte) (int, error) {
	// net/http detects a disconnection with a read of one byte, on another goroutine.
	if len(buffer) == 1 || c.hasHandler {
		return source.Read(buffer)
	}
	// The last read may have included a body. Only the need for another shows that it has not.
	if c.IsExceeded() {
		return 0, ErrTooManyHeaders
	}
	size, err := source.Read(buffer)
	c.sizeBytes += size
	c.lineCount += bytes.Count(buffer[:size], []byte{'\n'})
	return size, err
}

// IsExceeded reports whether a request that has not reached its handler has too many headers.
func (c *HeaderCounter) IsExceeded() bool { return c.lineCount > 1+MaxHeaderCount }

// GetSizeBytes returns what has been read of a request that has not reached its handler.
func (c *HeaderCounter) GetSizeBytes() int { return c.sizeBytes }

// EstimateMemoryBytes returns what net/http holds of a request that has not reached its handler.
func (c *HeaderCounter) EstimateMemoryBytes() int {
	return c.sizeBytes + c.lineCount*headerOverheadBytes
}

// StartHandler returns ErrTooManyHeaders or nil. The connection's further input is not counted until Reset.
func (c *HeaderCounter) StartHandler(request *http.Request) error {
	*c = HeaderCounter{hasHandler: true}
	// net/http makes a map entry of each name in a Trailer header, and no handler reads trailers.
	request.Trailer = nil
	headerCount := 1 // net/http has removed Host.
	for _, values := range request.Header {
		headerCount += len(values)
	}
	if headerCount > MaxHeaderCount {
		// The map would otherwise live while the body is discarded.
		request.Header = http.Header{}
		return ErrTooManyHeaders
	}
	return nil
}

// Reset belongs to http.StateIdle.
func (c *HeaderCounter) Reset() { *c = HeaderCounter{} }
