package resp

import (
	"bytes"
	"encoding/hex"
	"strings"
)

const inlineWhitespace = " \t\r\n\v\f"

var inlineEscapes = map[byte]byte{'n': '\n', 'r': '\r', 't': '\t', 'b': '\b', 'a': '\a'}

// splitInline appends the words of line to arguments, with the quoting rules of redis-cli.
func splitInline(line []byte, arguments [][]byte) ([][]byte, error) {
	for {
		if line = bytes.TrimLeft(line, inlineWhitespace); len(line) == 0 {
			return arguments, nil
		}
		end := bytes.IndexAny(line, inlineWhitespace+`"'`)
		if end < 0 {
			end = len(line)
		}
		word, rest := line[:end:end], line[end:]
		if len(rest) > 0 && (rest[0] == '"' || rest[0] == '\'') {
			var isClosed bool
			word, rest, isClosed = appendUnquoted(word, rest)
			if !isClosed || len(rest) > 0 && strings.IndexByte(inlineWhitespace, rest[0]) < 0 {
				return nil, newProtocolError("unbalanced quotes in request")
			}
		}
		arguments, line = append(arguments, word), rest
	}
}

// appendUnquoted appends the content of the quoted string at the start of text, and returns what follows it.
func appendUnquoted(word, text []byte) (extended, rest []byte, isClosed bool) {
	quote := text[0]
	for text = text[1:]; len(text) > 0; {
		if text[0] == quote {
			return word, text[1:], true
		}
		character, size := decodeQuotedCharacter(text, quote)
		word, text = append(word, character), text[size:]
	}
	return nil, nil, false
}

func decodeQuotedCharacter(text []byte, quote byte) (character byte, size int) {
	if text[0] != '\\' || len(text) < 2 || quote == '\'' && text[1] != quote {
		return text[0], 1
	}
	if len(text) >= 4 && text[1] == 'x' {
		var decoded [1]byte
		if _, err := hex.Decode(decoded[:], text[2:4]); err == nil {
			return decoded[0], 4
		}
	}
	if escaped, found := inlineEscapes[text[1]]; found {
		return escaped, 2
	}
	return text[1], 2
}
