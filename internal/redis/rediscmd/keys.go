package rediscmd

import "bytes"

type keyType uint8

const (
	typeNone keyType = iota
	typeString
	typeHash
	typeList
)

var keyTypeNames = [...]string{typeNone: "none", typeString: "string", typeHash: "hash", typeList: "list"}

// A keyState is what the rows say about a key. Row is the string, a list's header, or the first field of a hash
// without its value. Rows shows the hash's expiry time in every field, so the first one stands for all.
type keyState struct {
	keyType keyType
	Row
}

// isCollection reports whether the key is a hash or a list.
func (s keyState) isCollection() bool {
	return s.keyType == typeHash || s.keyType == typeList
}

// newField returns a row with value for a field that is added to the key.
func (s keyState) newField(value []byte) Row {
	if !s.IsHashExpiry {
		return Row{Value: value}
	}
	return Row{value, s.ExpiresAtMs, true}
}

// getInheritedExpiry returns the expiry time that was set on the key itself, and not on one of its fields.
func (s keyState) getInheritedExpiry() uint64 {
	if s.keyType != typeHash {
		return s.ExpiresAtMs
	}
	return s.newField(nil).ExpiresAtMs
}

// selectKey makes key the subject of the methods below.
func (m *Machine) selectKey(key []byte) {
	if m.key != nil && bytes.Equal(key, m.key) {
		return
	}
	m.key, m.sortKey = key, AppendSortKeyPrefix(m.sortKey[:0], key)
	m.prefixBytes = len(m.sortKey)
}

// getSortKey returns the sort key of a field, or of the string if field is empty. It is valid until
// the next call.
func (m *Machine) getSortKey(field []byte) []byte {
	m.sortKey = append(m.sortKey[:m.prefixBytes], field...)
	return m.sortKey
}

// scanKey visits the string and the fields of the selected key.
func (m *Machine) scanKey(visit func(sortKey []byte, row Row) bool) {
	prefix := m.getSortKey(nil)
	m.rows.Scan(prefix, prefix, visit)
}

// loadKey decides the type of a key to which other interfaces have added rows: a string hides a list, and both hide fields.
func (m *Machine) loadKey() keyState {
	if row, found := m.rows.Get(m.getSortKey(nil)); found {
		return keyState{typeString, row}
	}
	if header, found := m.getListHeader(); found {
		return keyState{typeList, header}
	}
	return m.loadHash()
}

func (m *Machine) loadHash() (state keyState) {
	m.scanKey(func(_ []byte, row Row) bool {
		state = keyState{typeHash, Row{nil, row.ExpiresAtMs, row.IsHashExpiry}}
		return false
	})
	return state
}

// loadString replies with an error and returns false if the key is a hash or a list.
func (m *Machine) loadString() (keyState, bool) {
	state := m.loadKey()
	if state.isCollection() {
		m.replyError(MessageWrongType)
		return state, false
	}
	return state, true
}

func (m *Machine) deleteKey() {
	m.rows.DeletePrefix(m.getSortKey(nil))
	deleted := m.loadListRows()
	deleted.deleteRows()
}

func runDel(m *Machine, arguments [][]byte) {
	var deletedCount int64
	for _, key := range arguments[1:] {
		if m.selectKey(key); m.loadKey().keyType != typeNone {
			m.deleteKey()
			deletedCount++
		}
	}
	m.replyInteger(deletedCount)
}

func runExists(m *Machine, arguments [][]byte) {
	var existingCount int64
	for _, key := range arguments[1:] {
		if m.selectKey(key); m.loadKey().keyType != typeNone {
			existingCount++
		}
	}
	m.replyInteger(existingCount)
}

func runType(m *Machine, _ [][]byte) {
	m.replyStatus(keyTypeNames[m.loadKey().keyType])
}
