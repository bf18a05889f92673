package rediscmd

import "bytes"

// applyDefaultTTL gives the namespace's default TTL to each key that the writes since the last call have left without an expiry
// time. It follows a whole transaction, so that INCR and EXPIRE NX in one set the shorter TTL, and so that a Draft needs no
// default TTL. It changes no reply, unless it exceeds the meter. See journal/common-writes.md.
func (m *Machine) applyDefaultTTL() {
	replicated, isReplicated := m.rows.(replicatedRows)
	if !isReplicated || m.meter.IsExceeded() {
		return
	}
	keys, expiresAtMs := replicated.TakeUnexpiringKeys()
	for _, key := range keys {
		m.selectKey(key)
		switch state := m.loadKey(); {
		case state.keyType == typeNone || state.getInheritedExpiry() != 0:
		case state.keyType == typeString:
			// The string counts toward MaxWorkBytes only once, so no command fails that would succeed without a default TTL.
			m.edited = editedString{}
			m.putString(state, bytes.Clone(state.Value), expiresAtMs)
		default:
			m.rewriteExpiry(state, expiresAtMs)
		}
	}
	if m.meter.IsExceeded() {
		m.replyWorkLimitError()
	}
}
