package redisscript

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

const messageReadOnly = "Attempt to modify a readonly table"

// A library is the immutable content of a global table.
type library map[string]lua.LValue

func newLibrary(functions map[string]builtin) library {
	created := library{}
	for name, run := range functions {
		created[name] = newFunction(run)
	}
	return created
}

func (l library) addConstant(name string, value lua.LValue) library {
	l[name] = value
	return l
}

func (l library) addAlias(alias, name string) library { return l.addConstant(alias, l[name]) }

var baseLibrary = newLibrary(map[string]builtin{
	"assert": runAssert, "error": runError, "pcall": runPCall, "xpcall": runXPCall, "getmetatable": runGetMetatable, "setmetatable": runSetMetatable,
	"rawset": runRawSet, "next": runNext, "select": runSelect, "tonumber": runToNumber, "tostring": runToString, "unpack": runUnpack,
	"ipairs":   func(e *execution) int { return e.pushResults(elementIterator, e.checkTable(), lua.LNumber(0)) },
	"pairs":    func(e *execution) int { return e.pushResults(pairIterator, e.checkTable(), lua.LNil) },
	"rawequal": func(e *execution) int { return e.pushResults(lua.LBool(e.checkAny(1) == e.checkAny(2))) },
	"rawget":   func(e *execution) int { return e.pushResults(e.checkTable().getValue(e.checkAny(2))) },
	"type":     func(e *execution) int { return e.pushResults(lua.LString(e.checkAny(1).Type().String())) },
}).addConstant("_VERSION", lua.LString(lua.LuaVersion))

var elementIterator, pairIterator = newFunction(runNextElement), newFunction(runNext)

var libraries = map[string]library{
	"math": mathLibrary, "table": tableLibrary, "string": stringLibrary, "cjson": jsonLibrary, "redis": redisLibrary, "server": redisLibrary,
}

// No script can reach these tables, so runs share them. Each global loads at its first use, since most scripts use few.
var globalMetatable, stringMetatable = newProtectedMetatable(loadGlobal), newProtectedMetatable(findStringMethod)

func newProtectedMetatable(index builtin) *table {
	metatable := &table{}
	metatable.setValue(lua.LString("__metatable"), lua.LFalse)
	metatable.setValue(lua.LString("__index"), newFunction(index))
	metatable.setValue(lua.LString("__newindex"), newFunction(func(e *execution) int {
		e.raiseError(messageReadOnly)
		return 0
	}))
	return metatable
}

func findStringMethod(e *execution) int {
	if e.stringTable != nil {
		return e.pushResults(e.loadValue(e.stringTable, e.getArgument(2)))
	}
	name, _ := e.getArgument(2).(lua.LString)
	if method, found := stringLibrary[string(name)]; found {
		return e.pushResults(method)
	}
	return e.pushResults(lua.LNil)
}

func loadGlobal(e *execution) int {
	name := e.checkString(2)
	value := baseLibrary[name]
	switch members := libraries[name]; {
	case value != nil:
	case name == "_G":
		// Raw access and traversals do not load globals.
		value = e.globals
		for _, other := range slices.Concat(slices.Sorted(maps.Keys(baseLibrary)), slices.Sorted(maps.Keys(libraries)), []string{"KEYS", "ARGV"}) {
			e.loadValue(e.globals, lua.LString(other))
		}
	case members != nil:
		e.chargeAllocation(tableBytes + len(members)*entryBytes)
		created := newTable(0, len(members))
		for memberName, member := range members {
			created.setValue(lua.LString(memberName), member)
		}
		if value = created; name == "string" {
			e.stringTable = created
		}
	case name == "KEYS":
		value = e.newSequence(len(e.Keys), func(index int) lua.LValue { return e.newString(e.Keys[index]) })
	case name == "ARGV":
		value = e.newSequence(len(e.Arguments), func(index int) lua.LValue { return e.newString(e.Arguments[index]) })
	default:
		e.raiseError("Script attempted to access nonexistent global variable '%.128s'", name)
	}
	e.globals.setValue(lua.LString(name), value)
	return e.pushResults(value)
}

