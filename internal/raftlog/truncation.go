package raftlog

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// retainHintFactor times RetainBytes is the size up to which Retain is honored.
	retainHintFactor = 4
	// A dropped segment above oversizedSegmentFactor times SegmentBytes is not recycled.
	oversizedSegmentFactor = 2
	// relocationBatchBytes bounds what a relocation adds to one group commit.
	relocationBatchBytes = 1 << 20
	// maxLimitedDropDelay bounds the wait for resumeAtBytes under LimitRetainBytes, because a full disk gets no new bytes.
	maxLimitedDropDelay = 5 * time.Second
)

// truncator is the state of the goroutine that drops the oldest segments.
type truncator struct {
	store *Store
	// resumeAtBytes delays the next drop until the store has accepted as many bytes as the last drop
	// relocated. Otherwise more than RetainBytes of unapplied entries would be rewritten endlessly.
	resumeAtBytes int64
	droppedAt     time.Time
	// relocatedBytes counts for the drop in progress.
	relocatedBytes int64
}

func (t *truncator) run(skipped history) {
	s := t.store
	defer close(s.truncatorDone)
	err := s.loadHistory(skipped)
	for err == nil {
		select {
		case <-s.closing:
			return
		case <-s.wakeTruncator:
		}
		var dropped bool
		if dropped, err = t.dropOldestSegment(); dropped {
			notify(s.wakeTruncator)
		}
	}
	if !errors.Is(err, ErrClosed) {
		s.fail(fmt.Errorf("raftlog: truncate: %w", err))
	}
}

// dropOldestSegment drops one segment if the store is too large and no hint prevents it.
func (t *truncator) dropOldestSegment() (dropped bool, err error) {
	s := t.store
	oldest, totalBytes := s.findOldestSealedSegment()
	retainBytes := s.retainBytes.Load()
	if oldest != nil && oldest.sequence <= s.expiry.expiredSequence.Load() {
		retainBytes = 0
	}
	isOverdue := retainBytes < s.options.RetainBytes && time.Since(t.droppedAt) >= maxLimitedDropDelay
	if oldest == nil || totalBytes <= retainBytes || s.acceptedBytes.Load() < t.resumeAtBytes && !isOverdue {
		return false, nil
	}
	logs := s.Logs()
	honored := retention{
		honorsHint: totalBytes <= s.limitBytes.Load() && totalBytes/retainHintFactor <= retainBytes,
		honorsPins: totalBytes <= s.pinLimitBytes.Load(),
	}
	// Waiting rewrites nothing, so pinned entries are relocated only above the size that hints may reach.
	if honored.honorsHint && slices.ContainsFunc(logs, func(l *Log) bool { return l.isRetaining(oldest.sequence, honored) }) {
		return false, nil
	}
	if err := t.flushState(logs, oldest.sequence); err != nil {
		return false, err
	}
	t.relocatedBytes = 0
	for _, l := range logs {
		if err := t.evacuateLog(l, oldest.sequence, honored); err != nil {
			return false, err
		}
	}
	t.resumeAtBytes, t.droppedAt = s.acceptedBytes.Load()+t.relocatedBytes, time.Now()
	// The next segment's checkpoint, and every record that superseded an entry, must be durable first.
	if err := s.waitForDurability(); err != nil {
		return false, err
	}
	return true, s.releaseOldestSegment()
}

// findOldestSealedSegment returns nil if there is only one segment.
func (s *Store) findOldestSealedSegment() (oldest *segment, totalBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, segment := range s.segments {
		totalBytes += segment.fileBytes.Load()
	}
	if len(s.segments) < 2 {
		return nil, totalBytes
	}
	return s.segments[0], totalBytes
}

// releaseOldestSegment keeps the file as the spare, or removes it if there is one.
func (s *Store) releaseOldestSegment() error {
	s.mutex.Lock()
	oldest, hasSpare := s.segments[0], s.spare != nil
	s.segments = slices.Delete(s.segments, 0, 1)
	s.mutex.Unlock()
	oldest.readers.Wait()

	d := s.directory
	// An earlier run may have had larger segments than the disk can spare.
	if hasSpare || oldest.sequence <= s.expiry.agedSequence.Load() || oldest.fileBytes.Load() > oversizedSegmentFactor*s.options.SegmentBytes {
		return errors.Join(oldest.file.Close(), d.removeFile(oldest.sequence, segmentSuffix))
	}
	err := d.renameFile(d.makePath(oldest.sequence, segmentSuffix), d.makePath(oldest.sequence, temporarySuffix))
	if err != nil {
		return errors.Join(err, oldest.file.Close())
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.spare = oldest
	return nil
}

func (l *Log) isRetaining(sequence uint32, honored retention) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := l.findRetainedIndexLocked(honored)
	return l.index.contains(index) && l.index.getPosition(index).getSequence() == sequence
}

