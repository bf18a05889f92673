package raftlog

import (
	"errors"
	"fmt"
	"io"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// FirstIndex implements raft.Storage. Truncation advances it concurrently, and it can decrease
// once after Open; see Options.GetFlushedIndex.
func (l *Log) FirstIndex() (uint64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.index.base.index + 1, nil
}

// LastIndex implements raft.Storage.
func (l *Log) LastIndex() (uint64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.index.lastIndex(), nil
}

// Term implements raft.Storage. It performs no I/O.
func (l *Log) Term(i uint64) (uint64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case i < l.index.base.index:
		return 0, raft.ErrCompacted
	case i > l.index.lastIndex():
		return 0, raft.ErrUnavailable
	}
	return l.index.getID(i).term, nil
}

// Entries implements raft.Storage. It blocks on I/O for entries that are no longer cached. A read
// error or ErrCorrupt fails the store and is returned; raft panics with such an error.
func (l *Log) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	result := entryCollector{remainingBytes: maxSize}
	for next := lo; ; next = lo + uint64(len(result.entries)) {
		run, err := l.collectCached(next, hi, &result)
		if err == nil && run.segment != nil {
			err = l.collectStored(run, &result)
		}
		if err != nil {
			return nil, err
		}
		if result.full || lo+uint64(len(result.entries)) >= hi {
			return result.entries, nil
		}
	}
}

// IsCached reports whether Entries can return the entries from index on without I/O. Eviction is concurrent.
func (l *Log) IsCached(index uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return index >= l.firstCachedIndexLocked()
}

// entryCollector applies raft's size limit: the first entry is always included.
type entryCollector struct {
	entries        []*raftpb.Entry
	remainingBytes uint64
	full           bool
}

func (c *entryCollector) addEntry(entry *raftpb.Entry) bool {
	if c.remainingBytes != math.MaxUint64 {
		size := uint64(proto.Size(entry))
		c.full = size > c.remainingBytes
		c.remainingBytes -= min(size, c.remainingBytes)
	}
	if !c.full || len(c.entries) == 0 {
		c.entries = append(c.entries, entry)
	}
	return !c.full
}

// storedRun is the entries [lo, hi) of one record. It holds a reader reference on segment.
type storedRun struct {
	segment *segment
	offset  int64
	lo, hi  uint64
}

// collectCached collects [lo, hi) if lo is cached. Otherwise it returns the run that starts at lo.
func (l *Log) collectCached(lo, hi uint64, result *entryCollector) (storedRun, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case lo <= l.index.base.index:
		return storedRun{}, raft.ErrCompacted
	case lo > hi || hi > l.index.lastIndex()+1 || len(l.index.positions) == 0:
		return storedRun{}, raft.ErrUnavailable
	case lo == hi:
		return storedRun{}, nil
	}
	if first := l.firstCachedIndexLocked(); lo >= first {
		for _, entry := range l.cached[lo-first : hi-first] {
			if !result.addEntry(entry) {
				break
			}
		}
		return storedRun{}, nil
	}
	p := l.index.getPosition(lo)
	run := storedRun{offset: p.getOffset(), lo: lo, hi: lo + 1}
	for run.hi < hi && l.index.getPosition(run.hi) == p {
		run.hi++
	}
	var err error
	run.segment, err = l.store.acquireSegment(p.getSequence())
	return run, err
}

func (s *Store) acquireSegment(sequence uint32) (*segment, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.segments) == 0 {
		return nil, ErrClosed
	}
	if sequence < s.segments[0].sequence {
		return nil, raft.ErrCompacted // Only a log that Create replaced still refers to the segment.
	}
	acquired := s.segments[sequence-s.segments[0].sequence]
	acquired.readers.Add(1)
	return acquired, nil
}

func (l *Log) collectStored(run storedRun, result *entryCollector) error {
	r, entries, err := run.segment.readRecord(run.offset)
	run.segment.readers.Done()
	holdsRun := r.shardID == l.shardID && r.previous.index < run.lo && run.hi-1-r.previous.index <= uint64(len(entries))
	if errors.Is(err, io.EOF) || (err == nil && !holdsRun) {
		err = ErrCorrupt
	}
	if err != nil {
		err = fmt.Errorf("raftlog: read shard_id=%d index=%d segment=%d offset=%d: %w",
			l.shardID, run.lo, run.segment.sequence, run.offset, err)
		l.store.fail(err)
		return err
	}
	for _, entry := range entries[run.lo-1-r.previous.index : run.hi-1-r.previous.index] {
		if !result.addEntry(entry.toProto()) {
			break
		}
	}
	return nil
}