func runNext(e *execution) int {
	key, value := e.checkTable().getNext(e.getArgument(2))
	switch key {
	case nil:
		e.raiseError("invalid key to 'next'")
	case lua.LNil:
		return e.pushResults(key)
	}
	return e.pushResults(key, value)
}

func runNextElement(e *execution) int {
	index := e.checkInteger(2) + 1
	if value := e.checkTable().getElement(index); value != lua.LNil {
		return e.pushResults(lua.LNumber(index), value)
	}
	return 0
}

func runSelect(e *execution) int {
	if selector, _ := e.getArgument(1).(lua.LString); strings.HasPrefix(string(selector), "#") {
		return e.pushResults(lua.LNumber(len(e.arguments) - 1))
	}
	index := e.checkInteger(1)
	if index < 0 {
		index += len(e.arguments)
	}
	if index < 1 {
		e.raiseArgumentError(1, "index out of range")
	}
	// The results are the top of the stack already.
	return max(len(e.arguments)-index, 0)
}

func runRawSet(e *execution) int {
	e.storeRaw(e.checkTable(), e.checkAny(2), e.checkAny(3))
	return e.pushResults(e.getArgument(1))
}

func runGetMetatable(e *execution) int {
	if e.checkAny(1).Type() == lua.LTString {
		return e.pushResults(e.getVisibleStringMetatable())
	}
	visible := e.findHandler(e.getArgument(1), "__metatable")
	if subject, isTable := e.getArgument(1).(*table); isTable && subject.metatable != nil && visible == lua.LNil {
		visible = subject.metatable
	}
	return e.pushResults(visible)
}

func (e *execution) getVisibleStringMetatable() *table {
	if e.visibleStringMetatable == nil {
		e.visibleStringMetatable = &table{isReadOnly: true}
		e.visibleStringMetatable.setValue(lua.LString("__index"), e.loadValue(e.globals, lua.LString("string")))
	}
	return e.visibleStringMetatable
}

func runSetMetatable(e *execution) int {
	subject, metatable := e.checkTable(), e.checkType(2, lua.LTTable, lua.LTNil)
	if e.checkWritable(subject); e.findHandler(subject, "__metatable") != lua.LNil {
		e.raiseError("cannot change a protected metatable")
	}
	subject.metatable, _ = metatable.(*table)
	return e.pushResults(subject)
}

func runToNumber(e *execution) int {
	var value float64
	var isNumber bool
	switch base := e.getOptionalInteger(2, 10); {
	case base == 10:
		value, isNumber = convertToNumber(e.checkAny(1))
	case base < 2 || base > 36:
		e.raiseArgumentError(2, "base out of range")
	default:
		value, isNumber = parseUnsigned(e.checkString(1), base)
	}
	if !isNumber {
		return e.pushResults(lua.LNil)
	}
	return e.pushResults(lua.LNumber(value))
}

// parseUnsigned is C's strtoul, which saturates and negates modulo 2^64.
func parseUnsigned(text string, base int) (float64, bool) {
	digits, isNegative := cutSign(strings.ToLower(trimNumeral(text)))
	if base == 16 {
		digits = strings.TrimPrefix(digits, "0x")
	}
	value, err := strconv.ParseUint(digits, base, 64)
	if isNegative && err == nil {
		value = -value
	}
	// ParseUint does not examine the digits after an overflow.
	return float64(value), err == nil || value == math.MaxUint64 && strings.Trim(digits, "0123456789abcdefghijklmnopqrstuvwxyz"[:base]) == ""
}

func runToString(e *execution) int {
	value := e.checkAny(1)
	if handler := e.findHandler(value, "__tostring"); handler != lua.LNil {
		return e.pushResults(e.callFunction(handler, value))
	}
	text, isText := convertToString(value)
	if !isText {
		text = value.String()
	}
	return e.pushResults(lua.LString(text))
}
