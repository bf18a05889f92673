package rediscmd

import "strconv"

// The first byte of each kind of reply that kvgate sends.
const (
	TypeStatus   = '+'
	TypeError    = '-'
	TypeInteger  = ':'
	TypeBulk     = '$'
	TypeVerbatim = '='
	TypeNull     = '_'
	TypeArray    = '*'
	TypeSet      = '~'
	TypeMap      = '%'
)

// Errors that Redis words the same for many commands.
const (
	MessageSyntax      = "ERR syntax error"
	MessageNotInteger  = "ERR value is not an integer or out of range"
	MessageWrongType   = "WRONGTYPE Operation against a key holding the wrong kind of value"
	messageNotFloat    = "ERR value is not a valid float"
	messageNotPositive = "ERR value is out of range, must be positive"
)

// NullArray is the one RESP2 encoding among the replies, because RESP3 does not distinguish it from a null string.
const NullArray = "*-1\r\n"

// AppendHeader appends a type byte with a length or an element count.
func AppendHeader(buffer []byte, replyType byte, count int) []byte {
	return append(strconv.AppendInt(append(buffer, replyType), int64(count), 10), '\r', '\n')
}

// AppendStatus appends a simple string, which must have no line break.
func AppendStatus(buffer []byte, status string) []byte {
	return append(append(append(buffer, TypeStatus), status...), '\r', '\n')
}

// AppendError appends an error. It replaces line breaks, since message may quote a client's input.
func AppendError(buffer []byte, message string) []byte {
	buffer = append(buffer, TypeError)
	for _, character := range []byte(message) {
		if character == '\r' || character == '\n' {
			character = ' '
		}
		buffer = append(buffer, character)
	}
	return append(buffer, '\r', '\n')
}

// AppendInteger appends an integer.
func AppendInteger(buffer []byte, value int64) []byte {
	return append(strconv.AppendInt(append(buffer, TypeInteger), value, 10), '\r', '\n')
}

// AppendBulk appends a binary-safe string.
func AppendBulk[Text string | []byte](buffer []byte, value Text) []byte {
	return append(append(AppendHeader(buffer, TypeBulk, len(value)), value...), '\r', '\n')
}

// AppendNull appends RESP3's null.
func AppendNull(buffer []byte) []byte {
	return append(buffer, TypeNull, '\r', '\n')
}
