package redisscript

import (
	"slices"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// arraySlotBytes covers a slot of a table's array and the growth of that array.
const arraySlotBytes = 32

// A hook is a function that instrumented code calls.
type hook struct {
	name string
	// isVariadic means that the hook has as many results as arguments.
	isVariadic bool
	function   *lua.LFunction
}

var (
	chargeHook      = &hook{"(charge)", false, newFunction(chargeStaticBytes)}
	storeHook       = &hook{"(store)", false, newFunction(newStoreTarget)}
	keyHook         = &hook{"(key)", false, newFunction(chargeConstructorKey)}
	numberHook      = &hook{"(number)", false, newFunction(convertOperand)}
	concatenateHook = &hook{"(concatenate)", false, newFunction(concatenateOperands)}
	elementsHook    = &hook{"(elements)", true, newFunction(chargeElements)}
	identityHook    = &hook{"(identity)", true, newFunction(func(e *execution) int { return e.state.GetTop() })}

	hooks = []*hook{chargeHook, storeHook, keyHook, numberHook, concatenateHook, elementsHook, identityHook}
)

func chargeStaticBytes(e *execution) int {
	e.chargeAllocation(e.state.CheckInt(1))
	return 0
}

func chargeElements(e *execution) int {
	e.chargeAllocation(firstEntryBytes/4 + e.state.GetTop()*entryBytes)
	return e.state.GetTop()
}

func chargeConstructorKey(e *execution) int {
	e.chargeAllocation(firstEntryBytes/4 + getArrayIndex(e.state.Get(1))*arraySlotBytes)
	return e.pushResults(e.state.Get(1))
}

func convertOperand(e *execution) int {
	operand := e.state.Get(1)
	if text, isString := operand.(lua.LString); isString {
		if value, isNumber := parseNumber(string(text)); isNumber {
			operand = lua.LNumber(value)
		}
	}
	return e.pushResults(operand)
}

// getArrayIndex returns key if gopher-lua stores it in a table's array, or else 0.
func getArrayIndex(key lua.LValue) int {
	if number, isNumber := key.(lua.LNumber); isNumber && number >= 1 && number < lua.LNumber(lua.MaxArrayIndex) && number == lua.LNumber(int(number)) {
		return int(number)
	}
	return 0
}

// chargeEntry charges for adding key to table.
func (e *execution) chargeEntry(table *lua.LTable, key lua.LValue) {
	sizeBytes := entryBytes
	switch index := getArrayIndex(key); {
	case index == 0:
		if !e.hasMap[table] {
			e.hasMap[table], sizeBytes = true, firstEntryBytes
		}
	case index == 1:
		sizeBytes = firstEntryBytes / 4
	case table.RawGetInt(index-1) == lua.LNil:
		sizeBytes = firstEntryBytes/4 + max(index-table.Len(), 0)*arraySlotBytes
	}
	e.chargeAllocation(sizeBytes)
}

func (e *execution) storeRaw(table *lua.LTable, key, value lua.LValue) {
	if table.RawGet(key) == lua.LNil && key != lua.LNil {
		if value == lua.LNil {
			return
		}
		e.chargeEntry(table, key)
	}
	e.state.RawSet(table, key, value)
}

// A storeTarget is the left side of `object[key] = value`.
type storeTarget struct{ object, key lua.LValue }

var storeTargetMetatable = func() *lua.LTable {
	metatable := &lua.LTable{Metatable: lua.LNil}
	metatable.RawSetString("__newindex", newFunction(storeValue))
	return metatable
}()

func newStoreTarget(e *execution) int {
	return e.pushResults(&lua.LUserData{Value: storeTarget{e.state.Get(1), e.state.Get(2)}, Metatable: storeTargetMetatable})
}

func storeValue(e *execution) int {
	target, value := e.state.CheckUserData(1).Value.(storeTarget), e.state.Get(3)
	for range lua.MaxTableGetLoop {
		table, isTable := target.object.(*lua.LTable)
		switch handler := e.state.GetMetaField(target.object, "__newindex"); {
		case isTable && (handler == lua.LNil || table.RawGet(target.key) != lua.LNil):
			e.storeRaw(table, target.key, value)
			return 0
		case handler == lua.LNil:
			e.state.RaiseError("attempt to index a %s value", target.object.Type())
		case handler.Type() == lua.LTFunction:
			e.callFunction(handler, target.object, target.key, value)
			return 0
		default:
			target.object = handler
		}
	}
	e.state.RaiseError("loop in settable")
	return 0
}

// callFunction returns the first result.
func (e *execution) callFunction(function lua.LValue, arguments ...lua.LValue) lua.LValue {
	e.state.Push(function)
	e.state.Call(e.pushResults(arguments...), 1)
	result := e.state.Get(-1)
	e.state.Pop(1)
	return result
}

// concatenateOperands evaluates a chain of `..`, from the right.
func concatenateOperands(e *execution) int {
	right := e.state.Get(-1)
	for index := e.state.GetTop() - 1; index > 0; {
		left := e.state.Get(index)
		if !lua.LVCanConvToString(left) || !lua.LVCanConvToString(right) {
			right, index = e.callConcatHandler(left, right), index-1
			continue
		}
		text, _ := convertToString(right)
		parts, sizeBytes := []string{text}, len(text)
		for ; index > 0 && lua.LVCanConvToString(e.state.Get(index)); index-- {
			text, _ = convertToString(e.state.Get(index))
			parts, sizeBytes = append(parts, text), sizeBytes+len(text)
		}
		e.chargeAllocation(sizeBytes)
		slices.Reverse(parts)
		right = lua.LString(strings.Join(parts, ""))
	}
	return e.pushResults(right)
}

func (e *execution) callConcatHandler(left, right lua.LValue) lua.LValue {
	for _, operand := range []lua.LValue{left, right} {
		if handler := e.state.GetMetaField(operand, "__concat"); handler != lua.LNil {
			return e.callFunction(handler, left, right)
		}
	}
	if lua.LVCanConvToString(left) {
		left = right
	}
	e.state.RaiseError("attempt to concatenate a %s value", left.Type())
	return nil
}
