package kv

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kiwave/kvgate/internal/kv/engine"
	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// The field numbers of wire.BackupEntries.
const (
	rowsFieldNumber    protowire.Number = 1
	recordsFieldNumber protowire.Number = 2
)

// errPageFull ends a traversal before the entry that is being visited.
var errPageFull = errors.New("the page is full")

// A RangeReader reads the rows and request records of some partitions of a Snapshot as
// wire.BackupEntries. One goroutine at a time may use it.
type RangeReader struct {
	// snapshot shares the Pebble snapshot, and its state has the positions to traverse as its hash range.
	snapshot  Snapshot
	segments  []segment
	hashRange *wire.HashRange
	// namespaces is nil, or has the only namespaces to read.
	namespaces *wire.NamespaceSet
	filter     deadRowFilter
	// shardState is the snapshot's own.
	shardState          *wire.ShardState
	acceptsKeyedRecords bool
}

// NewRangeReader returns a reader, valid until the snapshot closes, of a prefix of request.HashRange.
// The shard must contain the first hash. The prefix ends at the end of a bucket, of the shard or of the request.
func (s *Snapshot) NewRangeReader(request *wire.OpenRangeRequest) (*RangeReader, error) {
	if s.err != nil {
		return nil, s.err
	}
	if err := s.snapshot.Acquire(); err != nil {
		return nil, err
	}
	defer s.snapshot.Release()
	shardRange := s.state.Shard.HashRange
	hashRange := &wire.HashRange{First: request.HashRange.First, Last: min(request.HashRange.Last, shardRange.Last)}
	if request.TargetBytes != 0 {
		sizeBytes, err := s.store.engine.EstimateDiskUsage(rowSegment.getBounds(hashRange))
		if err != nil {
			return nil, err
		}
		partCount := sizeBytes/request.TargetBytes + 1
		hashRange.Last = min(hashRange.Last, (hashRange.First+(hashRange.Last-hashRange.First)/partCount)|bucketMask)
	}
	positions := &wire.HashRange{First: hashRange.First, Last: hashRange.Last}
	if !request.RowsOnly {
		// A record is positioned at the start of its bucket.
		positions.First = max(hashRange.First&^bucketMask, shardRange.First)
	}
	reader := &RangeReader{
		snapshot: *s, segments: []segment{rowSegment}, hashRange: hashRange, namespaces: request.Namespaces,
		shardState: s.state, acceptsKeyedRecords: request.AcceptsKeyedRecords,
	}
	reader.snapshot.state = &wire.ShardState{Shard: &wire.ShardDescriptor{HashRange: positions}, TimeMs: s.state.TimeMs}
	reader.snapshot.state.Namespaces = s.state.Namespaces
	reader.snapshot.state.Roles = s.state.Roles
	reader.snapshot.state.HashHeaderNamespaces = s.state.HashHeaderNamespaces
	reader.filter = deadRowFilter{reader: s.snapshot.Reader(), state: reader.snapshot.state}
	var err error
	if !request.RowsOnly {
		reader.segments, err = listSegments(s.snapshot.Reader(), positions)
		// A result is read with its record, and a purge mark only redacts it.
		reader.segments = slices.DeleteFunc(reader.segments, func(listed segment) bool {
			return listed != rowSegment && !listed.holdsRequestRecords()
		})
	}
	return reader, err
}

// HashRange returns the partition hashes that the reader covers.
func (r *RangeReader) HashRange() *wire.HashRange { return r.hashRange }

