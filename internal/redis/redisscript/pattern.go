package redisscript

import (
	"strings"

	lua "github.com/yuin/gopher-lua"
)

const (
	maxCaptureCount = 32
	maxPatternDepth = 200

	noMatch = -1
	// These are the values of capture.end without a substring.
	openCapture, positionCapture = -1, -2
)

type capture struct{ start, end int }

// A matcher matches Lua patterns by backtracking. Unlike gopher-lua's, it stops at the time limit.
type matcher struct {
	*execution
	subject  string
	captures []capture
	depth    int
}

// classRanges has the first and last byte of each range of a character class.
var classRanges = [256]string{
	'a': "azAZ", 'c': "\x00\x1f\x7f\x7f", 'd': "09", 'l': "az", 'p': "!/:@[`{~", 's': "\t\r  ", 'u': "AZ", 'w': "azAZ09", 'x': "09afAF", 'z': "\x00\x00",
}

func matchesClass(character, class byte) bool {
	const lowerCaseBit = 0x20
	ranges, isComplement := classRanges[class|lowerCaseBit], class&lowerCaseBit == 0
	if ranges == "" {
		return character == class
	}
	for ; ranges != ""; ranges = ranges[2:] {
		if ranges[0] <= character && character <= ranges[1] {
			return !isComplement
		}
	}
	return isComplement
}

// matchesSet takes a set without its brackets.
func matchesSet(character byte, set string) bool {
	set, isComplement := strings.CutPrefix(set, "^")
	for isMember := false; set != ""; {
		switch {
		case set[0] == '%' && len(set) > 1:
			isMember, set = matchesClass(character, set[1]), set[2:]
		case len(set) > 2 && set[1] == '-':
			isMember, set = set[0] <= character && character <= set[2], set[3:]
		default:
			isMember, set = set[0] == character, set[1:]
		}
		if isMember {
			return !isComplement
		}
	}
	return isComplement
}

func (m *matcher) matchesItem(index int, item string) bool {
	if m.checkCancellation(); index >= len(m.subject) {
		return false
	}
	switch character := m.subject[index]; item[0] {
	case '.':
		return true
	case '%':
		return matchesClass(character, item[1])
	case '[':
		return matchesSet(character, item[1:len(item)-1])
	default:
		return character == item[0]
	}
}

// cutItem splits off the character, class or set at the start of pattern.
func (m *matcher) cutItem(pattern string) (item, rest string) {
	size := 1
	switch pattern[0] {
	case '%':
		size++
	case '[':
		if strings.HasPrefix(pattern, "[^") {
			size++
		}
		for first := size; size < len(pattern) && (size == first || pattern[size] != ']'); size++ {
			if pattern[size] == '%' {
				size++
			}
		}
		size++
	}
	if size > len(pattern) {
		m.raiseError("%s", "malformed pattern (ends with '%' or is missing ']')")
	}
	return pattern[:size], pattern[size:]
}

// matchAt returns the end of the match of pattern that starts at index, or noMatch.
func (m *matcher) matchAt(index int, pattern string) int {
	if m.depth++; m.depth > maxPatternDepth {
		m.raiseError("pattern too complex")
	}
	for pattern != "" && index != noMatch {
		m.checkCancellation()
		index, pattern = m.matchStep(index, pattern)
	}
	m.depth--
	return index
}

