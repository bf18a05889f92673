package rediscmd

import (
	"maps"
	"slices"
	"strings"

	"github.com/RaduBerinde/btreemap"
)

const writeSetDegree = 8

// A pendingRow is a buffered write.
type pendingRow struct {
	Row
	exists bool
}

// rowWriter is the part that Rows and ListRows share.
type rowWriter interface {
	Put(sortKey []byte, row Row)
	Delete(sortKey []byte)
	DeletePrefix(prefix []byte)
}

// A writeSet buffers the writes to one key space. Each deleted prefix must be that of a Redis key.
type writeSet struct {
	rows            *btreemap.BTreeMap[string, pendingRow]
	deletedPrefixes map[string]bool
}

// findRow reports whether the set has written or deleted the row.
func (w *writeSet) findRow(sortKey []byte) (pending pendingRow, isWritten bool) {
	if w.rows != nil {
		_, pending, isWritten = w.rows.Get(string(sortKey))
	}
	return pending, isWritten || w.deletedPrefixes[""] || w.deletedPrefixes[string(findTaggedPrefix(sortKey))]
}

// seekRow returns the first written row from start on, if its sort key has prefix.
func (w *writeSet) seekRow(start, prefix string) (sortKey string, pending pendingRow, found bool) {
	if w.rows != nil {
		for sortKey, pending := range w.rows.Ascend(btreemap.GE(start), btreemap.Max[string]()) {
			return sortKey, pending, strings.HasPrefix(sortKey, prefix)
		}
	}
	return "", pendingRow{}, false
}

func (w *writeSet) setRow(sortKey []byte, pending pendingRow) {
	if w.rows == nil {
		w.rows = btreemap.New[string, pendingRow](writeSetDegree, strings.Compare)
	}
	w.rows.ReplaceOrInsert(string(sortKey), pending)
}

func (w *writeSet) Put(sortKey []byte, row Row) { w.setRow(sortKey, pendingRow{row, true}) }
func (w *writeSet) Delete(sortKey []byte)       { w.setRow(sortKey, pendingRow{}) }

func (w *writeSet) DeletePrefix(prefixBytes []byte) {
	prefix := string(prefixBytes)
	for sortKey, _, found := w.seekRow(prefix, prefix); found; sortKey, _, found = w.seekRow(prefix, prefix) {
		w.rows.Delete(sortKey)
	}
	if w.deletedPrefixes == nil {
		w.deletedPrefixes = map[string]bool{}
	}
	w.deletedPrefixes[prefix] = true
}

// flushTo applies the writes in an order that depends only on them.
func (w *writeSet) flushTo(target rowWriter) {
	for _, prefix := range slices.Sorted(maps.Keys(w.deletedPrefixes)) {
		target.DeletePrefix([]byte(prefix))
	}
	if w.rows == nil {
		return
	}
	for sortKey, pending := range w.rows.Ascend(btreemap.Min[string](), btreemap.Max[string]()) {
		if pending.exists {
			target.Put([]byte(sortKey), pending.Row)
		} else {
			target.Delete([]byte(sortKey))
		}
	}
}

// An overlay is Rows whose writes reach base only with flushWrites. Until then a written row does not expire.
type overlay struct {
	writeSet
	base  Rows
	lists listOverlay
}

type listOverlay struct {
	writeSet
	base ListRows
}

func newOverlay(base Rows) *overlay {
	return &overlay{base: base, lists: listOverlay{base: base.GetListRows()}}
}

func (o *overlay) flushWrites() {
	o.flushTo(o.base)
	o.lists.flushTo(o.lists.base)
}

func (o *overlay) GetEntryVersion() uint32 { return o.base.GetEntryVersion() }
func (o *overlay) GetListRows() ListRows   { return &o.lists }

func (o *overlay) Get(sortKey []byte) (Row, bool) {
	if pending, isWritten := o.findRow(sortKey); isWritten {
		return pending.Row, pending.exists
	}
	return o.base.Get(sortKey)
}

func (o *overlay) Scan(prefixBytes []byte, visit func(sortKey []byte, row Row) bool) {
	prefix, continues := string(prefixBytes), true
	pendingKey, pending, hasPending := o.seekRow(prefix, prefix)
	visitPending := func() {
		continues = !pending.exists || visit([]byte(pendingKey), pending.Row)
		pendingKey, pending, hasPending = o.seekRow(pendingKey+"\x00", prefix)
	}
	if !o.deletedPrefixes[prefix] {
		o.base.Scan(prefixBytes, func(sortKey []byte, row Row) bool {
			for continues && hasPending && pendingKey < string(sortKey) {
				visitPending()
			}
			switch {
			case !continues:
			case hasPending && pendingKey == string(sortKey):
				visitPending()
			default:
				continues = visit(sortKey, row)
			}
			return continues
		})
	}
	for continues && hasPending {
		visitPending()
	}
}

func (o *listOverlay) Get(sortKey []byte) (Row, bool) {
	if pending, isWritten := o.findRow(sortKey); isWritten {
		return pending.Row, pending.exists
	}
	return o.base.Get(sortKey)
}

func (o *listOverlay) GetElement(sortKey []byte) ([]byte, bool) {
	if pending, isWritten := o.findRow(sortKey); isWritten {
		return pending.Value, pending.exists
	}
	return o.base.GetElement(sortKey)
}
