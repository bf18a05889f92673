// Package engine runs the Pebble database of a store: its options, the pacing of flushes and compactions,
// write pressure and failures. It does not interpret keys or values.
//
// Invariants:
//
//   - The write-ahead log is disabled. Pebble flushes whole memtables in order, so a crash keeps a prefix of
//     the commits of each WriteBuffer, and of the others.
//   - After its first failure the engine reports no success and modifies no file.
//   - The database is used only between Acquire and Release, because Pebble panics on use after Close.
package engine

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kiwave/kvgate/internal/background"
)

// ErrClosed is returned by calls on a closed Engine.
var ErrClosed = errors.New("kv: store is closed")

// Controls is the part of an Engine that neither reads nor writes keys.
type Controls interface {
	Flush() error
	FlushContext(ctx context.Context) error
	AdvancePacing(now time.Duration) (debtRatio float64)
	GetBackgroundQueue() *background.Queue
	HasBacklog() bool
	IsCompactionSaturated() bool
	ExceedsCache() bool
	TakeExpiredSurplus() bool
	IsFlushBlocked() bool
	WritePressure() string
	StallAge() time.Duration
	Statistics() Statistics
	RevokeSnapshots() (revokedCount int)
	Close() error
}

// An Engine is one open database. Its methods are safe for concurrent use.
type Engine struct {
	db            *pebble.DB
	pebbleOptions *pebble.Options
	fs            vfs.FS
	cacheBytes    int64
	health        *health
	pressure      *pressureMonitor
	pacer         *pacer
	deletions     *deletionMeter
	snapshots     snapshotSet
	buffers       *writeBuffers
	queue         background.Queue
	// markedUnpinnedBytes is getUnpinnedBytes at the last markUnpinnedTables, or nil before the first.
	markedUnpinnedBytes atomic.Pointer[uint64]
	// expiredSurplusBytes is the size of the expired keys that were deleted, less that of the commits since.
	expiredSurplusBytes atomic.Int64

	// activeCount counts the calls that use db. Close waits for them.
	activeCount atomic.Int64
	isClosed    atomic.Bool
	idle        chan struct{}
	// closed is the Done channel of the context that cancel ends.
	closed     <-chan struct{}
	cancel     context.CancelFunc
	stopping   <-chan struct{}
	background sync.WaitGroup
}

// Open opens the database in directory, and creates it if necessary.
func Open(directory string, options Options) (*Engine, error) {
	options, err := options.WithDefaults()
	if err != nil {
		return nil, err
	}
	e := &Engine{
		buffers:    newWriteBuffers(options),
		fs:         options.FS,
		cacheBytes: options.CacheBytes,
		health:     newHealth(options),
		pressure:   newPressureMonitor(options.getMemTableBytes()),
		deletions:  newDeletionMeter(options.getMemTableBytes()),
		idle:       make(chan struct{}, 1),
		stopping:   options.Stopping,
		snapshots:  snapshotSet{minAllowanceBytes: uint64(options.DiskReserveBytes / 16), open: make(map[*Snapshot]bool)},
	}
	if err := rewriteManifests(e.fs, directory); err != nil {
		return nil, fmt.Errorf("rewrite the manifests: %w", err)
	}
	e.pressure.level0.filters = newFilterBudget(options)
	e.pacer = newPacer(e.pressure, options.CPUCount)
	scheduler := newCompactionScheduler(e.health)
	e.pebbleOptions = newPebbleOptions(options, e.health, e.pacer, e.deletions, scheduler)
	// The database holds its own reference.
	defer e.pebbleOptions.Cache.Unref()
	if err := removeUnusedFiles(e.fs, directory); err != nil {
		return nil, err
	}
	if e.db, err = pebble.Open(directory, e.pebbleOptions); err != nil {
		if isUnmarkedDamage(err) {
			err = MarkCorruption(err)
		}
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	e.closed, e.cancel = ctx.Done(), cancel
	e.sampleTree()
	e.background.Go(e.flushDeletions)
	e.background.Go(func() { e.compactChains(ctx) })
	e.background.Go(func() { e.monitorTree(scheduler) })
	if err := e.checkSequenceNumbers(); err != nil {
		return nil, errors.Join(err, e.Close())
	}
	return e, nil
}

// isUnmarkedDamage selects the errors of pebble.Open that prove damage, although Pebble does not mark them as
// corruption. Any other error, such as a newer format or a stray file, may come from an intact store.
func isUnmarkedDamage(err error) bool {
	// A file is lost, or Pebble has taken a damaged manifest record for a torn tail, and misses the tables that later
	// records deleted.
	return errors.Is(err, fs.ErrNotExist) ||
		// There are tables, but no format marker.
		errors.Is(err, pebble.ErrDBNotPristine) ||
		// A table has another size than the manifest says. The error has no type.
		strings.Contains(err.Error(), "object size mismatch")
}

// GetBackgroundQueue returns the queue that drains the write buffers, for the owner's other deferred work.
func (e *Engine) GetBackgroundQueue() *background.Queue { return &e.queue }

// DB returns the database, for reads and manual compactions. Writes go through Commit or Ingest.
func (e *Engine) DB() *pebble.DB { return e.db }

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
func (e *Engine) monitorTree(scheduler *compactionScheduler) {
	for {
		e.sampleTree()
		scheduler.grantWaitingCompactions()
		select {
		case <-e.pressure.sampleRequested:
		case <-e.closed:
			return
		}
	}
}

func (e *Engine) sampleTree() {
	if err := e.pressure.takeSample(e.db); err != nil {
		e.health.handleBackgroundError(err)
	}
}

// checkSequenceNumbers detects damage to a manifest's second record, which Pebble takes for a torn tail.
// The first record lists the tables but not the last sequence number, so numbering would restart: the
// store would look empty, and its old keys would later reappear and shadow new writes.
func (e *Engine) checkSequenceNumbers() error {
	// Pebble exposes its next sequence number only as that of a snapshot.
	snapshot := e.db.NewSnapshot()
	nextNumber := e.db.Metrics().Snapshots.EarliestSeqNum
	levels, err := e.db.SSTables()
	if err = errors.Join(err, snapshot.Close()); err != nil {
		return err
	}
	for _, table := range slices.Concat(levels...) {
		if table.LargestSeqNum >= nextNumber {
			return MarkCorruption(fmt.Errorf("table=%s has sequence_number=%d, expected less than the manifest's next_sequence_number=%d",
				table.FileNum, table.LargestSeqNum, nextNumber))
		}
	}
	return nil
}

// CheckOpen returns an error once the store has failed or closed.
func (e *Engine) CheckOpen() error {
	if err := e.health.getFailure(); err != nil || !e.isClosed.Load() {
		return err
	}
	return ErrClosed
}

// Acquire keeps the database open until Release. It fails once the store has failed or closed.
func (e *Engine) Acquire() error {
	e.activeCount.Add(1)
	err := e.CheckOpen()
	if err != nil {
		e.Release()
	}
	return err
}

// Release ends a successful Acquire.
func (e *Engine) Release() {
	if e.activeCount.Add(-1) == 0 && e.isClosed.Load() {
		notify(e.idle)
	}
}

// waitFor blocks until done is closed, ctx ends, or the store fails, closes or is about to close.
func (e *Engine) waitFor(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-done:
	case <-e.health.failed:
	case <-e.closed:
		return ErrClosed
	case <-e.stopping:
		return ErrClosed
	}
	return e.health.getFailure()
}