// matchStep matches a prefix of pattern, and returns the end of that match and the rest of pattern.
func (m *matcher) matchStep(index int, pattern string) (end int, rest string) {
	switch {
	case strings.HasPrefix(pattern, "()"):
		return m.startCapture(capture{index, positionCapture}, pattern[2:]), ""
	case pattern[0] == '(':
		return m.startCapture(capture{index, openCapture}, pattern[1:]), ""
	case pattern[0] == ')':
		return m.endCapture(index, pattern[1:]), ""
	case pattern == "$":
		return selectEnd(index == len(m.subject), index), ""
	case strings.HasPrefix(pattern, "%b"):
		return m.matchBalanced(index, pattern[2:])
	case strings.HasPrefix(pattern, "%f"):
		return m.matchFrontier(index, pattern[2:])
	case len(pattern) > 1 && pattern[0] == '%' && matchesClass(pattern[1], 'd'):
		captured, isString := m.getCapture(int(pattern[1]) - '1').(lua.LString)
		return selectEnd(isString && strings.HasPrefix(m.subject[index:], string(captured)), index+len(captured)), pattern[2:]
	}
	item, rest := m.cutItem(pattern)
	if rest == "" || strings.IndexByte("?*+-", rest[0]) < 0 {
		return selectEnd(m.matchesItem(index, item), index+1), rest
	}
	return m.matchRepetition(index, item, rest[0], rest[1:]), ""
}

func selectEnd(isMatch bool, end int) int {
	if isMatch {
		return end
	}
	return noMatch
}

func (m *matcher) matchRepetition(index int, item string, quantifier byte, rest string) int {
	for ; quantifier == '-'; index++ {
		if end := m.matchAt(index, rest); end != noMatch || !m.matchesItem(index, item) {
			return end
		}
	}
	count := 0
	for (quantifier != '?' || count == 0) && m.matchesItem(index+count, item) {
		count++
	}
	for ; count > 0 || count == 0 && quantifier != '+'; count-- {
		if end := m.matchAt(index+count, rest); end != noMatch {
			return end
		}
	}
	return noMatch
}

func (m *matcher) startCapture(started capture, rest string) int {
	if len(m.captures) == maxCaptureCount {
		m.raiseError("too many captures")
	}
	m.captures = append(m.captures, started)
	end := m.matchAt(started.start, rest)
	if end == noMatch {
		m.captures = m.captures[:len(m.captures)-1]
	}
	return end
}

func (m *matcher) endCapture(index int, rest string) int {
	for captureIndex := len(m.captures) - 1; captureIndex >= 0; captureIndex-- {
		if m.captures[captureIndex].end == openCapture {
			m.captures[captureIndex].end = index
			end := m.matchAt(index, rest)
			if end == noMatch {
				m.captures[captureIndex].end = openCapture
			}
			return end
		}
	}
	m.raiseError("invalid pattern capture")
	return noMatch
}

func (m *matcher) matchBalanced(index int, pattern string) (end int, rest string) {
	if len(pattern) < 2 {
		m.raiseError("unbalanced pattern")
	}
	if !strings.HasPrefix(m.subject[index:], pattern[:1]) {
		return noMatch, ""
	}
	for end, openCount := index+1, 1; end < len(m.subject); end++ {
		switch m.subject[end] {
		case pattern[1]:
			if openCount--; openCount == 0 {
				return end + 1, pattern[2:]
			}
		case pattern[0]:
			openCount++
		}
	}
	return noMatch, ""
}

func (m *matcher) matchFrontier(index int, pattern string) (end int, rest string) {
	if !strings.HasPrefix(pattern, "[") {
		m.raiseError("%s", "missing '[' after '%f' in pattern")
	}
	item, rest := m.cutItem(pattern)
	var previous, current byte
	if index > 0 {
		previous = m.subject[index-1]
	}
	if index < len(m.subject) {
		current = m.subject[index]
	}
	set := item[1 : len(item)-1]
	return selectEnd(!matchesSet(previous, set) && matchesSet(current, set), index), rest
}

func (m *matcher) getCapture(index int) lua.LValue {
	if index < 0 || index >= len(m.captures) || m.captures[index].end == openCapture {
		m.raiseError("invalid capture index or unfinished capture")
	}
	selected := m.captures[index]
	if selected.end == positionCapture {
		return lua.LNumber(selected.start + 1)
	}
	return lua.LString(m.subject[selected.start:selected.end])
}
