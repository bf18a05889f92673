package wire

import (
	"fmt"
)

// RequestError is a rejection that a retry does not change.
type RequestError struct {
	Code    Code
	Message string
}

func (e *RequestError) Error() string { return e.Message }

// NewRequestError returns a *RequestError.
func NewRequestError(code Code, format string, arguments ...any) error {
	return &RequestError{Code: code, Message: fmt.Sprintf(format, arguments...)}
}
