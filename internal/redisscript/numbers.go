package redisscript

import (
	"errors"
	"math"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

const whitespace = " \t\n\v\f\r"

// parseNumber is Lua's conversion of a string, which is C's strtod.
func parseNumber(text string) (float64, bool) {
	if text = strings.Trim(text, whitespace); strings.ContainsAny(text, "xX") && !strings.ContainsAny(text, "pP") {
		text += "p0"
	}
	value, err := strconv.ParseFloat(text, 64)
	return value, (err == nil || errors.Is(err, strconv.ErrRange)) && !strings.Contains(text, "_")
}

// formatNumber is Lua's conversion of a number, which is C's %.14g.
func formatNumber(value float64) string {
	return strings.ToLower(strings.TrimPrefix(strconv.FormatFloat(value, 'g', 14, 64), "+"))
}

// truncateNumber is C's conversion to long long on amd64, which Go leaves to the platform if value is out of range.
func truncateNumber(value float64) int64 {
	if math.Abs(value) < 1<<63 {
		return int64(value)
	}
	return math.MinInt64
}

func isFinite(value float64) bool {
	return !math.IsInf(value, 0) && !math.IsNaN(value)
}

func convertToString(value lua.LValue) (text string, ok bool) {
	switch value := value.(type) {
	case lua.LString:
		return string(value), true
	case lua.LNumber:
		return formatNumber(float64(value)), true
	}
	return "", false
}

func convertToNumber(value lua.LValue) (number float64, ok bool) {
	switch value := value.(type) {
	case lua.LString:
		return parseNumber(string(value))
	case lua.LNumber:
		return float64(value), true
	}
	return 0, false
}

func (e *execution) checkString(position int) string {
	text, ok := convertToString(e.state.Get(position))
	if !ok {
		e.state.TypeError(position, lua.LTString)
	}
	return text
}

func (e *execution) checkNumber(position int) float64 {
	number, ok := convertToNumber(e.state.Get(position))
	if !ok {
		e.state.TypeError(position, lua.LTNumber)
	}
	return number
}

// checkInteger clamps the argument to 32 bits, so that sums and products of arguments cannot overflow.
func (e *execution) checkInteger(position int) int {
	return int(min(max(truncateNumber(e.checkNumber(position)), math.MinInt32), math.MaxInt32))
}

func (e *execution) getOptionalInteger(position, defaultValue int) int {
	if e.state.Get(position) == lua.LNil {
		return defaultValue
	}
	return e.checkInteger(position)
}
