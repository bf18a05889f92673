package kv

import (
	"bytes"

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
	if len(sortKey) == len(decoded.HeaderSortKey)+1 && wire.RuleHashHeader.IsActive(l.rows.GetEntryVersion()) {
		return rediscmd.Row{}, false // This is the key of an auxiliary row.
	}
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

func (l redisListRows) Delete(sortKey []byte) { l.rows.deleteRow(l.getPartition(), sortKey) }

// DeletePrefix keeps the key's hash header, which has the same prefix.
func (l redisListRows) DeletePrefix(prefix []byte) {
	key, header := l.rows.findHashHeader(prefix)
	if l.rows.deletePrefix(l.getPartition(), prefix); header.Version != 0 {
		header.Value = bytes.Clone(header.Value)
		l.rows.view.pendingRows.setRow(key, layout.Row(header))
	}
}
