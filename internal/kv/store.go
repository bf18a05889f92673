package kv

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kiwave/kvgate/internal/wire"
)

// Subdirectories of the store's directory.
const (
	databaseDirectoryName = "pebble"
	incomingDirectoryName = "incoming"
)

// ErrClosed is returned by calls on a closed Store.
var ErrClosed = errors.New("kv: store is closed")

// A Store holds the shards of one node. Its methods are safe for concurrent use.
type Store struct {
	db                *pebble.DB
	pebbleOptions     *pebble.Options
	fs                vfs.FS
	incomingDirectory string
	shards            []*Shard
	tombstones        []*wire.Tombstone
	health            *health
	pressure          *pressureMonitor
	pacer             *pacer
	rowCache          *rowCache
	receiverCount     atomic.Uint64
	// ingestionSlot serializes ingestions, each with its check for overlapping shards. It is a channel
	// because it is held across disk writes.
	ingestionSlot chan struct{}
	// destructionCount counts the shards whose deletion may be visible but is not durable.
	destructionCount atomic.Int64
	// durableFormatVersion is at most the format version on disk.
	durableFormatVersion atomic.Uint64

	// activeCount counts the calls that use db. Pebble panics on use after Close, so Close waits for them.
	activeCount atomic.Int64
	isClosed    atomic.Bool
	idle        chan struct{}
	closed      chan struct{}
	background  sync.WaitGroup
}

// Open opens the store in directory, and creates it if necessary.
func Open(directory string, options Options) (*Store, error) {
	options, err := options.withDefaults()
	if err != nil {
		return nil, err
	}
	s := &Store{
		fs:                options.FS,
		incomingDirectory: options.FS.PathJoin(directory, incomingDirectoryName),
		health:            newHealth(options),
		pressure:          newPressureMonitor(options.getMemTableBytes()),
		rowCache:          newRowCache(options.CacheBytes),
		ingestionSlot:     make(chan struct{}, 1),
		idle:              make(chan struct{}, 1),
		closed:            make(chan struct{}),
	}
	if err := rewriteManifests(s.fs, s.fs.PathJoin(directory, databaseDirectoryName)); err != nil {
		return nil, fmt.Errorf("rewrite the manifests in directory=%q: %w", directory, err)
	}
	s.pacer = newPacer(s.pressure, options.CPUCount)
	scheduler := newCompactionScheduler(s.health)
	s.pebbleOptions = newPebbleOptions(options, s.health, s.pacer, scheduler)
	// The database holds its own reference.
	defer s.pebbleOptions.Cache.Unref()
	if err := removeUnusedFiles(s.fs, s.fs.PathJoin(directory, databaseDirectoryName)); err != nil {
		return nil, fmt.Errorf("open store in directory=%q: %w", directory, err)
	}
	if s.db, err = pebble.Open(s.fs.PathJoin(directory, databaseDirectoryName), s.pebbleOptions); err != nil {
		// Pebble takes a damaged manifest record for a torn tail, and then misses the tables that later
		// records deleted. It does not mark that, or a lost file, as corruption.
		if errors.Is(err, fs.ErrNotExist) {
			err = markCorruption(err)
		}
		return nil, fmt.Errorf("open store in directory=%q: %w", directory, err)
	}
	s.pressure.takeSample(s.db)
	s.background.Go(func() { s.monitorTree(scheduler) })
	if err := s.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("load store in directory=%q: %w", directory, err), s.Close())
	}
	return s, nil
}

// removeUnusedFiles deletes two kinds of file that Pebble creates at every start and that hold no data.
// The options file has no checksum, so one damaged byte would fail every start as a mismatch. The
// write-ahead log is empty, but Open flushes after replaying it, and hangs if that flush fails for good.
func removeUnusedFiles(fileSystem vfs.FS, directory string) error {
	names, err := fileSystem.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if strings.HasPrefix(name, "OPTIONS-") || strings.HasSuffix(name, ".log") {
			err = errors.Join(err, fileSystem.Remove(fileSystem.PathJoin(directory, name)))
		}
	}
	return err
}

// monitorTree reacts to each change of the LSM tree, until the store closes.
func (s *Store) monitorTree(scheduler *compactionScheduler) {
	for {
		s.pressure.takeSample(s.db)
		scheduler.grantWaitingCompactions()
		select {
		case <-s.pressure.sampleRequested:
		case <-s.closed:
			return
		}
	}
}

