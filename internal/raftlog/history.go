package raftlog

import (
	"errors"
	"fmt"
	"io"
	"slices"
)

// The history is the leading segments that hold only flushed entries. Only a lagging follower needs them, so
// Open replays the other segments as if the history had been truncated, and the truncator's goroutine indexes
// it afterwards. The duration of Open therefore does not depend on RetainBytes (journal/restart.md).
type history struct {
	segmentCount int
	// bases has the base at Open of each log that begins in the history.
	bases map[*Log]entryID
}

// maxCheckpointBytes covers the checkpoint of about 2,000 logs.
const maxCheckpointBytes = 64 << 10

// estimateHistoryLength returns the index of the newest segment whose checkpoint is flushed. Replay verifies it.
func (s *Store) estimateHistoryLength() (int, error) {
	buffer := make([]byte, maxCheckpointBytes)
	for index := len(s.segments) - 1; index > 0 && s.options.GetFlushedIndex != nil; index-- {
		current := s.segments[index]
		length, err := current.file.ReadAt(buffer, 0)
		if err != nil && !errors.Is(err, io.EOF) {
			return 0, fmt.Errorf("read segment=%d: %w", current.sequence, err)
		}
		isFlushed := true
		visitRecords(current.segmentHeader, buffer[:length], func(r record, entries []storedEntry, _ position) bool {
			if r.kind != kindAppend || len(entries) > 0 {
				return false
			}
			isFlushed = r.previous.index <= s.options.GetFlushedIndex(r.shardID, r.replicaID)
			return isFlushed
		})
		if isFlushed {
			return index, nil
		}
	}
	return 0, nil
}

// needsHistory reports whether truncation would have kept an entry that precedes the replayed records.
func (s *Store) needsHistory(logs replayer) bool {
	for shardID, l := range logs {
		if !l.isReset && l.index.base.index > min(l.state.Commit, s.options.GetFlushedIndex(shardID, l.replicaID)) {
			return true
		}
	}
	return false
}

// loadHistory extends the logs by the entries of the history, or drops the history if it is damaged. It
// precedes every truncation.
func (s *Store) loadHistory(skipped history) error {
	s.mutex.Lock()
	segments := slices.Clone(s.segments[:skipped.segmentCount+1])
	s.mutex.Unlock()

	logs := replayer{}
	var data []byte
	for index, current := range segments[:skipped.segmentCount] {
		select {
		case <-s.closing:
			return ErrClosed
		default:
		}
		var err error
		next := segments[index+1]
		if data, err = current.readContent(data, next); err != nil {
			return err
		}
		if end := visitRecords(current.segmentHeader, data, logs.applyRecord); end != int64(next.previousEnd) {
			s.options.Logger.Warn("raft log has an invalid record; discarding the segments whose entries are all flushed",
				"file", s.directory.makePath(current.sequence, segmentSuffix), "offset", end, "segment_count", skipped.segmentCount)
			return s.dropHistory(skipped.segmentCount)
		}
	}
	for l, base := range skipped.bases {
		if older := logs[l.shardID]; older != nil && older.replicaID == l.replicaID {
			l.prependEntries(older, base)
		}
	}
	return nil
}

func (s *Store) dropHistory(segmentCount int) error {
	for range segmentCount {
		if err := s.releaseOldestSegment(); err != nil {
			return err
		}
	}
	return nil
}

// prependEntries adds the entries of older through base, unless the log no longer starts there.
func (l *Log) prependEntries(older *replayedLog, base entryID) {
	extended := older.joinFragments()
	if !extended.contains(base.index) || extended.getID(base.index) != base {
		return
	}
	extended.removeAfter(base.index)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.index.base != base {
		return
	}
	extended.positions = append(extended.positions, l.index.positions...)
	extended.termStarts = append(extended.termStarts, l.index.termStarts...)
	l.index = extended
	if l.relocatedIndex <= base.index {
		l.relocatedIndex = min(older.index.base.index, base.index)
	}
}
