package wire

import (
	"fmt"
	"strings"
	"time"
)

// Short names of the codes.
const (
	CodeOK                = Code_CODE_OK
	CodeNotFound          = Code_CODE_NOT_FOUND
	CodeInvalidArgument   = Code_CODE_INVALID_ARGUMENT
	CodeNamespaceNotFound = Code_CODE_NAMESPACE_NOT_FOUND
	CodeTooLarge          = Code_CODE_TOO_LARGE
	CodeUnauthenticated   = Code_CODE_UNAUTHENTICATED
	CodePermissionDenied  = Code_CODE_PERMISSION_DENIED
	CodeRequestFenced     = Code_CODE_REQUEST_FENCED
	CodeNotAnInteger      = Code_CODE_NOT_AN_INTEGER
	CodeIntegerOverflow   = Code_CODE_INTEGER_OVERFLOW
	CodeRequestIDExpired  = Code_CODE_REQUEST_ID_EXPIRED
	CodeConditionFailed   = Code_CODE_CONDITION_FAILED
	CodeRequestIDConflict = Code_CODE_REQUEST_ID_CONFLICT
	CodeOverloaded        = Code_CODE_OVERLOADED
	CodeUnavailable       = Code_CODE_UNAVAILABLE
	CodeDeadlineExceeded  = Code_CODE_DEADLINE_EXCEEDED
	CodeOutcomeUnknown    = Code_CODE_OUTCOME_UNKNOWN
	CodeResponseFull      = Code_CODE_RESPONSE_FULL
	CodeNotLeader         = Code_CODE_NOT_LEADER
	CodeResultExpired     = Code_CODE_RESULT_EXPIRED
)

// Short names of the causes of refusals.
const (
	CauseEntryWorkLimit = RefusalCause_REFUSAL_CAUSE_ENTRY_WORK_LIMIT
	CauseIntent         = RefusalCause_REFUSAL_CAUSE_INTENT
	CauseEntryVersion   = RefusalCause_REFUSAL_CAUSE_ENTRY_VERSION
)

// Name returns the code's stable public name, such as "not_found".
func (x Code) Name() string {
	return strings.ToLower(strings.TrimPrefix(x.String(), "CODE_"))
}

// IsRefusal reports whether the attempt was not applied and a later one may succeed.
func (x Code) IsRefusal() bool {
	return x == CodeOverloaded || x == CodeUnavailable || x == CodeNotLeader
}

// IsRetryable reports whether another attempt can give a different answer.
func (x Code) IsRetryable() bool {
	return x.IsRefusal() || x == CodeDeadlineExceeded || x == CodeOutcomeUnknown || x == CodeResponseFull
}

// IsRecordedOutcome reports whether a write's code comes from its request record, and therefore holds
// for every attempt.
func (x Code) IsRecordedOutcome() bool {
	switch x {
	case CodeOK, CodeNotFound, CodeConditionFailed, CodeNotAnInteger, CodeIntegerOverflow, CodeRequestFenced, CodeRequestIDConflict,
		CodeResultExpired:
		return true
	default:
		return false
	}
}

// NewFailure returns a result with code and a formatted message. User bytes must be formatted with
// %q, because the message must be valid UTF-8.
func NewFailure(code Code, format string, arguments ...any) *Result {
	return &Result{Code: code, Detail: &ResultDetail{Message: fmt.Sprintf(format, arguments...)}}
}

// NewRefusal returns a result with a retry hint of at least 1 ms.
func NewRefusal(code Code, retryAfter time.Duration, message string) *Result {
	return &Result{Code: code, Detail: &ResultDetail{
		Message:      message,
		RetryAfterMs: uint32(max(retryAfter.Milliseconds(), 1)),
	}}
}

// WithCause sets the cause of a result from NewRefusal, and returns that result.
func (x *Result) WithCause(cause RefusalCause) *Result {
	x.Detail.RefusalCause = cause
	return x
}

// HasCause reports whether the result is a refusal with cause.
func (x *Result) HasCause(cause RefusalCause) bool {
	return x.GetDetail().GetRefusalCause() == cause
}

// NewUnanswered returns the result of an operation that was sent and got no answer.
func NewUnanswered(operation *Operation, message string) *Result {
	code := CodeDeadlineExceeded
	if operation.IsWrite() {
		code = CodeOutcomeUnknown
	}
	return &Result{Code: code, Detail: &ResultDetail{Message: message}}
}

// RetryAfter returns the retry hint, or 0 if there is none.
func (x *Result) RetryAfter() time.Duration {
	return time.Duration(x.GetDetail().GetRetryAfterMs()) * time.Millisecond
}

// ResultAt returns the result of the operation at index.
func (x *Response) ResultAt(index int) *Result {
	if x.Failure != nil {
		return x.Failure
	}
	return x.Results[index]
}

// Err returns nil for CODE_OK, and otherwise an error with the code and the message.
func (x *AdminResponse) Err() error {
	if x.Code == CodeOK {
		return nil
	}
	return fmt.Errorf("%s: %s", x.Code.Name(), x.Message)
}

// NewAdminFailure returns a response with code and a formatted message.
func NewAdminFailure(code Code, format string, arguments ...any) *AdminResponse {
	return &AdminResponse{Code: code, Message: fmt.Sprintf(format, arguments...)}
}
