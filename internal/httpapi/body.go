package httpapi

import (
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// A rejected request's body is discarded within these bounds.
	discardTimeout  = 2 * time.Second
	maxDiscardBytes = 256 << 20

	// maxSkippedBytes is the longest unread body after which the connection stays open.
	maxSkippedBytes = 256 << 10
	// Decoding and executing a batch of short operations takes several times its size. A batch of long
	// values needs at most a buffer for one of them.
	overheadBytesPerBodyByte = 6
	maxDecodingOverheadBytes = 8 << 20

	// firstChunkBytes is the initial buffer for a body of unknown length.
	firstChunkBytes = 1 << 10
)

func (e *exchange) checkContentLength(name string, limitBytes int64) *problem {
	if e.request.ContentLength > limitBytes {
		return newTooLarge("%s is %d bytes, the limit is %d", name, e.request.ContentLength, limitBytes)
	}
	return nil
}

// readValue reads the body of a put. A claimed length is reserved whole, or concurrent uploads would
// all fail halfway, but only once unchargedBytes have arrived.
func (e *exchange) readValue() ([]byte, *problem) {
	if problem := e.checkContentLength("value", wire.MaxValueBytes); problem != nil {
		return nil, problem
	}
	maxBytes, initialBytes := int(e.request.ContentLength), unchargedBytes
	if maxBytes < 0 || maxBytes > unchargedBytes {
		if problem := e.screenRequest(1); problem != nil {
			return nil, problem
		}
	}
	if maxBytes < 0 {
		maxBytes, initialBytes = wire.MaxValueBytes+1, firstChunkBytes
	}
	var value []byte
	body := e.openBody()
	for len(value) < maxBytes {
		if len(value) == cap(value) {
			capacity := min(max(4*cap(value), initialBytes), maxBytes)
			if len(value) > 0 && e.request.ContentLength > 0 {
				capacity = maxBytes
			}
			if !e.upload.tryAdd(capacity - cap(value)) {
				return nil, newBufferRefusal("request")
			}
			value = append(make([]byte, 0, capacity), value...)
		}
		readBytes, err := body.Read(value[len(value):cap(value)])
		value = value[:len(value)+readBytes]
		// A body that ends early gives io.ErrUnexpectedEOF.
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return nil, newReadProblem(err)
		}
	}
	if len(value) > wire.MaxValueBytes {
		return nil, newTooLarge("value is at least %d bytes, the limit is %d", len(value), wire.MaxValueBytes)
	}
	e.finishBody()
	return value, nil
}

func (e *exchange) finishBody() {
	e.isBodyRead = true
	e.upload.finish()
}

// screenRequest refuses a request of about callCount calls before its body is read.
func (e *exchange) screenRequest(callCount int) *problem {
	fleet := e.server.options.Fleet
	if fleet == nil {
		return nil
	}
	if refusal := fleet.CheckEarlyAdmission(e.connection.getReceivedAt(), &e.call, callCount); refusal != nil {
		return newResultProblem(refusal, nil)
	}
	return nil
}

// chargingReader reads a body within a size limit and the budget. problem is the cause of its error.
type chargingReader struct {
	source                io.Reader
	upload                *transfer
	sizeBytes, limitBytes int
	// claimedBytes is the Content-Length, or -1. It is reserved as in readValue.
	claimedBytes int
	problem      *problem
}

var errBodyRejected = errors.New("request body rejected")

func (r *chargingReader) Read(buffer []byte) (int, error) {
	if r.problem != nil {
		return 0, errBodyRejected
	}
	readBytes, err := r.source.Read(buffer)
	switch r.sizeBytes += readBytes; {
	case r.sizeBytes > r.limitBytes:
		r.problem = newTooLarge("body is at least %d bytes, the limit is %d", r.limitBytes+1, r.limitBytes)
	case !r.upload.tryAdd(r.estimateMemory() - r.upload.totalBytes):
		r.problem = newBufferRefusal("request")
	case err != nil && !errors.Is(err, io.EOF):
		r.problem = newReadProblem(err)
	default:
		return readBytes, err
	}
	return 0, errBodyRejected
}

// estimateMemory covers the decoded operations and the JSON decoder's buffer.
func (r *chargingReader) estimateMemory() int {
	bodyBytes := r.sizeBytes
	if bodyBytes > unchargedBytes {
		bodyBytes = max(bodyBytes, r.claimedBytes)
	}
	return bodyBytes + min(overheadBytesPerBodyByte*bodyBytes, maxDecodingOverheadBytes)
}

func newReadProblem(err error) *problem {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return newProblem(http.StatusRequestTimeout, "request_timeout", "the request body did not arrive in time")
	}
	return newInvalidArgument("body is incomplete or malformed: %v", err)
}
