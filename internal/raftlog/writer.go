package raftlog

import (
	"fmt"
	"time"
)

// truncationChecksPerSegment sets how often the writer wakes the truncator. Open does not wake it,
// because no log knows its applied index yet.
const truncationChecksPerSegment = 16

// maxSyncDeferral bounds the wait of a record from AppendWithDeferredSync (journal/write-path.md).
const maxSyncDeferral = time.Millisecond

// writer is the state of the goroutine that performs the group commits.
type writer struct {
	store *Store
	// group alternates with Store.pending.
	group    *group
	cache    cache
	unsynced unsyncedRecords
	// deferralTimer runs while unsynced has records whose sync is deferred.
	deferralTimer *time.Timer
	// writtenEnd is the position after the last written record.
	writtenEnd position
	// uncheckedBytes were written since the truncator was last woken.
	uncheckedBytes int64
}

// unsyncedRecords describes the groups that were written since the last sync.
type unsyncedRecords struct {
	// segment has sizeBytes of records that are not durable, or is nil.
	segment   *segment
	sizeBytes int64
	callbacks []func()
	cached    []cacheReference
}

func newWriter(store *Store) *writer {
	w := &writer{store: store, group: &group{}, deferralTimer: time.NewTimer(maxSyncDeferral)}
	w.deferralTimer.Stop()
	return w
}

func (w *writer) run() {
	s := w.store
	defer close(s.writerDone)
	for {
		var isSyncDue bool
		select {
		case <-s.wakeWriter:
		case <-w.deferralTimer.C:
			isSyncDue = true
		}
		stopped, err := w.commitPending(isSyncDue)
		if err != nil {
			s.fail(err)
		}
		if stopped || err != nil {
			return
		}
		if w.uncheckedBytes >= s.options.SegmentBytes/truncationChecksPerSegment {
			w.uncheckedBytes = 0
			notify(s.wakeTruncator)
		}
	}
}

// commitPending writes the pending group. Unless its sync is deferred, it then makes every written record durable
// and runs the callbacks. It reports whether the store had stopped, in which case no group follows.
func (w *writer) commitPending(isSyncDue bool) (stopped bool, err error) {
	s := w.store
	s.mutex.Lock()
	w.group, s.pending = s.pending, w.group
	stopped = s.stopped
	s.mutex.Unlock()
	defer w.group.reset()

	if err := s.getFailure(); err != nil {
		return true, err
	}
	needsSync := isSyncDue || stopped || w.group.needsSync
	if !needsSync && w.unsynced.segment == nil && len(w.group.chunks)+len(w.group.callbacks) > 0 {
		w.deferralTimer.Reset(maxSyncDeferral)
	}
	if err := w.writeGroup(needsSync); err != nil || !needsSync {
		return stopped, err
	}
	w.deferralTimer.Stop()
	return stopped, w.completeRecords()
}

// completeRecords follows a sync.
func (w *writer) completeRecords() error {
	s, synced := w.store, w.unsynced
	for _, callback := range synced.callbacks {
		if err := s.getFailure(); err != nil {
			return err
		}
		callback()
	}
	if len(synced.callbacks) > 0 {
		s.options.AfterCallbacks()
	}
	w.cache.addReferences(synced.cached)
	w.cache.evictEntries(s.options.CacheBytes, w.writtenEnd)
	clear(synced.callbacks)
	clear(synced.cached)
	w.unsynced = unsyncedRecords{callbacks: synced.callbacks[:0], cached: synced.cached[:0]}
	return nil
}

func (w *writer) writeGroup(needsSync bool) error {
	s := w.store
	w.unsynced.callbacks = append(w.unsynced.callbacks, w.group.callbacks...)
	w.unsynced.cached = append(w.unsynced.cached, w.group.cached...)
	if len(w.group.chunks) == 0 && w.unsynced.segment == nil {
		return nil
	}
	s.syncStart.Store(int64(time.Since(s.openedAt)) + 1)
	defer s.syncStart.Store(0)
	for _, c := range w.group.chunks {
		data := w.group.buffer[c.start:c.end]
		if err := w.writeChunk(c.segment, c.offset, data); err != nil {
			return fmt.Errorf("raftlog: write segment=%d offset=%d: %w", c.segment.sequence, c.offset, err)
		}
		w.unsynced.segment = c.segment
		w.unsynced.sizeBytes += int64(len(data))
		w.writtenEnd = makePosition(c.segment.sequence, c.offset+int64(len(data)))
		w.uncheckedBytes += int64(len(data))
	}
	if !needsSync {
		return nil
	}
	err := w.syncSegment()
	if err == nil && s.options.ObserveSync != nil {
		s.options.ObserveSync(s.SyncAge())
	}
	return err
}

func (w *writer) writeChunk(target *segment, offset int64, data []byte) error {
	if offset > 0 {
		return target.writeAt(data, offset, w.store.options.SegmentBytes)
	}
	// The new header claims that the previous segment is complete.
	if err := w.syncSegment(); err != nil {
		return err
	}
	return w.createSegment(target, data)
}

func (w *writer) syncSegment() error {
	target := w.unsynced.segment
	if target == nil {
		return nil
	}
	if err := target.file.SyncData(); err != nil {
		return fmt.Errorf("raftlog: sync segment=%d: %w", target.sequence, err)
	}
	w.store.durableBytes.Add(w.unsynced.sizeBytes)
	w.unsynced.segment, w.unsynced.sizeBytes = nil, 0
	return nil
}

// createSegment writes the first chunk under a temporary name, so that no crash leaves a segment
// with a torn or stale header.
func (w *writer) createSegment(target *segment, data []byte) error {
	s := w.store
	s.mutex.Lock()
	spare := s.spare
	s.spare = nil
	s.mutex.Unlock()

	temporaryPath := s.directory.makePath(target.sequence, temporarySuffix)
	if spare != nil {
		temporaryPath = s.directory.makePath(spare.sequence, temporarySuffix)
		target.file = spare.file
		target.fileBytes.Store(spare.fileBytes.Load())
	} else {
		file, err := s.options.FS.OpenReadWrite(temporaryPath, writeCategory)
		if err != nil {
			return err
		}
		target.file = file
	}
	if err := target.writeAt(data, 0, s.options.SegmentBytes); err != nil {
		return err
	}
	if err := target.file.Sync(); err != nil {
		return err
	}
	return s.directory.renameFile(temporaryPath, s.directory.makePath(target.sequence, segmentSuffix))
}
