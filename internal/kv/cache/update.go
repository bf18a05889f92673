package cache

import (
	"bytes"

	"github.com/kiwave/kvgate/internal/kv/layout"
)

// An Update is the effect of one commit on a Shard. The zero value is ready for Start, and so is a finished one.
type Update struct {
	cache   *Shard
	stripes []*cacheStripe
	rows    []locatedRow
	// deletedRanges are those of range tombstones. They precede rows.
	deletedRanges []DeadRange
}

// Start begins a commit of shard. The changes follow, then UpdateDeadRanges, the commit itself and Finish.
func (u *Update) Start(shard *Shard) {
	u.cache = shard
}

// suspendStripe makes reads of stripe bypass the cache until Finish.
func (u *Update) suspendStripe(stripe *cacheStripe) {
	if stripe.epoch.Load()%2 == 0 {
		stripe.mutex.Lock()
		stripe.epoch.Add(1)
		stripe.mutex.Unlock()
		u.stripes = append(u.stripes, stripe)
	}
}

// ChangeRow retains its arguments until Finish.
func (u *Update) ChangeRow(rowKey []byte, changed layout.Row) {
	located := u.cache.locateRow(rowKey, changed)
	u.cache.rows.prefetchIndex(located.rowHash)
	if u.suspendStripe(located.stripe); changed.Version == 0 {
		located.stripe.removalCount.Add(1)
	}
	u.rows = append(u.rows, located)
}

// DeletePrefix takes a range tombstone within one partition. It drops more than prefix, since entries cannot be listed.
func (u *Update) DeletePrefix(prefix []byte) {
	u.dropStripe(u.cache.getStripe(prefix))
	u.deletedRanges = append(u.deletedRanges, DeadRange{Lower: bytes.Clone(prefix), Upper: layout.GetPrefixEnd(prefix)})
}

// DropAllRows empties the shard's part of the cache.
func (u *Update) DropAllRows() {
	for index := range u.cache.stripes {
		u.dropStripe(&u.cache.stripes[index])
	}
}

func (u *Update) dropStripe(stripe *cacheStripe) {
	u.suspendStripe(stripe)
	stripe.generation.Store(u.cache.lastGeneration.Add(1))
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	u.cache.partitions.removePartitionsLocked(stripe, func(*cachedPartition) bool { return true })
}

// UpdateDeadRanges must follow the commit's last change and precede the commit.
func (u *Update) UpdateDeadRanges() {
	cache := u.cache
	getNextEpoch := func(key []byte) uint64 { return cache.getStripe(key).epoch.Load() + 1 }
	for _, deleted := range u.deletedRanges {
		deleted.Epoch = getNextEpoch(deleted.Lower)
		cache.addDeadRange(deleted)
	}
	for _, changed := range u.rows {
		if !changed.stripe.hasDeadRanges.Load() {
			continue
		}
		cache.deadRangeMutex.Lock()
		if changed.row.Version == 0 {
			cache.deadRanges.addDeletedKey(changed.key, getNextEpoch(changed.key))
		} else {
			cache.deadRanges.RemoveKey(changed.key)
		}
		cache.deadRangeMutex.Unlock()
	}
}

// Finish follows a successful commit. It updates only rows that are cached, so that writes which
// nobody reads here, as on a follower, displace nothing.
func (u *Update) Finish(buffers *Buffers) {
	for index := range u.rows {
		changed := &u.rows[index]
		if stripe := changed.stripe; stripe.mayHavePartition(getPartitionID(changed.key)) {
			stripe.mutex.Lock()
			u.cache.partitions.updateRowLocked(stripe, changed.key, changed.row)
			stripe.mutex.Unlock()
		}
		u.cache.setSingleRow(changed, false, buffers)
	}
	for _, stripe := range u.stripes {
		stripe.epoch.Add(1)
	}
	u.cache.evictPartitions()
	clear(u.rows)
	clear(u.stripes)
	*u = Update{rows: u.rows[:0], stripes: u.stripes[:0]}
}
