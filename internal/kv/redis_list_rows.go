package kv

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// redisListRows shows a Redis program the rows of its partition in the list namespace.
type redisListRows struct {
	rows *redisRows
}

func (r *redisRows) GetListRows() rediscmd.ListRows {
	return redisListRows{r}
}

func (l redisListRows) getPartition() partition {
	target := l.rows.target
	target.namespaceID |= wire.ListNamespaceBit
	return target
}

// Get returns an element only if its header contains it, from wire.EntryVersion4 on. Replicas differ in the others.
func (l redisListRows) Get(sortKey []byte) (rediscmd.Row, bool) {
	decoded := rediscmd.DecodeListRowKey(l.rows.target.key, sortKey)
	if !decoded.IsElement || !wire.RuleCheckedListElements.IsActive(l.rows.GetEntryVersion()) {
		return l.rows.getRow(l.getPartition(), sortKey)
	}
	header, _ := l.rows.getRow(l.getPartition(), decoded.HeaderSortKey)
	if !rediscmd.DecodeListExtent(header.Value).Contains(decoded.Position) {
		return rediscmd.Row{}, false
	}
	value, found := l.GetElement(sortKey)
	return rediscmd.Row{Value: value}, found
}

// GetElement sends a read through the log if its iterator is more recent than the list's expiry, and its state is not.
func (l redisListRows) GetElement(sortKey []byte) ([]byte, bool) {
	row, found := l.rows.getRow(l.getPartition(), sortKey)
	if !found && !l.rows.isVoid() && l.rows.step.batch == nil {
		l.rows.needsLog = true
	}
	return row.Value, found
}

func (l redisListRows) Put(sortKey []byte, row rediscmd.Row) {
	l.rows.setRow(l.getPartition(), sortKey, layout.Row{Value: row.Value, ExpiresAtMs: row.ExpiresAtMs})
}

func (l redisListRows) Delete(sortKey []byte)      { l.rows.deleteRow(l.getPartition(), sortKey) }
func (l redisListRows) DeletePrefix(prefix []byte) { l.rows.deletePrefix(l.getPartition(), prefix) }

// A deadRowFilter recognizes the stored rows that no operation can read: expired rows, and list elements that
// no live header contains. A push overwrites such an element before a header contains it again, so replicas
// may differ in them.
type deadRowFilter struct {
	reader pebble.Reader
	state  *wire.ShardState
	// extent is that of the header at headerKey, and is empty unless that is live.
	headerKey []byte
	extent    rediscmd.ListExtent
}

func (f *deadRowFilter) isDead(key []byte, stored layout.Row) (bool, error) {
	// A restore may load elements before their header.
	if !wire.IsListNamespace(layout.GetNamespaceID(key)) || f.state.Restore.GetLocked() {
		return stored.IsExpired(f.state.TimeMs), nil
	}
	decoded, err := decodeDataKey(key)
	if err != nil {
		return false, err
	}
	row := rediscmd.DecodeListRowKey(decoded.name, decoded.suffix)
	if !row.IsElement {
		return stored.IsExpired(f.state.TimeMs), nil
	}
	if headerKey := key[:len(key)-len(decoded.suffix)+len(row.HeaderSortKey)]; !bytes.Equal(headerKey, f.headerKey) {
		if f.extent, err = f.loadExtent(headerKey); err != nil {
			return false, err
		}
		f.headerKey = append(f.headerKey[:0], headerKey...)
	}
	return !f.extent.Contains(row.Position), nil
}

func (f *deadRowFilter) loadExtent(headerKey []byte) (rediscmd.ListExtent, error) {
	encoded, closer, err := f.reader.Get(headerKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return rediscmd.ListExtent{}, nil
	} else if err != nil {
		return rediscmd.ListExtent{}, err
	}
	defer closer.Close()
	header, err := decodeStoredRow(headerKey, encoded)
	if err != nil || !header.IsLive(f.state.TimeMs) {
		return rediscmd.ListExtent{}, err
	}
	return rediscmd.DecodeListExtent(header.Value), nil
}
