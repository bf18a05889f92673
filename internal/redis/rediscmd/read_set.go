package rediscmd

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
	"unsafe"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// firstPageBytes is the limit of the first page of a scan. Each further page starts over with pageGrowthFactor times as much.
	firstPageBytes   = 2 << 10
	pageGrowthFactor = 16
	// readOverheadBytes is a fetchedRead with its entries in ReadSet.reads, ReadSet.used and the conditions of a Draft.
	readOverheadBytes = 256
	// maxFetchedBytes covers rows of MaxWorkBytes and the smaller pages before them, of which only the last can be as large.
	maxFetchedBytes = 2*MaxWorkBytes + MaxWorkBytes/8
)

// A fetchedRead is a read of rows and its reply.
type fetchedRead struct {
	Condition
	rows               []pageRow
	isComplete, isUsed bool
	// isCovered is set on a page if the Draft uses a larger one that starts with the same rows, and isOmitted if it is therefore no condition.
	isCovered, isOmitted bool
}

func (r *fetchedRead) clearUse() {
	r.isUsed, r.isCovered, r.isOmitted = false, false, false
}

// isPrefixOf reports whether larger has the rows of the incomplete page r and more, so that r holds whenever larger does.
func (r *fetchedRead) isPrefixOf(larger *fetchedRead) bool {
	_, content, _ := cutBulk(r.Reply)
	_, largerContent, _ := cutBulk(larger.Reply)
	return len(larger.rows) > len(r.rows) && bytes.HasPrefix(largerContent, content[:len(content)-len(pageContinues)])
}

// measureMemory leaves out the reply, which is part of a larger one.
func (r *fetchedRead) measureMemory() int {
	// The key in ReadSet.reads is a second copy of the command.
	return readOverheadBytes + 2*len(r.Command) + cap(r.rows)*int(unsafe.Sizeof(pageRow{}))
}

// searchRow returns the index of the first row from sortKey on, and whether that has sortKey.
func (r *fetchedRead) searchRow(sortKey []byte) (index int, found bool) {
	return slices.BinarySearchFunc(r.rows, sortKey, func(row pageRow, target []byte) int { return bytes.Compare(row.sortKey, target) })
}

// A ReadSet caches the rows of one partition that the sidecar has fetched, and records those that a Draft depends on.
// Absent rows and the ends of ranges are part of the replies, and an expired row is absent.
type ReadSet struct {
	// rowWriter is nil, because a Draft never flushes its writes.
	rowWriter
	partitionKey []byte
	execute      func(*wire.Operation) *wire.Result
	// timeMs is the clock of a Draft: the storage node's at the first fetch, or 0 before it. fetchTimeMs is the latest of any fetch.
	timeMs, fetchTimeMs uint64
	// lagMs is the lag of the clock at the first fetch.
	lagMs      uint64
	fetchCount int
	// reads is keyed by encoded command. A value without a Reply is in missing.
	reads   map[string]*fetchedRead
	missing []*fetchedRead
	// used has the reads of the current Draft.
	used         []*fetchedRead
	fetchedBytes int
	memoryBytes  int
	// hasMixedPages is set if a page of the current Draft lacks the rows of a smaller one, and isTooLargeMixed if its conditions then did not fit.
	hasMixedPages, isTooLargeMixed bool
}

// NewReadSet returns an empty set that fetches with execute. The results must stay unchanged.
func NewReadSet(partitionKey []byte, execute func(*wire.Operation) *wire.Result) *ReadSet {
	return &ReadSet{partitionKey: partitionKey, execute: execute, reads: map[string]*fetchedRead{}}
}

// IsAtomic reports whether all rows are from one moment.
func (s *ReadSet) IsAtomic() bool {
	return s.fetchCount <= 1
}

// GetMemoryBytes returns the memory of the cached reads, whether or not a Draft uses them.
func (s *ReadSet) GetMemoryBytes() int { return s.memoryBytes }

// GetFetchTimeMs returns a time at which all cached rows had been written.
func (s *ReadSet) GetFetchTimeMs() uint64 { return s.fetchTimeMs }

// SetTimeMs sets the clock of the next Draft.
func (s *ReadSet) SetTimeMs(timeMs uint64) { s.timeMs = timeMs }

