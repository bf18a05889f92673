// Package resp3 parses and builds the RESP3 replies of package rediscmd, for the sidecar and for scripts. It does no I/O,
// and its parsers accept any input.
package resp3

import (
	"bytes"
	"fmt"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
)

const (
	// MaxLengthLineBytes fits a type byte, any 64-bit integer and CRLF.
	MaxLengthLineBytes = 23
	// MaxNameBytes is above the length of every command's name.
	MaxNameBytes = 32
)

// A Token is a scalar RESP3 value, or the header of an aggregate.
type Token struct {
	Type byte
	// Size is that of the encoding, or 0 if the input is malformed.
	Size       int
	ChildCount int
	// Content is a bulk or verbatim string, or the text of a one-line value.
	Content []byte
}

// ParseToken returns the token at the start of input.
func ParseToken(input []byte) Token {
	if len(input) == 0 {
		return Token{}
	}
	parsed := Token{Type: input[0]}
	switch parsed.Type {
	case rediscmd.TypeStatus, rediscmd.TypeError, rediscmd.TypeInteger, rediscmd.TypeNull:
		if end := bytes.IndexByte(input, '\n'); end >= 2 {
			parsed.Size, parsed.Content = end+1, input[1:end-1]
		}
		return parsed
	}
	if bytes.HasPrefix(input, []byte(rediscmd.NullArray)) {
		return Token{Type: rediscmd.TypeNull, Size: len(rediscmd.NullArray)}
	}
	length, lineBytes, isValid := ParseLengthLine(input)
	if !isValid || lineBytes == 0 || length < 0 || length > int64(len(input)-lineBytes) {
		return Token{}
	}
	switch end := lineBytes + int(length); parsed.Type {
	case rediscmd.TypeBulk, rediscmd.TypeVerbatim:
		if end+2 <= len(input) {
			parsed.Size, parsed.Content = end+2, input[lineBytes:end]
		}
	case rediscmd.TypeArray, rediscmd.TypeSet:
		parsed.Size, parsed.ChildCount = lineBytes, int(length)
	case rediscmd.TypeMap:
		parsed.Size, parsed.ChildCount = lineBytes, 2*int(length)
	}
	return parsed
}

// CutReply splits off the first reply of input. It returns nil if there is no complete one.
func CutReply(input []byte) (reply, rest []byte) {
	rest = input
	for missingCount := 1; missingCount > 0; missingCount-- {
		next := ParseToken(rest)
		if next.Size == 0 {
			return nil, input
		}
		rest, missingCount = rest[next.Size:], missingCount+next.ChildCount
	}
	return input[:len(input)-len(rest)], rest
}

// ParseLengthLine parses a type byte, an integer and CRLF. lineBytes is 0 if the line is incomplete.
func ParseLengthLine(input []byte) (length int64, lineBytes int, isValid bool) {
	const maxDigitCount = 18 // Never overflows.
	end := bytes.IndexByte(input[:min(len(input), MaxLengthLineBytes)], '\n')
	if end < 0 {
		return 0, 0, len(input) < MaxLengthLineBytes
	}
	if end < 3 || input[end-1] != '\r' {
		return 0, 0, false
	}
	digits, isNegative := bytes.CutPrefix(input[1:end-1], []byte("-"))
	for _, digit := range digits {
		if digit < '0' || digit > '9' {
			return 0, 0, false
		}
		length = length*10 + int64(digit-'0')
	}
	if isNegative {
		length = -length
	}
	return length, end + 1, len(digits) > 0 && len(digits) <= maxDigitCount
}

// EncodeError returns an error reply.
func EncodeError(format string, arguments ...any) []byte {
	return rediscmd.AppendError(nil, fmt.Sprintf(format, arguments...))
}

// EncodeAggregate returns an array, set or map. A string is encoded as a bulk string, an int as an
// integer and nil as null. A []byte is already encoded.
func EncodeAggregate(replyType byte, elements ...any) []byte {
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
			panic(fmt.Sprintf("resp3: element=%v has the unsupported type %T", element, element))
		}
	}
	return encoded
}

// FoldName converts a command's name to lower case, in place.
func FoldName(name []byte) []byte {
	for index, character := range name[:min(len(name), MaxNameBytes)] {
		if 'A' <= character && character <= 'Z' {
			name[index] = character - 'A' + 'a'
		}
	}
	return name
}
