package kv

import (
	"bytes"
	"iter"
	"sync"

	"github.com/RaduBerinde/btreemap"

	"github.com/kiwave/kvgate/internal/kv/cache"
	"github.com/kiwave/kvgate/internal/kv/layout"
)

const (
	overlayTreeDegree, overlayFreeNodeCount = 8, 256
	// overlayRowBytes approximates the memory of a row in a tree, apart from its key and value.
	overlayRowBytes = 128
)

// An overlay holds uncommitted changes to rows. Each change and each read takes amortized
// logarithmic time. An indexed Pebble batch has no rollback, and refragments all its range deletions
// after each new one. A nil overlay is empty. An overlay retains the slices that it is given.
type overlay struct {
	// rows are more recent than deletedPrefixes. An absent row is a deletion.
	rows *btreemap.BTreeMap[[]byte, layout.Row]
	// deletedPrefixes is nil until the first range deletion. No element is a prefix of another.
	deletedPrefixes *btreemap.BTreeMap[[]byte, struct{}]
	// deadRanges have no live row, whether stored or pending.
	deadRanges cache.DeadRangeSet
	// sizeBytes counts the keys and values ever set, replaced ones included.
	sizeBytes int
	// parent holds older changes, for the overlay of an operation that may be undone. It has no parent itself.
	parent *overlay
}

// Most commits change a few rows, so creating their trees would cost more than using them.
var overlayPool = sync.Pool{New: func() any { return &overlay{rows: newTree[layout.Row]()} }}

func newOverlay(parent *overlay) *overlay {
	o := overlayPool.Get().(*overlay)
	o.parent = parent
	return o
}

// release makes the overlay's memory reusable. The overlay must not be used again.
func (o *overlay) release() {
	if o != nil {
		o.rows.Clear(true)
		*o = overlay{rows: o.rows}
		overlayPool.Put(o)
	}
}

func newTree[V any]() *btreemap.BTreeMap[[]byte, V] {
	return btreemap.NewWithFreeList(overlayTreeDegree, bytes.Compare, btreemap.NewFreeList[[]byte, V](overlayFreeNodeCount))
}

// getRow reports whether the overlay or an ancestor determines the row of key, and returns that row.
func (o *overlay) getRow(key []byte) (layout.Row, bool) {
	for ; o != nil; o = o.parent {
		if _, pending, found := o.rows.Get(key); found {
			return pending, true
		}
		if o.hasDeletedPrefixOf(key) {
			return layout.Row{}, true
		}
	}
	return layout.Row{}, false
}

// setRow returns the overlay's own previous row of key.
func (o *overlay) setRow(key []byte, pending layout.Row) (replaced layout.Row) {
	_, replaced, _ = o.rows.ReplaceOrInsert(key, pending)
	o.sizeBytes += len(key) + len(pending.Value)
	if pending.Version != 0 {
		o.deadRanges.RemoveKey(key)
	}
	return replaced
}

func (o *overlay) hasDeletedPrefixOf(key []byte) bool {
	if o == nil || o.deletedPrefixes == nil {
		return false
	}
	for prefix := range o.deletedPrefixes.Descend(btreemap.LE(key), btreemap.Min[[]byte]()) {
		return bytes.HasPrefix(key, prefix)
	}
	return false
}

func (o *overlay) deletePrefix(prefix []byte) {
	o.sizeBytes += overlayRowBytes + len(prefix)
	removePrefix(o.rows, prefix)
	o.deadRanges.AddRange(cache.DeadRange{Lower: prefix, Upper: layout.GetPrefixEnd(prefix)})
	if o.hasDeletedPrefixOf(prefix) {
		return
	}
	if o.deletedPrefixes == nil {
		o.deletedPrefixes = newTree[struct{}]()
	}
	removePrefix(o.deletedPrefixes, prefix)
	o.deletedPrefixes.ReplaceOrInsert(prefix, struct{}{})
}

func removePrefix[V any](tree *btreemap.BTreeMap[[]byte, V], prefix []byte) {
	var keys [][]byte
	for key := range tree.Ascend(btreemap.GE(prefix), btreemap.LT(layout.GetPrefixEnd(prefix))) {
		keys = append(keys, key)
	}
	for _, key := range keys {
		tree.Delete(key)
	}
}

func (o *overlay) getSizeBytes() int {
	if o == nil {
		return 0
	}
	return o.sizeBytes
}

func (o *overlay) estimateMemoryBytes() int {
	if o == nil {
		return 0
	}
	return o.sizeBytes + o.rows.Len()*overlayRowBytes
}

// listRows returns the overlay's own rows in key order.
func (o *overlay) listRows() iter.Seq2[[]byte, layout.Row] {
	return func(yield func([]byte, layout.Row) bool) {
		if o != nil {
			o.rows.AscendFunc(btreemap.Min[[]byte](), btreemap.Max[[]byte](), yield)
		}
	}
}

// replay passes the overlay's own changes to the callbacks, in an order that reproduces their effect.
func (o *overlay) replay(deletePrefix func(prefix []byte) error, setRow func(key []byte, pending layout.Row) error) error {
	if o == nil {
		return nil
	}
	if o.deletedPrefixes != nil {
		for prefix := range o.deletedPrefixes.Ascend(btreemap.Min[[]byte](), btreemap.Max[[]byte]()) {
			if err := deletePrefix(prefix); err != nil {
				return err
			}
		}
	}
	for key, pending := range o.listRows() {
		if err := setRow(key, pending); err != nil {
			return err
		}
	}
	return nil
}

func (o *overlay) mergeIntoParent() error {
	return o.replay(
		func(prefix []byte) error { o.parent.deletePrefix(prefix); return nil },
		func(key []byte, pending layout.Row) error { o.parent.setRow(key, pending); return nil })
}

// findFirstRow returns the overlay's own first row from lower up to but excluding upper, or its last
// if reverse is set. The key is nil if there is none.
func (o *overlay) findFirstRow(lower, upper []byte, reverse bool) ([]byte, layout.Row) {
	rows := o.rows.Ascend(btreemap.GE(lower), btreemap.LT(upper))
	if reverse {
		rows = o.rows.Descend(btreemap.LT(upper), btreemap.GE(lower))
	}
	for key, pending := range rows {
		return key, pending
	}
	return nil, layout.Row{}
}
