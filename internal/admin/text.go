package admin

import (
	"strconv"
	"strings"
	"unicode/utf8"
)

// QuoteIfNeeded keeps a field on one line and in one column, and control bytes away from the terminal.
func QuoteIfNeeded(text string) string {
	isUnprintable := func(character rune) bool { return !strconv.IsPrint(character) }
	if text == "" || text[0] == '"' || !utf8.ValidString(text) || strings.ContainsFunc(text, isUnprintable) {
		return strconv.Quote(text)
	}
	return text
}
