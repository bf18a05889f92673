package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

var (
	// ErrCorrupt marks a record that fails verification when it is read back.
	ErrCorrupt = errors.New("corrupt data")
	// ErrUnknownVersion is returned by Open for a segment in a format that this build cannot read.
	ErrUnknownVersion = errors.New("unknown format version")
	// ErrClosed is returned for entries that would have to be read from a closed store.
	ErrClosed = errors.New("raftlog: store is closed")
)

// Store holds the Raft logs of one node. It is safe for concurrent use.
type Store struct {
	options   Options
	directory *segmentDirectory
	openedAt  time.Time

	mutex sync.Mutex
	logs  map[uint64]*Log
	// segments has consecutive sequence numbers. The last one receives new records at tailOffset.
	segments   []*segment
	tailOffset int64
	// spare is a dropped segment whose file the next segment overwrites.
	spare   *segment
	pending *group
	// stopped is set by Close or by a failure. A stopped store queues nothing.
	stopped bool

	acceptedBytes, durableBytes atomic.Int64
	// retainBytes is Options.RetainBytes, or less after LimitRetainBytes.
	retainBytes atomic.Int64
	// limitBytes and pinLimitBytes are the arguments of LimitRetainBytes.
	limitBytes, pinLimitBytes atomic.Int64
	// syncStart is one more than the nanoseconds from openedAt to the running write, or 0 if idle.
	syncStart atomic.Int64
	failure   atomic.Pointer[error]
	// createdSequence is that of the newest segment whose file has its final name.
	createdSequence atomic.Uint32
	expiry          expiryState

	wakeWriter, wakeTruncator chan struct{}
	closing                   chan struct{}
	writerDone, truncatorDone chan struct{}
	closeOnce                 func() error
}

// Open recovers the store in directory, or creates it. The recovered state is durable on return.
func Open(directory string, options Options) (*Store, error) {
	store, err := openStore(directory, options.withDefaults())
	if err != nil {
		return nil, fmt.Errorf("raftlog: open directory=%q: %w", directory, err)
	}
	return store, nil
}

func openStore(path string, options Options) (*Store, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	directory, err := openDirectory(options.FS, path)
	if err != nil {
		return nil, err
	}
	s := &Store{
		options: options, directory: directory, openedAt: time.Now(),
		logs: map[uint64]*Log{}, pending: &group{},
		wakeWriter: make(chan struct{}, 1), wakeTruncator: make(chan struct{}, 1),
		closing: make(chan struct{}), writerDone: make(chan struct{}), truncatorDone: make(chan struct{}),
	}
	s.retainBytes.Store(options.RetainBytes)
	s.limitBytes.Store(math.MaxInt64)
	s.pinLimitBytes.Store(math.MaxInt64)
	s.closeOnce = sync.OnceValue(s.shutDown)
	w := &writer{store: s, group: &group{}}
	skipped, err := s.recoverLogs()
	if err == nil {
		// The new header seals the previous segment at its last valid record.
		s.startSegmentLocked()
		_, err = w.commitPending()
	}
	if err != nil {
		return nil, errors.Join(err, s.closeFiles())
	}
	go w.run()
	go (&truncator{store: s}).run(skipped)
	return s, nil
}

// Logs returns the existing logs, ordered by shard ID. After Open these are the recovered ones.
func (s *Store) Logs() []*Log {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.listLogsLocked()
}

func (s *Store) listLogsLocked() []*Log {
	return slices.SortedFunc(maps.Values(s.logs), func(a, b *Log) int { return cmp.Compare(a.shardID, b.shardID) })
}

// Create returns an empty log, which replaces any log of shardID. It is ordered like Append.
func (s *Store) Create(shardID, replicaID uint64) *Log {
	l := &Log{store: s, shardID: shardID, replicaID: replicaID}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queueRecordLocked(l.makeRecord(kindReset, HardState{}, entryID{}), nil)
	s.logs[shardID] = l
	return l
}

// SyncAge returns how long the write and sync in progress have been running, or 0 if there is none.
func (s *Store) SyncAge() time.Duration {
	start := s.syncStart.Load()
	if start == 0 {
		return 0
	}
	return time.Since(s.openedAt) - time.Duration(start-1)
}

// PendingBytes returns the size of the records that are accepted and not yet durable. Append never
// blocks, so the caller bounds this queue by admission control.
func (s *Store) PendingBytes() int64 {
	durableBytes := s.durableBytes.Load() // Loaded first, so that the difference is never negative.
	return s.acceptedBytes.Load() - durableBytes
}

// AcceptedBytes returns the size of all records accepted since Open.
func (s *Store) AcceptedBytes() int64 { return s.acceptedBytes.Load() }

// DurableBytes returns the part of AcceptedBytes that is on the disk.
func (s *Store) DurableBytes() int64 { return s.durableBytes.Load() }

// SizeBytes returns the size of the segments.
func (s *Store) SizeBytes() int64 {
	_, totalBytes := s.findOldestSealedSegment()
	return totalBytes
}

// CheckSegments fails if the file of a segment in use was deleted, which no write or fsync reports.
func (s *Store) CheckSegments() error {
	// The bounds are read in this order because a segment is named before it counts as created, and
	// leaves s.segments before its file is removed.
	lastSequence := s.createdSequence.Load()
	sequences, err := s.directory.listSequences(segmentSuffix)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, segment := range s.segments {
		if _, isListed := slices.BinarySearch(sequences, segment.sequence); !isListed && segment.sequence <= lastSequence {
			return fmt.Errorf("the Raft log segment path=%s was deleted", s.directory.makePath(segment.sequence, segmentSuffix))
		}
	}
	return nil
}

// LimitRetainBytes replaces Options.RetainBytes with limitBytes if that is less. The store then drops
// segments without waiting for further writes. Above limitBytes it also ignores hints, and above pinLimitBytes pins.
// The writes of any log take the store to limitBytes, so a pin needs a pinLimitBytes that is several segments higher.
func (s *Store) LimitRetainBytes(limitBytes, pinLimitBytes int64) {
	s.pinLimitBytes.Store(pinLimitBytes)
	s.limitBytes.Store(limitBytes)
	s.retainBytes.Store(min(limitBytes, s.options.RetainBytes))
	if limitBytes < s.options.RetainBytes {
		notify(s.wakeTruncator)
	}
}

// Close makes the accepted records durable, runs their callbacks and stops the store's goroutines.
// It waits for a running FlushState, and returns the store's failure, if any.
func (s *Store) Close() error { return s.closeOnce() }

func (s *Store) shutDown() error {
	close(s.closing)
	<-s.truncatorDone
	s.stop()
	<-s.writerDone
	return errors.Join(s.getFailure(), s.closeFiles())
}

func (s *Store) stop() {
	s.mutex.Lock()
	s.stopped = true
	s.mutex.Unlock()
	notify(s.wakeWriter)
}

func (s *Store) closeFiles() error {
	s.mutex.Lock()
	segments := append(s.segments, s.spare) //nolint:gocritic // s.segments is cleared below.
	s.segments, s.spare = nil, nil
	s.mutex.Unlock()
	var err error
	for _, segment := range segments {
		if segment != nil && segment.file != nil {
			segment.readers.Wait()
			err = errors.Join(err, segment.file.Close())
		}
	}
	return errors.Join(err, s.directory.lock.Close())
}

// fail stops the store for good: after a failed fsync the page cache no longer reflects the disk.
func (s *Store) fail(err error) {
	if s.failure.CompareAndSwap(nil, &err) {
		s.stop()
		s.options.OnFailure(err)
	}
}

func (s *Store) getFailure() error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
