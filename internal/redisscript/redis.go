package redisscript

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	lua "github.com/yuin/gopher-lua"

	"github.com/kiwave/kvgate/internal/rediscmd"
)

const maxReplyDepth = 100

var errReplyLimit = fmt.Errorf("its reply exceeds the limit of %d bytes or %d levels", rediscmd.MaxWorkBytes, maxReplyDepth)

var redisLibrary = newLibrary(map[string]builtin{
	"call":         runRedisCall,
	"pcall":        func(e *execution) int { return e.pushResults(e.callCommand()) },
	"error_reply":  runErrorReply,
	"status_reply": func(e *execution) int { return e.pushResults(e.newReplyTable("ok", e.checkString(1))) },
	"sha1hex":      func(e *execution) int { return e.pushResults(lua.LString(ComputeSHA1([]byte(e.checkString(1))))) },
	"setresp":      runSetResp,
	// Only the effects of a script are ever replicated.
	"replicate_commands": func(e *execution) int { return e.pushResults(lua.LTrue) },
	// A client cannot write to the sidecar's log.
	"log": func(*execution) int { return 0 },
}).addConstant("LOG_DEBUG", lua.LNumber(0)).addConstant("LOG_VERBOSE", lua.LNumber(1)).
	addConstant("LOG_NOTICE", lua.LNumber(2)).addConstant("LOG_WARNING", lua.LNumber(3))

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

func runErrorReply(e *execution) int {
	message := strings.Trim(strings.TrimPrefix(e.checkString(1), "-"), "\r\n")
	if !strings.Contains(message, " ") {
		message = "ERR " + message
	}
	return e.pushResults(e.newReplyTable("err", message))
}

func runSetResp(e *execution) int {
	if e.checkInteger(1) != 2 {
		e.raiseError("kvgate supports only redis.setresp(2)")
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

// formatArgumentNumber loses no precision, unlike formatNumber.
func formatArgumentNumber(value float64) string {
	switch magnitude := math.Abs(value); {
	case !isFinite(value):
		return formatNumber(value)
	case float64(truncateNumber(value)) == value:
		return strconv.FormatInt(int64(value), 10)
	case magnitude >= 1e-6 && magnitude < 1<<63:
		return strconv.FormatFloat(value, 'f', -1, 64)
	}
	return strings.Replace(strconv.FormatFloat(value, 'e', -1, 64), "e-0", "e-", 1)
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
		// Redis grows this table element by element, and its length after a later deletion depends on that.
		e.chargeAllocation(tableBytes)
		created := &table{}
		for index := range token.ChildCount {
			e.storeRaw(created, lua.LNumber(index+1), e.convertReply(readToken))
		}
		return created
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
	for _, name := range []string{"double", "map", "set", "big_number", "verbatim_string"} {
		if source.getValue(lua.LString(name)) != lua.LNil && source.getElement(1) == lua.LNil {
			e.abort(fmt.Errorf("kvgate does not support a reply table with the field %q", name))
		}
	}
	length := source.countLeadingElements()
	reply = rediscmd.AppendHeader(reply, rediscmd.TypeArray, length)
	for index := range length {
		reply = e.appendReply(reply, source.getElement(index+1), depth+1)
	}
	return reply
}
