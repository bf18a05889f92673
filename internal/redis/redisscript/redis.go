package redisscript

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	lua "github.com/yuin/gopher-lua"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
)

const (
	maxReplyDepth = 100
	// replicateAll is redis.REPL_ALL.
	replicateAll = 3
)

// resp3Fields make a table a RESP3 reply, if their values have these types.
var resp3Fields = []struct {
	name      lua.LString
	valueType lua.LValueType
}{{"double", lua.LTNumber}, {"big_number", lua.LTString}, {"verbatim_string", lua.LTTable}, {"map", lua.LTTable}, {"set", lua.LTTable}}

var errReplyLimit = fmt.Errorf("its reply exceeds the limit of %d bytes or %d levels", rediscmd.MaxWorkBytes, maxReplyDepth)

var redisLibrary = newLibrary(map[string]builtin{
	"call":         runRedisCall,
	"pcall":        func(e *execution) int { return e.pushResults(e.callCommand()) },
	"error_reply":  newReplyBuilder("err", normalizeErrorMessage),
	"status_reply": newReplyBuilder("ok", func(status string) string { return status }),
	"sha1hex":      runSHA1Hex,
	"setresp":      runSetResp,
	"set_repl":     runSetRepl,
	// Only the effects of a script are ever replicated.
	"replicate_commands": func(e *execution) int { return e.pushResults(lua.LTrue) },
	// A client cannot write to the sidecar's log.
	"log": func(*execution) int { return 0 },
}).addConstant("LOG_DEBUG", lua.LNumber(0)).addConstant("LOG_VERBOSE", lua.LNumber(1)).
	addConstant("LOG_NOTICE", lua.LNumber(2)).addConstant("LOG_WARNING", lua.LNumber(3)).addConstant("REPL_ALL", lua.LNumber(replicateAll)).
	addConstant("REDIS_VERSION", lua.LString("7.2.0")).addConstant("REDIS_VERSION_NUM", lua.LNumber(0x07_02_00))

func getStringField(value lua.LValue, name string) (string, bool) {
	source, isTable := value.(*table)
	if !isTable {
		return "", false
	}
	text, isString := source.getValue(lua.LString(name)).(lua.LString)
	return string(text), isString
}

func (e *execution) newReplyTable(field, text string) lua.LValue {
	e.chargeAllocation(tableBytes + entryBytes + len(text))
	created := newTable(0, 1)
	created.setValue(lua.LString(field), lua.LString(text))
	return created
}

// newReplyBuilder returns redis.error_reply or redis.status_reply, which return their own errors instead of raising them.
func newReplyBuilder(field string, normalize func(string) string) builtin {
	return func(e *execution) int {
		if text, isString := e.getArgument(1).(lua.LString); isString && len(e.arguments) == 1 {
			return e.pushResults(e.newReplyTable(field, normalize(string(text))))
		}
		return e.pushResults(e.newReplyTable("err", "ERR wrong number or type of arguments"))
	}
}

func normalizeErrorMessage(message string) string {
	message = strings.Trim(strings.TrimPrefix(cutAtZeroByte(message), "-"), "\r\n")
	if !strings.Contains(message, " ") {
		return "ERR " + message
	}
	return message
}

// runSHA1Hex takes any value that is not text as the empty string, as Redis does.
func runSHA1Hex(e *execution) int {
	text, _ := convertToString(e.checkOnlyArgument())
	return e.pushResults(lua.LString(ComputeSHA1([]byte(text))))
}

func runSetResp(e *execution) int {
	if e.checkInteger(1) != 2 {
		e.raiseError("kvgate supports only redis.setresp(2)")
	}
	return 0
}

func runSetRepl(e *execution) int {
	if e.getArgument(1) != lua.LNumber(replicateAll) {
		e.raiseError("kvgate supports only redis.set_repl(redis.REPL_ALL)")
	}
	return 0
}

func runRedisCall(e *execution) int {
	reply := e.callCommand()
	if _, isError := getStringField(reply, "err"); isError {
		e.raiseValue(reply)
	}
	return e.pushResults(reply)
}

