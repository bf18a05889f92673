package kv

import (
	"bytes"
	"encoding/binary"
	"math"
	"sort"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// A hashHeader is the auxiliary row that has the expiry time of a Redis hash. Its version is that of the last EXPIRE or
// PERSIST. It governs the fields that were live then, and the later ones that inherit the hash's expiry. A reader resolves
// each stored field with it, and gets the row that a rewrite of every field would have left. See journal/hash-expiry.md.
//
// Invariant: an expired header is deleted only after the fields that it has ended, or together with them.
type hashHeader layout.Row

// The offsets of the 8-byte integers in a header's value.
const (
	// The fields up to this version have expired with an earlier header. It is 0 on a replica that has reclaimed them all, so
	// nothing but their liveness may depend on it.
	deadVersionOffset = 0
	// The version with which the header was created. A field below it has inherited the expiry of an earlier header.
	firstVersionOffset = 8
	// The earliest expiry time that a field has got for itself since the last checkpoint, or 0.
	ownExpiryOffset = 16
	// The rest is checkpoints in ascending order, each a version and a time. A field with its own expiry time is governed if
	// it was live at the time of the first checkpoint that is not below its version.
	checkpointsOffset = 24
	checkpointBytes   = 16
)

const (
	// maxHashCheckpoints is a rule of wire.RuleHashHeader. Only an EXPIRE that follows the expiry of a single field adds one.
	maxHashCheckpoints = 256
	// earliestExpiryMs is the expiry time of a field whose header is gone.
	earliestExpiryMs = 1
)

// appendHashHeaderKey returns false unless the row is a field of a Redis key.
func appendHashHeaderKey(buffer, partitionPrefix, sortKey []byte) (headerKey []byte, isField bool) {
	prefixBytes, found := findRedisPrefix(partitionPrefix, sortKey)
	if !found || prefixBytes == len(sortKey) || layout.GetNamespaceID(partitionPrefix)&wire.ListNamespaceBit != 0 {
		return buffer, false
	}
	return appendAuxiliaryKey(buffer, partitionPrefix, sortKey[:prefixBytes], auxiliaryHashHeader), true
}

// getFieldPrefix returns the prefix of the row keys of a header's fields.
func getFieldPrefix(headerKey []byte) []byte {
	prefix := bytes.Clone(headerKey[:len(headerKey)-1])
	binary.BigEndian.PutUint32(prefix[namespaceOffset:], layout.GetNamespaceID(headerKey)&^wire.ListNamespaceBit)
	return prefix
}

func (h hashHeader) isLive(timeMs uint64) bool {
	return layout.Row(h).IsLive(timeMs)
}

// getInteger returns 0 for an absent header.
func (h hashHeader) getInteger(offset int) uint64 {
	if len(h.Value) < offset+8 {
		return 0
	}
	return binary.BigEndian.Uint64(h.Value[offset:])
}

func (h hashHeader) countCheckpoints() int {
	return max(len(h.Value)-checkpointsOffset, 0) / checkpointBytes
}

// resolveField returns stored with its effective version and expiry time. The header may be absent.
func (h hashHeader) resolveField(stored layout.Row) layout.Row {
	switch {
	case stored.Version <= h.getInteger(deadVersionOffset),
		stored.InheritsExpiry() && (h.Version == 0 || stored.Version < h.getInteger(firstVersionOffset)):
		stored.ExpiresAtMs = earliestExpiryMs
		return stored
	case stored.Version > h.Version && !stored.InheritsExpiry():
		return stored
	}
	resolved := layout.Row{Version: max(stored.Version, h.Version), ExpiresAtMs: h.ExpiresAtMs, Value: stored.Value}
	if stored.ExpiresAtMs != 0 {
		if timeMs, found := h.findCheckpoint(stored.Version); !found {
			resolved.ExpiresAtMs = SelectEarlierExpiry(stored.ExpiresAtMs, h.ExpiresAtMs)
		} else if stored.IsExpired(timeMs) {
			return stored
		}
	}
	resolved.IsHashExpiry = h.ExpiresAtMs != 0 && resolved.ExpiresAtMs == h.ExpiresAtMs
	return resolved
}

func (h hashHeader) findCheckpoint(version uint64) (timeMs uint64, found bool) {
	count := h.countCheckpoints()
	index := sort.Search(count, func(index int) bool { return h.getInteger(checkpointsOffset+index*checkpointBytes) >= version })
	return h.getInteger(checkpointsOffset + index*checkpointBytes + 8), index < count
}

// buildRenewedValue returns the value of the header that replaces h with version at timeMs. h may be absent or expired.
func (h hashHeader) buildRenewedValue(version, timeMs uint64) []byte {
	if !h.isLive(timeMs) {
		return appendBigEndian(nil, h.Version, version, 0, version, timeMs)
	}
	value := bytes.Clone(h.Value)
	switch ownExpiryMs := h.getInteger(ownExpiryOffset); {
	case ownExpiryMs == 0 || ownExpiryMs > timeMs:
		// Every field since the last checkpoint is live, and so passes that one's time too.
		binary.BigEndian.PutUint64(value[len(value)-checkpointBytes:], version)
	case h.countCheckpoints() < maxHashCheckpoints:
		value = appendBigEndian(value, version, timeMs)
	default:
		return value
	}
	binary.BigEndian.PutUint64(value[ownExpiryOffset:], 0)
	return value
}

func appendBigEndian(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.BigEndian.AppendUint64(buffer, value)
	}
	return buffer
}

