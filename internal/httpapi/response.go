package httpapi

import (
	"net/http"
	"strconv"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// Constant header values are shared, which saves an allocation each. net/http does not modify them.
var (
	contentTypeBinary  = []string{"application/octet-stream"}
	contentTypeText    = []string{"text/plain; charset=utf-8"}
	contentTypeJSON    = []string{"application/json"}
	contentTypeProblem = []string{"application/problem+json"}
	noSniff            = []string{"nosniff"}
	noCache            = []string{"no-cache"}
	connectionClose    = []string{"close"}
)

func (e *exchange) setKeyHeaders(result *wire.Result) {
	e.writer.Header()["ETag"] = []string{formatEntityTag(result.Version)}
	if result.ExpiresAtMs != 0 {
		e.writer.Header()["Kvgate-Expires-At-Ms"] = []string{strconv.FormatUint(result.ExpiresAtMs, 10)}
	}
}

func (e *exchange) writeResponse(status int, contentType []string, body []byte) {
	e.writer.Header()["Content-Length"] = []string{strconv.Itoa(len(body))}
	e.writeHeader(status, contentType, len(body))
	_, _ = e.writer.Write(body) // An error means that the client is gone.
}

// dropRequestBody precedes the waits of a response, which must not keep the request's bytes in memory.
func (e *exchange) dropRequestBody() {
	e.upload.release()
	e.call.Operations, e.operation.Value = nil, nil
}

func (e *exchange) writeHeader(status int, contentType []string, payloadBytes int) {
	e.dropRequestBody()
	if contentType != nil {
		header := e.writer.Header()
		// A cache that answered without revalidating could make a key go backwards.
		header["Content-Type"], header["X-Content-Type-Options"], header["Cache-Control"] = contentType, noSniff, noCache
	}
	if payloadBytes > unchargedBytes {
		// If this fails, the server's longer WriteTimeout still applies.
		_ = http.NewResponseController(e.writer).SetWriteDeadline(time.Now().Add(e.server.options.TransferTimeout))
	}
	e.writer.WriteHeader(status)
}

func (e *exchange) writeProblem(problem *problem) {
	header := e.writer.Header()
	if problem.RetryAfterMs > 0 {
		header.Set("Retry-After", strconv.FormatInt((problem.RetryAfterMs+999)/1000, 10))
		header.Set("Retry-After-Ms", strconv.FormatInt(problem.RetryAfterMs, 10))
	}
	// Before it responds, net/http discards a short body itself, and the connection stays usable.
	hasLongUnreadBody := !e.isBodyRead && (e.request.ContentLength < 0 || e.request.ContentLength > maxImplicitDiscardBytes)
	if hasLongUnreadBody {
		header["Connection"] = connectionClose
	}
	e.download.release()
	if problem.RetryAfterMs > 0 || !e.hasExecuted {
		e.dropRequestBody()
		e.waitToRefuse()
	}
	e.writeResponse(problem.Status, contentTypeProblem, append(appendProblem(nil, problem), '\n'))
	if hasLongUnreadBody {
		e.discardBody()
	}
}