// Commit atomically commits what build adds to a batch, after any write stall.
func (e *Engine) Commit(build func(*pebble.Batch) error) error {
	if err := e.Acquire(); err != nil {
		return err
	}
	defer e.Release()
	if err := e.waitForStallEnd(); err != nil {
		return err
	}
	batch := e.db.NewBatch()
	defer batch.Close()
	if err := build(batch); err != nil {
		return err
	}
	deletedRanges, err := findRangeDeletions(batch)
	if err != nil {
		return err
	}
	defer e.deletions.addRanges(deletedRanges)
	e.pacer.recordCall(batch.Len())
	return e.applyBatch(batch)
}

func (e *Engine) waitForStallEnd() error {
	if stallEnded := e.pressure.status.Load().stallEnded; stallEnded != nil {
		return e.waitFor(context.Background(), stallEnded)
	}
	return nil
}

func (e *Engine) applyBatch(batch *pebble.Batch) error {
	sizeBytes := batch.Len()
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	e.pressure.recordWrite(sizeBytes)
	if surplusBytes := e.expiredSurplusBytes.Load(); surplusBytes > 0 {
		e.expiredSurplusBytes.Add(-min(surplusBytes, int64(sizeBytes)))
	}
	return e.health.getFailure()
}

// CommitDurably is Commit between DrainBuffers and Flush.
func (e *Engine) CommitDurably(build func(*pebble.Batch) error) error {
	if err := e.DrainBuffers(); err != nil {
		return err
	}
	if err := e.Commit(build); err != nil {
		return err
	}
	return e.Flush()
}

// Flush makes everything that was committed before the call durable. On a full disk it waits for
// free space, for Options.Stopping or for Close.
func (e *Engine) Flush() error {
	return e.FlushContext(context.Background())
}

// FlushContext is Flush that also stops waiting at the end of ctx.
func (e *Engine) FlushContext(ctx context.Context) error {
	if err := e.Acquire(); err != nil {
		return err
	}
	defer e.Release()
	if err := e.DrainBuffers(); err != nil {
		return err
	}
	e.pacer.waiterCount.Add(1)
	defer e.pacer.waiterCount.Add(-1)
	flushed, err := e.db.AsyncFlush()
	if err != nil {
		return err
	}
	return e.waitFor(ctx, flushed)
}

// WritePressure returns why the store is close to a write stall, or an empty string.
func (e *Engine) WritePressure() string {
	return e.pressure.status.Load().reason
}

// Close waits for calls in progress and releases the store. It does not flush: the commits since the
// last Flush may be lost. Every Snapshot must be closed first.
func (e *Engine) Close() error {
	if e.isClosed.Swap(true) {
		return nil
	}
	e.cancel()
	// Pebble's Close waits for the flushes and compactions in progress.
	e.pacer.waiterCount.Add(1)
	e.pacer.compactionWaiterCount.Add(1)
	for e.activeCount.Load() > 0 {
		<-e.idle
	}
	e.background.Wait()
	e.health.isClosing.Store(true)
	return e.db.Close()
}

// notify signals a channel of capacity 1 without blocking.
func notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
