package rediscmd

import (
	"bytes"
	"fmt"
	"math"

	"github.com/kiwave/kvgate/internal/wire"
)

// A timeFormat is how an argument or a reply gives an expiry time.
type timeFormat struct {
	unitMs     int64
	isRelative bool
}

var (
	relativeSeconds      = timeFormat{1000, true}
	relativeMilliseconds = timeFormat{1, true}
	absoluteSeconds      = timeFormat{1000, false}
	absoluteMilliseconds = timeFormat{1, false}
)

// parseExpiry returns the Unix time in milliseconds that text denotes. If text is not an integer of
// at least minimum, or the time overflows, it replies with an error and returns false.
func (m *Machine) parseExpiry(commandName, text []byte, format timeFormat, minimum int64) (int64, bool) {
	value, isInteger := ParseInteger(text)
	if !isInteger {
		m.replyError(MessageNotInteger)
		return 0, false
	}
	var baseMs int64
	if format.isRelative {
		baseMs = m.readClockMs()
	}
	if value < minimum || value < math.MinInt64/format.unitMs || value > (math.MaxInt64-baseMs)/format.unitMs {
		m.replyError(fmt.Sprintf("ERR invalid expire time in '%s' command", commandName))
		return 0, false
	}
	return baseMs + value*format.unitMs, true
}

// maxComparedFields bounds the fields whose own expiry times a command considers, from wire.EntryVersion5 on.
const maxComparedFields = MaxWorkBytes / RowWorkBytes / 2

// usesHashHeaders is true for a Draft, because its replies are the same under either rule.
func (m *Machine) usesHashHeaders() bool {
	return m.isDraft || wire.RuleHashHeader.IsActive(m.rows.GetEntryVersion())
}

// loadKeyExpiry is loadKey with ExpiresAtMs as the time at which the key expires. If no command has set
// that for a hash, it is the time that all its fields share, or else 0. It returns false after an error.
func (m *Machine) loadKeyExpiry() (state keyState, ok bool) {
	if state, ok = m.loadKey(), true; state.ExpiresAtMs == state.getInheritedExpiry() {
		return state, true
	}
	fieldCount := 0
	isBounded := m.usesHashHeaders()
	m.scanFields(func(_ []byte, row Row) bool {
		if row.ExpiresAtMs != state.ExpiresAtMs {
			state.ExpiresAtMs = 0
			return false
		}
		fieldCount++
		ok = m.chargeRow(0)
		return ok && (fieldCount < maxComparedFields || !isBounded)
	})
	return state, ok
}

// expireKey makes an existing key expire at timeMs, or deletes it if that time has come.
func (m *Machine) expireKey(state keyState, timeMs int64, format timeFormat) bool {
	if format.isRelative && timeMs <= m.readClockMs() || m.hasPassed(timeMs) {
		m.deleteKey()
		return true
	}
	return m.rewriteExpiry(state, uint64(timeMs))
}

// rewriteExpiry sets expiresAtMs in an existing key's string or header. It returns false after an error.
func (m *Machine) rewriteExpiry(state keyState, expiresAtMs uint64) bool {
	if state.keyType == typeList {
		updated := m.decodeList(Row{Value: state.Value, ExpiresAtMs: expiresAtMs})
		updated.storeHeader()
		return true
	}
	if state.keyType == typeString {
		if !m.chargeRow(len(state.Value)) {
			return false
		}
		m.putString(state, bytes.Clone(state.Value), expiresAtMs)
		return true
	}
	if !m.usesHashHeaders() {
		return m.rewriteFields(expiresAtMs)
	}
	m.rows.SetHashExpiry(m.getSortKey(nil), expiresAtMs)
	return true
}

