package redisscript

import (
	"sort"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// maxResultCount is Lua's limit on the results of a library function.
const maxResultCount = 8000

var tableFunctions = map[string]builtin{
	"concat": runTableConcat, "insert": runTableInsert, "remove": runTableRemove, "sort": runTableSort,
}

func runUnpack(e *execution) int {
	table := e.state.CheckTable(1)
	first, last := e.getOptionalInteger(2, 1), e.getOptionalInteger(3, table.Len())
	if last-first >= maxResultCount {
		e.state.RaiseError("too many results to unpack")
	}
	for index := first; index <= last; index++ {
		e.state.Push(table.RawGet(lua.LNumber(index)))
	}
	return max(last-first+1, 0)
}

func runTableConcat(e *execution) int {
	table, separator := e.state.CheckTable(1), ""
	if e.state.Get(2) != lua.LNil {
		separator = e.checkString(2)
	}
	var result strings.Builder
	for index, last := e.getOptionalInteger(3, 1), e.getOptionalInteger(4, table.Len()); index <= last; index++ {
		text, isText := convertToString(table.RawGet(lua.LNumber(index)))
		if !isText {
			e.state.RaiseError("invalid value at index %d in table for 'concat'", index)
		}
		if e.writeString(&result, text); index < last {
			e.writeString(&result, separator)
		}
	}
	return e.pushResults(lua.LString(result.String()))
}

func runTableInsert(e *execution) int {
	table := e.state.CheckTable(1)
	end := table.Len() + 1
	position := end
	if e.state.GetTop() == 3 {
		position = e.checkInteger(2)
	} else if e.state.GetTop() != 2 {
		e.state.RaiseError("wrong number of arguments to 'insert'")
	}
	for index := end; index > position; index-- {
		e.checkCancellation()
		e.storeRaw(table, lua.LNumber(index), table.RawGet(lua.LNumber(index-1)))
	}
	e.storeRaw(table, lua.LNumber(position), e.state.Get(-1))
	return 0
}

func runTableRemove(e *execution) int {
	table := e.state.CheckTable(1)
	length := table.Len()
	position := e.getOptionalInteger(2, length)
	if position < 1 || position > length {
		return 0
	}
	return e.pushResults(table.Remove(position))
}

func runTableSort(e *execution) int {
	table, isLess := e.state.CheckTable(1), e.state.OptFunction(2, nil)
	e.chargeAllocation(table.Len() * arraySlotBytes)
	values := make([]lua.LValue, table.Len())
	for index := range values {
		values[index] = table.RawGetInt(index + 1)
	}
	sort.Slice(values, func(left, right int) bool {
		if e.checkCancellation(); isLess == nil {
			return e.state.LessThan(values[left], values[right])
		}
		return lua.LVAsBool(e.callFunction(isLess, values[left], values[right]))
	})
	for index, value := range values {
		table.RawSetInt(index+1, value)
	}
	return 0
}
