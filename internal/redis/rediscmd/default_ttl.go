package rediscmd

import "bytes"

// An UnexpiringKey is a key of which a write has stored a part without an expiry time.
type UnexpiringKey struct {
	Key []byte
	// SortKeys are those of the string or the fields that were stored so.
	SortKeys [][]byte
	// IsPersistedHash means that PERSIST has removed the expiry time of every field.
	IsPersistedHash bool
}

// UnexpiringKeys has each key once, in the order of the first writes. The zero value is empty.
type UnexpiringKeys struct {
	Keys   []*UnexpiringKey
	byName map[string]*UnexpiringKey
}

// AddKey returns the entry of key, which it retains.
func (u *UnexpiringKeys) AddKey(key []byte) *UnexpiringKey {
	if u.byName == nil {
		u.byName = map[string]*UnexpiringKey{}
	}
	entry := u.byName[string(key)]
	if entry == nil {
		entry = &UnexpiringKey{Key: key}
		u.byName[string(key)] = entry
		u.Keys = append(u.Keys, entry)
	}
	return entry
}

// applyDefaultTTL gives the namespace's default TTL to what the writes since the last call have left without an expiry
// time. It follows a whole transaction, so that INCR and EXPIRE NX in one set the shorter TTL, and so that a Draft needs no
// default TTL. It changes no reply, unless it exceeds the meter. See journal/common-writes.md.
func (m *Machine) applyDefaultTTL() {
	replicated, isReplicated := m.rows.(replicatedRows)
	if !isReplicated || m.meter.IsExceeded() {
		return
	}
	keys, expiresAtMs := replicated.TakeUnexpiringKeys()
	for _, written := range keys {
		m.selectKey(written.Key)
		state := m.loadKey()
		// A hash expires as a whole only if that changes no row that the writes have not touched.
		isWhole := state.keyType == typeList || state.keyType == typeHash && (written.IsPersistedHash || m.hasOnlyFields(written.SortKeys))
		if isWhole && state.getInheritedExpiry() == 0 {
			m.rewriteExpiry(state, expiresAtMs)
		} else {
			m.setMissingExpiries(written.SortKeys, expiresAtMs)
		}
	}
	if m.meter.IsExceeded() {
		m.replyWorkLimitError()
	}
}

// hasOnlyFields reports whether each field of the selected hash is among sortKeys, and has no expiry time.
func (m *Machine) hasOnlyFields(sortKeys [][]byte) bool {
	isListed, hasOnlyListed := make(map[string]bool, len(sortKeys)), true
	for _, sortKey := range sortKeys {
		isListed[string(sortKey)] = true
	}
	m.scanKey(func(sortKey []byte, row Row) bool {
		hasOnlyListed = isListed[string(sortKey)] && row.ExpiresAtMs == 0
		return hasOnlyListed
	})
	return hasOnlyListed
}

// setMissingExpiries counts nothing toward MaxWorkBytes, so that no command fails that would succeed without a default TTL.
func (m *Machine) setMissingExpiries(sortKeys [][]byte, expiresAtMs uint64) {
	for _, sortKey := range sortKeys {
		if row, found := m.rows.Get(sortKey); found && row.ExpiresAtMs == 0 {
			m.edited = editedString{}
			m.rows.Put(sortKey, Row{Value: bytes.Clone(row.Value), ExpiresAtMs: expiresAtMs})
		}
	}
}