// flushState calls FlushState only if the segment holds an applied entry that is not flushed. A busy state machine has
// flushed those by itself, and a forced flush would delay its requests (journal/burst.md).
func (t *truncator) flushState(logs []*Log, sequence uint32) error {
	options := &t.store.options
	type progress struct{ appliedIndex, generation uint64 }
	observed := make([]progress, len(logs))
	isNeeded := false
	for i, l := range logs {
		l.mutex.Lock()
		observed[i] = progress{min(l.appliedIndex.Load(), l.state.Commit, l.index.lastIndex()), l.generation}
		l.mutex.Unlock()
		if options.GetFlushedIndex != nil && l.hasUnflushedEntry(sequence, observed[i].appliedIndex) {
			l.raiseFlushedIndex(observed[i].generation, min(options.GetFlushedIndex(l.shardID, l.replicaID), observed[i].appliedIndex))
		}
		isNeeded = isNeeded || l.hasUnflushedEntry(sequence, observed[i].appliedIndex)
	}
	if !isNeeded {
		return nil
	}
	if err := options.FlushState(); err != nil {
		return fmt.Errorf("FlushState: %w", err)
	}
	for i, l := range logs {
		l.raiseFlushedIndex(observed[i].generation, observed[i].appliedIndex)
	}
	return nil
}

// hasUnflushedEntry reports whether the oldest segment, which has the given sequence, holds one up to appliedIndex.
func (l *Log) hasUnflushedEntry(sequence uint32, appliedIndex uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	lo, hi := l.findRunLocked(sequence, l.flushedIndex)
	return lo < hi && lo <= appliedIndex
}

// raiseFlushedIndex does nothing if the log was reset since it had the given generation.
func (l *Log) raiseFlushedIndex(generation, index uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.generation == generation {
		l.flushedIndex = max(l.flushedIndex, index)
	}
}

// findRunLocked returns the first consecutive entries [lo, hi) above afterIndex that are in the
// oldest segment, which has the given sequence. If there are none, lo equals hi.
func (l *Log) findRunLocked(sequence uint32, afterIndex uint64) (lo, hi uint64) {
	isInSegment := func(index uint64) bool {
		return l.index.contains(index) && l.index.getPosition(index).getSequence() == sequence
	}
	lo = max(afterIndex, l.index.base.index) + 1
	for lo <= l.relocatedIndex && !isInSegment(lo) {
		lo++
	}
	for hi = lo; isInSegment(hi); {
		hi++
	}
	return lo, hi
}

// relocation is a run of entries to be copied to the newest segment.
type relocation struct{ lo, hi, generation uint64 }

// evacuateLog relocates the log's entries in the segment that are still needed, and truncates the rest.
func (t *truncator) evacuateLog(l *Log, sequence uint32, honored retention) error {
	for copiedIndex := uint64(0); ; {
		select {
		case <-t.store.closing:
			return ErrClosed
		default:
		}
		next, isTruncated := l.truncateOrPlanRelocation(sequence, honored, copiedIndex)
		if isTruncated {
			return nil
		}
		entries, err := l.Entries(next.lo, next.hi, relocationBatchBytes)
		if errors.Is(err, raft.ErrCompacted) || errors.Is(err, raft.ErrUnavailable) {
			continue // The log's user discarded the entries.
		}
		if err != nil {
			return err
		}
		p, sizeBytes, isCurrent := l.queueRelocation(next, entries)
		if !isCurrent {
			continue
		}
		if p == unwritten {
			return t.store.getFailure() // nil if Create replaced the log.
		}
		t.relocatedBytes += sizeBytes
		if err := t.store.waitForDurability(); err != nil {
			return err
		}
		next.hi = next.lo + uint64(len(entries))
		l.finishRelocation(next, p)
		copiedIndex = next.hi - 1
	}
}

// truncateOrPlanRelocation returns the next run to relocate. If there is none, it truncates the log
// through its last entry in the segment. The search starts above copiedIndex, because it is linear in the relocated entries.
func (l *Log) truncateOrPlanRelocation(sequence uint32, honored retention, copiedIndex uint64) (next relocation, isTruncated bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	disposableIndex := min(l.flushedIndex, l.state.Commit)
	if retainIndex := l.findRetainedIndexLocked(honored); retainIndex != 0 {
		disposableIndex = min(disposableIndex, retainIndex-1)
	}
	for _, afterIndex := range [...]uint64{max(disposableIndex, copiedIndex), disposableIndex} {
		if lo, hi := l.findRunLocked(sequence, afterIndex); lo < hi {
			return relocation{lo, hi, l.generation}, false
		}
	}
	oldBase := l.index.base
	for lo, hi := l.findRunLocked(sequence, 0); lo < hi; lo, hi = l.findRunLocked(sequence, 0) {
		l.uncacheBeforeLocked(hi)
		l.index.removeThrough(hi - 1)
	}
	if l.index.base != oldBase {
		// The durable Commit must not stay below the new base.
		l.store.mutex.Lock()
		defer l.store.mutex.Unlock()
		l.queueRecordLocked(l.makeRecord(kindAppend, l.state, l.index.lastID()), nil)
	}
	return relocation{}, true
}

// queueRelocation queues nothing, and clears isCurrent, if entries were replaced since the plan.
func (l *Log) queueRelocation(plan relocation, entries []*raftpb.Entry) (p position, sizeBytes int64, isCurrent bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.generation != plan.generation {
		return unwritten, 0, false
	}
	s := l.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	startBytes := s.acceptedBytes.Load()
	p = l.queueRecordLocked(l.makeRecord(kindRelocate, HardState{}, l.index.getID(plan.lo-1)), entries)
	return p, s.acceptedBytes.Load() - startBytes, true
}

// finishRelocation points the index at the copies, which are durable at p.
func (l *Log) finishRelocation(done relocation, p position) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.generation == done.generation {
		for index := done.lo; index < done.hi; index++ {
			l.index.setPosition(index, p)
		}
		l.relocatedIndex = max(l.relocatedIndex, done.hi-1)
	}
}