// formatArgumentNumber loses no precision, unlike formatNumber. It selects the notation as Valkey does.
func formatArgumentNumber(value float64) string {
	if !isFinite(value) {
		return formatNumber(value)
	}
	if math.Abs(value) <= 1<<62 && math.Trunc(value) == value {
		return strconv.FormatInt(int64(value), 10)
	}
	mantissa, exponentText, _ := strings.Cut(strconv.FormatFloat(value, 'e', -1, 64), "e")
	exponent, _ := strconv.Atoi(exponentText)
	_, fraction, _ := strings.Cut(mantissa, ".")
	// A negative decimalCount is a number of trailing zeros.
	if decimalCount := len(fraction) - exponent; -8 < decimalCount && decimalCount < 7 || decimalCount > 0 && -4 < exponent && exponent < 4 {
		return strconv.FormatFloat(value, 'f', -1, 64)
	}
	return fmt.Sprintf("%se%+d", mantissa, exponent)
}

func (e *execution) callCommand() lua.LValue {
	arguments := make([][]byte, len(e.arguments))
	if len(arguments) == 0 {
		return e.newReplyTable("err", "ERR Please specify at least one argument for this call")
	}
	for index := range arguments {
		var text string
		switch argument := e.getArgument(index + 1).(type) {
		case lua.LString:
			text = string(argument)
		case lua.LNumber:
			text = formatArgumentNumber(float64(argument))
		default:
			return e.newReplyTable("err", "ERR Command arguments must be strings or integers")
		}
		e.chargeAllocation(len(text))
		arguments[index] = []byte(text)
	}
	remaining := time.Until(e.deadline)
	if !e.timer.Stop() || remaining <= 0 {
		e.abort(e.newTimeLimitError())
	}
	readToken, err := e.Call(arguments)
	e.deadline = time.Now().Add(remaining)
	e.timer.Reset(remaining)
	if err != nil {
		e.abort(err)
	}
	return e.convertReply(readToken)
}

// convertReply converts a reply as Redis converts its RESP2 form.
func (e *execution) convertReply(readToken func() Token) lua.LValue {
	switch token := readToken(); token.Type {
	case rediscmd.TypeInteger:
		value, _ := rediscmd.ParseInteger(token.Content)
		return lua.LNumber(value)
	case rediscmd.TypeBulk:
		return e.newString(token.Content)
	case rediscmd.TypeStatus:
		return e.newReplyTable("ok", string(token.Content))
	case rediscmd.TypeError:
		return e.newReplyTable("err", string(token.Content))
	case rediscmd.TypeNull:
		return lua.LFalse
	default:
		return e.newSequence(token.ChildCount, func(int) lua.LValue { return e.convertReply(readToken) })
	}
}

func (e *execution) appendReply(reply []byte, value lua.LValue, depth int) []byte {
	if e.checkCancellation(); depth > maxReplyDepth {
		e.abort(errReplyLimit)
	}
	switch value := value.(type) {
	case lua.LString:
		e.chargeAllocation(len(value))
		reply = rediscmd.AppendBulk(reply, string(value))
	case lua.LNumber:
		reply = rediscmd.AppendInteger(reply, truncateNumber(float64(value)))
	case *table:
		reply = e.appendTableReply(reply, value, depth)
	default:
		if value == lua.LTrue {
			reply = rediscmd.AppendInteger(reply, 1)
		} else {
			reply = rediscmd.AppendNull(reply)
		}
	}
	if len(reply) > rediscmd.MaxWorkBytes {
		e.abort(errReplyLimit)
	}
	return reply
}

func (e *execution) appendTableReply(reply []byte, source *table, depth int) []byte {
	if message, isError := getStringField(source, "err"); isError {
		return rediscmd.AppendError(reply, message)
	}
	if status, isStatus := getStringField(source, "ok"); isStatus {
		// AppendError replaces the line breaks.
		extended := rediscmd.AppendError(reply, status)
		extended[len(reply)] = rediscmd.TypeStatus
		return extended
	}
	for _, field := range resp3Fields {
		if source.getValue(field.name).Type() == field.valueType {
			e.abort(fmt.Errorf("kvgate does not support a reply table with the field %q", string(field.name)))
		}
	}
	length := source.countLeadingElements()
	reply = rediscmd.AppendHeader(reply, rediscmd.TypeArray, length)
	for index := range length {
		reply = e.appendReply(reply, source.getElement(index+1), depth+1)
	}
	return reply
}
