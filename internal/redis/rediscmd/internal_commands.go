package rediscmd

import (
	"encoding/binary"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// The commands that the sidecar sends for WATCH and scripts. Its clients cannot send them.
const (
	// WatchCommand starts watching a key and returns its stamp.
	WatchCommand = "kvgate.watch"
	// StampCommand returns the same stamp as WatchCommand did only if the key has not changed since.
	StampCommand = "kvgate.stamp"

	commitCommand  = "kvgate.commit"
	timeCommand    = wire.RedisTimeCommand
	rowCommand     = "kvgate.row"
	pageCommand    = "kvgate.page"
	headerCommand  = "kvgate.header"
	elementCommand = "kvgate.element"
)

// WatchLifetime is how long a watch lasts after the latest WatchCommand of its key, from wire.RuleWatchRows on. That command's
// request record lasts as long.
const WatchLifetime = 24 * time.Hour

func newInternalCommands() []Command {
	created := newCommands(wire.EntryVersion3, []definition{
		{WatchCommand, 2, 0, wire.RedisWrites, newStamp(true)},
		{StampCommand, 2, 0, 0, newStamp(false)},
		{commitCommand, -commitHeaderArguments, NoKeys, wire.RedisConditional, func(m *Machine, _ [][]byte) { m.replyError(MessageSyntax) }},
		{timeCommand, 1, NoKeys, 0, func(m *Machine, _ [][]byte) { m.replyTime() }},
		{rowCommand, 2, NoKeys, 0, func(m *Machine, arguments [][]byte) { m.replyRow(m.rows.Get(arguments[1])) }},
		{headerCommand, 2, NoKeys, 0, func(m *Machine, arguments [][]byte) { m.replyRow(m.rows.GetListRows().Get(arguments[1])) }},
		{elementCommand, 2, NoKeys, 0, runElement},
		{pageCommand, 3, NoKeys, 0, runPage},
	})
	for index := range created {
		created[index].isInternal = true
	}
	return created
}

// watchedRows is Rows that can tell whether a key has been written.
type watchedRows interface {
	// GetWatchToken returns the token of the watch on the key with the sort key prefix, or 0 if there is none
	// and startsWatch is false. A write of any of the key's rows ends the watch. No token is used twice.
	GetWatchToken(prefix []byte, startsWatch bool) uint64
	// EndWatch ends the watch on the key of the row with sortKey, as a put of that row would.
	EndWatch(sortKey []byte)
}

// newStamp returns a command that replies with the key's watch token and row count. While the token is the same, rows can
// only be deleted or expire, and either lowers the count. From wire.RuleWatchRows on, the count stops at maxComparedFields, and
// the deletion of a single row changes the token.
func newStamp(startsWatch bool) func(*Machine, [][]byte) {
	return func(m *Machine, _ [][]byte) {
		rows, isWatchable := m.rows.(watchedRows)
		if !isWatchable {
			m.replyError("ERR WATCH is not allowed inside a conditional program")
			return
		}
		rowCount, isWithinLimit := uint64(0), true
		isBounded := wire.RuleWatchRows.IsActive(m.rows.GetEntryVersion())
		if _, isList := m.getListHeader(); isList {
			rowCount++
		}
		m.scanKey(func([]byte, Row) bool {
			rowCount++
			isWithinLimit = m.chargeRow(0)
			return isWithinLimit && (rowCount < maxComparedFields || !isBounded)
		})
		if isWithinLimit {
			m.replyBulk(binary.AppendUvarint(binary.AppendUvarint(nil, rows.GetWatchToken(m.getSortKey(nil), startsWatch)), rowCount))
		}
	}
}

// replyTime replies with the clock, and then with its lag unless that is 0, as it is below wire.EntryVersion4.
func (m *Machine) replyTime() {
	content := binary.AppendUvarint(nil, uint64(m.readClockMs()))
	if m.lagMs > 0 {
		content = binary.AppendUvarint(content, uint64(m.lagMs))
	}
	m.replyBulk(content)
}

// A page is the content of the reply of a command that reads rows: the rows, and then pageContinues if there are more.
const pageContinues = "\x00"

type pageRow struct {
	sortKey []byte
	Row
}

func appendPageRow(page, sortKey []byte, row Row) []byte {
	expiry := row.ExpiresAtMs << 1
	if row.IsHashExpiry {
		expiry |= 1
	}
	return appendSized(appendSized(binary.AppendUvarint(page, expiry), sortKey), row.Value)
}

func decodePage(page []byte) (rows []pageRow, isComplete, ok bool) {
	for len(page) > len(pageContinues) {
		expiry, size := binary.Uvarint(page)
		row := pageRow{Row: Row{ExpiresAtMs: expiry >> 1, IsHashExpiry: expiry&1 == 1}}
		row.sortKey, page, _ = cutSized(page[max(size, 0):])
		if row.Value, page, ok = cutSized(page); !ok || size <= 0 {
			return nil, false, false
		}
		rows = append(rows, row)
	}
	return rows, len(page) == 0, true
}

func (m *Machine) replyRow(row Row, found bool) {
	var page []byte
	if found {
		page = appendPageRow(nil, nil, row)
	}
	m.replyValue(page, true)
}

// runElement handles KVGATE.ELEMENT sort_key. No header is known to contain the row, so only Get has the same result on all replicas.
func runElement(m *Machine, arguments [][]byte) {
	if wire.RuleCheckedListElements.IsActive(m.rows.GetEntryVersion()) {
		row, found := m.rows.GetListRows().Get(arguments[1])
		m.replyRow(Row{Value: row.Value}, found)
		return
	}
	value, found := m.rows.GetListRows().GetElement(arguments[1])
	m.replyRow(Row{Value: value}, found)
}

// runPage handles KVGATE.PAGE prefix limit_bytes. It returns the first rows with prefix, until their work reaches limit_bytes.
func runPage(m *Machine, arguments [][]byte) {
	limitBytes, ok := m.parseIntegerArgument(arguments[2])
	if !ok {
		return
	}
	var page []byte
	startBytes := m.workBytes
	if buffered, isBuffered := m.rows.(*overlay); isBuffered {
		// The runs hold only for the prefix of a key.
		buffered.deletedRuns = nil
	}
	m.rows.Scan(arguments[1], arguments[1], func(sortKey []byte, row Row) bool {
		if int64(m.workBytes-startBytes) >= limitBytes {
			page = append(page, pageContinues...)
			return false
		}
		if ok = m.chargeRow(len(sortKey) + len(row.Value)); ok {
			page = appendPageRow(page, sortKey, row)
		}
		return ok
	})
	if ok {
		m.replyBulk(page)
	}
}
