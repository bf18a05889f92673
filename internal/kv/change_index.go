package kv

import (
	"sync"
	"sync/atomic"

	"github.com/kiwave/kvgate/internal/wire"
)

// changeSlotCount makes a changeVersions 8 KiB, besides its buckets.
const changeSlotCount = 1024

// An addedChange is a record of the change table, in the memory of its batch.
type addedChange struct {
	hash, version uint64
	key, value    []byte
}

// A changeIndex is what a replica knows in memory about its recent changes. It saves the reads of idle buckets and
// partitions, and wakes those who wait for a partition. It is safe for concurrent use.
type changeIndex struct {
	// initialVersion is the shard's last change when the index was empty.
	initialVersion uint64
	// versions is nil until the first change.
	versions atomic.Pointer[changeVersions]
	// expiredVersion is raised before records are deleted, whereas the state is published afterwards.
	expiredVersion atomic.Uint64

	mutex   sync.Mutex
	waiters map[uint64]map[*ChangeWaiter]struct{}
}

// changeVersions has the version of the last change in each bucket, and in each slot, which hashes share.
type changeVersions struct {
	firstBucket uint64
	byBucket    []atomic.Uint64
	bySlot      [changeSlotCount]atomic.Uint64
}

// mayHaveChange reports whether a hash from first to last, which are in one bucket, may have a change after version.
func (x *changeIndex) mayHaveChange(first, last, version uint64) bool {
	switch versions := x.versions.Load(); {
	case x.initialVersion > version:
		return true
	case versions == nil:
		return false
	case first == last && versions.bySlot[first%changeSlotCount].Load() <= version:
		return false
	default:
		// A read can have a state from before a split, and so more buckets than the index.
		index := first/wire.BucketSize - versions.firstBucket
		return index >= uint64(len(versions.byBucket)) || versions.byBucket[index].Load() > version
	}
}

// prepareChangeIndex precedes the batch's commit.
func (b *Batch) prepareChangeIndex() {
	if b.state.Feeds == nil {
		return
	}
	// writeRecordExpiry deletes these hours.
	b.expireChanges(getHour(b.state.RequestWatermarkMs))
	b.shard.changes.expiredVersion.Store(b.state.Feeds.ExpiredVersion)
	if len(b.memory.addedChanges) > 0 {
		previous := b.shard.State()
		b.shard.changes.addChanges(b.memory.addedChanges, previous.Shard.HashRange)
		b.shard.store.changeTails.addChanges(b.shard.changeTail, b.memory.addedChanges, previous.LastChangeVersion)
	}
}

// addChanges must precede the publication of their state. hashRange is that of the previous state.
func (x *changeIndex) addChanges(changes []addedChange, hashRange *wire.HashRange) {
	versions := x.versions.Load()
	if versions == nil {
		firstBucket := hashRange.First / wire.BucketSize
		versions = &changeVersions{firstBucket: firstBucket, byBucket: make([]atomic.Uint64, hashRange.Last/wire.BucketSize-firstBucket+1)}
		x.versions.Store(versions)
	}
	for _, change := range changes {
		versions.byBucket[change.hash/wire.BucketSize-versions.firstBucket].Store(change.version)
		versions.bySlot[change.hash%changeSlotCount].Store(change.version)
	}
}

// wakeWaiters must follow the publication of the changes' state. The apply goroutine runs no waiter's callback.
func (x *changeIndex) wakeWaiters(changes []addedChange) {
	if len(changes) == 0 {
		return
	}
	var woken []map[*ChangeWaiter]struct{}
	x.mutex.Lock()
	for index := 0; index < len(changes) && len(x.waiters) > 0; index++ {
		if waiters := x.waiters[changes[index].hash]; waiters != nil {
			woken = append(woken, waiters)
			delete(x.waiters, changes[index].hash)
		}
	}
	x.mutex.Unlock()
	if woken != nil {
		go func(woken []map[*ChangeWaiter]struct{}) {
			for _, waiters := range woken {
				for waiter := range waiters {
					waiter.wake()
				}
			}
		}(woken)
	}
}

// A ChangeWaiter is a registered wait for the next change of one hash.
type ChangeWaiter struct {
	index *changeIndex
	hash  uint64
	wake  func()
}

// WaitForChange calls wake, on another goroutine, after the next change of hash. It returns nil instead if a read after version
// may have a change or fail already. A split or a snapshot wakes no waiter.
func (sh *Shard) WaitForChange(namespaceID uint32, hash, version uint64, wake func()) *ChangeWaiter {
	x, state := &sh.changes, sh.State()
	position := &wire.ChangePosition{First: hash, Last: hash, Version: version}
	if checkOwnership(state, hash) != nil || checkNamespace(state, namespaceID) != nil ||
		checkChangePosition(state, namespaceID, position) != nil {
		return nil
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.mayHaveChange(hash, hash, version) {
		return nil
	}
	if x.waiters == nil {
		x.waiters = map[uint64]map[*ChangeWaiter]struct{}{}
	}
	if x.waiters[hash] == nil {
		x.waiters[hash] = map[*ChangeWaiter]struct{}{}
	}
	waiter := &ChangeWaiter{index: x, hash: hash, wake: wake}
	x.waiters[hash][waiter] = struct{}{}
	return waiter
}

// Cancel reports whether it has prevented the call of wake.
func (w *ChangeWaiter) Cancel() bool {
	w.index.mutex.Lock()
	defer w.index.mutex.Unlock()
	waiters := w.index.waiters[w.hash]
	if _, isWaiting := waiters[w]; !isWaiting {
		return false
	}
	if delete(waiters, w); len(waiters) == 0 {
		delete(w.index.waiters, w.hash)
	}
	return true
}