func (s *Store) load() error {
	if err := s.checkSequenceNumbers(); err != nil {
		return err
	}
	if err := s.checkFormat(); err != nil {
		return err
	}
	if err := s.fs.RemoveAll(s.incomingDirectory); err != nil {
		return err
	}
	if err := s.fs.MkdirAll(s.incomingDirectory, 0o700); err != nil {
		return err
	}
	states, err := loadMessages[wire.ShardState](s.db, tableShardState)
	if err != nil {
		return err
	}
	for _, state := range states {
		if err := validateState(state); err != nil {
			return markCorruption(err)
		}
		s.shards = append(s.shards, s.newShard(state))
	}
	s.tombstones, err = loadMessages[wire.Tombstone](s.db, tableTombstone)
	return err
}

// checkSequenceNumbers detects damage to a manifest's second record, which Pebble takes for a torn tail.
// The first record lists the tables but not the last sequence number, so numbering would restart: the
// store would look empty, and its old keys would later reappear and shadow new writes.
func (s *Store) checkSequenceNumbers() error {
	// Pebble exposes its next sequence number only as that of a snapshot.
	snapshot := s.db.NewSnapshot()
	nextNumber := s.db.Metrics().Snapshots.EarliestSeqNum
	levels, err := s.db.SSTables()
	if err = errors.Join(err, snapshot.Close()); err != nil {
		return err
	}
	for _, table := range slices.Concat(levels...) {
		if table.LargestSeqNum >= nextNumber {
			return markCorruption(fmt.Errorf("table=%s has sequence_number=%d, expected less than the manifest's next_sequence_number=%d",
				table.FileNum, table.LargestSeqNum, nextNumber))
		}
	}
	return nil
}

// Shards returns the shards that existed at Open, ordered by ID.
func (s *Store) Shards() []*Shard { return s.shards }

// Tombstones returns the tombstones that existed at Open, ordered by shard ID and replica ID.
func (s *Store) Tombstones() []*wire.Tombstone { return s.tombstones }

// acquire keeps the database open until release. It fails once the store has failed or closed.
func (s *Store) acquire() error {
	if err := s.health.getFailure(); err != nil {
		return err
	}
	s.activeCount.Add(1)
	if s.isClosed.Load() {
		s.release()
		return ErrClosed
	}
	return nil
}

func (s *Store) release() {
	if s.activeCount.Add(-1) == 0 && s.isClosed.Load() {
		notify(s.idle)
	}
}

// waitFor blocks until done is closed, ctx ends, or the store fails or closes.
func (s *Store) waitFor(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-done:
	case <-s.health.failed:
	case <-s.closed:
		return ErrClosed
	}
	return s.health.getFailure()
}

// commit atomically commits what build adds to a batch, after any write stall.
func (s *Store) commit(build func(*pebble.Batch) error) error {
	if err := s.acquire(); err != nil {
		return err
	}
	defer s.release()
	if stallEnded := s.pressure.status.Load().stallEnded; stallEnded != nil {
		if err := s.waitFor(context.Background(), stallEnded); err != nil {
			return err
		}
	}
	batch := s.db.NewBatch()
	defer batch.Close()
	if err := build(batch); err != nil {
		return err
	}
	sizeBytes := batch.Len()
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	s.pressure.recordWrite(sizeBytes)
	s.pacer.recordCall(sizeBytes)
	return s.health.getFailure()
}

func (s *Store) commitDurably(build func(*pebble.Batch) error) error {
	if err := s.commit(build); err != nil {
		return err
	}
	return s.Flush()
}

// Flush makes everything that was committed before the call durable. On a full disk it waits for
// free space or for Close.
func (s *Store) Flush() error {
	return s.FlushContext(context.Background())
}

// FlushContext is Flush that also stops waiting at the end of ctx.
func (s *Store) FlushContext(ctx context.Context) error {
	if err := s.acquire(); err != nil {
		return err
	}
	defer s.release()
	s.pacer.waiterCount.Add(1)
	defer s.pacer.waiterCount.Add(-1)
	flushed, err := s.db.AsyncFlush()
	if err != nil {
		return err
	}
	return s.waitFor(ctx, flushed)
}

// WritePressure returns why the store is close to a write stall, or an empty string.
func (s *Store) WritePressure() string {
	return s.pressure.status.Load().reason
}

// Close waits for calls in progress and releases the store. It does not flush: the commits since the
// last Flush may be lost. Every Snapshot must be closed first.
func (s *Store) Close() error {
	if s.isClosed.Swap(true) {
		return nil
	}
	close(s.closed)
	// Pebble's Close waits for the flushes and compactions in progress.
	s.pacer.waiterCount.Add(1)
	s.pacer.compactionWaiterCount.Add(1)
	for s.activeCount.Load() > 0 {
		<-s.idle
	}
	s.background.Wait()
	s.health.isClosing.Store(true)
	return s.db.Close()
}

// notify signals a channel of capacity 1 without blocking.
func notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
