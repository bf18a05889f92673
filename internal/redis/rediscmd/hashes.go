package rediscmd

import (
	"bytes"
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

// checkHashType replies with an error and returns false if the key is a string or a list. Unlike loadKey it
// needs no scan. The caller must not turn the key into a string or a list.
func (m *Machine) checkHashType() bool {
	if m.checkedHashKey != nil && bytes.Equal(m.key, m.checkedHashKey) {
		return true
	}
	_, hasOtherType := m.rows.Get(m.getSortKey(nil))
	if !hasOtherType {
		_, hasOtherType = m.getListHeader()
	}
	if hasOtherType {
		m.replyError(MessageWrongType)
		return false
	}
	m.checkedHashKey = m.key
	return true
}

// checkFieldName replies with an error and returns false if field cannot be stored.
func (m *Machine) checkFieldName(field []byte) bool {
	limitBytes := wire.MaxKeyBytes - m.prefixBytes
	isValid := len(field) > 0 && len(field) <= limitBytes
	if !isValid {
		m.replyLimitError("ERR hash field is %d bytes, expected 1 to %d", len(field), limitBytes)
	}
	return isValid
}

func (m *Machine) isFieldStorable(field []byte) bool {
	return m.prefixBytes+len(field) <= wire.MaxKeyBytes
}

// getField must follow checkHashType, since the empty field has the sort key of the string.
func (m *Machine) getField(field []byte) (Row, bool) {
	if !m.isFieldStorable(field) {
		return Row{}, false
	}
	return m.rows.Get(m.getSortKey(field))
}

func (m *Machine) scanFields(visit func(field []byte, row Row) bool) {
	m.scanKey(func(sortKey []byte, row Row) bool {
		return visit(sortKey[m.prefixBytes:], row)
	})
}

func runHGet(m *Machine, arguments [][]byte) {
	if m.checkHashType() {
		row, found := m.getField(arguments[2])
		m.replyValue(row.Value, found)
	}
}

func runHMGet(m *Machine, arguments [][]byte) {
	if !m.checkHashType() {
		return
	}
	m.replies = AppendHeader(m.replies, TypeArray, len(arguments)-2)
	for fields := range slices.Chunk(arguments[2:], MaxPrefetchCount) {
		m.prefetchFields(fields)
		for _, field := range fields {
			if row, found := m.getField(field); !m.replyValue(row.Value, found) {
				return
			}
		}
	}
}

func runHExists(m *Machine, arguments [][]byte) {
	if m.checkHashType() {
		_, found := m.getField(arguments[2])
		m.replyBoolean(found)
	}
}

func runHStrlen(m *Machine, arguments [][]byte) {
	if m.checkHashType() {
		row, _ := m.getField(arguments[2])
		m.replyInteger(int64(len(row.Value)))
	}
}

// listParts selects what a listing of a hash returns.
type listParts uint8

const (
	listFields listParts = 1 << iota
	listValues
)

// listHash replies with parts of each field and returns the number of fields, or false after an error.
func (m *Machine) listHash(parts listParts) (fieldCount int, ok bool) {
	if ok = m.checkHashType(); !ok {
		return 0, false
	}
	m.scanFields(func(field []byte, row Row) bool {
		fieldCount++
		start := len(m.replies)
		if parts&listFields != 0 {
			m.replyBulk(field)
		}
		if parts&listValues != 0 {
			m.replyBulk(row.Value)
		}
		ok = m.chargeRow(len(m.replies) - start)
		return ok
	})
	return fieldCount, ok
}

func runHLen(m *Machine, _ [][]byte) {
	if fieldCount, ok := m.listHash(0); ok {
		m.replyInteger(int64(fieldCount))
	}
}

func newHashListing(parts listParts) func(*Machine, [][]byte) {
	replyType := byte(TypeArray)
	if parts == listFields|listValues {
		replyType = TypeMap
	}
	return func(m *Machine, _ [][]byte) {
		if fieldCount, ok := m.listHash(parts); ok {
			var header [maxIntegerBytes]byte
			m.replies = slices.Insert(m.replies, m.replyStart, AppendHeader(header[:0], replyType, fieldCount)...)
		}
	}
}

// putFields stores the pairs of HSET and returns the number of new fields, or false after an error.
func (m *Machine) putFields(arguments [][]byte) (addedCount int64, ok bool) {
	if !m.checkPairs(arguments, 2) || !m.checkHashType() {
		return 0, false
	}
	for index := 2; index < len(arguments); index += 2 {
		if !m.checkFieldName(arguments[index]) {
			return 0, false
		}
	}
	var hash *keyState
	for index := 2; index < len(arguments); index += 2 {
		row, exists := m.getField(arguments[index])
		if !exists {
			addedCount++
		}
		// As in Redis, replacing a field ends an expiry of its own.
		if row.Value = arguments[index+1]; !exists || row.ExpiresAtMs != 0 && !row.IsHashExpiry {
			if hash == nil {
				loaded := m.loadHash()
				hash = &loaded
			}
			row = hash.newField(row.Value)
		}
		m.rows.Put(m.getSortKey(arguments[index]), row)
	}
	return addedCount, true
}

func runHSet(m *Machine, arguments [][]byte) {
	if addedCount, ok := m.putFields(arguments); ok {
		m.replyInteger(addedCount)
	}
}

func runHMSet(m *Machine, arguments [][]byte) {
	if _, ok := m.putFields(arguments); ok {
		m.replyStatus("OK")
	}
}

// updateField stores what update returns, unless that is nil. update replies.
func (m *Machine) updateField(field []byte, update func(stored []byte, exists bool) []byte) {
	if !m.checkHashType() || !m.checkFieldName(field) {
		return
	}
	row, exists := m.getField(field)
	value := update(row.Value, exists)
	if value == nil {
		return
	}
	if row.Value = value; !exists {
		row = m.loadHash().newField(value)
	}
	m.rows.Put(m.getSortKey(field), row)
}

func runHSetNX(m *Machine, arguments [][]byte) {
	m.updateField(arguments[2], func(_ []byte, exists bool) []byte {
		if m.replyBoolean(!exists); exists {
			return nil
		}
		return arguments[3]
	})
}

func runHDel(m *Machine, arguments [][]byte) {
	if !m.checkHashType() {
		return
	}
	var deletedCount int64
	for _, field := range arguments[2:] {
		if _, found := m.getField(field); found {
			m.rows.Delete(m.getSortKey(field))
			deletedCount++
		}
	}
	if deletedCount > 0 && m.rows.HasHashHeader(m.getSortKey(nil)) && m.loadHash().keyType == typeNone {
		m.rows.DeletePrefix(m.getSortKey(nil))
	}
	m.replyInteger(deletedCount)
}
