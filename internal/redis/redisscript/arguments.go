package redisscript

import (
	"math"
	"slices"

	lua "github.com/yuin/gopher-lua"
)

// getArgument returns an argument of the current builtin, or lua.LNil. The first has position 1.
func (e *execution) getArgument(position int) lua.LValue {
	return getValueOrNil(e.arguments, position-1)
}

func (e *execution) raiseArgumentError(position int, reason string) {
	e.raiseError("bad argument #%d (%s)", position, reason)
}

func (e *execution) checkAny(position int) lua.LValue {
	if position > len(e.arguments) {
		e.raiseArgumentError(position, "value expected")
	}
	return e.arguments[position-1]
}

func (e *execution) checkOnlyArgument() lua.LValue {
	if len(e.arguments) != 1 {
		e.raiseError("got %d arguments, expected 1", len(e.arguments))
	}
	return e.arguments[0]
}

func (e *execution) checkType(position int, expected ...lua.LValueType) lua.LValue {
	if actual := e.getArgument(position).Type(); !slices.Contains(expected, actual) {
		e.raiseArgumentError(position, expected[0].String()+" expected, got "+actual.String())
	}
	return e.checkAny(position)
}

// checkTable returns the first argument.
func (e *execution) checkTable() *table {
	return e.checkType(1, lua.LTTable).(*table)
}

func (e *execution) checkString(position int) string {
	text, _ := convertToString(e.checkType(position, lua.LTString, lua.LTNumber))
	return text
}

func (e *execution) checkNumber(position int) float64 {
	// A builtin can have thousands of arguments, each a long numeral.
	e.checkCancellation()
	number, ok := convertToNumber(e.getArgument(position))
	if !ok {
		e.checkType(position, lua.LTNumber)
	}
	return number
}

// checkInteger converts the argument to C's int.
func (e *execution) checkInteger(position int) int {
	return int(int32(truncateNumber(e.checkNumber(position))))
}

// checkOffset returns an offset or count of bytes. It clamps that to 32 bits, so that sums and products cannot overflow.
func (e *execution) checkOffset(position int) int {
	return int(min(max(truncateNumber(e.checkNumber(position)), math.MinInt32), math.MaxInt32))
}

func (e *execution) getOptionalOffset(position, defaultValue int) int {
	if e.getArgument(position) == lua.LNil {
		return defaultValue
	}
	return e.checkOffset(position)
}

func (e *execution) getOptionalInteger(position, defaultValue int) int {
	if e.getArgument(position) == lua.LNil {
		return defaultValue
	}
	return e.checkInteger(position)
}

func (e *execution) getOptionalString(position int, defaultValue string) string {
	if e.getArgument(position) == lua.LNil {
		return defaultValue
	}
	return e.checkString(position)
}
