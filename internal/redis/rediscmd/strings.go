package rediscmd

import (
	"bytes"

	"github.com/kiwave/kvgate/internal/wire"
)

func runGet(m *Machine, _ [][]byte) {
	if state, ok := m.loadString(); ok {
		m.replyValue(state.Value, state.keyType == typeString)
	}
}

func runMGet(m *Machine, arguments [][]byte) {
	m.replies = AppendHeader(m.replies, TypeArray, len(arguments)-1)
	for _, key := range arguments[1:] {
		m.selectKey(key)
		if row, found := m.rows.Get(m.getSortKey(nil)); !m.replyValue(row.Value, found) {
			return
		}
	}
}

func runGetDel(m *Machine, _ [][]byte) {
	state, ok := m.loadString()
	if exists := state.keyType == typeString; ok && m.replyValue(state.Value, exists) && exists {
		m.deleteKey()
	}
}

func runDelIfEq(m *Machine, arguments [][]byte) {
	if state, ok := m.loadString(); ok {
		isEqual := state.keyType == typeString && bytes.Equal(state.Value, arguments[2])
		if isEqual {
			m.deleteKey()
		}
		m.replyBoolean(isEqual)
	}
}

func runStrlen(m *Machine, _ [][]byte) {
	if state, ok := m.loadString(); ok {
		m.replyInteger(int64(len(state.Value)))
	}
}

func runGetRange(m *Machine, arguments [][]byte) {
	first, isFirstValid := ParseInteger(arguments[2])
	last, isLastValid := ParseInteger(arguments[3])
	if !isFirstValid || !isLastValid {
		m.replyError(MessageNotInteger)
	} else if state, ok := m.loadString(); ok {
		m.replyValue(sliceRange(state.Value, first, last), true)
	}
}

// sliceRange returns the bytes from first to last inclusive. A negative index counts from the end.
func sliceRange(value []byte, first, last int64) []byte {
	if first < 0 && last < 0 && first > last {
		return nil
	}
	length := int64(len(value))
	if first < 0 {
		first = max(length+first, 0)
	}
	if last < 0 {
		last = max(length+last, 0)
	}
	if last = min(last, length-1); first > last {
		return nil
	}
	return value[first : last+1]
}

func runAppend(m *Machine, arguments [][]byte) {
	if state, ok := m.loadString(); ok {
		m.overwriteRange(state, arguments[1], int64(len(state.Value)), arguments[2])
	}
}

func runSetRange(m *Machine, arguments [][]byte) {
	offset, isInteger := ParseInteger(arguments[2])
	if !isInteger {
		m.replyError(MessageNotInteger)
		return
	}
	if offset < 0 {
		m.replyError("ERR offset is out of range")
		return
	}
	switch state, ok := m.loadString(); {
	case !ok:
	case len(arguments[3]) == 0:
		m.replyInteger(int64(len(state.Value)))
	default:
		m.overwriteRange(state, arguments[1], offset, arguments[3])
	}
}

// An editedString is the value of key in memory that the program has allocated. A run of APPEND and SETRANGE
// on one key changes it in place, so that only the first of them costs the string's length.
type editedString struct {
	key, value []byte
}

func (s editedString) isContinuedBy(next invocation) bool {
	return s.value != nil && (next.command.Name == "append" || next.command.Name == "setrange") && bytes.Equal(next.arguments[1], s.key)
}

// continuesEdit reports whether the first of remaining changes m.edited. Stopping before it would rewrite the string twice.
func (m *Machine) continuesEdit(remaining []invocation) bool {
	return len(remaining) > 0 && m.workBytes < MaxWorkBytes && m.edited.isContinuedBy(remaining[0])
}

// overwriteRange writes data at offset, after zeros if the string is shorter, and replies with its length.
func (m *Machine) overwriteRange(state keyState, key []byte, offset int64, data []byte) {
	if offset > int64(wire.MaxValueBytes-len(data)) {
		m.replyLimitError("ERR string exceeds maximum allowed size of %d bytes", wire.MaxValueBytes)
		return
	}
	length := max(len(state.Value), int(offset)+len(data))
	value := m.edited.value
	if value == nil {
		if !m.chargeRow(length) {
			return
		}
		value = append(make([]byte, 0, length), state.Value...)
	} else if !m.chargeRow(max(length-len(value), len(data))) {
		return
	}
	value = append(value, make([]byte, length-len(value))...)
	copy(value[offset:], data)
	if wire.RuleStringEditCost.IsActive(m.rows.GetEntryVersion()) {
		m.edited = editedString{key, value}
	}
	m.putString(state, value, state.ExpiresAtMs)
	m.replyInteger(int64(length))
}
