package resp

import (
	"bytes"
	"fmt"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/redis/resp3"
	"github.com/kiwave/kvgate/internal/wire"
)

// verbatimPrefix starts the content of a verbatim string.
const verbatimPrefix = "txt:"

var okReply = rediscmd.AppendStatus(nil, "OK")

// appendAsRESP2 converts a well-formed RESP3 reply.
func appendAsRESP2(output, reply []byte) []byte {
	for next := resp3.ParseToken(reply); next.Size > 0; next = resp3.ParseToken(reply) {
		switch reply[0] {
		case rediscmd.TypeNull:
			output = append(output, "$-1\r\n"...)
		case rediscmd.TypeMap, rediscmd.TypeSet:
			output = rediscmd.AppendHeader(output, rediscmd.TypeArray, next.ChildCount)
		case rediscmd.TypeVerbatim:
			output = rediscmd.AppendBulk(output, bytes.TrimPrefix(next.Content, []byte(verbatimPrefix)))
		default:
			output = append(output, reply[:next.Size]...)
		}
		reply = reply[next.Size:]
	}
	return output
}

// convertNullArrays returns a well-formed reply with RESP3's null in place of each rediscmd.NullArray.
func convertNullArrays(reply []byte) []byte {
	if reply[0] == rediscmd.TypeBulk || !bytes.Contains(reply, []byte(rediscmd.NullArray)) {
		return reply
	}
	converted := make([]byte, 0, len(reply))
	for next := resp3.ParseToken(reply); next.Size > 0; next = resp3.ParseToken(reply) {
		if next.Type == rediscmd.TypeNull {
			converted = rediscmd.AppendNull(converted)
		} else {
			converted = append(converted, reply[:next.Size]...)
		}
		reply = reply[next.Size:]
	}
	return converted
}

func encodeVerbatim(text string) []byte {
	encoded := rediscmd.AppendBulk(nil, verbatimPrefix+text)
	encoded[0] = rediscmd.TypeVerbatim
	return encoded
}

// errorPrefixes has the first word of the error for each code that is not a plain ERR.
var errorPrefixes = map[wire.Code]string{
	wire.CodeOverloaded:        "OVERLOADED",
	wire.CodeUnavailable:       "UNAVAILABLE",
	wire.CodeDeadlineExceeded:  "TIMEOUT",
	wire.CodeOutcomeUnknown:    "OUTCOMEUNKNOWN",
	wire.CodeRequestFenced:     "FENCED",
	wire.CodeRequestIDConflict: "IDCONFLICT",
	wire.CodeRequestIDExpired:  "IDEXPIRED",
	wire.CodeResultExpired:     "RESULTEXPIRED",
	wire.CodeCursorExpired:     "CURSOREXPIRED",
	wire.CodeCursorInvalid:     "CURSORINVALID",
	wire.CodeFeedDisabled:      "FEEDDISABLED",
	wire.CodeReadOnly:          "READONLY",
	wire.CodeUnauthenticated:   "NOPERM",
	wire.CodePermissionDenied:  "NOPERM",
}

// encodeFailure returns the error reply for a result that is not CODE_OK.
func encodeFailure(failure *wire.Result) []byte {
	prefix, message := errorPrefixes[failure.Code], failure.GetDetail().GetMessage()
	switch {
	case prefix == "":
		return resp3.EncodeError("ERR %s: %s", failure.Code.Name(), message)
	case failure.Code.IsRefusal():
		return rediscmd.AppendError(nil, describeRefusal(failure))
	default:
		return resp3.EncodeError("%s %s", prefix, message)
	}
}

func describeRefusal(refusal *wire.Result) string {
	return fmt.Sprintf("%s retry_after_ms=%d not applied: %s",
		errorPrefixes[refusal.Code], max(refusal.RetryAfter().Milliseconds(), 1), refusal.GetDetail().GetMessage())
}

// encodeUnknownOutcome returns the error reply for the command at index of a write operation.
func encodeUnknownOutcome(failure *wire.Result, requestID []byte, index int) []byte {
	return resp3.EncodeError("%s request_id=%s index=%d the write may have applied or may still apply; use KVGATE.RESOLVE: %s",
		errorPrefixes[wire.CodeOutcomeUnknown], requestID, index, failure.GetDetail().GetMessage())
}
