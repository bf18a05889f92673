package redisscript

import (
	"math"
	"slices"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// maxHandlerChainLength is Lua's limit on the tables that one __index or __newindex leads through.
const maxHandlerChainLength = 100

type binaryOperator func(e *execution, left, right lua.LValue) lua.LValue

var binaryOperators = map[string]binaryOperator{
	"+": newArithmeticOperator("__add", func(a, b float64) float64 { return a + b }),
	"-": newArithmeticOperator("__sub", func(a, b float64) float64 { return a - b }),
	"*": newArithmeticOperator("__mul", func(a, b float64) float64 { return a * b }),
	"/": newArithmeticOperator("__div", func(a, b float64) float64 { return a / b }),
	// The conversion prevents a fused multiplication, whose result would depend on the processor.
	"%": newArithmeticOperator("__mod", func(a, b float64) float64 { return a - float64(math.Floor(a/b)*b) }),
	"^": newArithmeticOperator("__pow", computePower),

	"==": func(e *execution, a, b lua.LValue) lua.LValue { return lua.LBool(e.isEqual(a, b)) },
	"~=": func(e *execution, a, b lua.LValue) lua.LValue { return lua.LBool(!e.isEqual(a, b)) },
	"<":  func(e *execution, a, b lua.LValue) lua.LValue { return lua.LBool(e.isLess(a, b)) },
	">":  func(e *execution, a, b lua.LValue) lua.LValue { return lua.LBool(e.isLess(b, a)) },
	"<=": func(e *execution, a, b lua.LValue) lua.LValue { return lua.LBool(e.isLessOrEqual(a, b)) },
	">=": func(e *execution, a, b lua.LValue) lua.LValue { return lua.LBool(e.isLessOrEqual(b, a)) },
}

// negation takes its operand twice, as a __unm handler does.
var negation = newArithmeticOperator("__unm", func(a, _ float64) float64 { return -a })

func newArithmeticOperator(event lua.LString, apply func(a, b float64) float64) binaryOperator {
	return func(e *execution, left, right lua.LValue) lua.LValue {
		a, isLeftNumber := convertToNumber(left)
		b, isRightNumber := convertToNumber(right)
		if isLeftNumber && isRightNumber {
			return lua.LNumber(apply(a, b))
		}
		return e.callHandler(event, left, right, "perform arithmetic on", isLeftNumber)
	}
}

// findHandler returns the field event of the metatable of value, or lua.LNil.
func (e *execution) findHandler(value lua.LValue, event lua.LString) lua.LValue {
	switch value := value.(type) {
	case *table:
		if value.metatable != nil {
			return value.metatable.getValue(event)
		}
	case lua.LString:
		return e.stringMetatable.getValue(event)
	}
	return lua.LNil
}

// callHandler calls the handler of either operand. Without one, it raises an error about action and the first invalid operand.
func (e *execution) callHandler(event lua.LString, left, right lua.LValue, action string, isLeftValid bool) lua.LValue {
	for _, operand := range []lua.LValue{left, right} {
		if handler := e.findHandler(operand, event); handler != lua.LNil {
			return e.callFunction(handler, left, right)
		}
	}
	if isLeftValid {
		left = right
	}
	e.raiseError("attempt to %s a %s value", action, left.Type())
	return nil
}

// callComparison calls the handler of event if both operands have the same one.
func (e *execution) callComparison(event lua.LString, left, right lua.LValue) (result, hasHandler bool) {
	handler := e.findHandler(left, event)
	if handler == lua.LNil || left.Type() != right.Type() || handler != e.findHandler(right, event) {
		return false, false
	}
	return lua.LVAsBool(e.callFunction(handler, left, right)), true
}

func (e *execution) isEqual(left, right lua.LValue) bool {
	if _, isTable := left.(*table); !isTable || left == right {
		return left == right
	}
	result, _ := e.callComparison("__eq", left, right)
	return result
}

// compareScalars orders two numbers or two strings. ok is false for any other operands.
func compareScalars(left, right lua.LValue) (isLess, isEqual, ok bool) {
	switch a := left.(type) {
	case lua.LNumber:
		b, isNumber := right.(lua.LNumber)
		return a < b, a == b, isNumber
	case lua.LString:
		b, isString := right.(lua.LString)
		return a < b, a == b, isString
	}
	return false, false, false
}

func (e *execution) isLess(left, right lua.LValue) bool {
	if isLess, _, ok := compareScalars(left, right); ok {
		return isLess
	}
	result, hasHandler := e.callComparison("__lt", left, right)
	if !hasHandler {
		e.raiseError("attempt to compare %s with %s", left.Type(), right.Type())
	}
	return result
}

func (e *execution) isLessOrEqual(left, right lua.LValue) bool {
	if isLess, isEqual, ok := compareScalars(left, right); ok {
		return isLess || isEqual
	}
	if result, hasHandler := e.callComparison("__le", left, right); hasHandler {
		return result
	}
	return !e.isLess(right, left)
}

// measureLength ignores __len, which Lua 5.1 calls only for other types than these.
func (e *execution) measureLength(value lua.LValue) lua.LValue {
	switch value := value.(type) {
	case lua.LString:
		return lua.LNumber(len(value))
	case *table:
		return lua.LNumber(value.getLength())
	}
	e.raiseError("attempt to get length of a %s value", value.Type())
	return nil
}

// concatenateOperands evaluates a chain of `..`, from the right.
func (e *execution) concatenateOperands(operands []lua.LValue) lua.LValue {
	right := operands[len(operands)-1]
	for index := len(operands) - 2; index >= 0; {
		if isLeftText := lua.LVCanConvToString(operands[index]); !isLeftText || !lua.LVCanConvToString(right) {
			right, index = e.callHandler("__concat", operands[index], right, "concatenate", isLeftText), index-1
			continue
		}
		text, _ := convertToString(right)
		parts, sizeBytes := []string{text}, len(text)
		for ; index >= 0 && lua.LVCanConvToString(operands[index]); index-- {
			text, _ = convertToString(operands[index])
			parts, sizeBytes = append(parts, text), sizeBytes+len(text)
		}
		e.chargeAllocation(sizeBytes)
		slices.Reverse(parts)
		right = lua.LString(strings.Join(parts, ""))
	}
	return right
}

// loadValue evaluates object[key].
func (e *execution) loadValue(object, key lua.LValue) lua.LValue {
	for range maxHandlerChainLength {
		source, isTable := object.(*table)
		if isTable {
			if value := source.getValue(key); value != lua.LNil {
				return value
			}
		}
		switch handler := e.findHandler(object, "__index"); {
		case handler == lua.LNil && isTable:
			return lua.LNil
		case handler == lua.LNil:
			e.raiseError("attempt to index a %s value", object.Type())
		case handler.Type() == lua.LTFunction:
			return e.callFunction(handler, object, key)
		default:
			object = handler
		}
	}
	e.raiseError("loop in gettable")
	return nil
}

// storeValue runs object[key] = value.
func (e *execution) storeValue(object, key, value lua.LValue) {
	for range maxHandlerChainLength {
		target, isTable := object.(*table)
		switch handler := e.findHandler(object, "__newindex"); {
		case isTable && (handler == lua.LNil || *e.ensureSlot(target, key) != lua.LNil):
			e.storeRaw(target, key, value)
			return
		case handler == lua.LNil:
			e.raiseError("attempt to index a %s value", object.Type())
		case handler.Type() == lua.LTFunction:
			e.callFunction(handler, object, key, value)
			return
		default:
			object = handler
		}
	}
	e.raiseError("loop in settable")
}

func (e *execution) checkWritable(target *table) {
	if target.isReadOnly {
		e.raiseError(messageReadOnly)
	}
}

// ensureSlot needs no charge: a table's size follows its keys with values, and tableBytes covers one more key.
func (e *execution) ensureSlot(target *table, key lua.LValue) *lua.LValue {
	if number, isNumber := key.(lua.LNumber); key == lua.LNil || isNumber && math.IsNaN(float64(number)) {
		e.raiseError("table index is %s", key)
	}
	e.checkWritable(target)
	e.checkCancellation()
	target.owner = e
	return target.ensureSlot(key)
}

func (e *execution) storeRaw(target *table, key, value lua.LValue) {
	slot := e.ensureSlot(target, key)
	if *slot == lua.LNil && value != lua.LNil {
		e.chargeAllocation(entryBytes)
	}
	*slot = value
}
