package rediscmd

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

// splitDirection interprets a count or a rank, which is negative for a search from the tail.
func splitDirection(signed int64) (end listEnd, magnitude int64) {
	if signed < 0 {
		return listTail, -max(signed, -math.MaxInt64)
	}
	return listHead, signed
}

// parseDirected parses a count or a rank. It replies with an error and returns false unless text is an integer that can be negated.
func (m *Machine) parseDirected(text []byte) (int64, bool) {
	signed, ok := m.parseIntegerArgument(text)
	if ok && signed == math.MinInt64 && (m.isDraft || wire.RuleNegatableCounts.IsActive(m.rows.GetEntryVersion())) {
		m.replyError(fmt.Sprintf("ERR value is out of range, value must between %d and %d", -math.MaxInt64, math.MaxInt64))
		return 0, false
	}
	return signed, ok
}

// replaceElements replaces the count elements at end with values, which are in order from end. Positions
// are contiguous, so a change inside a list moves the elements between it and one end.
func (l *list) replaceElements(end listEnd, count int64, values [][]byte) {
	l.removeElements(end, count)
	for _, value := range slices.Backward(values) {
		l.pushElement(end, value)
	}
	l.storeHeader()
}

func runLRem(m *Machine, arguments [][]byte) {
	count, ok := m.parseDirected(arguments[2])
	if !ok {
		return
	}
	target, ok := m.loadList()
	if !ok {
		return
	}
	end, limit := splitDirection(count)
	var kept [][]byte
	var removedCount, replacedCount int64
	for offset := int64(0); offset < target.Length && (limit == 0 || removedCount < limit); offset++ {
		switch value, ok := target.readElement(target.getIndex(end, offset)); {
		case !ok:
			return
		case bytes.Equal(value, arguments[3]):
			removedCount, replacedCount = removedCount+1, offset+1
		default:
			kept = append(kept, bytes.Clone(value))
		}
	}
	if removedCount > 0 {
		target.replaceElements(end, replacedCount, kept[:replacedCount-removedCount])
	}
	m.replyInteger(removedCount)
}

func runLInsert(m *Machine, arguments [][]byte) {
	isAfter := IsKeyword(arguments[2], "after")
	if !isAfter && !IsKeyword(arguments[2], "before") {
		m.replyError(MessageSyntax)
		return
	}
	target, ok := m.loadList()
	if !ok {
		return
	}
	var values [][]byte
	for index := range target.Length {
		value, ok := target.readElement(index)
		if !ok {
			return
		}
		if !bytes.Equal(value, arguments[3]) {
			values = append(values, bytes.Clone(value))
			continue
		}
		if isAfter {
			values = append(values, arguments[3], arguments[4])
		} else {
			values = append(values, arguments[4], arguments[3])
		}
		target.replaceElements(listHead, index+1, values)
		m.replyInteger(target.Length)
		return
	}
	if target.Length == 0 {
		m.replyInteger(0)
	} else {
		m.replyInteger(-1)
	}
}

// positionOptions are the options of LPOS. A count or maxLength of 0 means no limit.
type positionOptions struct {
	rank, count, maxLength int64
	repliesArray           bool
}

// parsePositionOptions returns false after an error.
func (m *Machine) parsePositionOptions(arguments [][]byte) (options positionOptions, ok bool) {
	options, ok = positionOptions{rank: 1, count: 1}, true
	for ; ok && len(arguments) > 0; arguments = arguments[2:] {
		switch keyword := findKeyword(arguments[0], []string{"rank", "count", "maxlen"}); {
		case keyword == "" || len(arguments) == 1:
			m.replyError(MessageSyntax)
			return options, false
		case keyword == "count":
			options.repliesArray = true
			options.count, ok = m.parseCount(arguments[1], "ERR COUNT can't be negative")
		case keyword == "maxlen":
			options.maxLength, ok = m.parseCount(arguments[1], "ERR MAXLEN can't be negative")
		default:
			if options.rank, ok = m.parseDirected(arguments[1]); ok && options.rank == 0 {
				m.replyError("ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... " +
					"or use negative to start from the end of the list")
				return options, false
			}
		}
	}
	return options, ok
}

func runLPos(m *Machine, arguments [][]byte) {
	options, ok := m.parsePositionOptions(arguments[3:])
	if !ok {
		return
	}
	source, ok := m.loadList()
	if !ok {
		return
	}
	indexes, ok := source.findIndexes(arguments[2], options)
	switch {
	case !ok:
		return
	case options.repliesArray:
		m.replies = AppendHeader(m.replies, TypeArray, len(indexes))
	case len(indexes) == 0:
		m.replyNull()
	}
	for _, index := range indexes {
		m.replyInteger(index)
	}
}

// findIndexes returns false after an error.
func (l *list) findIndexes(element []byte, options positionOptions) (indexes []int64, ok bool) {
	end, rank := splitDirection(options.rank)
	searchedCount := l.Length
	if options.maxLength != 0 {
		searchedCount = min(searchedCount, options.maxLength)
	}
	for offset := int64(0); offset < searchedCount && (options.count == 0 || int64(len(indexes)) < options.count); offset++ {
		index := l.getIndex(end, offset)
		switch value, ok := l.readElement(index); {
		case !ok:
			return nil, false
		case !bytes.Equal(value, element):
		case rank > 1:
			rank--
		default:
			indexes = append(indexes, index)
		}
	}
	return indexes, true
}