// cutBulk splits off the bulk string at the start of replies. reply is nil if there is none.
func cutBulk(replies []byte) (reply, content, rest []byte) {
	line, body, _ := bytes.Cut(replies, []byte("\r\n"))
	digits, isBulk := bytes.CutPrefix(line, []byte{TypeBulk})
	length, isInteger := ParseInteger(digits)
	if !isBulk || !isInteger || length < 0 || length > int64(len(body)-2) {
		return nil, nil, nil
	}
	return replies[:len(line)+int(length)+4], body[:length], body[length+2:]
}

// storeReplies caches replies, which are the time and then one for each of reads. It reports whether it had them all.
func (s *ReadSet) storeReplies(reads []Condition, replies []byte) bool {
	s.fetchCount, s.fetchedBytes = s.fetchCount+1, s.fetchedBytes+len(replies)
	s.memoryBytes += len(replies)
	_, content, replies := cutBulk(replies)
	timeMs, timeBytes := binary.Uvarint(content)
	if s.fetchTimeMs = max(s.fetchTimeMs, timeMs, 1); s.timeMs == 0 {
		s.timeMs = s.fetchTimeMs
		s.lagMs, _ = binary.Uvarint(content[max(timeBytes, 0):])
	}
	for _, read := range reads {
		read.Reply, content, replies = cutBulk(replies)
		if read.Reply == nil {
			return false
		}
		if rows, isComplete, isPage := decodePage(content); isPage {
			fetched := &fetchedRead{Condition: read, rows: rows, isComplete: isComplete}
			s.reads[string(read.Command)], s.memoryBytes = fetched, s.memoryBytes+fetched.measureMemory()
		}
		s.fetchedBytes += RowWorkBytes + len(read.Command)
	}
	return true
}

// DiscardMixedPages empties s, and returns true, if a Draft has exceeded its limit with pages of different moments. A commit
// could not refute that failure: it validates only the smaller pages, whose rows may have returned to the same values.
func (s *ReadSet) DiscardMixedPages() bool {
	if !s.isTooLargeMixed {
		return false
	}
	s.clearReads()
	return true
}

func (s *ReadSet) clearReads() {
	// Only the time of a fetch is known to follow the arrival of the scripts.
	fetchTimeMs := s.fetchTimeMs
	*s = *NewReadSet(s.partitionKey, s.execute)
	s.fetchTimeMs = fetchTimeMs
}

// Refresh replaces the time and the cached rows with those that the conflict of commit has returned. If the commit's time
// was too old, it keeps the other rows, since fetching them again would take as long. It always keeps the omitted pages, which
// must not be newer than those that cover them: after a difference, only the smaller page is validated.
func (s *ReadSet) Refresh(commit *Commit, conflict *wire.Result) {
	previous := *s
	s.clearReads()
	s.storeReplies(commit.Conditions, conflict.Value)
	isTooOld := commit.TimeMs != 0 && s.timeMs > commit.TimeMs+maxClockLagMs
	for _, read := range previous.used {
		if command := string(read.Command); (isTooOld || read.isOmitted) && s.reads[command] == nil {
			read.clearUse()
			s.reads[command] = read
			s.fetchCount, s.fetchedBytes = s.fetchCount+1, s.fetchedBytes+RowWorkBytes+len(command)+len(read.Reply)
			s.memoryBytes += read.measureMemory() + len(read.Reply)
		}
	}
}

// HaveHeld reports whether conditions, which are the first of their program, are not the cause of its conflict.
func HaveHeld(conditions []Condition, conflict *wire.Result) bool {
	_, _, replies := cutBulk(conflict.Value)
	for _, condition := range conditions {
		var hasHeld bool
		if replies, hasHeld = bytes.CutPrefix(replies, condition.Reply); !hasHeld {
			return false
		}
	}
	return true
}

// fetchMissing fetches the time and up to maxCount of the missing reads. It returns nil or the failure.
func (s *ReadSet) fetchMissing(maxCount int) *wire.Result {
	// RedisFingerprint keeps gateways from answering with a cached time.
	program := AppendCommand(AppendProgramHeader(nil, wire.RedisTransaction|wire.RedisFingerprint), [][]byte{[]byte(timeCommand)})
	var reads []Condition
	for index, read := range s.missing {
		if delete(s.reads, string(read.Command)); index < maxCount {
			program, reads = append(program, read.Command...), append(reads, read.Condition)
		}
	}
	s.missing = nil
	switch result := s.execute(&wire.Operation{Type: wire.OpRedisRead, PartitionKey: s.partitionKey, Value: program}); {
	case result.Code != wire.CodeOK:
		return result
	case !s.storeReplies(reads, result.Value):
		return wire.NewFailure(wire.CodeInvalidArgument, "the storage node's reply to a read of rows is malformed")
	case s.fetchedBytes > maxFetchedBytes:
		return newDraftLimitFailure()
	}
	return nil
}

