package rediscmd

import (
	"bytes"

	"github.com/kiwave/kvgate/internal/wire"
)

// setOptions are the options of SET and GETEX. Of the conditions, and of the expiry options, only one
// may be given, but any number of times.
type setOptions struct {
	// condition is "nx", "xx", "ifeq" or "".
	condition     string
	expectedValue []byte
	// expiry is a key of expiryOptionFormats, "keepttl", "persist" or "".
	expiry          string
	expiryText      []byte
	returnsPrevious bool
}

var (
	expiryOptionFormats = map[string]timeFormat{
		"ex": relativeSeconds, "px": relativeMilliseconds, "exat": absoluteSeconds, "pxat": absoluteMilliseconds,
	}
	setKeywords   = []string{"ex", "px", "nx", "xx", "get", "exat", "pxat", "keepttl", "ifeq"}
	getExKeywords = []string{"ex", "px", "exat", "pxat", "persist"}
)

func findKeyword(argument []byte, keywords []string) string {
	for _, keyword := range keywords {
		if IsKeyword(argument, keyword) {
			return keyword
		}
	}
	return ""
}

func parseSetOptions(arguments [][]byte, keywords []string) (options setOptions, ok bool) {
	for len(arguments) > 0 {
		keyword := findKeyword(arguments[0], keywords)
		arguments = arguments[1:]
		var value []byte
		if _, isTime := expiryOptionFormats[keyword]; isTime || keyword == "ifeq" {
			if len(arguments) == 0 {
				return options, false
			}
			value, arguments = arguments[0], arguments[1:]
		}
		switch keyword {
		case "":
			return options, false
		case "get":
			options.returnsPrevious = true
		case "nx", "xx", "ifeq":
			if options.condition != "" && (options.condition != keyword || keyword == "ifeq") {
				return options, false
			}
			options.condition, options.expectedValue = keyword, value
		default:
			if options.expiry != "" && options.expiry != keyword {
				return options, false
			}
			options.expiry, options.expiryText = keyword, value
		}
	}
	return options, true
}

// parseOptionsAndExpiry returns an expiry time of 0 if the options give none, and false after an error.
func (m *Machine) parseOptionsAndExpiry(commandName []byte, arguments [][]byte, keywords []string) (setOptions, int64, bool) {
	options, ok := parseSetOptions(arguments, keywords)
	if !ok {
		m.replyError(MessageSyntax)
		return options, 0, false
	}
	format, hasTime := expiryOptionFormats[options.expiry]
	if !hasTime {
		return options, 0, true
	}
	timeMs, ok := m.parseExpiry(commandName, options.expiryText, format, 1)
	return options, timeMs, ok
}

func (o *setOptions) allowWrite(state keyState) bool {
	switch o.condition {
	case "nx":
		return state.keyType == typeNone
	case "xx":
		return state.keyType != typeNone
	case "ifeq":
		return state.keyType == typeString && bytes.Equal(state.Value, o.expectedValue)
	default:
		return true
	}
}

func runSet(m *Machine, arguments [][]byte) {
	if options, timeMs, ok := m.parseOptionsAndExpiry(arguments[0], arguments[3:], setKeywords); ok {
		m.setString(arguments[2], options, timeMs)
	}
}

func (m *Machine) setString(value []byte, options setOptions, timeMs int64) {
	state := m.loadKey()
	if state.isCollection() && (options.returnsPrevious || options.condition == "ifeq") {
		m.replyError(MessageWrongType)
		return
	}
	isAllowed := options.allowWrite(state)
	switch {
	case options.returnsPrevious:
		if !m.replyValue(state.Value, state.keyType == typeString) {
			return
		}
	case isAllowed:
		m.replyStatus("OK")
	default:
		m.replyNull()
	}
	switch {
	case !isAllowed:
	case options.expiry == "keepttl":
		m.replaceKey(state, value, state.getInheritedExpiry())
	case timeMs == 0 || !m.hasPassed(timeMs):
		m.replaceKey(state, value, uint64(timeMs))
	default:
		m.deleteKey()
	}
}

