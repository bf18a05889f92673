package redisscript

import (
	"errors"
	"math"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

const whitespace = " \t\n\v\f\r"

// cutAtZeroByte returns the part of text that a C function reads.
func cutAtZeroByte(text string) string {
	text, _, _ = strings.Cut(text, "\x00")
	return text
}

func trimNumeral(text string) string {
	return strings.Trim(cutAtZeroByte(text), whitespace)
}

func cutSign(text string) (rest string, isNegative bool) {
	if rest, isNegative = strings.CutPrefix(text, "-"); isNegative {
		return rest, true
	}
	return strings.TrimPrefix(text, "+"), false
}

// parseNumber is Lua's conversion of a string, which is C's strtod.
func parseNumber(text string) (float64, bool) {
	if text = trimNumeral(text); strings.ContainsAny(text, "xX") && !strings.ContainsAny(text, "pP") {
		text += "p0"
	}
	if rest, isNegative := cutSign(text); strings.EqualFold(rest, "nan") {
		if isNegative {
			return math.Copysign(math.NaN(), -1), true
		}
		return math.NaN(), true
	}
	value, err := strconv.ParseFloat(text, 64)
	return value, (err == nil || errors.Is(err, strconv.ErrRange)) && !strings.Contains(text, "_")
}

// formatNumber is Lua's conversion of a number, which is C's %.14g.
func formatNumber(value float64) string {
	if math.IsNaN(value) && math.Signbit(value) {
		return "-nan"
	}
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