// findRead returns the cached result of a command. If there is none, it adds the command to s.missing and returns nil.
func (s *ReadSet) findRead(command []byte) *fetchedRead {
	read := s.reads[string(command)]
	if read == nil {
		// The next fetch is no larger than this, so further reads would only take memory that nothing charges for.
		if cachedCount := len(s.reads) - len(s.missing); len(s.missing) >= firstFetchCount+cachedCount {
			return nil
		}
		read = &fetchedRead{Condition: Condition{Command: command}}
		s.reads[string(command)], s.missing = read, append(s.missing, read)
	}
	if read.Reply == nil {
		return nil
	}
	// After a miss, the command is on a path that the real rows may not lead to.
	if !read.isUsed && len(s.missing) == 0 {
		read.isUsed, s.used = true, append(s.used, read)
	}
	return read
}

func encodePageCommand(prefix []byte, limitBytes int64) []byte {
	return AppendCommand(nil, [][]byte{[]byte(pageCommand), prefix, strconv.AppendInt(nil, limitBytes, 10)})
}

func (s *ReadSet) findRow(commandName string, sortKey []byte) (row Row, found, isCached bool) {
	read := s.findRead(AppendCommand(nil, [][]byte{[]byte(commandName), sortKey}))
	if read == nil || len(read.rows) == 0 {
		return Row{}, false, read != nil
	}
	return read.rows[0].Row, true, true
}

// Get implements Rows. A missing row counts as absent, so that one run of a command finds many of them.
func (s *ReadSet) Get(sortKey []byte) (Row, bool) {
	var prefix []byte
	if findHashTag(s.partitionKey) != nil {
		prefix = findTaggedPrefix(sortKey)
	}
	// A string is the first row of its page, so it is not fetched twice.
	pageRead := encodePageCommand(prefix, firstPageBytes)
	if page := s.reads[string(pageRead)]; page != nil && page.isComplete || len(sortKey) == len(prefix) {
		if page = s.findRead(pageRead); page == nil {
			return Row{}, false
		}
		index, found := page.searchRow(sortKey)
		if !found {
			return Row{}, false
		}
		return page.rows[index].Row, true
	}
	row, found, _ := s.findRow(rowCommand, sortKey)
	return row, found
}

// Scan implements Rows.
func (s *ReadSet) Scan(prefix, start []byte, visit func(sortKey []byte, row Row) bool) {
	var previous *fetchedRead
	for limitBytes, visitedCount := int64(firstPageBytes), 0; ; limitBytes *= pageGrowthFactor {
		page := s.findRead(encodePageCommand(prefix, limitBytes))
		if page == nil {
			return
		}
		if previous != nil && page.isUsed && !previous.isCovered {
			previous.isCovered = previous.isPrefixOf(page)
			s.hasMixedPages = s.hasMixedPages || !previous.isCovered
		}
		startIndex, _ := page.searchRow(start)
		for visitedCount = max(visitedCount, startIndex); visitedCount < len(page.rows); visitedCount++ {
			if row := page.rows[visitedCount]; !visit(row.sortKey, row.Row) {
				return
			}
		}
		if page.isComplete {
			return
		}
		previous, limitBytes = page, max(limitBytes, int64(len(page.Reply)))
	}
}

// SetHashExpiry implements Rows. Nothing calls it, because a Draft never flushes its writes.
func (s *ReadSet) SetHashExpiry([]byte, uint64) { panic("rediscmd: a ReadSet is read-only") }

// HasHashHeader implements Rows. The fetched rows have their effective expiry times, so they need no header.
func (s *ReadSet) HasHashHeader([]byte) bool { return false }

// GetEntryVersion implements Rows.
func (s *ReadSet) GetEntryVersion() uint32 { return wire.EntryVersion3 }

// GetListRows implements Rows.
func (s *ReadSet) GetListRows() ListRows { return fetchedLists{s} }

type fetchedLists struct{ *ReadSet }

func (l fetchedLists) Get(sortKey []byte) (Row, bool) {
	row, found, _ := l.findRow(headerCommand, sortKey)
	return row, found
}

// GetElement returns a missing element as empty, because a command stops at an absent one.
func (l fetchedLists) GetElement(sortKey []byte) ([]byte, bool) {
	row, found, isCached := l.findRow(elementCommand, sortKey)
	return row.Value, found || !isCached
}