// ReadEntries returns the entries from cursor on, which exceed maxBytes by at most one entry. A cursor is the
// least key that has not been read.
func (r *RangeReader) ReadEntries(cursor []byte, maxBytes int) (*wire.ReadRangeResponse, error) {
	positions := r.snapshot.state.Shard.HashRange
	position := snapshotPosition{isStarted: true, segments: r.segments}
	for ; len(position.segments) > 0; position.segments = position.segments[1:] {
		if lower, upper := position.segments[0].getBounds(positions); bytes.Compare(cursor, upper) < 0 {
			if bytes.Compare(cursor, lower) > 0 {
				position.nextKey = cursor
			}
			break
		}
	}
	response := &wire.ReadRangeResponse{}
	var scratch wire.BackupRow
	err := r.snapshot.visitEntries(&position, maxBytes, func(key, value []byte) error {
		// visitEntries counts the stored bytes, which exclude a record's shared or detached result.
		if len(response.Entries) >= max(maxBytes, 1) || response.Failure != nil {
			position.nextKey = bytes.Clone(key)
			return errPageFull
		}
		if response.Entries == nil {
			response.Entries = make([]byte, 0, maxBytes+maxBytes/16)
		}
		if err := r.appendEntry(response, &scratch, key, value); err != nil {
			return fmt.Errorf("key=%x: %w", key, err)
		}
		return nil
	})
	if errors.Is(err, errPageFull) {
		err = nil
	}
	if response.NextCursor = position.nextKey; len(position.segments) > 0 && position.nextKey == nil {
		response.NextCursor, _ = position.segments[0].getBounds(positions)
	}
	return response, err
}

func (r *RangeReader) appendEntry(response *wire.ReadRangeResponse, scratch *wire.BackupRow, key, value []byte) error {
	decoded, err := decodeDataKey(key)
	switch {
	case err != nil:
		return engine.MarkCorruption(err)
	case r.namespaces != nil && !r.namespaces.Contains(decoded.namespaceID):
	case decoded.namespaceID == stagingNamespaceID || decoded.segment == rowSegment && isAuxiliaryKey(key):
	case decoded.segment == rowSegment && r.hashRange.Contains(decoded.position):
		stored, err := layout.DecodeRow(layout.TrimChecksum(value)) // visitEntries has verified it.
		if err != nil {
			return engine.MarkCorruption(err)
		}
		if stored, err = r.filter.resolveRow(key, stored); err != nil {
			return err
		}
		fillBackupRow(scratch, decoded, stored)
		response.RowCount++
		return appendEntryField(response, rowsFieldNumber, scratch)
	case decoded.segment == rowSegment:
	case wire.RuleKeyedRecords.IsActive(r.shardState.EntryVersion) && !r.acceptsKeyedRecords:
		response.Failure = wire.NewFailure(wire.CodeInvalidArgument,
			"the cluster has request records of entry_version=%d, which the calling release does not know; upgrade the kvgate executable",
			r.shardState.EntryVersion)
	default:
		records := recordReader{view: &view{db: r.snapshot.snapshot.Reader()}, state: r.shardState, watermarkMs: r.shardState.RequestWatermarkMs}
		entry, err := records.readBackupRecord(key, decoded, value, r.hashRange)
		if err = records.closeIterator(err); entry == nil || err != nil {
			return err
		}
		response.RecordCount++
		return appendEntryField(response, recordsFieldNumber, entry)
	}
	return nil
}

func fillBackupRow(row *wire.BackupRow, key dataKey, stored layout.Row) {
	row.NamespaceId, row.PartitionKey, row.SortKey = key.namespaceID, key.name, key.suffix
	row.SetHash(key.position)
	row.Value, row.Version, row.ExpiresAtMs, row.IsHashExpiry = stored.Value, stored.Version, stored.ExpiresAtMs, stored.IsHashExpiry
}

func appendEntryField(response *wire.ReadRangeResponse, number protowire.Number, entry marshaler) error {
	size := entry.SizeVT()
	header := protowire.AppendVarint(protowire.AppendTag(response.Entries, number, protowire.BytesType), uint64(size))
	response.Entries = slices.Grow(header, size)[:len(header)+size]
	_, err := entry.MarshalToSizedBufferVT(response.Entries[len(header):])
	return err
}