// SetHashExpiry implements rediscmd.Rows.
func (r *redisRows) SetHashExpiry(prefix []byte, expiresAtMs uint64) {
	if r.chargeRowKey(r.target, prefix) == nil {
		return
	}
	r.noteExpiry(r.target.encodeAuxiliaryKey(prefix, auxiliaryHashHeader), expiresAtMs)
	b := r.step.batch
	b.state.LastVersion++
	r.meter.ChargeBytes(b.renewHashHeader(r.target, prefix, b.state.LastVersion, expiresAtMs, b.state.TimeMs))
	// The fields now have a version above startVersion, although their values are not in memory.
	r.startVersion = math.MaxUint64
}

// renewHashHeader stores the effect of an EXPIRE or PERSIST with version at timeMs, and returns the length of the header's value.
func (b *Batch) renewHashHeader(target partition, prefix []byte, version, expiresAtMs, timeMs uint64) (valueBytes int) {
	key := target.encodeAuxiliaryKey(prefix, auxiliaryHashHeader)
	b.state.HashHeaderNamespaces |= getNamespaceBit(target.namespaceID)
	b.shard.hashHeaderNamespaces.Or(b.state.HashHeaderNamespaces)
	value := b.getHashHeader(key).buildRenewedValue(version, timeMs)
	b.storeVersionedRow(key, layout.Row{Version: version, ExpiresAtMs: expiresAtMs, Value: value}, timeMs)
	return len(value)
}

// HasHashHeader implements rediscmd.Rows.
func (r *redisRows) HasHashHeader(prefix []byte) bool {
	_, header := r.findHashHeader(prefix)
	return header.isLive(r.step.state.TimeMs)
}

// findHashHeader returns the header of the Redis key with prefix, which may be absent or expired. Only a write may call it.
func (r *redisRows) findHashHeader(prefix []byte) (key []byte, header hashHeader) {
	if !r.shard.mayHaveHashHeaders(r.target.namespaceID) {
		return nil, hashHeader{}
	}
	key = r.target.encodeAuxiliaryKey(prefix, auxiliaryHashHeader)
	return key, r.step.batch.getHashHeader(key)
}

func (b *Batch) getHashHeader(key []byte) hashHeader {
	header, _ := b.view.auxiliary.getRow(key)
	return hashHeader(header)
}

// adaptToHashHeader returns the form in which updated is stored. A row that has the expiry of its hash inherits it
// from the header, and the header notes any other expiry time.
func (b *Batch) adaptToHashHeader(key []byte, updated layout.Row, timeMs uint64) layout.Row {
	if updated.ExpiresAtMs == 0 || !b.shard.mayHaveHashHeaders(layout.GetNamespaceID(key)) {
		return updated
	}
	partitionPrefix, sortKey := layout.SplitRowKey(key)
	header, _, _ := b.view.auxiliary.findHashHeader(partitionPrefix, sortKey)
	switch ownExpiryMs := header.getInteger(ownExpiryOffset); {
	case !header.isLive(timeMs):
	case updated.IsHashExpiry && updated.ExpiresAtMs == header.ExpiresAtMs:
		updated.ExpiresAtMs = 0
	case ownExpiryMs == 0 || updated.ExpiresAtMs < ownExpiryMs:
		header.Value = bytes.Clone(header.Value)
		binary.BigEndian.PutUint64(header.Value[ownExpiryOffset:], updated.ExpiresAtMs)
		headerKey, _ := appendHashHeaderKey(nil, partitionPrefix, sortKey)
		b.view.pendingRows.setRow(headerKey, layout.Row(header))
	}
	return updated
}
