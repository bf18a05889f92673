package compare

import (
	"bytes"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
)

// A reply is that of one command of a transaction. Redis client libraries do not give its encoding, which a condition needs.
type reply struct {
	encoded []byte
	// text is the rest of the first line, and integer its value if it is a number.
	text    []byte
	integer int64
	// bulks has the bulk string, or those of an array or a map.
	bulks [][]byte
}

// parseReplies splits the result of a transaction whose replies have no nested arrays.
func parseReplies(input []byte) (replies []reply, ok bool) {
	header, input, ok := bytes.Cut(input, []byte("\r\n"))
	if !ok || !bytes.HasPrefix(header, []byte{rediscmd.TypeArray}) {
		return nil, false
	}
	for len(input) > 0 {
		var next reply
		rest, ok := next.parseLine(input)
		if !ok {
			return nil, false
		}
		var elementCount int64
		switch input[0] {
		case rediscmd.TypeArray:
			elementCount = next.integer
		case rediscmd.TypeMap:
			elementCount = 2 * next.integer
		}
		for range elementCount {
			if rest, ok = next.parseLine(rest); !ok {
				return nil, false
			}
		}
		next.encoded = input[:len(input)-len(rest)]
		replies = append(replies, next)
		input = rest
	}
	return replies, true
}

// parseLine consumes one line, and the content that follows if it starts a bulk string.
func (r *reply) parseLine(input []byte) (rest []byte, ok bool) {
	line, rest, ok := bytes.Cut(input, []byte("\r\n"))
	if !ok || len(line) == 0 {
		return nil, false
	}
	r.text = line[1:]
	r.integer, ok = rediscmd.ParseInteger(r.text)
	if line[0] != rediscmd.TypeBulk {
		return rest, true
	}
	if !ok || r.integer < 0 || r.integer > int64(len(rest)-len("\r\n")) {
		return nil, false
	}
	r.bulks = append(r.bulks, rest[:r.integer:r.integer])
	return rest[int(r.integer)+len("\r\n"):], true
}
