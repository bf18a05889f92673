package resp

import (
	"bytes"
	"fmt"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// verbatimPrefix starts the content of a verbatim string.
const verbatimPrefix = "txt:"

var okReply = rediscmd.AppendStatus(nil, "OK")

// A token is a scalar RESP3 value, or the header of an aggregate.
type token struct {
	replyType byte
	// size is that of the encoding, or 0 if the input is malformed.
	size       int
	childCount int
	// content is a bulk or verbatim string, or the text of a one-line value.
	content []byte
}

func parseToken(input []byte) token {
	if len(input) == 0 {
		return token{}
	}
	parsed := token{replyType: input[0]}
	switch parsed.replyType {
	case rediscmd.TypeStatus, rediscmd.TypeError, rediscmd.TypeInteger, rediscmd.TypeNull:
		if end := bytes.IndexByte(input, '\n'); end >= 2 {
			parsed.size, parsed.content = end+1, input[1:end-1]
		}
		return parsed
	}
	if bytes.HasPrefix(input, []byte(rediscmd.NullArray)) {
		return token{replyType: rediscmd.TypeNull, size: len(rediscmd.NullArray)}
	}
	length, lineBytes, isValid := parseLengthLine(input)
	if !isValid || lineBytes == 0 || length < 0 || length > int64(len(input)-lineBytes) {
		return token{}
	}
	switch end := lineBytes + int(length); parsed.replyType {
	case rediscmd.TypeBulk, rediscmd.TypeVerbatim:
		if end+2 <= len(input) {
			parsed.size, parsed.content = end+2, input[lineBytes:end]
		}
	case rediscmd.TypeArray, rediscmd.TypeSet:
		parsed.size, parsed.childCount = lineBytes, int(length)
	case rediscmd.TypeMap:
		parsed.size, parsed.childCount = lineBytes, 2*int(length)
	}
	return parsed
}

// cutReply splits off the first reply of input. It returns nil if there is no complete one.
func cutReply(input []byte) (reply, rest []byte) {
	rest = input
	for missingCount := 1; missingCount > 0; missingCount-- {
		next := parseToken(rest)
		if next.size == 0 {
			return nil, input
		}
		rest, missingCount = rest[next.size:], missingCount+next.childCount
	}
	return input[:len(input)-len(rest)], rest
}

// appendAsRESP2 converts a well-formed RESP3 reply.
func appendAsRESP2(output, reply []byte) []byte {
	for next := parseToken(reply); next.size > 0; next = parseToken(reply) {
		switch reply[0] {
		case rediscmd.TypeNull:
			output = append(output, "$-1\r\n"...)
		case rediscmd.TypeMap, rediscmd.TypeSet:
			output = rediscmd.AppendHeader(output, rediscmd.TypeArray, next.childCount)
		case rediscmd.TypeVerbatim:
			output = rediscmd.AppendBulk(output, bytes.TrimPrefix(next.content, []byte(verbatimPrefix)))
		default:
			output = append(output, reply[:next.size]...)
		}
		reply = reply[next.size:]
	}
	return output
}

// convertNullArrays returns a well-formed reply with RESP3's null in place of each rediscmd.NullArray.
func convertNullArrays(reply []byte) []byte {
	if reply[0] == rediscmd.TypeBulk || !bytes.Contains(reply, []byte(rediscmd.NullArray)) {
		return reply
	}
	converted := make([]byte, 0, len(reply))
	for next := parseToken(reply); next.size > 0; next = parseToken(reply) {
		if next.replyType == rediscmd.TypeNull {
			converted = rediscmd.AppendNull(converted)
		} else {
			converted = append(converted, reply[:next.size]...)
		}
		reply = reply[next.size:]
	}
	return converted
}

func encodeError(format string, arguments ...any) []byte {
	return rediscmd.AppendError(nil, fmt.Sprintf(format, arguments...))
}

func encodeVerbatim(text string) []byte {
	encoded := rediscmd.AppendBulk(nil, verbatimPrefix+text)
	encoded[0] = rediscmd.TypeVerbatim
	return encoded
}

// encodeAggregate returns an array, set or map. A string is encoded as a bulk string, an int as an
// integer and nil as null. A []byte is already encoded.
func encodeAggregate(replyType byte, elements ...any) []byte {
	count := len(elements)
	if replyType == rediscmd.TypeMap {
		count /= 2
	}
	encoded := rediscmd.AppendHeader(nil, replyType, count)
	for _, element := range elements {
		switch value := element.(type) {
		case string:
			encoded = rediscmd.AppendBulk(encoded, value)
		case int:
			encoded = rediscmd.AppendInteger(encoded, int64(value))
		case []byte:
			encoded = append(encoded, value...)
		case nil:
			encoded = rediscmd.AppendNull(encoded)
		default:
			panic(fmt.Sprintf("resp: element=%v has the unsupported type %T", element, element))
		}
	}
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
	wire.CodeUnauthenticated:   "NOPERM",
	wire.CodePermissionDenied:  "NOPERM",
}

// encodeFailure returns the error reply for a result that is not CODE_OK.
func encodeFailure(failure *wire.Result) []byte {
	prefix, message := errorPrefixes[failure.Code], failure.GetDetail().GetMessage()
	switch {
	case prefix == "":
		return encodeError("ERR %s: %s", failure.Code.Name(), message)
	case failure.Code.IsRefusal():
		return rediscmd.AppendError(nil, describeRefusal(failure))
	default:
		return encodeError("%s %s", prefix, message)
	}
}

func describeRefusal(refusal *wire.Result) string {
	return fmt.Sprintf("%s retry_after_ms=%d not applied: %s",
		errorPrefixes[refusal.Code], max(refusal.RetryAfter().Milliseconds(), 1), refusal.GetDetail().GetMessage())
}

// encodeUnknownOutcome returns the error reply for the command at index of a write operation.
func encodeUnknownOutcome(failure *wire.Result, requestID []byte, index int) []byte {
	return encodeError("%s request_id=%s index=%d the write may have applied or may still apply; use KVGATE.RESOLVE: %s",
		errorPrefixes[wire.CodeOutcomeUnknown], requestID, index, failure.GetDetail().GetMessage())
}
