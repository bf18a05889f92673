package httpapi

import (
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	contentTypeBinary  = "application/octet-stream"
	contentTypeText    = "text/plain; charset=utf-8"
	contentTypeJSON    = "application/json"
	contentTypeProblem = "application/problem+json"

	// unknownLength is the length of a body that writeChunk streams.
	unknownLength = -1
)

// outputPool has the buffers in which a response's head and a short body become one write.
var outputPool = sync.Pool{New: func() any { return new([]byte) }}

// responseHead has what decides the head of a response, besides its status and its body.
type responseHead struct {
	// fields has complete header lines.
	fields []byte
	// isLast ends the connection after the response.
	isLast bool
}

// addField takes a name and a value that contain no input of the client.
func (h *responseHead) addField(name, value string) {
	h.fields = append(append(append(append(h.fields, name...), ": "...), value...), "\r\n"...)
}

func (h *responseHead) addRetryHint(problem *problem) {
	if problem.RetryAfterMs > 0 {
		h.addField("Retry-After", strconv.FormatInt((problem.RetryAfterMs+999)/1000, 10))
		h.addField("Retry-After-Ms", strconv.FormatInt(problem.RetryAfterMs, 10))
	}
}

// appendTo omits the length if it is unknownLength.
func (h *responseHead) appendTo(output []byte, status int, contentType string, length int) []byte {
	output = strconv.AppendInt(append(output, "HTTP/1.1 "...), int64(status), 10)
	output = append(append(append(output, ' '), http.StatusText(status)...), "\r\nDate: "...)
	output = append(append(time.Now().UTC().AppendFormat(output, http.TimeFormat), "\r\n"...), h.fields...)
	if contentType != "" {
		// A cache that answered without revalidating could make a key go backwards.
		output = append(append(output, "Cache-Control: no-cache\r\nX-Content-Type-Options: nosniff\r\nContent-Type: "...), contentType...)
		output = append(output, "\r\n"...)
	}
	if length != unknownLength && status != http.StatusNotModified {
		output = append(strconv.AppendInt(append(output, "Content-Length: "...), int64(length), 10), "\r\n"...)
	}
	if h.isLast {
		output = append(output, "Connection: close\r\n"...)
	}
	return append(output, "\r\n"...)
}

// formatLastResponse returns the bytes of a response that ends its connection.
func formatLastResponse(problem *problem) []byte {
	head, body := responseHead{isLast: true}, append(appendProblem(nil, problem), '\n')
	head.addRetryHint(problem)
	return append(head.appendTo(nil, problem.Status, contentTypeProblem, len(body)), body...)
}

func (e *exchange) setKeyHeaders(result *wire.Result) {
	e.addField("ETag", formatEntityTag(result.Version))
	if result.ExpiresAtMs != 0 {
		e.addField("Kvgate-Expires-At-Ms", strconv.FormatUint(result.ExpiresAtMs, 10))
	}
}

// dropRequestBody precedes the waits of a response, which must not keep the request's bytes in memory.
func (e *exchange) dropRequestBody() {
	e.upload.release()
	e.call.Operations, e.operation.Value = nil, nil
}

// startResponse appends the head to output.
func (e *exchange) startResponse(output []byte, status int, contentType string, length int) []byte {
	e.dropRequestBody()
	e.skipBody()
	isOldProtocol := !e.request.ProtoAtLeast(1, 1)
	e.isLast = e.isLast || e.isRetiring() || isOldProtocol && length == unknownLength || e.server.draining.Err() != nil
	switch {
	case isOldProtocol && !e.isLast:
		e.addField("Connection", "keep-alive")
	case !isOldProtocol && length == unknownLength:
		e.addField("Transfer-Encoding", "chunked")
	}
	_ = e.connection.SetWriteDeadline(time.Now().Add(e.server.options.TransferTimeout))
	return e.appendTo(output, status, contentType, length)
}

func (e *exchange) writeResponse(status int, contentType string, body []byte) {
	output := outputPool.Get().(*[]byte)
	*output = e.startResponse((*output)[:0], status, contentType, len(body))
	if e.request.Method == http.MethodHead {
		body = nil
	}
	if len(body) <= unchargedBytes {
		*output, body = append(*output, body...), nil
	}
	e.sendBytes(*output)
	outputPool.Put(output)
	e.sendBytes(body)
}

// writeChunk sends a part of a body of unknownLength. An empty one ends the body.
func (e *exchange) writeChunk(data []byte) {
	switch {
	case e.request.Method == http.MethodHead:
	case !e.request.ProtoAtLeast(1, 1):
		e.sendBytes(data)
	default:
		e.sendBytes(append(strconv.AppendInt(nil, int64(len(data)), 16), "\r\n"...))
		e.sendBytes(append(data, "\r\n"...))
	}
}

// sendBytes sets e.isBroken if the client is gone or too slow.
func (e *exchange) sendBytes(data []byte) {
	if len(data) == 0 || e.isBroken {
		return
	}
	if _, err := e.connection.stream.Write(data); err != nil {
		e.isBroken, e.isLast = true, true
	}
	e.connection.writtenAt = time.Now()
	e.responseBytes += len(data)
}

func (e *exchange) writeProblem(problem *problem) {
	e.addRetryHint(problem)
	e.download.release()
	if problem.RetryAfterMs > 0 || !e.hasExecuted {
		e.dropRequestBody()
		e.waitToRefuse()
	}
	var buffer [256]byte
	e.writeResponse(problem.Status, contentTypeProblem, append(appendProblem(buffer[:0], problem), '\n'))
}
