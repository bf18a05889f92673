package httpapi

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"net/http"
	"strconv"
	"unicode/utf8"

	"github.com/kiwave/kvgate/internal/wire"
)

// problem is an error in the format of RFC 9457. Its type is the default, about:blank.
type problem struct {
	Title        string
	Status       int
	Code         string
	Detail       string
	RetryAfterMs int64
	// RequestID is set for an unknown outcome.
	RequestID []byte
	// FailedIndex is set if one of its operations made an atomic batch fail.
	FailedIndex *uint32
}

func appendProblem(buffer []byte, p *problem) []byte {
	buffer = appendString(buffer, `{"title":`, p.Title)
	buffer = strconv.AppendInt(append(buffer, `,"status":`...), int64(p.Status), 10)
	buffer = appendString(appendString(buffer, `,"code":`, p.Code), `,"detail":`, p.Detail)
	if p.RetryAfterMs != 0 {
		buffer = strconv.AppendInt(append(buffer, `,"retry_after_ms":`...), p.RetryAfterMs, 10)
	}
	if p.FailedIndex != nil {
		buffer = strconv.AppendUint(append(buffer, `,"failed_index":`...), uint64(*p.FailedIndex), 10)
	}
	if !utf8.Valid(p.RequestID) {
		buffer = appendString(buffer, `,"request_id_base64":`, base64.StdEncoding.EncodeToString(p.RequestID))
	} else if len(p.RequestID) > 0 {
		buffer = appendString(buffer, `,"request_id":`, p.RequestID)
	}
	return append(buffer, '}')
}

func newProblem(status int, code, format string, arguments ...any) *problem {
	return &problem{Title: http.StatusText(status), Status: status, Code: code, Detail: fmt.Sprintf(format, arguments...)}
}

func newInvalidArgument(format string, arguments ...any) *problem {
	return newProblem(http.StatusBadRequest, wire.CodeInvalidArgument.Name(), format, arguments...)
}

func newTooLarge(format string, arguments ...any) *problem {
	return newProblem(http.StatusRequestEntityTooLarge, wire.CodeTooLarge.Name(), format, arguments...)
}

// newResultProblem converts a result other than CODE_OK. operation is nil if nothing was executed.
func newResultProblem(result *wire.Result, operation *wire.Operation) *problem {
	code, detail := result.Code, result.Detail.GetMessage()
	switch status := getHTTPStatus(code); {
	case code == wire.CodeResponseFull:
		return newTooLarge("the batch's results reached their size limit before this read; send it in another batch")
	case code == wire.CodeNotFound && detail == "":
		detail = fmt.Sprintf("no value at partition_key=%.100q, sort_key=%.100q", operation.GetPartitionKey(), operation.GetSortKey())
	case code == wire.CodeNotLeader:
		code = wire.CodeUnavailable
	case status == http.StatusGatewayTimeout && operation != nil:
		// The failure of a whole request has one code for its reads and its writes.
		code = wire.NewUnanswered(operation, "").Code
	}
	status := getHTTPStatus(code)
	converted := &problem{Title: http.StatusText(status), Status: status, Code: code.Name(), Detail: cmp.Or(detail, http.StatusText(status))}
	if result.Detail != nil {
		converted.FailedIndex = result.Detail.FailedIndex
	}
	if code.IsRefusal() {
		converted.RetryAfterMs = max(result.RetryAfter().Milliseconds(), 1)
	}
	if code == wire.CodeOutcomeUnknown {
		converted.RequestID = operation.GetRequestId()
	}
	return converted
}

func getHTTPStatus(code wire.Code) int {
	switch code {
	case wire.CodeInvalidArgument:
		return http.StatusBadRequest
	case wire.CodeUnauthenticated:
		return http.StatusUnauthorized
	case wire.CodePermissionDenied:
		return http.StatusForbidden
	case wire.CodeNotFound, wire.CodeNamespaceNotFound:
		return http.StatusNotFound
	case wire.CodeRequestFenced, wire.CodeNotAnInteger, wire.CodeIntegerOverflow, wire.CodeFeedDisabled, wire.CodeReadOnly:
		return http.StatusConflict
	case wire.CodeRequestIDExpired, wire.CodeResultExpired, wire.CodeCursorExpired, wire.CodeCursorInvalid:
		return http.StatusGone
	case wire.CodeConditionFailed:
		return http.StatusPreconditionFailed
	case wire.CodeTooLarge, wire.CodeResponseFull:
		return http.StatusRequestEntityTooLarge
	case wire.CodeRequestIDConflict:
		return http.StatusUnprocessableEntity
	case wire.CodeOverloaded:
		return http.StatusTooManyRequests
	case wire.CodeUnavailable, wire.CodeNotLeader:
		return http.StatusServiceUnavailable
	case wire.CodeDeadlineExceeded, wire.CodeOutcomeUnknown:
		return http.StatusGatewayTimeout
	}
	return http.StatusInternalServerError
}