// rewriteFields sets the expiry of a hash in the entries before wire.RuleHashHeader. It returns false after an error.
func (m *Machine) rewriteFields(expiresAtMs uint64) bool {
	var fields, values [][]byte
	isWithinLimit := true
	isCurrent := func(row Row) bool { return row.ExpiresAtMs == expiresAtMs && (row.IsHashExpiry || expiresAtMs == 0) }
	m.scanFields(func(field []byte, row Row) bool {
		if isWithinLimit = m.chargeRow(len(field) + len(row.Value)); isWithinLimit && !isCurrent(row) {
			fields, values = append(fields, bytes.Clone(field)), append(values, bytes.Clone(row.Value))
		}
		return isWithinLimit
	})
	for index := 0; isWithinLimit && index < len(fields); index++ {
		m.rows.Put(m.getSortKey(fields[index]), Row{values[index], expiresAtMs, expiresAtMs != 0})
	}
	return isWithinLimit
}

// expireConditions are the options NX, XX, GT and LT.
type expireConditions struct {
	ifPersistent, ifVolatile, ifLater, ifEarlier bool
}

// parseExpireConditions also returns "" or an error reply.
func parseExpireConditions(options [][]byte) (conditions expireConditions, message string) {
	for _, option := range options {
		switch {
		case IsKeyword(option, "nx"):
			conditions.ifPersistent = true
		case IsKeyword(option, "xx"):
			conditions.ifVolatile = true
		case IsKeyword(option, "gt"):
			conditions.ifLater = true
		case IsKeyword(option, "lt"):
			conditions.ifEarlier = true
		default:
			return conditions, fmt.Sprintf("ERR Unsupported option %.128s", option)
		}
	}
	switch {
	case conditions.ifPersistent && (conditions.ifVolatile || conditions.ifLater || conditions.ifEarlier):
		message = "ERR NX and XX, GT or LT options at the same time are not compatible"
	case conditions.ifLater && conditions.ifEarlier:
		message = "ERR GT and LT options at the same time are not compatible"
	}
	return conditions, message
}

// allowChange counts a key without expiry, whose currentMs is 0, as expiring later than any time.
func (c expireConditions) allowChange(currentMs, newMs int64) bool {
	if currentMs == 0 {
		return !c.ifVolatile && !c.ifLater
	}
	return !c.ifPersistent && (!c.ifLater || newMs > currentMs) && (!c.ifEarlier || newMs < currentMs)
}

func newExpire(format timeFormat) func(*Machine, [][]byte) {
	return func(m *Machine, arguments [][]byte) {
		conditions, message := parseExpireConditions(arguments[3:])
		if message != "" {
			m.replyError(message)
			return
		}
		timeMs, ok := m.parseExpiry(arguments[0], arguments[2], format, math.MinInt64)
		if !ok {
			return
		}
		var state keyState
		if conditions == (expireConditions{}) {
			state = m.loadKey()
		} else if state, ok = m.loadKeyExpiry(); !ok {
			return
		}
		if state.keyType == typeNone || !conditions.allowChange(int64(state.ExpiresAtMs), timeMs) {
			m.replyInteger(0)
		} else if m.expireKey(state, timeMs, format) {
			m.replyInteger(1)
		}
	}
}

func newTTL(format timeFormat) func(*Machine, [][]byte) {
	return func(m *Machine, _ [][]byte) {
		switch state, ok := m.loadKeyExpiry(); {
		case !ok:
		case state.keyType == typeNone:
			m.replyInteger(-2)
		case state.ExpiresAtMs == 0:
			m.replyInteger(-1)
		default:
			timeMs, unitMs := state.ExpiresAtMs, uint64(format.unitMs)
			if format.isRelative {
				timeMs -= min(timeMs, uint64(m.readClockMs()))
			}
			m.replyInteger(int64((timeMs + unitMs/2) / unitMs))
		}
	}
}

func runPersist(m *Machine, _ [][]byte) {
	switch state, ok := m.loadKeyExpiry(); {
	case !ok:
	case state.ExpiresAtMs == 0:
		m.replyInteger(0)
	case m.rewriteExpiry(state, 0):
		m.replyInteger(1)
	}
}
