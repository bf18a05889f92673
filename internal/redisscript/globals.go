package redisscript

import (
	"math"
	"strconv"
	"strings"
	"sync"

	lua "github.com/yuin/gopher-lua"
)

// A library is the immutable content of a global table.
type library map[string]lua.LValue

func newLibrary(functions map[string]builtin) library {
	created := library{}
	for name, run := range functions {
		created[name] = newFunction(run)
	}
	return created
}

// addStockFunctions adds the functions of stock that names lists, after adapt unless that is nil.
func (l library) addStockFunctions(stock lua.LValue, names string, adapt func(*lua.LFunction) *lua.LFunction) library {
	for name := range strings.FieldsSeq(names) {
		function := stock.(*lua.LTable).RawGetString(name).(*lua.LFunction)
		if adapt != nil {
			function = adapt(function)
		}
		l[name] = function
	}
	return l
}

func (l library) addConstant(name string, value lua.LValue) library {
	l[name] = value
	return l
}

// baseLibraryName is the key of the global functions among the libraries.
const baseLibraryName = "_G"

// getLibraries returns the libraries by name. It builds them on first use, since that takes a Lua state and only a sidecar runs scripts.
var getLibraries = sync.OnceValue(func() map[string]library {
	state := lua.NewState()
	defer state.Close()
	baseLibrary := newLibrary(map[string]builtin{
		"assert": runAssert, "pcall": runPCall, "xpcall": runXPCall, "rawset": runRawSet, "setmetatable": runSetMetatable,
		"tonumber": runToNumber, "tostring": runToString, "unpack": runUnpack,
	}).addStockFunctions(state.G.Global, "error getmetatable ipairs next pairs rawequal rawget select type", nil).
		addConstant("_VERSION", lua.LString(lua.LuaVersion))
	mathLibrary := library{}.addStockFunctions(state.GetGlobal("math"),
		"abs acos asin atan atan2 ceil cos cosh deg exp floor fmod frexp ldexp log log10 max min modf pow rad random sin sinh sqrt tan tanh",
		convertNumberArguments).addConstant("pi", lua.LNumber(math.Pi)).addConstant("huge", lua.LNumber(math.Inf(1)))
	return map[string]library{
		baseLibraryName: baseLibrary, "math": mathLibrary, "table": newLibrary(tableFunctions).addStockFunctions(state.GetGlobal("table"), "getn", nil),
		"string": stringLibrary, "cjson": jsonLibrary, "redis": redisLibrary, "server": redisLibrary,
	}
})

func convertNumberArguments(stock *lua.LFunction) *lua.LFunction {
	return newFunction(func(e *execution) int {
		for position := e.state.GetTop(); position > 0; position-- {
			e.state.Replace(position, lua.LNumber(e.checkNumber(position)))
		}
		return stock.GFunction(e.state)
	})
}

// installGlobals makes each global load at its first use, since most scripts use few.
func (e *execution) installGlobals() {
	e.state.G.Global.Metatable = e.newProtectedMetatable(loadGlobal)
	e.state.SetMetatable(lua.LString(""), e.newProtectedMetatable(findStringMethod))
}

func (e *execution) newProtectedMetatable(index builtin) *lua.LTable {
	metatable := e.state.CreateTable(0, 3)
	metatable.RawSetString("__metatable", lua.LFalse)
	metatable.RawSetString("__index", newFunction(index))
	metatable.RawSetString("__newindex", newFunction(func(e *execution) int {
		e.state.RaiseError("Attempt to modify a readonly table")
		return 0
	}))
	return metatable
}

func findStringMethod(e *execution) int {
	if method, found := stringLibrary[e.state.Get(2).String()]; found {
		return e.pushResults(method)
	}
	return e.pushResults(lua.LNil)
}

func loadGlobal(e *execution) int {
	name := e.checkString(2)
	libraries := getLibraries()
	value := libraries[baseLibraryName][name]
	switch members := libraries[name]; {
	case value != nil:
	case name == baseLibraryName:
		value = e.state.G.Global
	case members != nil:
		table := e.state.CreateTable(0, len(members))
		for memberName, member := range members {
			table.RawSetString(memberName, member)
		}
		e.chargeAllocation(tableBytes + len(members)*entryBytes)
		value = table
	case name == "KEYS":
		value = e.newSequence(len(e.Keys), func(index int) lua.LValue { return e.newString(e.Keys[index]) })
	case name == "ARGV":
		value = e.newSequence(len(e.Arguments), func(index int) lua.LValue { return e.newString(e.Arguments[index]) })
	default:
		e.state.RaiseError("Script attempted to access nonexistent global variable '%.128s'", name)
	}
	e.state.G.Global.RawSetString(name, value)
	return e.pushResults(value)
}

func runAssert(e *execution) int {
	if lua.LVIsFalse(e.state.CheckAny(1)) {
		e.state.RaiseError("%s", e.state.OptString(2, "assertion failed!"))
	}
	return e.state.GetTop()
}

// catchError calls the function at the bottom of the stack. After an error it returns false and the result of handle.
func (e *execution) catchError(handle func(raised lua.LValue) lua.LValue) int {
	e.state.CheckAny(1)
	raised := e.callProtected(e.state.GetTop() - 1)
	if raised == nil {
		e.state.Insert(lua.LTrue, 1)
		return e.state.GetTop()
	}
	message, _ := convertToString(raised)
	e.chargeAllocation(len(message))
	return e.pushResults(lua.LFalse, handle(raised))
}

// runPCall returns the error of redis.call as a string, as Redis does.
func runPCall(e *execution) int {
	return e.catchError(func(raised lua.LValue) lua.LValue {
		if message, isError := getStringField(raised, "err"); isError {
			return lua.LString(message)
		}
		return raised
	})
}

func runXPCall(e *execution) int {
	handler := e.state.CheckFunction(2)
	e.state.SetTop(1)
	return e.catchError(func(raised lua.LValue) lua.LValue { return e.callFunction(handler, raised) })
}

func runRawSet(e *execution) int {
	e.storeRaw(e.state.CheckTable(1), e.state.CheckAny(2), e.state.CheckAny(3))
	return e.pushResults(e.state.Get(1))
}

func runSetMetatable(e *execution) int {
	table := e.state.CheckTable(1)
	e.state.CheckTypes(2, lua.LTNil, lua.LTTable)
	if e.state.GetMetaField(table, "__metatable") != lua.LNil {
		e.state.RaiseError("cannot change a protected metatable")
	}
	table.Metatable = e.state.Get(2)
	return e.pushResults(table)
}

func runToNumber(e *execution) int {
	if base := e.getOptionalInteger(2, 10); base != 10 {
		digits := strings.ToLower(strings.Trim(e.checkString(1), whitespace))
		if base == 16 {
			digits = strings.TrimPrefix(digits, "0x")
		}
		if value, err := strconv.ParseUint(digits, base, 64); err == nil || value == math.MaxUint64 {
			return e.pushResults(lua.LNumber(value))
		}
	} else if value, isNumber := convertToNumber(e.state.CheckAny(1)); isNumber {
		return e.pushResults(lua.LNumber(value))
	}
	return e.pushResults(lua.LNil)
}

func runToString(e *execution) int {
	if text, isText := convertToString(e.state.CheckAny(1)); isText {
		return e.pushResults(lua.LString(text))
	}
	return e.pushResults(e.state.ToStringMeta(e.state.Get(1)))
}
