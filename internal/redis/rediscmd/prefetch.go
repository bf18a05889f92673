package rediscmd

// MaxPrefetchCount is the most rows of one prefetch.
const MaxPrefetchCount = 32

// A Prefetcher is Rows or ListRows that reads several rows faster together than one by one. It changes no result.
type Prefetcher interface {
	// AddPrefetch announces a row. The program will probably read the rows in the order of these calls.
	AddPrefetch(sortKey []byte)
	// FinishPrefetch follows at most MaxPrefetchCount calls of AddPrefetch, with no other call in between.
	FinishPrefetch()
}

// findPrefetcher returns nil unless rows is a Prefetcher, and a prefetch of rowCount rows can pay off.
func (m *Machine) findPrefetcher(rows any, rowCount int) Prefetcher {
	if !m.isReadOnly || rowCount < 2 {
		return nil
	}
	prefetcher, _ := rows.(Prefetcher)
	return prefetcher
}

// prefetchCommands prefetches for the leading invocations that each read one row. It returns their number, or 1 if there is none.
func (m *Machine) prefetchCommands(invocations []invocation) (count int) {
	for count < min(len(invocations), MaxPrefetchCount) && invocations[count].command.readRow != readsOtherRows {
		count++
	}
	if prefetcher := m.findPrefetcher(m.rows, count); prefetcher != nil {
		for _, next := range invocations[:count] {
			var field []byte
			if m.selectKey(next.arguments[1]); next.command.readRow == readsField {
				field = next.arguments[2]
			}
			m.prefetchField(prefetcher, field)
		}
		prefetcher.FinishPrefetch()
	}
	return max(count, 1)
}

// A readRow says which row a command returns, if it is a read of one row.
type readRow uint8

const (
	readsOtherRows readRow = iota
	readsString
	readsField
)

var readRowsByName = map[string]readRow{
	"get": readsString, "strlen": readsString, "getrange": readsString, "hget": readsField, "hexists": readsField, "hstrlen": readsField,
}

// prefetchField takes the string of the selected key if field is empty.
func (m *Machine) prefetchField(prefetcher Prefetcher, field []byte) {
	if m.isFieldStorable(field) {
		prefetcher.AddPrefetch(m.getSortKey(field))
	}
}

// prefetchFields takes at most MaxPrefetchCount fields of the selected key.
func (m *Machine) prefetchFields(fields [][]byte) {
	if prefetcher := m.findPrefetcher(m.rows, len(fields)); prefetcher != nil {
		for _, field := range fields {
			m.prefetchField(prefetcher, field)
		}
		prefetcher.FinishPrefetch()
	}
}

// prefetchElements takes the first MaxPrefetchCount of count elements from index on.
func (l *list) prefetchElements(index, count int64) {
	count = min(count, MaxPrefetchCount)
	if prefetcher := l.machine.findPrefetcher(l.machine.rows.GetListRows(), int(count)); prefetcher != nil {
		for offset := range count {
			prefetcher.AddPrefetch(l.getSortKey(index + offset))
		}
		prefetcher.FinishPrefetch()
	}
}
