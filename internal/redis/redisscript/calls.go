package redisscript

import (
	"fmt"
	"slices"

	lua "github.com/yuin/gopher-lua"
)

const (
	maxCallDepth  = 1000
	maxStackSlots = 1 << 15
	// callBytes and syntaxLevelBytes cover the goroutine's stack, which doubles when it grows. slotBytes covers a variable or a value on the stack.
	callBytes, syntaxLevelBytes, slotBytes = 1024, 512, 48
)

var errStackOverflow = fmt.Errorf("its stack has overflowed the limit of %d calls or %d values", maxCallDepth, maxStackSlots)

// A builtin reads execution.arguments, pushes its results and returns their count.
type builtin func(*execution) int

// A function has either run or a prototype.
type function struct {
	run       builtin
	prototype *prototype
	upvalues  []*cell
}

func (f *function) String() string       { return fmt.Sprintf("function: %p", f) }
func (f *function) Type() lua.LValueType { return lua.LTFunction }

func newFunction(run builtin) *function { return &function{run: run} }

// A position is a line of the source, and the syntax level within its function.
type position struct{ line, depth int32 }

// A callRecord describes a call that has not returned.
type callRecord struct {
	callerPosition position
	isBuiltin      bool
	// tailCallCount is the number of functions that this one has replaced.
	tailCallCount int
	// stackBytes is the memory of this call and its callers, without execution.stack.
	stackBytes int
}

// setPosition precedes each operation that can raise an error, call a function or take long.
func (e *execution) setPosition(at position) {
	e.position = at
	e.checkCancellation()
}

func getValueOrNil(values []lua.LValue, index int) lua.LValue {
	if index < len(values) {
		return values[index]
	}
	return lua.LNil
}

func (e *execution) peekValue(index int) lua.LValue { return getValueOrNil(e.stack, index) }

func (e *execution) pushValue(value lua.LValue) { e.stack = append(e.stack, value) }

// pushResults returns the result count of a builtin.
func (e *execution) pushResults(values ...lua.LValue) int {
	e.stack = append(e.stack, values...)
	return len(values)
}

// popFirst removes the values from base on, and returns the first or lua.LNil.
func (e *execution) popFirst(base int) lua.LValue {
	first := e.peekValue(base)
	e.stack = e.stack[:base]
	return first
}

// callFunction returns the first result.
func (e *execution) callFunction(callee lua.LValue, arguments ...lua.LValue) lua.LValue {
	base := len(e.stack)
	e.pushValue(callee)
	e.pushResults(arguments...)
	e.callAt(base)
	return e.popFirst(base)
}

// resolveCallee returns the function at base. It first inserts the __call handler of any other value.
func (e *execution) resolveCallee(base int) *function {
	callee, isFunction := e.stack[base].(*function)
	if !isFunction {
		if callee, isFunction = e.findHandler(e.stack[base], "__call").(*function); !isFunction {
			e.raiseError("attempt to call a %s value", e.stack[base].Type())
		}
		e.stack = slices.Insert(e.stack, base, lua.LValue(callee))
	}
	return callee
}

// callAt replaces the callee at base and the arguments after it with its results.
func (e *execution) callAt(base int) {
	callerArguments := e.arguments
	record := callRecord{callerPosition: e.position}
	for result := flowTailCall; result == flowTailCall; record.tailCallCount++ {
		callee := e.resolveCallee(base)
		e.enterCall(record, callee)
		// The arguments stay on the stack, so that its limit covers them.
		firstResult := len(e.stack)
		if callee.run != nil {
			e.arguments, e.position.depth = e.stack[base+1:], 0
			resultCount := callee.run(e)
			result, firstResult = flowReturn, len(e.stack)-resultCount
		} else {
			result = callee.prototype.body(e.newFrame(callee, base+1))
		}
		e.stack, e.calls = append(e.stack[:base], e.stack[firstResult:]...), e.calls[:len(e.calls)-1]
	}
	e.arguments, e.position = callerArguments, record.callerPosition
}

// enterCall appends record to e.calls. It charges for the growth of the stack past its earlier maximum.
func (e *execution) enterCall(record callRecord, callee *function) {
	if e.checkCancellation(); len(e.calls) >= maxCallDepth || len(e.stack) > maxStackSlots {
		e.abort(errStackOverflow)
	}
	record.stackBytes = callBytes + int(record.callerPosition.depth)*syntaxLevelBytes
	if record.isBuiltin = callee.run != nil; !record.isBuiltin {
		record.stackBytes += callee.prototype.slotCount * slotBytes
	}
	if len(e.calls) > 0 {
		record.stackBytes += e.calls[len(e.calls)-1].stackBytes
	}
	if sizeBytes := record.stackBytes + len(e.stack)*slotBytes; sizeBytes > e.maxStackBytes {
		e.chargeAllocation(sizeBytes - e.maxStackBytes)
		e.maxStackBytes = sizeBytes
	}
	e.calls = append(e.calls, record)
}

// newFrame takes the arguments of callee from the stack, from base on.
func (e *execution) newFrame(callee *function, base int) *frame {
	code := callee.prototype
	f := &frame{execution: e, slots: make([]lua.LValue, code.slotCount), upvalues: callee.upvalues}
	f.declareAll(code.parameters, base)
	f.varargs = e.stack[min(base+len(code.parameters), len(e.stack)):]
	if local := code.argumentTable; local != nil && local.isUsed {
		value := lua.LNil
		if !code.usesVarargs {
			created := e.newSequence(len(f.varargs), func(index int) lua.LValue { return f.varargs[index] })
			e.storeRaw(created, lua.LString("n"), lua.LNumber(len(f.varargs)))
			value = created
		}
		local.declare(f, value)
	}
	return f
}
