package redisscript

import (
	"fmt"
	"slices"

	lua "github.com/yuin/gopher-lua"
)

// maxHandlerAttempts approximates how often Lua calls the handler of xpcall on the handler's own errors.
const maxHandlerAttempts = 200

// unwinding is the value of the panic that carries a Lua error or ends a run.
type unwinding struct{}

// abort ends the run with cause, and does not return.
func (e *execution) abort(cause error) {
	e.cancel(cause)
	e.checkCancellation()
}

func (e *execution) checkCancellation() {
	if e.context.Err() != nil {
		panic(unwinding{})
	}
}

// raiseValue raises an error that the script can catch.
func (e *execution) raiseValue(raised lua.LValue) {
	e.raised = raised
	panic(unwinding{})
}

// raiseMessage prefixes message with the line of the function that is level calls above the current one, if that is a Lua function.
func (e *execution) raiseMessage(level int, message string) {
	line := e.position.line
	for _, record := range slices.Backward(e.calls) {
		if level == 0 && !record.isBuiltin {
			message = fmt.Sprintf("%s:%d: %s", chunkName, line, message)
		}
		if level, line = level-1-record.tailCallCount, record.callerPosition.line; level < 0 {
			break
		}
	}
	e.chargeAllocation(len(message))
	e.raiseValue(lua.LString(message))
}

// raiseError raises a message with the line of the current Lua function, or of the caller of the current builtin.
func (e *execution) raiseError(format string, arguments ...any) {
	level := 0
	if e.calls[len(e.calls)-1].isBuiltin {
		level = 1
	}
	e.raiseMessage(level, fmt.Sprintf(format, arguments...))
}

// callProtected is callAt, but returns nil or the value that was raised. After an error, the stack ends before base.
func (e *execution) callProtected(base int) (raised lua.LValue) {
	callCount, arguments, at := len(e.calls), e.arguments, e.position
	defer func() {
		// Any other panic continues to Run.
		if raised, e.raised = e.raised, nil; raised != nil {
			_ = recover()
			e.stack, e.calls, e.arguments, e.position = e.stack[:base], e.calls[:callCount], arguments, at
		}
	}()
	e.callAt(base)
	return nil
}

func describeError(raised lua.LValue) string {
	if message, isError := getStringField(raised, "err"); isError {
		return message
	}
	if message, isText := convertToString(raised); isText {
		return "ERR " + message
	}
	return "ERR unknown error"
}

func runError(e *execution) int {
	level := e.getOptionalInteger(2, 1)
	if message, isText := convertToString(e.getArgument(1)); isText && level > 0 {
		e.raiseMessage(level, message)
	}
	e.raiseValue(e.getArgument(1))
	return 0
}

func runAssert(e *execution) int {
	if lua.LVIsFalse(e.checkAny(1)) {
		e.raiseError("%s", e.getOptionalString(2, "assertion failed!"))
	}
	return e.pushResults(e.arguments...)
}

// runPCall replaces an error table with its field err, as Redis does. Redis returns a missing field as a third result.
func runPCall(e *execution) int {
	e.checkAny(1)
	base := len(e.stack)
	e.pushValue(lua.LTrue)
	e.pushResults(e.arguments...)
	raised := e.callProtected(base + 1)
	if raised == nil {
		return len(e.stack) - base
	}
	if raised.Type() == lua.LTTable {
		field := e.loadValue(raised, lua.LString("err"))
		if !lua.LVCanConvToString(field) {
			return e.pushResults(lua.LFalse, raised, field)
		}
		raised = field
	}
	return e.pushResults(lua.LFalse, raised)
}

func runXPCall(e *execution) int {
	handler, base := e.checkAny(2), len(e.stack)
	e.pushResults(lua.LTrue, e.getArgument(1))
	raised := e.callProtected(base + 1)
	if raised == nil {
		return len(e.stack) - base
	}
	for attempt := 0; attempt < maxHandlerAttempts && handler.Type() == lua.LTFunction; attempt++ {
		e.pushResults(handler, raised)
		if raised = e.callProtected(base + 1); raised == nil {
			return e.pushResults(lua.LFalse, e.popFirst(base+1))
		}
	}
	return e.pushResults(lua.LFalse, lua.LString("error in error handling"))
}
