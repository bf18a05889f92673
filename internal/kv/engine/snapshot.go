package engine

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// revocationRetryWindow is how long after a revocation a new snapshot counts as its retry.
const revocationRetryWindow = time.Minute

// ErrSnapshotRevoked means that RevokeSnapshots has closed the snapshot. Its owner may start again with a new one.
var ErrSnapshotRevoked = errors.New("kv: the snapshot was revoked to free disk space")

// A Snapshot is a Pebble snapshot that the engine can revoke. Until it closes it pins every key that is
// deleted or overwritten anywhere in the database, not only those that its owner reads.
type Snapshot struct {
	engine   *Engine
	snapshot *pebble.Snapshot
	// initialPinnedBytes is Statistics.PinnedBytes at its creation. It is revocable once that has grown by allowanceBytes.
	initialPinnedBytes, allowanceBytes uint64
	// referenceCount is guarded by snapshotSet.mutex. Membership in snapshotSet.open is one reference.
	referenceCount int
	// released is closed once the snapshot pins nothing.
	released chan struct{}
}

type snapshotSet struct {
	minAllowanceBytes uint64

	mutex sync.Mutex
	open  map[*Snapshot]bool
	// A retry gets twice the allowance, so that a full node can still be backed up and drained under any workload.
	retryAllowanceBytes uint64
	revokedAt           time.Time
}

// NewSnapshot captures the committed keys. The caller must close the result.
func (e *Engine) NewSnapshot() (*Snapshot, error) {
	if err := e.Acquire(); err != nil {
		return nil, err
	}
	defer e.Release()
	set := &e.snapshots
	created := &Snapshot{engine: e, initialPinnedBytes: e.Statistics().PinnedBytes, snapshot: e.db.NewSnapshot(), referenceCount: 1}
	created.released = make(chan struct{})
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if time.Since(set.revokedAt) >= revocationRetryWindow {
		set.retryAllowanceBytes = 0
	}
	created.allowanceBytes = max(set.minAllowanceBytes, set.retryAllowanceBytes)
	set.open[created] = true
	return created, nil
}

// Acquire keeps the snapshot and the database open until Release.
func (s *Snapshot) Acquire() error {
	if err := s.engine.Acquire(); err != nil {
		return err
	}
	set := &s.engine.snapshots
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if !set.open[s] {
		s.engine.Release()
		return ErrSnapshotRevoked
	}
	s.referenceCount++
	return nil
}

// Reader may be used only between Acquire and Release.
func (s *Snapshot) Reader() pebble.Reader { return s.snapshot }

// Release ends a successful Acquire.
func (s *Snapshot) Release() {
	s.dropReference()
	s.engine.Release()
}

// Close releases the snapshot once no read is in progress. It is idempotent.
func (s *Snapshot) Close() {
	set := &s.engine.snapshots
	set.mutex.Lock()
	wasOpen := set.open[s]
	delete(set.open, s)
	set.mutex.Unlock()
	if wasOpen {
		s.dropReference()
	}
}

func (s *Snapshot) dropReference() {
	set := &s.engine.snapshots
	set.mutex.Lock()
	s.referenceCount--
	isUnused := s.referenceCount == 0
	set.mutex.Unlock()
	if isUnused {
		_ = s.snapshot.Close() // It cannot fail.
		close(s.released)
	}
}

// waitForOpenSnapshots does not wait for those that are created after its start.
func (e *Engine) waitForOpenSnapshots(ctx context.Context) error {
	e.snapshots.mutex.Lock()
	open := slices.Collect(maps.Keys(e.snapshots.open))
	e.snapshots.mutex.Unlock()
	for _, snapshot := range open {
		select {
		case <-snapshot.released:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// RevokeSnapshots closes the snapshots that have pinned more than their allowance.
func (e *Engine) RevokeSnapshots() (revokedCount int) {
	if e.Acquire() != nil {
		return 0
	}
	defer e.Release()
	set := &e.snapshots
	set.mutex.Lock()
	pinnedBytes := e.Statistics().PinnedBytes
	revoked := slices.DeleteFunc(slices.Collect(maps.Keys(set.open)), func(candidate *Snapshot) bool {
		return pinnedBytes-candidate.initialPinnedBytes <= candidate.allowanceBytes
	})
	for _, snapshot := range revoked {
		set.retryAllowanceBytes, set.revokedAt = max(set.retryAllowanceBytes, 2*snapshot.allowanceBytes), time.Now()
	}
	set.mutex.Unlock()
	for _, snapshot := range revoked {
		snapshot.Close()
	}
	return len(revoked)
}

// getUnpinnedBytes returns the part of Statistics.PinnedBytes that precedes every open snapshot.
func (e *Engine) getUnpinnedBytes() uint64 {
	e.snapshots.mutex.Lock()
	defer e.snapshots.mutex.Unlock()
	unpinnedBytes := e.Statistics().PinnedBytes
	for snapshot := range e.snapshots.open {
		unpinnedBytes = min(unpinnedBytes, snapshot.initialPinnedBytes)
	}
	return unpinnedBytes
}
