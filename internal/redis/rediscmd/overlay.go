package rediscmd

import (
	"maps"
	"slices"
	"strings"

	"github.com/RaduBerinde/btreemap"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	writeSetDegree = 8
	// minDeletedRunRows is the length from which a seek past a run of deleted rows is faster than stepping over it.
	minDeletedRunRows = 8
)

// rowWriter is the part that Rows and ListRows share.
type rowWriter interface {
	Put(sortKey []byte, row Row)
	Delete(sortKey []byte)
	DeletePrefix(prefix []byte)
}

// A rowTree maps sort keys to rows. The zero value is empty.
type rowTree struct {
	rows *btreemap.BTreeMap[string, Row]
}

func (t *rowTree) getRow(sortKey []byte) (row Row, found bool) {
	if t.rows != nil {
		_, row, found = t.rows.Get(string(sortKey))
	}
	return row, found
}

// seekRow returns the first row from start on, if its sort key has prefix.
func (t *rowTree) seekRow(start, prefix string) (sortKey string, row Row, found bool) {
	if t.rows != nil {
		for sortKey, row := range t.rows.Ascend(btreemap.GE(start), btreemap.Max[string]()) {
			return sortKey, row, strings.HasPrefix(sortKey, prefix)
		}
	}
	return "", Row{}, false
}

func (t *rowTree) setRow(sortKey string, row Row) {
	if t.rows == nil {
		t.rows = btreemap.New[string, Row](writeSetDegree, strings.Compare)
	}
	t.rows.ReplaceOrInsert(sortKey, row)
}

func (t *rowTree) removeRow(sortKey string) (found bool) {
	if t.rows != nil {
		_, _, found = t.rows.Delete(sortKey)
	}
	return found
}

func (t *rowTree) removePrefix(prefix string) (removedKeys []string) {
	for sortKey, _, found := t.seekRow(prefix, prefix); found; sortKey, _, found = t.seekRow(prefix, prefix) {
		t.removeRow(sortKey)
		removedKeys = append(removedKeys, sortKey)
	}
	return removedKeys
}

func (t *rowTree) visitRows(visit func(sortKey string, row Row)) {
	if t.rows != nil {
		for sortKey, row := range t.rows.Ascend(btreemap.Min[string](), btreemap.Max[string]()) {
			visit(sortKey, row)
		}
	}
}

// A writeSet buffers the writes to one key space. Each deleted prefix must be that of a Redis key.
type writeSet struct {
	// putRows and deletedRows are disjoint, and more recent than deletedPrefixes.
	putRows, deletedRows rowTree
	deletedPrefixes      map[string]bool
	// undonePuts has the sort keys of the rows that were put and then deleted.
	undonePuts []string
	meter      *wire.WorkMeter
}

// findRow reports whether the set has written or deleted the row.
func (w *writeSet) findRow(sortKey []byte) (row Row, exists, isWritten bool) {
	if row, exists = w.putRows.getRow(sortKey); exists {
		return row, true, true
	}
	_, isWritten = w.deletedRows.getRow(sortKey)
	return Row{}, false, isWritten || w.deletedPrefixes[""] || w.deletedPrefixes[string(findTaggedPrefix(sortKey))]
}

// Put charges only a step. The bytes of the row count when it is flushed.
func (w *writeSet) Put(sortKeyBytes []byte, row Row) {
	if w.meter.ChargeRead(len(sortKeyBytes)) {
		sortKey := string(sortKeyBytes)
		w.deletedRows.removeRow(sortKey)
		w.putRows.setRow(sortKey, row)
	}
}

func (w *writeSet) Delete(sortKeyBytes []byte) {
	if !w.meter.ChargeRead(len(sortKeyBytes)) {
		return
	}
	sortKey := string(sortKeyBytes)
	if w.deletedRows.setRow(sortKey, Row{}); w.putRows.removeRow(sortKey) {
		w.undonePuts = append(w.undonePuts, sortKey)
	}
}

func (w *writeSet) DeletePrefix(prefixBytes []byte) {
	prefix := string(prefixBytes)
	w.deletedRows.removePrefix(prefix)
	w.undonePuts = append(w.undonePuts, w.putRows.removePrefix(prefix)...)
	if w.deletedPrefixes == nil {
		w.deletedPrefixes = map[string]bool{}
	}
	w.deletedPrefixes[prefix] = true
}

// flushDeletions must precede the flush of putRows. Its order depends only on the writes.
func (w *writeSet) flushDeletions(target rowWriter) {
	for _, prefix := range slices.Sorted(maps.Keys(w.deletedPrefixes)) {
		target.DeletePrefix([]byte(prefix))
	}
	w.deletedRows.visitRows(func(sortKey string, _ Row) { target.Delete([]byte(sortKey)) })
}

// An overlay is Rows whose writes reach base only with flushWrites. Until then a written row does not expire.
type overlay struct {
	writeSet
	base  Rows
	lists listOverlay
	// deletedRuns maps the first sort key of consecutive rows of base that the overlay has deleted to the last one. A
	// later put of such a row leaves the run valid, because a scan finds it in putRows.
	deletedRuns map[string]string
	// hashExpiries maps the prefix of a key to the expiry time of all its fields, in base and in putRows. The fields that
	// are put later have it too: they inherit it, and the removal of a hash's last field deletes its prefix.
	hashExpiries map[string]uint64
}

type listOverlay struct {
	writeSet
	base ListRows
}

func newOverlay(base Rows) *overlay {
	empty := writeSet{meter: findWorkMeter(base)}
	return &overlay{writeSet: empty, base: base, lists: listOverlay{writeSet: empty, base: base.GetListRows()}}
}

