package redisscript

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// minVerbatimBytes is the length from which Lua copies the string of a %s without a precision, instead of passing it to C.
const minVerbatimBytes = 100

// directivePattern matches the flags, width, precision and conversion after a percent sign.
var directivePattern = regexp.MustCompile(`^([-+ #0]{0,5})(\d{0,2})(\.\d{0,2})?([cdiouxXeEfgGqs])`)

var quoteReplacer = strings.NewReplacer(`"`, `\"`, `\`, `\\`, "\n", "\\\n", "\r", `\r`, "\x00", `\000`)

// A directive is one conversion of C's printf. precision is -1 if there is none.
type directive struct {
	flags, conversion string
	width, precision  int
}

func runFormat(e *execution) int {
	var result strings.Builder
	for format, position := e.checkString(1), 1; ; {
		literal, rest, found := strings.Cut(format, "%")
		if e.writeString(&result, literal); !found {
			return e.pushResults(lua.LString(result.String()))
		}
		if format, found = strings.CutPrefix(rest, "%"); found {
			e.writeString(&result, "%")
			continue
		}
		parts := directivePattern.FindStringSubmatch(rest)
		if parts == nil {
			e.raiseError("invalid option '%%%.8s' to 'format'", rest)
			return 0
		}
		parsed := directive{flags: parts[1], conversion: parts[4], precision: -1}
		if parsed.width, _ = strconv.Atoi(parts[2]); parts[3] != "" {
			parsed.precision, _ = strconv.Atoi(parts[3][1:])
		}
		format, position = rest[len(parts[0]):], position+1
		e.writeString(&result, e.formatArgument(position, parsed))
	}
}

func (e *execution) formatArgument(position int, d directive) string {
	switch d.conversion {
	case "d", "i", "o", "u", "x", "X":
		return d.formatInteger(e.checkNumber(position))
	case "q":
		return `"` + e.escapeString(quoteReplacer, e.checkString(position)) + `"`
	case "c":
		return cutAtZeroByte(d.padText("", string([]byte{byte(e.checkInteger(position))}), false))
	case "s":
		text := e.checkString(position)
		if d.precision >= 0 {
			text = text[:min(len(text), d.precision)]
		} else if len(text) >= minVerbatimBytes {
			return text
		}
		return d.padText("", cutAtZeroByte(text), false)
	}
	return d.formatFloat(e.checkNumber(position))
}

func (d directive) hasFlag(flag string) bool { return strings.Contains(d.flags, flag) }

// padText counts bytes, as C does. Package fmt counts runes.
func (d directive) padText(prefix, text string, allowsZeros bool) string {
	count := max(d.width-len(prefix)-len(text), 0)
	switch {
	case d.hasFlag("-"):
		return prefix + text + strings.Repeat(" ", count)
	case d.hasFlag("0") && allowsZeros:
		return prefix + strings.Repeat("0", count) + text
	}
	return strings.Repeat(" ", count) + prefix + text
}

func (d directive) getSign(isNegative bool) string {
	switch {
	case isNegative:
		return "-"
	case d.hasFlag("+"):
		return "+"
	case d.hasFlag(" "):
		return " "
	}
	return ""
}

// truncateUnsigned is C's conversion to unsigned long on amd64.
func truncateUnsigned(number float64) uint64 {
	if number >= 1<<63 {
		return uint64(truncateNumber(number-1<<63)) ^ 1<<63
	}
	return uint64(truncateNumber(number))
}

func (d directive) formatInteger(number float64) string {
	prefix, verb, magnitude := "", d.conversion, truncateUnsigned(number)
	switch signed := truncateNumber(number); {
	case verb == "d" || verb == "i":
		prefix, verb, magnitude = d.getSign(signed < 0), "d", uint64(max(signed, -signed))
	case verb == "u":
		verb = "d"
	case verb != "o" && d.hasFlag("#") && magnitude != 0:
		prefix = "0" + verb
	}
	minDigitCount := d.precision
	if minDigitCount < 0 {
		minDigitCount = 1
	}
	digits := fmt.Sprintf("%.*"+verb, minDigitCount, magnitude)
	if verb == "o" && d.hasFlag("#") && !strings.HasPrefix(digits, "0") {
		prefix = "0"
	}
	return d.padText(prefix, digits, d.precision < 0)
}

func (d directive) formatFloat(number float64) string {
	text := formatNumber(math.Abs(number))
	if isFinite(number) {
		format, precision := "%.*", d.precision
		if d.hasFlag("#") {
			format = "%#.*"
		}
		if precision < 0 {
			precision = 6
		}
		text = fmt.Sprintf(format+d.conversion, precision, math.Abs(number))
	} else if d.conversion == "E" || d.conversion == "G" {
		text = strings.ToUpper(text)
	}
	return d.padText(d.getSign(math.Signbit(number)), text, isFinite(number))
}
