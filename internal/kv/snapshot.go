package kv

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/background"
	"github.com/kiwave/kvgate/internal/kv/engine"
	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// Checksum reads checksumStepBytes in each checksumStepInterval. That is 1 TB in six hours, for about a sixth of a core.
	checksumStepBytes    = 1 << 20
	checksumStepInterval = 20 * time.Millisecond
	// unpacedChecksumSteps lets a small shard finish at once.
	unpacedChecksumSteps = 16
)

// A Snapshot is a shard's content at one applied index. One goroutine at a time may use it. Any read
// can fail with ErrSnapshotRevoked.
type Snapshot struct {
	store *Store
	state *wire.ShardState
	// snapshot is nil once err is set.
	snapshot *engine.Snapshot
	err      error
	stream   chunkStream
	position snapshotPosition
	slice    background.Slice
}

// A snapshotPosition is the progress of a traversal. It pins no memtable or file between steps.
type snapshotPosition struct {
	isStarted bool
	segments  []segment
	// nextKey is the lower bound within segments[0], or nil for its start.
	nextKey []byte
}

// NewSnapshot captures the committed state. It must be called on the apply goroutine.
func (sh *Shard) NewSnapshot() *Snapshot {
	state := sh.State()
	snapshot := &Snapshot{store: sh.store, state: state, stream: chunkStream{state: state}}
	if sh.cursor != nil {
		snapshot.err = fmt.Errorf("%w: index=%d is partly applied", ErrSnapshotRevoked, sh.cursor.index)
	} else if snapshot.err = sh.buffer.Drain(); snapshot.err == nil {
		snapshot.snapshot, snapshot.err = sh.store.engine.NewSnapshot()
	}
	return snapshot
}

// State returns the state that the snapshot captured. It must not be modified.
func (s *Snapshot) State() *wire.ShardState { return s.state }

// NextChunk returns the next chunk for SnapshotReceiver.Write, or io.EOF after the last one. A chunk
// exceeds maxBytes by at most one row or record. There is at least one chunk. It overwrites buffer, which may be nil.
func (s *Snapshot) NextChunk(buffer []byte, maxBytes int) ([]byte, error) {
	if s.stream.isComplete {
		return nil, io.EOF
	}
	chunk, position := s.stream.startChunk(buffer), s.position
	err := s.visitEntries(&position, maxBytes-chunkHeaderBytes-chunkChecksumBytes, func(key, value []byte) error {
		s.slice.ChargeBytes(len(key) + len(value))
		chunk = appendChunkEntry(chunk, key, value)
		return nil
	})
	if err != nil {
		return nil, err
	}
	s.position = position
	return s.stream.sealChunk(chunk, len(position.segments) == 0), nil
}

// EstimateRemainingBytes returns the size on disk of the keys that follow the latest chunk. It omits the memtables.
func (s *Snapshot) EstimateRemainingBytes() (sizeBytes uint64, err error) {
	if err := s.store.engine.Acquire(); err != nil {
		return 0, err
	}
	defer s.store.engine.Release()
	for index, current := range s.position.segments {
		lower, upper := current.getBounds(s.state.Shard.HashRange)
		if index == 0 && s.position.nextKey != nil {
			lower = s.position.nextKey
		}
		segmentBytes, err := s.store.engine.EstimateDiskUsage(lower, upper)
		if err != nil {
			return 0, err
		}
		sizeBytes += segmentBytes
	}
	return sizeBytes, nil
}

// Checksum returns a hash of the logical content, which is equal on all replicas at one applied index.
func (s *Snapshot) Checksum(ctx context.Context) (uint64, error) {
	digest := xxhash.New()
	if err := addStateToChecksum(digest, s.state); err != nil {
		return 0, err
	}
	for position, stepCount := (snapshotPosition{}), 0; !position.isStarted || len(position.segments) > 0; stepCount++ {
		startedAt := time.Now()
		err := s.visitEntries(&position, checksumStepBytes, func(key, value []byte) error {
			s.slice.YieldIfUsedUp()
			return addEntryToChecksum(digest, key, value)
		})
		if err == nil && stepCount >= unpacedChecksumSteps {
			time.Sleep(checksumStepInterval - time.Since(startedAt))
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return 0, err
		}
	}
	return digest.Sum64(), nil
}

