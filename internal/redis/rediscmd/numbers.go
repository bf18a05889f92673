package rediscmd

import (
	"bytes"
	"math"
	"math/big"
	"strconv"
)

const (
	// maxIntegerBytes is the length of math.MinInt64 in decimal.
	maxIntegerBytes = 20
	// Redis adds floats as x86 long doubles. math/big gives the same digits on every architecture.
	floatMantissaBits = 64
	maxFloatExponent  = 16384
	minFloatExponent  = -16444
	maxFloatBytes     = 5 << 10
	floatDecimalCount = 17
	// minPrintedExponent is below the exponent of half the last decimal.
	minPrintedExponent = -64
)

// ParseInteger accepts only what strconv.FormatInt produces: no "+1", "01" or "-0".
func ParseInteger(text []byte) (int64, bool) {
	if len(text) > maxIntegerBytes {
		return 0, false
	}
	value, err := strconv.ParseInt(string(text), 10, 64)
	var buffer [maxIntegerBytes]byte
	return value, err == nil && string(strconv.AppendInt(buffer[:0], value, 10)) == string(text)
}

// parseFloat accepts decimal notation and infinity, and otherwise returns nil.
func parseFloat(text []byte) *big.Float {
	if len(text) > maxFloatBytes || bytes.ContainsAny(text, "pP") {
		return nil
	}
	value, _, err := big.ParseFloat(string(text), 10, floatMantissaBits, big.ToNearestEven)
	if err != nil || value.MantExp(nil) > maxFloatExponent || value.MantExp(nil) < minFloatExponent {
		return nil
	}
	return value
}

// addInteger replies with the sum and returns its text, or replies with an error and returns nil.
// An absent value counts as 0.
func (m *Machine) addInteger(stored []byte, exists bool, delta int64, notIntegerMessage string) []byte {
	var current int64
	if exists {
		var ok bool
		if current, ok = ParseInteger(stored); !ok {
			m.replyError(notIntegerMessage)
			return nil
		}
	}
	sum := current + delta
	if (sum > current) != (delta > 0) {
		m.replyError("ERR increment or decrement would overflow")
		return nil
	}
	m.replyInteger(sum)
	return strconv.AppendInt(nil, sum, 10)
}

// addFloat is addInteger for floats.
func (m *Machine) addFloat(stored []byte, exists bool, delta *big.Float, notFloatMessage string) []byte {
	sum := new(big.Float).SetPrec(floatMantissaBits)
	if exists {
		// Parsing is slower than loading, and can fail without any other cost.
		m.meter.ChargeBytes(min(len(stored), maxFloatBytes))
		if sum = parseFloat(stored); sum == nil {
			m.replyError(notFloatMessage)
			return nil
		}
	}
	if sum.IsInf() || delta.IsInf() || sum.Add(sum, delta).MantExp(nil) > maxFloatExponent {
		m.replyError("ERR increment would produce NaN or Infinity")
		return nil
	}
	// The time to format a float grows with its exponent, however few digits result.
	exponent := sum.MantExp(nil)
	if !m.chargeRow(max(exponent, -exponent)) {
		return nil
	}
	// That time is quadratic for a negative exponent, so a sum that rounds to 0 is not formatted.
	if exponent < minPrintedExponent {
		sum.SetInt64(0)
	}
	text := bytes.TrimSuffix(bytes.TrimRight(sum.Append(nil, 'f', floatDecimalCount), "0"), []byte("."))
	if string(text) == "-0" {
		text = text[1:]
	}
	m.replyBulk(text)
	return text
}

func runIncr(m *Machine, _ [][]byte) { m.incrementString(1) }
func runDecr(m *Machine, _ [][]byte) { m.incrementString(-1) }

func runIncrBy(m *Machine, arguments [][]byte) {
	if delta, ok := ParseInteger(arguments[2]); ok {
		m.incrementString(delta)
	} else {
		m.replyError(MessageNotInteger)
	}
}

func runDecrBy(m *Machine, arguments [][]byte) {
	switch delta, ok := ParseInteger(arguments[2]); {
	case !ok:
		m.replyError(MessageNotInteger)
	case delta == math.MinInt64:
		m.replyError("ERR decrement would overflow")
	default:
		m.incrementString(-delta)
	}
}

func (m *Machine) incrementString(delta int64) {
	if state, ok := m.loadString(); ok {
		if sum := m.addInteger(state.Value, state.keyType == typeString, delta, MessageNotInteger); sum != nil {
			m.putString(state, sum, state.ExpiresAtMs)
		}
	}
}

func runIncrByFloat(m *Machine, arguments [][]byte) {
	state, ok := m.loadString()
	if !ok {
		return
	}
	if delta := parseFloat(arguments[2]); delta == nil {
		m.replyError(messageNotFloat)
	} else if sum := m.addFloat(state.Value, state.keyType == typeString, delta, messageNotFloat); sum != nil {
		m.putString(state, sum, state.ExpiresAtMs)
	}
}

func runHIncrBy(m *Machine, arguments [][]byte) {
	delta, ok := ParseInteger(arguments[3])
	if !ok {
		m.replyError(MessageNotInteger)
		return
	}
	m.updateField(arguments[2], func(stored []byte, exists bool) []byte {
		return m.addInteger(stored, exists, delta, "ERR hash value is not an integer")
	})
}

func runHIncrByFloat(m *Machine, arguments [][]byte) {
	switch delta := parseFloat(arguments[3]); {
	case delta == nil:
		m.replyError(messageNotFloat)
	case delta.IsInf():
		m.replyError("ERR value is NaN or Infinity")
	default:
		m.updateField(arguments[2], func(stored []byte, exists bool) []byte {
			return m.addFloat(stored, exists, delta, "ERR hash value is not a float")
		})
	}
}
