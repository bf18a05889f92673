package rediscmd

import (
	"bytes"
	"fmt"
	"math"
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
		baseMs = m.nowMs
	}
	if value < minimum || value < math.MinInt64/format.unitMs || value > (math.MaxInt64-baseMs)/format.unitMs {
		m.replyError(fmt.Sprintf("ERR invalid expire time in '%s' command", commandName))
		return 0, false
	}
	return baseMs + value*format.unitMs, true
}

// expireKey makes an existing key expire at timeMs, or deletes it if that time has come.
func (m *Machine) expireKey(state keyState, timeMs int64) bool {
	if timeMs <= m.nowMs {
		m.deleteKey()
		return true
	}
	return m.rewriteExpiry(state, uint64(timeMs))
}

// rewriteExpiry sets expiresAtMs in every row of an existing key. It returns false after an error.
func (m *Machine) rewriteExpiry(state keyState, expiresAtMs uint64) bool {
	if state.keyType == typeString {
		if !m.charge(len(state.Value)) {
			return false
		}
		m.putString(state, bytes.Clone(state.Value), expiresAtMs)
		return true
	}
	var fields, values [][]byte
	isWithinLimit := true
	m.scanFields(func(field []byte, row Row) bool {
		if isWithinLimit = m.charge(len(field) + len(row.Value)); isWithinLimit && row.ExpiresAtMs != expiresAtMs {
			fields, values = append(fields, bytes.Clone(field)), append(values, bytes.Clone(row.Value))
		}
		return isWithinLimit
	})
	for index := 0; isWithinLimit && index < len(fields); index++ {
		m.rows.Put(m.getSortKey(fields[index]), Row{values[index], expiresAtMs})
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
		state := m.loadKey()
		if state.keyType == typeNone || !conditions.allowChange(int64(state.ExpiresAtMs), timeMs) {
			m.replyInteger(0)
		} else if m.expireKey(state, timeMs) {
			m.replyInteger(1)
		}
	}
}

func newTTL(format timeFormat) func(*Machine, [][]byte) {
	return func(m *Machine, _ [][]byte) {
		switch state := m.loadKey(); {
		case state.keyType == typeNone:
			m.replyInteger(-2)
		case state.ExpiresAtMs == 0:
			m.replyInteger(-1)
		default:
			timeMs, unitMs := state.ExpiresAtMs, uint64(format.unitMs)
			if format.isRelative {
				timeMs -= min(timeMs, uint64(m.nowMs))
			}
			m.replyInteger(int64((timeMs + unitMs/2) / unitMs))
		}
	}
}

func runPersist(m *Machine, _ [][]byte) {
	if state := m.loadKey(); state.ExpiresAtMs == 0 {
		m.replyInteger(0)
	} else if m.rewriteExpiry(state, 0) {
		m.replyInteger(1)
	}
}
