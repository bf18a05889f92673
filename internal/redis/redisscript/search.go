package redisscript

import (
	"math/rand/v2"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

const (
	// maxShortPatternBytes is the length up to which the quadratic worst case of strings.Index is harmless.
	maxShortPatternBytes = 64
	// matcherBytes and captureBytes cover a matcher that outlives its call.
	matcherBytes, captureBytes = 128, 32
)

// newMatcher takes the subject and the pattern from the first two arguments. In Lua 5.1, a pattern ends at a zero byte.
func (e *execution) newMatcher() (_ *matcher, pattern string) {
	return &matcher{execution: e, subject: e.checkString(1)}, cutAtZeroByte(e.checkString(2))
}

// findMatch returns the first match from index on. end is noMatch if there is none.
func (m *matcher) findMatch(index int, pattern string) (start, end int) {
	pattern, isAnchored := strings.CutPrefix(pattern, "^")
	for ; index <= len(m.subject); index++ {
		m.captures, m.depth = m.captures[:0], 0
		if end = m.matchAt(index, pattern); end != noMatch || isAnchored {
			return index, end
		}
	}
	return 0, noMatch
}

// listCaptures returns the captures of a match, or the whole match if it has none.
func (m *matcher) listCaptures(start, end int) (values []lua.LValue) {
	if len(m.captures) == 0 {
		return []lua.LValue{lua.LString(m.subject[start:end])}
	}
	for index := range m.captures {
		values = append(values, m.getCapture(index))
	}
	return values
}

func (m *matcher) getStartIndex() int {
	return min(max(resolvePosition(m.getOptionalOffset(3, 1), m.subject)-1, 0), len(m.subject))
}

// findSubstring is strings.Index, which cannot be interrupted and whose fixed rolling hash a script can make collide at every offset.
func (e *execution) findSubstring(subject, pattern string) int {
	if len(pattern) <= maxShortPatternBytes || len(pattern) > len(subject) {
		return strings.Index(subject, pattern)
	}
	multiplier, firstWeight := rand.Uint64()|1, uint64(1)
	var patternHash, windowHash uint64
	for index := range len(pattern) {
		patternHash, windowHash = patternHash*multiplier+uint64(pattern[index]), windowHash*multiplier+uint64(subject[index])
		firstWeight *= multiplier
	}
	for start, end := 0, len(pattern); ; start, end = start+1, end+1 {
		if windowHash == patternHash {
			if e.checkCancellation(); subject[start:end] == pattern {
				return start
			}
		}
		if end == len(subject) {
			return -1
		}
		windowHash = windowHash*multiplier + uint64(subject[end]) - firstWeight*uint64(subject[start])
	}
}

func runFind(e *execution) int {
	m, pattern := e.newMatcher()
	index := m.getStartIndex()
	if lua.LVAsBool(e.getArgument(4)) || !strings.ContainsAny(pattern, "^$*+?.([%-") {
		pattern = e.checkString(2)
		if offset := e.findSubstring(m.subject[index:], pattern); offset >= 0 {
			return e.pushResults(lua.LNumber(index+offset+1), lua.LNumber(index+offset+len(pattern)))
		}
	} else if start, end := m.findMatch(index, pattern); end != noMatch {
		return e.pushResults(lua.LNumber(start+1), lua.LNumber(end)) + e.pushResults(m.listCaptures(start, end)[:len(m.captures)]...)
	}
	return e.pushResults(lua.LNil)
}

func runMatch(e *execution) int {
	m, pattern := e.newMatcher()
	if start, end := m.findMatch(m.getStartIndex(), pattern); end != noMatch {
		return e.pushResults(m.listCaptures(start, end)...)
	}
	return e.pushResults(lua.LNil)
}

func runGMatch(e *execution) int {
	m, pattern := e.newMatcher()
	// In gmatch, a caret is not an anchor.
	if strings.HasPrefix(pattern, "^") {
		pattern = "%" + pattern
	}
	e.chargeAllocation(closureBytes + matcherBytes + len(pattern) + min(strings.Count(pattern, "("), maxCaptureCount)*captureBytes)
	index := 0
	return e.pushResults(newFunction(func(e *execution) int {
		start, end := m.findMatch(index, pattern)
		if end == noMatch {
			return 0
		}
		index = max(end, start+1)
		return e.pushResults(m.listCaptures(start, end)...)
	}))
}

func runGSub(e *execution) int {
	m, pattern := e.newMatcher()
	e.checkType(3, lua.LTString, lua.LTNumber, lua.LTTable, lua.LTFunction)
	maxCount := e.getOptionalInteger(4, len(m.subject)+1)
	if strings.HasPrefix(pattern, "^") {
		maxCount = min(maxCount, 1)
	}
	var result strings.Builder
	count, copiedBytes := 0, 0
	for index := 0; count < maxCount; count++ {
		start, end := m.findMatch(index, pattern)
		if end == noMatch {
			break
		}
		e.writeString(&result, m.subject[copiedBytes:start])
		m.writeReplacement(&result, e.getArgument(3), m.subject[start:end], m.listCaptures(start, end))
		copiedBytes, index = end, max(end, start+1)
	}
	e.writeString(&result, m.subject[copiedBytes:])
	return e.pushResults(lua.LString(result.String()), lua.LNumber(count))
}

func (m *matcher) writeReplacement(result *strings.Builder, replacement lua.LValue, match string, captures []lua.LValue) {
	if template, isTemplate := convertToString(replacement); isTemplate {
		m.expandTemplate(result, template, match, captures)
		return
	}
	if replacement.Type() == lua.LTTable {
		replacement = m.loadValue(replacement, captures[0])
	} else {
		replacement = m.callFunction(replacement, captures...)
	}
	text, isText := convertToString(replacement)
	if lua.LVIsFalse(replacement) {
		text = match
	} else if !isText {
		m.raiseError("invalid replacement value (a %s)", replacement.Type())
	}
	m.writeString(result, text)
}

func (m *matcher) expandTemplate(result *strings.Builder, template, match string, captures []lua.LValue) {
	for {
		literal, rest, found := strings.Cut(template, "%")
		if m.writeString(result, literal); !found {
			return
		}
		switch {
		case rest == "":
			// Lua copies the zero byte that ends its string.
			m.writeString(result, "\x00")
			return
		case matchesClass(rest[0], 'd') && int(rest[0]-'0') > len(captures):
			m.raiseError("invalid capture index")
		case rest[0] == '0':
			m.writeString(result, match)
		case matchesClass(rest[0], 'd'):
			text, _ := convertToString(captures[rest[0]-'1'])
			m.writeString(result, text)
		default:
			m.writeString(result, rest[:1])
		}
		template = rest[1:]
	}
}
