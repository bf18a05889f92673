package resp

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"strconv"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/redis/resp3"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// cursorHashBits is the size of a SCAN cursor that is the start of a hash, which any sidecar can continue.
	cursorHashBits = wire.ListingCursorBits
	// unfinishedStartCursor is the position of cursor 0 in a reply, where 0 would end the scan.
	unfinishedStartCursor = 1 << cursorHashBits
	// One SCAN returns once it has passed maxScanRows rows of its namespace, read maxScanPages pages or taken
	// Options.Timeout/scanTimeDivisor, whatever it has found.
	maxScanRows     = 16 << 10
	maxScanPages    = 64
	scanTimeDivisor = 8
	// KEYS fails after Options.Timeout once it has read minKeysPages, which pass over a million rows of other
	// namespaces, and another page per minKeysPageRows rows of its own.
	minKeysPages    = 512
	minKeysPageRows = 100
	// KEYS also fails past either of these limits.
	maxKeysKeyCount   = 1_000_000
	maxKeysReplyBytes = 8 << 20
)

// A keyScan collects the matching keys of consecutive pages. Positions are independent of shards, so a split
// or a move between two pages loses no key.
type keyScan struct {
	pipeline *pipeline
	options  scanOptions
	// position is nil at the end of the namespace.
	position []byte
	// encodedKeys has matchCount bulk strings.
	encodedKeys          []byte
	matchCount, keyCount int
	// rowCount measures work. It includes expired rows, and a large value counts as many rows.
	rowCount int
	// pageCount omits the pages that a busy shard has returned without advancing.
	pageCount int
	// innerPageCount counts those of them that ended inside a partition of the namespace.
	innerPageCount int
}

// startKeyScan orders the scan after the connection's earlier writes. It replies with an error and returns nil if it cannot.
func (s *clientState) startKeyScan(position []byte, options scanOptions) *keyScan {
	if !s.checkStates(keyCommandStates) {
		return nil
	}
	s.flushPending()
	if cause := s.pipeline.resolveAllWrites(&call{}); cause != nil {
		s.reply(s.pipeline.refuseAfter(cause))
		return nil
	}
	return &keyScan{pipeline: &s.pipeline, options: options, position: position}
}

// readPage returns nil or an error reply.
func (k *keyScan) readPage(limit int) []byte {
	result := k.pipeline.executeOperation(wire.NewKeyListing(k.position, uint32(limit)))
	if result.Code != wire.CodeOK {
		return encodeFailure(result)
	}
	for _, item := range result.GetDetail().GetItems() {
		if k.keyCount++; (k.options.typeName == nil || bytes.EqualFold(k.options.typeName, item.Value)) && rediscmd.MatchGlob(k.options.pattern, item.SortKey) {
			k.encodedKeys = rediscmd.AppendBulk(k.encodedKeys, item.SortKey)
			k.matchCount++
		}
	}
	if !bytes.Equal(k.position, result.GetDetail().GetResumeAfter()) {
		if k.pageCount++; len(result.GetDetail().GetResumeAfter()) > wire.ListingHashBytes {
			k.innerPageCount++
		}
	}
	k.position, k.rowCount = bytes.Clone(result.GetDetail().GetResumeAfter()), k.rowCount+int(result.Version)
	return nil
}

func (k *keyScan) encodeKeys() []byte {
	return slices.Concat(rediscmd.AppendHeader(nil, rediscmd.TypeArray, k.matchCount), k.encodedKeys)
}

func encodeHashPosition(cursor int64) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(cursor)<<(64-cursorHashBits))
}

func roundDownToCursor(position []byte) int64 {
	return int64(binary.BigEndian.Uint64(position) >> (64 - cursorHashBits))
}

// isProgressLostByRounding reports whether position is a hash after start that rounds down to the same cursor.
func isProgressLostByRounding(start, position []byte) bool {
	return len(position) == wire.ListingHashBytes && bytes.Compare(position, start) > 0 && roundDownToCursor(position) == roundDownToCursor(start)
}

// encodeKeyCursor needs the table only for a position inside a partition. It rounds any other one down, such as the
// first hash of a shard, provided that the scan keeps its progress from start.
func (t *cursorTable) encodeKeyCursor(start, position []byte) int64 {
	if position == nil {
		return 0
	}
	if len(position) == wire.ListingHashBytes && !isProgressLostByRounding(start, position) {
		return cmp.Or(roundDownToCursor(position), unfinishedStartCursor)
	}
	return t.add(scanPosition{wire.MetadataHash, position})
}

