package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/oklog/ulid/v2"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// The first byte of a key selects its table. The values are part of the on-disk format.
const (
	tableFormat      byte = 0x01
	tableShardState  byte = 0x02
	tableTombstone   byte = 0x03
	tableCompactions byte = 0x04
	// tablePurgeCompactions directly follows tableCompactions, so that the requests that are due form one key range.
	tablePurgeCompactions byte = 0x05
	tableExpiryRequests   byte = 0x06
	tableRows             byte = 0x10
	// These have the legacy records.
	tableNativeRecords byte = 0x20
	tableTimedRecords  byte = 0x21
	tableOpaqueRecords byte = 0x22
	tableOpaqueResults byte = 0x23
	// These have the records of wire.RuleKeyedRecords.
	tableKeyedNativeRecords byte = 0x24
	tableKeyedTimedRecords  byte = 0x25
	tableKeyedOpaqueRecords byte = 0x26
	tableKeyedResults       byte = 0x27
	tablePurgeMarks         byte = 0x28
	tableChanges            byte = 0x29
)

const (
	hourMs    = uint64(time.Hour / time.Millisecond)
	hourBytes = 4
	// bucketMask covers the hash bits that the position of a record omits. The
	// 16,384 buckets bound the seeks of a lookup by ID, and a split between two buckets moves no key.
	bucketMask = wire.BucketSize - 1
)

// A segment is a run of keys that is ordered by position: a table, or one hour of a table.
type segment struct {
	table byte
	// hour counts hours since the Unix epoch. It is 0 unless the table is hourly.
	hour uint32
}

var (
	rowSegment          = segment{table: tableRows}
	opaqueRecordSegment = segment{table: tableOpaqueRecords}
)

func (s segment) isHourly() bool {
	return s.table >= tableNativeRecords && s.table != tableOpaqueRecords && s.table != tableKeyedOpaqueRecords
}

func (s segment) isKeyed() bool {
	return s.table >= tableKeyedNativeRecords
}

// holdsRequestRecords reports whether the segment has the records of requests, and not just rows or what records refer to.
func (s segment) holdsRequestRecords() bool {
	return s.table != tableRows && s.table != tableOpaqueResults && s.table != tableKeyedResults && s.table != tablePurgeMarks &&
		s.table != tableChanges
}

func getHour(timeMs uint64) uint32 {
	return uint32(timeMs / hourMs)
}

// isExpired reports whether the segment is an hour that ends at or before watermarkMs.
func (s segment) isExpired(watermarkMs uint64) bool {
	return s.isHourly() && s.getEndMs() <= watermarkMs
}

// getEndMs returns the first millisecond after the segment's hour.
func (s segment) getEndMs() uint64 {
	return (uint64(s.hour) + 1) * hourMs
}

func (s segment) appendPrefix(buffer []byte) []byte {
	buffer = append(buffer, s.table)
	if s.isHourly() {
		buffer = binary.BigEndian.AppendUint32(buffer, s.hour)
	}
	return buffer
}

func (s segment) appendPosition(buffer []byte, position uint64) []byte {
	return binary.BigEndian.AppendUint64(s.appendPrefix(buffer), position)
}

// appendNamespace appends a key up to and including its namespace ID.
func (s segment) appendNamespace(buffer []byte, position uint64, namespaceID uint32) []byte {
	return binary.BigEndian.AppendUint32(s.appendPosition(buffer, position), namespaceID)
}

// replacePrefix returns the segment's key with the position and the later fields of permanentKey, which has no hour.
func (s segment) replacePrefix(permanentKey []byte) []byte {
	return append(s.appendPrefix(make([]byte, 0, len(permanentKey)+hourBytes)), permanentKey[1:]...)
}

// getBounds returns the half-open key range of the positions in hashRange.
func (s segment) getBounds(hashRange *wire.HashRange) (lower, upper []byte) {
	return s.appendPosition(nil, hashRange.First), layout.GetPrefixEnd(s.appendPosition(nil, hashRange.Last))
}

func encodeStateKey(shardID uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{tableShardState}, shardID)
}

func encodeTombstoneKey(tombstone *wire.Tombstone) []byte {
	key := binary.BigEndian.AppendUint64([]byte{tableTombstone}, tombstone.ShardId)
	return binary.BigEndian.AppendUint64(key, tombstone.ReplicaId)
}

// A namespace has what locates the partitions of a request.
type namespace struct {
	id       uint32
	shardKey *wire.ShardKey
}

func (n namespace) locatePartition(key []byte) partition {
	return partition{hash: n.shardKey.HashPartition(key), namespaceID: n.id, key: key}
}

// locateLegacyPartition needs no shard key, because a namespace that has one is later than the last legacy record.
func locateLegacyPartition(namespaceID uint32, key []byte) partition {
	return namespace{id: namespaceID}.locatePartition(key)
}

// A partition identifies the rows and request records of one partition key. Its hash alone does not.
type partition struct {
	hash        uint64
	namespaceID uint32
	key         []byte
}

func (p partition) appendRowKey(buffer, sortKey []byte) []byte {
	buffer = rowSegment.appendNamespace(buffer, p.hash, p.namespaceID)
	return append(appendSized(buffer, p.key), sortKey...)
}