// replaceKey is putString that also removes the rows which a string hides. They would reappear when it expires.
func (m *Machine) replaceKey(previous keyState, value []byte, expiresAtMs uint64) {
	if previous.keyType == typeString && wire.RuleSetRemovesHiddenRows.IsActive(m.rows.GetEntryVersion()) && m.hasHiddenRows() {
		m.deleteKey()
	}
	m.putString(previous, value, expiresAtMs)
}

// hasHiddenRows reports whether the selected key has a list or a field.
func (m *Machine) hasHiddenRows() bool {
	_, found := m.getListHeader()
	if firstField := m.getSortKey([]byte{0}); !found {
		m.rows.Scan(firstField[:m.prefixBytes], firstField, func([]byte, Row) bool {
			found = true
			return false
		})
	}
	return found
}

// putString replaces the key, whose state is previous. It retains value.
func (m *Machine) putString(previous keyState, value []byte, expiresAtMs uint64) {
	if previous.isCollection() {
		m.deleteKey()
	}
	m.rows.Put(m.getSortKey(nil), Row{Value: value, ExpiresAtMs: expiresAtMs})
}

func newSetEx(format timeFormat) func(*Machine, [][]byte) {
	return func(m *Machine, arguments [][]byte) {
		if timeMs, ok := m.parseExpiry(arguments[0], arguments[2], format, 1); ok {
			m.setString(arguments[3], setOptions{}, timeMs)
		}
	}
}

func runSetNX(m *Machine, arguments [][]byte) {
	state := m.loadKey()
	if state.keyType == typeNone {
		m.putString(state, arguments[2], 0)
	}
	m.replyBoolean(state.keyType == typeNone)
}

func runGetSet(m *Machine, arguments [][]byte) {
	m.setString(arguments[2], setOptions{returnsPrevious: true}, 0)
}

func runGetEx(m *Machine, arguments [][]byte) {
	options, timeMs, ok := m.parseOptionsAndExpiry(arguments[0], arguments[2:], getExKeywords)
	if !ok {
		return
	}
	switch state, ok := m.loadString(); {
	case !ok:
	case state.keyType == typeNone:
		m.replyNull()
	case !m.chargeRow(len(state.Value)):
	default:
		m.replyBulk(state.Value)
		// The reply has been charged for the same bytes as the rewrite.
		if timeMs != 0 && !m.hasPassed(timeMs) || options.expiry == "persist" && state.ExpiresAtMs != 0 {
			m.putString(state, bytes.Clone(state.Value), uint64(timeMs))
		} else if timeMs != 0 {
			m.deleteKey()
		}
	}
}

func runMSet(m *Machine, arguments [][]byte) {
	if m.checkPairs(arguments, 1) {
		m.putStrings(arguments[1:])
		m.replyStatus("OK")
	}
}

func runMSetNX(m *Machine, arguments [][]byte) {
	if !m.checkPairs(arguments, 1) {
		return
	}
	for index := 1; index < len(arguments); index += 2 {
		if m.selectKey(arguments[index]); m.loadKey().keyType != typeNone {
			m.replyInteger(0)
			return
		}
	}
	m.putStrings(arguments[1:])
	m.replyInteger(1)
}

func (m *Machine) putStrings(pairs [][]byte) {
	for ; len(pairs) > 0; pairs = pairs[2:] {
		m.selectKey(pairs[0])
		m.replaceKey(m.loadKey(), pairs[1], 0)
	}
}

// checkPairs replies with an error and returns false unless the arguments from firstIndex on are pairs.
func (m *Machine) checkPairs(arguments [][]byte, firstIndex int) bool {
	isPaired := (len(arguments)-firstIndex)%2 == 0
	if !isPaired {
		m.replyError(DescribeWrongArity(string(arguments[0])))
	}
	return isPaired
}