func addEntryToChecksum(digest *xxhash.Digest, key, value []byte) error {
	switch {
	case key[0] == tableRows && isHashHeaderKey(key):
		header, err := decodeStoredRow(key, value)
		if err != nil {
			return err
		}
		// Replicas differ in the dead version.
		addIntegers(digest, header.Version, header.ExpiresAtMs)
		value = header.Value[min(firstVersionOffset, len(header.Value)):]
	case key[0] == tableRows:
		value = layout.TrimChecksum(value)
	case key[0] == tableChanges:
		if _, err := decodeChangeRecord(key, value); err != nil {
			return engine.MarkCorruption(fmt.Errorf("key=%x: %w", key, err))
		}
	default:
		stored, err := decodeRecord(key, value)
		if err != nil {
			return engine.MarkCorruption(fmt.Errorf("key=%x: %w", key, err))
		}
		// The wording of a failure may differ between the releases of a rolling upgrade.
		if code := stored.result.GetCode(); code != wire.CodeOK && (segment{table: key[0]}).isKeyed() {
			stored.result = &wire.Result{Code: code}
			if value, err = stored.appendKeyedEncoding(nil, key); err != nil {
				return err
			}
		} else if code != wire.CodeOK {
			addIntegers(digest, uint64(code))
			value = value[:recordHeaderBytes]
		}
	}
	addIntegers(digest, uint64(len(key)), uint64(len(value)))
	addBytes(digest, key)
	addBytes(digest, value)
	return nil
}

// visitEntries advances position by about maxBytes, and calls visit for each record and live row.
func (s *Snapshot) visitEntries(position *snapshotPosition, maxBytes int, visit func(key, value []byte) error) (err error) {
	if s.err != nil {
		return s.err
	}
	if err := s.snapshot.Acquire(); err != nil {
		return err
	}
	defer s.snapshot.Release()
	if !position.isStarted {
		if position.segments, err = listSegments(s.snapshot.Reader(), s.state.Shard.HashRange); err != nil {
			return err
		}
		position.isStarted = true
	}
	for remainingBytes := max(maxBytes, 1); err == nil && remainingBytes > 0 && len(position.segments) > 0; {
		err = s.visitSegment(position, &remainingBytes, visit)
	}
	return err
}

func (s *Snapshot) visitSegment(position *snapshotPosition, remainingBytes *int, visit func(key, value []byte) error) (err error) {
	current := position.segments[0]
	lower, upper := current.getBounds(s.state.Shard.HashRange)
	if position.nextKey != nil {
		lower = position.nextKey
	}
	iterator, err := s.snapshot.Reader().NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	filter := deadRowFilter{reader: s.snapshot.Reader(), state: s.state}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		if *remainingBytes <= 0 {
			position.nextKey = bytes.Clone(iterator.Key())
			return nil
		}
		value, err := iterator.ValueAndErr()
		if err != nil {
			return err
		}
		*remainingBytes -= resultOverheadBytes + len(iterator.Key()) + len(value)
		isDead := isDroppedKey(s.state, iterator.Key()) || isExpiredChange(s.state, iterator.Key())
		if !isDead && (current == rowSegment || current.table == tableKeyedOpaqueRecords) {
			// A second fetch of the value would invalidate the first.
			_, _, isDead, err = filter.examineKey(iterator.Key(), value)
		}
		if err == nil && !isDead {
			err = visit(iterator.Key(), value)
		}
		if err != nil {
			return err
		}
	}
	position.segments, position.nextKey = position.segments[1:], nil
	return nil
}

// Close releases the snapshot. It is idempotent.
func (s *Snapshot) Close() {
	if s.snapshot != nil {
		s.snapshot.Close()
		s.snapshot, s.err = nil, errors.New("kv: snapshot is closed")
	}
}
