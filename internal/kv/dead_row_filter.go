package kv

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// A deadRowFilter recognizes the stored rows that no operation can read: expired rows, the fields of expired hashes, and
// list elements that no live header contains. A push overwrites such an element before a header contains it again, so
// replicas may differ in them.
type deadRowFilter struct {
	reader pebble.Reader
	state  *wire.ShardState
	// header is the row at headerKey, and its value is in headerValue.
	header                            layout.Row
	headerKey, headerValue, keyBuffer []byte
}

func (f *deadRowFilter) isDead(key []byte, stored layout.Row) (bool, error) {
	namespaceID := layout.GetNamespaceID(key)
	timeMs := f.state.GetFinalTimeMs(namespaceID)
	// A restore may load elements before their header.
	if !wire.IsListNamespace(namespaceID) || f.state.IsRestoring(namespaceID) {
		resolved, err := f.resolveRow(key, stored)
		return resolved.IsExpired(timeMs), err
	}
	decoded, err := decodeDataKey(key)
	if err != nil {
		return false, err
	}
	row := rediscmd.DecodeListRowKey(decoded.name, decoded.suffix)
	if !row.IsElement {
		return stored.IsExpired(timeMs), nil
	}
	if err := f.loadHeader(key[:len(key)-len(decoded.suffix)+len(row.HeaderSortKey)]); err != nil {
		return false, err
	}
	return !f.header.IsLive(timeMs) || !rediscmd.DecodeListExtent(f.header.Value).Contains(row.Position), nil
}

// examineKey takes a row or the record of an opaque ID. version tells its value from later ones, and expiresAtMs is its
// effective expiry time, or 0.
func (f *deadRowFilter) examineKey(key, value []byte) (version, expiresAtMs uint64, isDead bool, err error) {
	if key[0] == tableKeyedOpaqueRecords {
		expiresAtMs, err = getRecordExpiryMs(key, value)
		return expiresAtMs, expiresAtMs, expiresAtMs != 0 && expiresAtMs <= f.state.TimeMs, err
	}
	stored, err := decodeStoredRow(key, value)
	if err != nil {
		return 0, 0, false, err
	}
	resolved, err := f.resolveRow(key, stored)
	namespaceID := layout.GetNamespaceID(key)
	if isDead = resolved.IsExpired(f.state.GetFinalTimeMs(namespaceID)); err == nil && wire.IsListNamespace(namespaceID) {
		isDead, err = f.isDead(key, stored)
	}
	return stored.Version, resolved.ExpiresAtMs, isDead && err == nil, err
}

// resolveRow returns stored with its effective version and expiry time.
func (f *deadRowFilter) resolveRow(key []byte, stored layout.Row) (layout.Row, error) {
	if f.state.HashHeaderNamespaces&getNamespaceBit(layout.GetNamespaceID(key)) == 0 {
		return stored, nil
	}
	var isField bool
	partitionPrefix, sortKey := layout.SplitRowKey(key)
	if f.keyBuffer, isField = appendHashHeaderKey(f.keyBuffer[:0], partitionPrefix, sortKey); !isField {
		return stored, nil
	}
	if err := f.loadHeader(f.keyBuffer); err != nil {
		return layout.Row{}, err
	}
	return hashHeader(f.header).resolveField(stored), nil
}

func (f *deadRowFilter) loadHeader(key []byte) error {
	if bytes.Equal(key, f.headerKey) {
		return nil
	}
	f.header = layout.Row{}
	f.headerKey = f.headerKey[:0]
	encoded, closer, err := f.reader.Get(key)
	if err == nil {
		defer closer.Close()
		f.headerValue = append(f.headerValue[:0], encoded...)
		f.header, err = decodeStoredRow(key, f.headerValue)
	}
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return err
	}
	f.headerKey = append(f.headerKey, key...)
	return nil
}
