package httpapi

import (
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/kiwave/kvgate/internal/wire"
)

// Header names, in the canonical form that net/http uses for map keys.
const (
	headerRequestID   = "Idempotency-Key"
	headerIfMatch     = "If-Match"
	headerIfNoneMatch = "If-None-Match"
	headerEncoding    = "Content-Encoding"
	headerRange       = "Content-Range"
	headerTenant      = "Kvgate-Tenant"
	headerAction      = "Kvgate-Action"
	headerActionID    = "Kvgate-Action-Id"
	headerInProgress  = "Kvgate-Action-In-Progress"
	headerPriority    = "Kvgate-Priority"
	headerTraceParent = "Traceparent"
	headerPrefix      = "Kvgate-"
)

// writeHeaders holds the request ID and the conditions. An empty field means an absent header.
type writeHeaders struct {
	requestID, ifMatch, ifNoneMatch string
}

func (e *exchange) parseHeaders(endpoint *endpoint) *problem {
	for name, values := range e.request.Header {
		switch name {
		case headerRequestID, headerIfMatch, headerIfNoneMatch, headerEncoding, headerRange:
		case headerTraceParent:
			// W3C Trace Context says to ignore an invalid header, and a repeated one is invalid.
			if len(values) == 1 {
				e.call.TraceParent = wire.NormalizeTraceParent(values[0])
			}
			continue
		default:
			if !strings.HasPrefix(name, headerPrefix) {
				continue
			}
		}
		if len(values) > 1 {
			return newInvalidArgument("header %.100s is repeated: %.100q and %.100q", name, values[0], values[1])
		}
		if values[0] == "" {
			return newInvalidArgument("header %.100s is empty", name)
		}
		if problem := e.parseHeader(endpoint, name, values[0]); problem != nil {
			return problem
		}
	}
	if values := e.request.Header[headerAction]; values != nil {
		if problem := e.applyActionHeader(values[0]); problem != nil {
			return problem
		}
	}
	e.hasActionID = e.call.ActionId != 0
	return nil
}

func (e *exchange) parseHeader(endpoint *endpoint, name, value string) *problem {
	switch {
	case name == headerRequestID && endpoint.acceptsRequestID:
		e.headers.requestID = value
	case name == headerRequestID:
		return newInvalidArgument("header %s=%.100q is not valid for a batch; set request_id in each operation", name, value)
	case name == headerIfMatch && endpoint.acceptsConditions:
		e.headers.ifMatch = value
	case name == headerIfNoneMatch && endpoint.acceptsConditions:
		e.headers.ifNoneMatch = value
	case name == headerEncoding && value == "identity", name == headerAction:
	case name == headerTenant && utf8.ValidString(value):
		e.call.Tenant = value
	case name == headerActionID:
		e.call.ActionId = wire.HashActionID(value)
	case name == headerInProgress && (value == "true" || value == "false"):
		e.call.ActionInProgress = value == "true"
	case name == headerPriority:
		priority, err := strconv.ParseInt(value, 10, 32)
		if err != nil {
			return newInvalidArgument("header %s=%.100q, expected a signed 32-bit decimal integer", name, value)
		}
		e.call.Priority = int32(priority)
	default:
		return newInvalidArgument("header %.100s=%.100q is not valid for this request", name, value)
	}
	return nil
}

// parseEntityTag returns the version in a tag such as "42", quotes included.
func parseEntityTag(tag string) (uint64, bool) {
	if len(tag) < 2 || tag[0] != '"' || tag[len(tag)-1] != '"' {
		return 0, false
	}
	return parseVersion(tag[1 : len(tag)-1])
}

func formatEntityTag(version uint64) string {
	var buffer [22]byte
	return string(append(strconv.AppendUint(append(buffer[:0], '"'), version, 10), '"'))
}

// parseIfMatch returns the version that If-Match requires, or 0 if it is absent or *.
func (h *writeHeaders) parseIfMatch() (uint64, *problem) {
	if h.ifMatch == "" || h.ifMatch == "*" {
		return 0, nil
	}
	version, ok := parseEntityTag(h.ifMatch)
	if !ok {
		return 0, newInvalidArgument(`header If-Match: %.100s, expected * or one positive version in quotes, such as "42"`, h.ifMatch)
	}
	return version, nil
}
