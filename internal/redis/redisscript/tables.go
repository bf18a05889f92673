package redisscript

import (
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// maxResultCount is Lua's limit on the results of a library function.
const maxResultCount = 8000

var tableLibrary = newLibrary(map[string]builtin{
	"concat": runTableConcat, "insert": runTableInsert, "remove": runTableRemove, "sort": runTableSort,
	"getn": func(e *execution) int { return e.pushResults(lua.LNumber(e.checkTable().getLength())) },
})

func runUnpack(e *execution) int {
	source := e.checkTable()
	first, last := e.getOptionalInteger(2, 1), e.getOptionalInteger(3, source.getLength())
	if last-first >= maxResultCount {
		e.raiseError("too many results to unpack")
	}
	for index := first; index <= last; index++ {
		e.pushValue(source.getElement(index))
	}
	return max(last-first+1, 0)
}

func runTableConcat(e *execution) int {
	source, separator := e.checkTable(), e.getOptionalString(2, "")
	var result strings.Builder
	for index, last := e.getOptionalInteger(3, 1), e.getOptionalInteger(4, source.getLength()); index <= last; index++ {
		text, isText := convertToString(source.getElement(index))
		if !isText {
			e.raiseError("invalid value at index %d in table for 'concat'", index)
		}
		if e.writeString(&result, text); index < last {
			e.writeString(&result, separator)
		}
	}
	return e.pushResults(lua.LString(result.String()))
}

func runTableInsert(e *execution) int {
	target := e.checkTable()
	end := target.getLength() + 1
	position := end
	if len(e.arguments) == 3 {
		position = e.checkInteger(2)
	} else if len(e.arguments) != 2 {
		e.raiseError("wrong number of arguments to 'insert'")
	}
	for index, first := end, max(position, 1); index > position; index-- {
		// The store at end is the one that charges for the added element.
		if first < index && index < end && index <= len(target.array) {
			copy(target.array[first:index], target.array[first-1:])
			index = first + 1
		} else {
			e.storeRaw(target, lua.LNumber(index), target.getElement(index-1))
		}
	}
	e.storeRaw(target, lua.LNumber(position), e.getArgument(len(e.arguments)))
	return 0
}

func runTableRemove(e *execution) int {
	target := e.checkTable()
	length := target.getLength()
	position := e.getOptionalInteger(2, length)
	if position < 1 || position > length {
		return 0
	}
	removed := target.getElement(position)
	if last := min(length, len(target.array)); position < last {
		position += copy(target.array[position-1:], target.array[position:last])
	}
	for ; position < length; position++ {
		e.storeRaw(target, lua.LNumber(position), target.getElement(position+1))
	}
	e.storeRaw(target, lua.LNumber(length), lua.LNil)
	return e.pushResults(removed)
}

func runTableSort(e *execution) int {
	s := sorter{execution: e, target: e.checkTable(), comparator: e.getArgument(2)}
	if s.comparator != lua.LNil {
		e.checkType(2, lua.LTFunction)
	}
	s.sortRange(1, s.target.getLength())
	return 0
}

// A sorter compares and swaps in the order of Lua 5.1's quicksort. The sort is not stable, so another would order equal elements differently.
type sorter struct {
	*execution
	target     *table
	comparator lua.LValue
}

func (s sorter) isBefore(left, right lua.LValue) bool {
	if s.checkCancellation(); s.comparator == lua.LNil {
		return s.isLess(left, right)
	}
	return lua.LVAsBool(s.callFunction(s.comparator, left, right))
}

func (s sorter) swapElements(first, second int) {
	firstValue, secondValue := s.target.getElement(first), s.target.getElement(second)
	s.storeRaw(s.target, lua.LNumber(first), secondValue)
	s.storeRaw(s.target, lua.LNumber(second), firstValue)
}

// orderPair reports whether it has swapped the elements.
func (s sorter) orderPair(lower, upper int) bool {
	isReversed := s.isBefore(s.target.getElement(upper), s.target.getElement(lower))
	if isReversed {
		s.swapElements(lower, upper)
	}
	return isReversed
}

// sortRange includes both bounds. It recurses only into the smaller part.
func (s sorter) sortRange(first, last int) {
	for first < last {
		if s.orderPair(first, last); last-first == 1 {
			return
		}
		middle := (first + last) / 2
		if !s.orderPair(first, middle) {
			s.orderPair(middle, last)
		}
		if last-first == 2 {
			return
		}
		if pivot := s.partitionRange(first, middle, last); pivot-first < last-pivot {
			s.sortRange(first, pivot-1)
			first = pivot + 1
		} else {
			s.sortRange(pivot+1, last)
			last = pivot - 1
		}
	}
}

// partitionRange requires that the three elements are in order. It returns the new index of the middle one.
func (s sorter) partitionRange(first, middle, last int) int {
	pivot := s.target.getElement(middle)
	s.swapElements(middle, last-1)
	for lower, upper := first+1, last-2; ; lower, upper = lower+1, upper-1 {
		for ; s.isBefore(s.target.getElement(lower), pivot); lower++ {
			s.checkOrder(lower <= last)
		}
		for ; s.isBefore(pivot, s.target.getElement(upper)); upper-- {
			s.checkOrder(upper >= first)
		}
		if upper < lower {
			s.swapElements(last-1, lower)
			return lower
		}
		s.swapElements(lower, upper)
	}
}

func (s sorter) checkOrder(isInRange bool) {
	if !isInRange {
		s.raiseError("invalid order function for sorting")
	}
}
