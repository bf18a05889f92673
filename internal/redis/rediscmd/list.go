package rediscmd

import (
	"encoding/binary"

	"github.com/kiwave/kvgate/internal/wire"
)

// maxEagerDeletions is the most element rows that one removal deletes. The store reclaims the others like expired rows.
const maxEagerDeletions = 64

// A listEnd is the head or the tail of a list.
type listEnd bool

const (
	listHead listEnd = false
	listTail listEnd = true
)

// A list is the state of the selected key's list during a command. An absent list has the length 0.
type list struct {
	ListExtent
	machine     *Machine
	expiresAtMs uint64
}

func (m *Machine) getListHeader() (Row, bool) {
	if !wire.RuleLists.IsActive(m.rows.GetEntryVersion()) {
		return Row{}, false
	}
	return m.rows.GetListRows().Get(m.getSortKey(nil))
}

// loadListRows ignores the key's other rows.
func (m *Machine) loadListRows() list {
	if header, found := m.getListHeader(); found {
		return m.decodeList(header)
	}
	return m.newList()
}

func (m *Machine) newList() list {
	return list{ListExtent: ListExtent{Head: initialPosition}, machine: m}
}

func (m *Machine) decodeList(header Row) list {
	return list{DecodeListExtent(header.Value), m, header.ExpiresAtMs}
}

// loadList replies with an error and returns false if the key has another type.
func (m *Machine) loadList() (list, bool) {
	switch state := m.loadKey(); state.keyType {
	case typeList:
		return m.decodeList(state.Row), true
	case typeNone:
		return m.newList(), true
	default:
		m.replyError(MessageWrongType)
		return list{}, false
	}
}

// storeHeader ends every change of a list, so the header's version stands for the whole list.
func (l *list) storeHeader() {
	if rows, sortKey := l.machine.rows.GetListRows(), l.machine.getSortKey(nil); l.Length == 0 {
		rows.Delete(sortKey)
	} else {
		rows.Put(sortKey, Row{Value: l.encode(), ExpiresAtMs: l.expiresAtMs})
	}
}

func (l *list) getSortKey(index int64) []byte {
	var position [positionBytes]byte
	binary.BigEndian.PutUint64(position[:], l.Head+uint64(index))
	return l.machine.getSortKey(position[:])
}

// getIndex returns the index of the element at offset from end.
func (l *list) getIndex(end listEnd, offset int64) int64 {
	if end == listTail {
		return l.Length - 1 - offset
	}
	return offset
}

// resolveIndex converts a negative index, which counts from the tail.
func (l *list) resolveIndex(index int64) (resolved int64, exists bool) {
	if index < 0 {
		index += l.Length
	}
	return index, 0 <= index && index < l.Length
}

// resolveRange clamps the inclusive range of LRANGE and LTRIM. An empty range starts at 0.
func (l *list) resolveRange(start, stop int64) (first, count int64) {
	start, _ = l.resolveIndex(start)
	stop, _ = l.resolveIndex(stop)
	if start, stop = max(start, 0), min(stop, l.Length-1); start > stop {
		return 0, 0
	}
	return start, stop - start + 1
}

// readElement charges for the element at index, and returns false after an error. value is valid until the next use of the rows.
func (l *list) readElement(index int64) (value []byte, ok bool) {
	value, found := l.machine.rows.GetListRows().GetElement(l.getSortKey(index))
	if !found {
		l.machine.replyLimitError("ERR the list is damaged: it has no row for index=%d", index)
		return nil, false
	}
	if ok = l.machine.chargeRow(len(value)); !ok {
		l.machine.replyLimitError("ERR the elements to read exceed the limit of %d bytes, at %d bytes per element plus its size; "+
			"use a smaller range or count", MaxWorkBytes, RowWorkBytes)
	}
	return value, ok
}

// putElement retains value.
func (l *list) putElement(index int64, value []byte) {
	l.machine.rows.GetListRows().Put(l.getSortKey(index), Row{Value: value})
}

func (l *list) pushElement(end listEnd, value []byte) {
	if l.Length++; end == listHead {
		l.Head--
	}
	l.putElement(l.getIndex(end, 0), value)
}

// removeElements does bounded work, and cannot fail. Its deletions count as work, but stop well below the limit.
func (l *list) removeElements(end listEnd, count int64) {
	m := l.machine
	for offset := int64(0); offset < min(count, maxEagerDeletions) && m.workBytes < pauseWorkBytes; offset++ {
		m.rows.GetListRows().Delete(l.getSortKey(l.getIndex(end, offset)))
		m.workBytes += RowWorkBytes
	}
	if l.Length -= count; end == listHead {
		l.Head += uint64(count)
	}
}

func (l *list) deleteRows() {
	if l.Length > maxEagerDeletions {
		l.machine.rows.GetListRows().DeletePrefix(l.machine.getSortKey(nil))
	} else if l.Length > 0 {
		l.removeElements(listHead, l.Length)
		l.storeHeader()
	}
}