// decodeKeyCursor returns nil for an invalid cursor.
func (t *cursorTable) decodeKeyCursor(text []byte) []byte {
	cursor, isInteger := rediscmd.ParseInteger(text)
	if cursor == unfinishedStartCursor {
		cursor = 0
	}
	if isInteger && cursor>>cursorHashBits == 0 {
		return encodeHashPosition(cursor)
	}
	if position, found := t.find(cursor); found && position.keyHash == wire.MetadataHash {
		return position.resumeAfter
	}
	return nil
}

// runScan handles SCAN cursor [MATCH pattern] [COUNT count] [TYPE type].
func (s *clientState) runScan(arguments [][]byte) {
	position := s.server.cursors.decodeKeyCursor(arguments[1])
	if position == nil {
		s.replyError("ERR invalid cursor: this sidecar has no cursor=%.32q; start again from 0", arguments[1])
		return
	}
	options, message := parseScanOptions(arguments[2:], "type")
	if message != "" {
		s.reply(rediscmd.AppendError(nil, message))
		return
	}
	scan, limit := s.startKeyScan(position, options), int(cmp.Or(options.limit, wire.DefaultScanLimit))
	if scan == nil {
		return
	}
	deadline := time.Now().Add(s.server.options.Timeout / scanTimeDivisor)
	for isLate := false; !isLate && scan.position != nil && scan.keyCount < limit && scan.rowCount < maxScanRows && scan.pageCount < maxScanPages; isLate = time.Now().After(deadline) {
		if failure := scan.readPage(limit - scan.keyCount); failure != nil {
			s.reply(failure)
			return
		}
	}
	// A call that starts just below a shard's first hash must pass it, or the next call would start there again.
	for isProgressLostByRounding(position, scan.position) {
		pageCount := scan.pageCount
		if failure := scan.readPage(max(limit-scan.keyCount, 1)); failure != nil {
			s.reply(failure)
			return
		}
		if scan.pageCount == pageCount {
			scan = &keyScan{position: position} // The shard is busy, so the next call repeats this one.
		}
	}
	s.reply(resp3.EncodeAggregate(rediscmd.TypeArray, strconv.FormatInt(s.server.cursors.encodeKeyCursor(position, scan.position), 10), scan.encodeKeys()))
}

// runKeys handles KEYS pattern as one complete scan.
func (s *clientState) runKeys(arguments [][]byte) {
	options, message := parseScanOptions([][]byte{[]byte("match"), arguments[1]}, "")
	if message != "" {
		s.reply(rediscmd.AppendError(nil, message))
	} else if scan := s.startKeyScan(encodeHashPosition(0), options); scan != nil {
		s.reply(s.collectKeys(scan))
	}
}

func (s *clientState) collectKeys(scan *keyScan) []byte {
	charge := s.newResponseCharge()
	defer charge.Release()
	for deadline, advancedAt := time.Now().Add(s.server.options.Timeout), time.Now(); scan.position != nil; {
		pageCount := scan.pageCount
		failure := scan.readPage(wire.MaxScanLimit)
		if scan.pageCount > pageCount {
			advancedAt = time.Now()
		}
		switch {
		case failure != nil:
			return failure
		case time.Since(advancedAt) > s.server.options.Timeout:
			return encodeFailure(wire.NewRefusal(wire.CodeOverloaded, quota.RetryAfter, "other listings have kept KEYS from advancing; use SCAN"))
		case scan.keyCount > maxKeysKeyCount || len(scan.encodedKeys) > maxKeysReplyBytes:
			return resp3.EncodeError("ERR KEYS exceeds the limit of %d keys to examine or %d bytes to return; use SCAN", maxKeysKeyCount, maxKeysReplyBytes)
		case scan.position != nil && scan.pageCount-scan.innerPageCount >= minKeysPages+scan.rowCount/minKeysPageRows && time.Now().After(deadline):
			return resp3.EncodeError("ERR KEYS has not passed the other namespaces and deleted keys within timeout=%s; use SCAN", s.server.options.Timeout)
		case len(scan.encodedKeys) > max(charge.Size(), unchargedResultBytes) && !charge.TryAdd(len(scan.encodedKeys)-charge.Size()):
			return encodeFailure(replyMemoryRefusal)
		}
	}
	return scan.encodeKeys()
}
