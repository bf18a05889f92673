package redisscript

import (
	"slices"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

var stringLibrary = newLibrary(map[string]builtin{
	"byte": runByte, "char": runChar, "format": runFormat, "rep": runRep, "sub": runSub,
	"find": runFind, "match": runMatch, "gmatch": runGMatch, "gsub": runGSub,
	"len":     func(e *execution) int { return e.pushResults(lua.LNumber(len(e.checkString(1)))) },
	"lower":   newTransformation(func(content []byte) { changeCase(content, 'A', 'a') }),
	"upper":   newTransformation(func(content []byte) { changeCase(content, 'a', 'A') }),
	"reverse": newTransformation(slices.Reverse[[]byte]),
}).addAlias("gfind", "gmatch")

func newTransformation(transform func([]byte)) builtin {
	return func(e *execution) int {
		content := []byte(e.checkString(1))
		transform(content)
		return e.pushResults(e.newString(content))
	}
}

// changeCase moves the ASCII letters of the alphabet that starts at from.
func changeCase(content []byte, from, to byte) {
	for index, character := range content {
		if character-from < 26 {
			content[index] = character - from + to
		}
	}
}

// resolvePosition converts a position that counts from the end if it is negative.
func resolvePosition(position int, text string) int {
	if position < 0 {
		return max(position+len(text)+1, 0)
	}
	return position
}

func sliceString(text string, first, last int) string {
	end := min(resolvePosition(last, text), len(text))
	return text[min(max(resolvePosition(first, text), 1)-1, end):end]
}

func runSub(e *execution) int {
	return e.pushResults(lua.LString(sliceString(e.checkString(1), e.checkOffset(2), e.getOptionalOffset(3, -1))))
}

func runByte(e *execution) int {
	first := e.getOptionalOffset(2, 1)
	selected := sliceString(e.checkString(1), first, e.getOptionalOffset(3, first))
	if len(selected) > maxResultCount {
		e.raiseError("string slice too long")
	}
	for _, character := range []byte(selected) {
		e.pushValue(lua.LNumber(character))
	}
	return len(selected)
}

func runChar(e *execution) int {
	content := make([]byte, len(e.arguments))
	for index := range content {
		code := e.checkInteger(index + 1)
		if content[index] = byte(code); int(content[index]) != code {
			e.raiseArgumentError(index+1, "invalid value")
		}
	}
	return e.pushResults(e.newString(content))
}

func runRep(e *execution) int {
	text, count := e.checkString(1), max(e.checkOffset(2), 0)
	e.chargeAllocation(len(text) * count)
	return e.pushResults(lua.LString(strings.Repeat(text, count)))
}

// escapeString charges in chunks, because replacer can make text several times as long. It must replace single bytes.
func (e *execution) escapeString(replacer *strings.Replacer, text string) string {
	var result strings.Builder
	for start := 0; start < len(text); start += reservationBytes {
		e.writeString(&result, replacer.Replace(text[start:min(start+reservationBytes, len(text))]))
	}
	return result.String()
}
