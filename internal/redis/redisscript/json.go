package redisscript

import (
	"errors"
	"fmt"
	"io"
	"math"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	lua "github.com/yuin/gopher-lua"
)

// These are lua-cjson's defaults.
const (
	maxJSONDepth = 1000
	// An array is too sparse if it is longer than safeSparseLength and than sparseRatio times its element count.
	safeSparseLength, sparseRatio = 10, 2
)

// A nullPointer is lua-cjson's null.
type nullPointer struct{}

func (nullPointer) String() string       { return "userdata: (nil)" }
func (nullPointer) Type() lua.LValueType { return lua.LTUserData }

var jsonNull lua.LValue = nullPointer{}

var jsonLibrary = newLibrary(map[string]builtin{"encode": runJSONEncode, "decode": runJSONDecode}).addConstant("null", jsonNull)

// jsonReplacer escapes as lua-cjson does, which leaves invalid UTF-8 unchanged.
var jsonReplacer = func() *strings.Replacer {
	pairs := []string{`"`, `\"`, `\`, `\\`, "/", `\/`, "\b", `\b`, "\t", `\t`, "\n", `\n`, "\f", `\f`, "\r", `\r`, "\x7f", `\u007f`}
	for character := range ' ' {
		pairs = append(pairs, string(character), fmt.Sprintf(`\u%04x`, character))
	}
	return strings.NewReplacer(pairs...)
}()

func runJSONEncode(e *execution) int {
	var result strings.Builder
	e.encodeJSON(&result, e.checkOnlyArgument(), 1)
	return e.pushResults(lua.LString(result.String()))
}

func (e *execution) encodeJSON(result *strings.Builder, value lua.LValue, depth int) {
	switch value := value.(type) {
	case lua.LString:
		e.chargeAllocation(len(`""`))
		result.WriteString(`"` + e.escapeString(jsonReplacer, string(value)) + `"`)
	case lua.LNumber:
		if !isFinite(float64(value)) {
			e.raiseError("Cannot serialize number: must not be NaN or Inf")
		}
		e.writeString(result, formatNumber(float64(value)))
	case lua.LBool:
		e.writeString(result, value.String())
	case *table:
		if depth > maxJSONDepth {
			e.raiseError("Cannot serialize, excessive nesting (%d)", depth)
		}
		e.encodeJSONTable(result, value, depth)
	default:
		if value != lua.LNil && value != jsonNull {
			e.raiseError("Cannot serialize %s: type not supported", value.Type())
		}
		e.writeString(result, "null")
	}
}

// measureJSONArray returns the highest key of table if all are positive integers of C's int, or else 0.
func (e *execution) measureJSONArray(source *table) int {
	var length, elementCount float64
	for key, _ := source.getNext(lua.LNil); key != lua.LNil; key, _ = source.getNext(key) {
		index, _ := key.(lua.LNumber)
		if e.checkCancellation(); index < 1 || index > math.MaxInt32 || math.Floor(float64(index)) != float64(index) {
			return 0
		}
		length, elementCount = max(length, float64(index)), elementCount+1
	}
	if length > safeSparseLength && length > sparseRatio*elementCount {
		e.raiseError("Cannot serialize table: excessively sparse array")
	}
	return int(length)
}

func (e *execution) encodeJSONTable(result *strings.Builder, source *table, depth int) {
	if length := e.measureJSONArray(source); length > 0 {
		for index, separator := 1, "["; index <= length; index, separator = index+1, "," {
			e.writeString(result, separator)
			e.encodeJSON(result, source.getElement(index), depth+1)
		}
		e.writeString(result, "]")
		return
	}
	e.writeString(result, "{")
	separator := ""
	for key, value := source.getNext(lua.LNil); key != lua.LNil; key, value = source.getNext(key) {
		name, isText := convertToString(key)
		if !isText {
			e.raiseError("Cannot serialize %s: table key must be a number or string", key.Type())
		}
		e.writeString(result, separator)
		e.encodeJSON(result, lua.LString(name), depth)
		e.writeString(result, ":")
		e.encodeJSON(result, value, depth+1)
		separator = ","
	}
	e.writeString(result, "}")
}

func runJSONDecode(e *execution) int {
	e.checkOnlyArgument()
	text := e.checkString(1)
	e.chargeAllocation(len(text))
	decoder := jsontext.NewDecoder(strings.NewReader(text), jsontext.AllowDuplicateNames(true))
	value := e.decodeJSON(decoder)
	if _, err := decoder.ReadToken(); !errors.Is(err, io.EOF) {
		e.raiseError("Expected the end of the JSON text at character %d", decoder.InputOffset())
	}
	return e.pushResults(value)
}

// decodeJSON returns nil at the end of an array or object.
func (e *execution) decodeJSON(decoder *jsontext.Decoder) lua.LValue {
	token, err := decoder.ReadToken()
	if err != nil {
		e.raiseError("Cannot decode JSON: %.256v", err)
	}
	if decoder.StackDepth() > maxJSONDepth {
		e.raiseError("Found too many nested data structures (%d)", decoder.StackDepth())
	}
	switch kind := byte(token.Kind()); kind {
	case 'n':
		return jsonNull
	case 't', 'f':
		return lua.LBool(token.Bool())
	case '"':
		return lua.LString(token.String())
	case '0':
		number, _ := parseNumber(token.String())
		return lua.LNumber(number)
	case '[':
		e.chargeAllocation(tableBytes)
		created := &table{}
		for index, element := 1, e.decodeJSON(decoder); element != nil; index, element = index+1, e.decodeJSON(decoder) {
			e.storeRaw(created, lua.LNumber(index), element)
		}
		return created
	case '{':
		e.chargeAllocation(tableBytes)
		created := &table{}
		for name := e.decodeJSON(decoder); name != nil; name = e.decodeJSON(decoder) {
			e.storeRaw(created, name, e.decodeJSON(decoder))
		}
		return created
	}
	return nil
}