// encodeRowKey returns the row key of sortKey in a new slice.
func (p partition) encodeRowKey(sortKey []byte) []byte {
	const overheadBytes = 1 + layout.PositionBytes + layout.NamespaceBytes + binary.MaxVarintLen16
	return p.appendRowKey(make([]byte, 0, overheadBytes+len(p.key)+len(sortKey)), sortKey)
}

// A requestID is a request ID with its parsed content.
type requestID struct {
	wire.RequestIDInfo
	// raw is the spelling under which a record is added.
	raw []byte
	// ignoresCase is set if the ID may also have records under other spellings.
	ignoresCase bool
}

func parseRequestID(raw []byte, state *wire.ShardState) requestID {
	if !wire.RuleCanonicalRequestIDs.IsActive(state.EntryVersion) {
		return requestID{RequestIDInfo: wire.ParseVersion1RequestID(raw), raw: raw}
	}
	id := requestID{RequestIDInfo: wire.ParseRequestID(raw), raw: raw}
	if id.Kind == wire.RequestIDTimed {
		if id.ignoresCase = id.TimeMs < state.CanonicalIdStartMs; !id.ignoresCase {
			id.raw = canonicalizeTimedID(raw)
		}
	}
	return id
}

// canonicalizeTimedID returns a UUID in lower case and a ULID in upper case. Libraries write them so, and
// then it does not allocate.
func canonicalizeTimedID(raw []byte) []byte {
	isULID := len(raw) == ulid.EncodedSize
	switch {
	case isULID && slices.ContainsFunc(raw, func(character byte) bool { return character >= 'a' }):
		return bytes.ToUpper(raw)
	case !isULID && slices.ContainsFunc(raw, func(character byte) bool { return 'A' <= character && character <= 'F' }):
		return bytes.ToLower(raw)
	}
	return raw
}

func (id requestID) getLegacySegment() segment {
	switch id.Kind {
	case wire.RequestIDNative:
		return segment{table: tableNativeRecords, hour: getHour(id.TimeMs)}
	case wire.RequestIDTimed:
		return segment{table: tableTimedRecords, hour: getHour(id.TimeMs)}
	default:
		return opaqueRecordSegment
	}
}

// getBucketPosition returns the first hash of the part of hash's bucket that the shard owns. Records are ordered by ID within it.
func getBucketPosition(hash uint64, shardRange *wire.HashRange) uint64 {
	return max(hash&^bucketMask, shardRange.First)
}

// getLegacyPosition returns the position of the ID's legacy record for a partition with hash.
func (id requestID) getLegacyPosition(hash uint64, shardRange *wire.HashRange) uint64 {
	if id.Kind == wire.RequestIDNative {
		return hash
	}
	return getBucketPosition(hash, shardRange)
}

func (id requestID) appendLegacyKey(buffer []byte, target partition, shardRange *wire.HashRange) []byte {
	buffer = id.getLegacySegment().appendNamespace(buffer, id.getLegacyPosition(target.hash, shardRange), target.namespaceID)
	return append(appendSized(buffer, id.raw), target.key...)
}

// A dataKey is a decoded row key or record key. Its slices alias the encoded key.
type dataKey struct {
	segment     segment
	position    uint64
	namespaceID uint32
	// name is a row's partition key, a legacy record's request ID, or the digests in the key of a keyed segment.
	name []byte
	// suffix is a row's sort key or a legacy record's partition key.
	suffix []byte
}

func decodeDataKey(key []byte) (dataKey, error) {
	if len(key) == 0 || key[0] != tableRows && (key[0] < tableNativeRecords || key[0] > tableChanges) {
		return dataKey{}, fmt.Errorf("key=%x is not in a data table", key)
	}
	decoded, rest := dataKey{segment: segment{table: key[0]}}, key[1:]
	if decoded.segment.isHourly() {
		if len(rest) < hourBytes {
			return dataKey{}, fmt.Errorf("key=%x has a truncated hour", key)
		}
		decoded.segment.hour, rest = binary.BigEndian.Uint32(rest), rest[hourBytes:]
	}
	if len(rest) < layout.PositionBytes+layout.NamespaceBytes {
		return dataKey{}, fmt.Errorf("key=%x has a truncated position or namespace", key)
	}
	decoded.position = binary.BigEndian.Uint64(rest)
	decoded.namespaceID = binary.BigEndian.Uint32(rest[layout.PositionBytes:])
	rest = rest[layout.PositionBytes+layout.NamespaceBytes:]
	if decoded.segment.isKeyed() {
		decoded.name = rest
		return decoded, nil
	}
	var ok bool
	if decoded.name, decoded.suffix, ok = cutSized(rest); !ok {
		return dataKey{}, fmt.Errorf("key=%x has an invalid length prefix", key)
	}
	return decoded, nil
}

// appendSized appends the length of data as a varint, then data.
func appendSized(buffer, data []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}

// cutSized is the inverse of appendSized.
func cutSized(buffer []byte) (data, rest []byte, ok bool) {
	length, rest, ok := layout.CutUvarint(buffer)
	if !ok || length > uint64(len(rest)) {
		return nil, nil, false
	}
	return rest[:length], rest[length:], true
}