func (o *overlay) flushWrites() {
	o.flushDeletions(o.base)
	for _, prefix := range slices.Sorted(maps.Keys(o.hashExpiries)) {
		o.base.SetHashExpiry([]byte(prefix), o.hashExpiries[prefix])
	}
	o.putRows.visitRows(func(sortKey string, row Row) { o.base.Put([]byte(sortKey), o.applyHashExpiry([]byte(sortKey), row)) })
	o.lists.flushDeletions(o.lists.base)
	o.lists.putRows.visitRows(func(sortKey string, row Row) { o.lists.base.Put([]byte(sortKey), row) })
	if watched, isWatchable := o.base.(watchedRows); isWatchable && wire.RuleExactWatchEnds.IsActive(o.GetEntryVersion()) {
		for _, sortKey := range slices.Concat(o.undonePuts, o.lists.undonePuts) {
			watched.EndWatch([]byte(sortKey))
		}
	}
}

func (o *overlay) GetEntryVersion() uint32 { return o.base.GetEntryVersion() }
func (o *overlay) GetListRows() ListRows   { return &o.lists }

func (o *overlay) DeletePrefix(prefix []byte) {
	o.writeSet.DeletePrefix(prefix)
	delete(o.hashExpiries, string(prefix))
}

func (o *overlay) SetHashExpiry(prefix []byte, expiresAtMs uint64) {
	if o.hashExpiries == nil {
		o.hashExpiries = map[string]uint64{}
	}
	o.hashExpiries[string(prefix)] = expiresAtMs
}

func (o *overlay) HasHashHeader(prefix []byte) bool {
	_, isSet := o.hashExpiries[string(prefix)]
	return isSet || !o.deletedPrefixes[string(prefix)] && o.base.HasHashHeader(prefix)
}

// applyHashExpiry takes an existing row.
func (o *overlay) applyHashExpiry(sortKey []byte, row Row) Row {
	if len(o.hashExpiries) == 0 {
		return row
	}
	expiresAtMs, isSet := o.hashExpiries[""]
	if !isSet {
		expiresAtMs, isSet = o.hashExpiries[string(findTaggedPrefix(sortKey))]
	}
	if isSet {
		return Row{row.Value, expiresAtMs, expiresAtMs != 0}
	}
	return row
}

func (o *overlay) Get(sortKey []byte) (Row, bool) {
	row, exists, isWritten := o.findRow(sortKey)
	if !isWritten {
		row, exists = o.base.Get(sortKey)
	}
	if !exists {
		return Row{}, false
	}
	return o.applyHashExpiry(sortKey, row), true
}

func (o *overlay) Scan(prefix, start []byte, visit func(sortKey []byte, row Row) bool) {
	o.scanMerged(prefix, start, func(sortKey []byte, row Row) bool { return visit(sortKey, o.applyHashExpiry(sortKey, row)) })
}

func (o *overlay) scanMerged(prefixBytes, start []byte, visit func(sortKey []byte, row Row) bool) {
	prefix, continues := string(prefixBytes), true
	pendingKey, pending, hasPending := o.putRows.seekRow(string(start), prefix)
	visitPending := func() {
		continues = o.meter.ChargeRead(len(pendingKey)) && visit([]byte(pendingKey), pending)
		pendingKey, pending, hasPending = o.putRows.seekRow(pendingKey+"\x00", prefix)
	}
	if !o.deletedPrefixes[prefix] {
		o.scanBase(prefixBytes, start, func(sortKey []byte, row Row, isDeleted bool) bool {
			for continues && hasPending && pendingKey < string(sortKey) {
				visitPending()
			}
			switch {
			case !continues:
			case hasPending && pendingKey == string(sortKey):
				visitPending()
			case !isDeleted:
				continues = visit(sortKey, row)
			}
			return continues
		})
	}
	for continues && hasPending {
		visitPending()
	}
}

// scanBase visits the rows of base, and may omit those that the overlay has deleted. It steps over a long run of them only once.
func (o *overlay) scanBase(prefix, start []byte, visit func(sortKey []byte, row Row, isDeleted bool) bool) {
	var firstKey string
	var lastKey []byte
	runRowCount := 0
	finishRun := func() {
		if runRowCount >= minDeletedRunRows {
			if o.deletedRuns == nil {
				o.deletedRuns = map[string]string{}
			}
			o.deletedRuns[firstKey] = string(lastKey)
		}
		runRowCount = 0
	}
	defer finishRun()
	for mustSeek := true; mustSeek; start = slices.Concat(lastKey, []byte{0}) {
		mustSeek = false
		o.base.Scan(prefix, start, func(sortKey []byte, row Row) bool {
			_, isDeleted := o.deletedRows.getRow(sortKey)
			if !isDeleted {
				finishRun()
			}
			if !visit(sortKey, row, isDeleted) {
				return false
			}
			knownLastKey, startsKnownRun := o.deletedRuns[string(sortKey)]
			if runRowCount == 0 && (isDeleted || startsKnownRun) {
				firstKey = string(sortKey)
			}
			if mustSeek = startsKnownRun; mustSeek {
				lastKey, runRowCount = append(lastKey[:0], knownLastKey...), minDeletedRunRows
			} else if isDeleted {
				lastKey, runRowCount = append(lastKey[:0], sortKey...), runRowCount+1
			}
			return !mustSeek
		})
	}
}

func (o *listOverlay) Get(sortKey []byte) (Row, bool) {
	if row, exists, isWritten := o.findRow(sortKey); isWritten {
		return row, exists
	}
	return o.base.Get(sortKey)
}

func (o *listOverlay) GetElement(sortKey []byte) ([]byte, bool) {
	if row, exists, isWritten := o.findRow(sortKey); isWritten {
		return row.Value, exists
	}
	return o.base.GetElement(sortKey)
}
