package cache

import (
	"bytes"

	"github.com/kiwave/kvgate/internal/kv/layout"
)

// An Update is the effect of one commit on a Shard. The zero value is ready for Start, and so is a finished one.
type Update struct {
	cache   *Shard
	stripes []*cacheStripe
	rows    []changedRow
	// deletedRanges are those of range tombstones. They precede rows.
	deletedRanges []DeadRange
}

type changedRow struct {
	key []byte
	row layout.Row
}

// Start begins a commit of shard. The changes follow, then UpdateDeadRanges, the commit itself and Finish.
func (u *Update) Start(shard *Shard) {
	u.cache = shard
}

// suspendStripe makes reads of stripe bypass the cache until Finish.
func (u *Update) suspendStripe(stripe *cacheStripe) {
	if stripe.epoch.Load()%2 == 0 {
		u.cache.mutex.Lock()
		stripe.epoch.Add(1)
		u.cache.mutex.Unlock()
		u.stripes = append(u.stripes, stripe)
	}
}

// ChangeRow retains its arguments until Finish.
func (u *Update) ChangeRow(rowKey []byte, changed layout.Row) {
	stripe := u.cache.getStripe(rowKey)
	if u.suspendStripe(stripe); changed.Version == 0 {
		stripe.removalCount.Add(1)
	}
	u.rows = append(u.rows, changedRow{rowKey, changed})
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
}

// UpdateDeadRanges must follow the commit's last change and precede the commit.
func (u *Update) UpdateDeadRanges() {
	cache := u.cache
	getNextEpoch := func(key []byte) uint64 { return cache.getStripe(key).epoch.Load() + 1 }
	for _, deleted := range u.deletedRanges {
		deleted.Epoch = getNextEpoch(deleted.Lower)
		cache.mutex.Lock()
		cache.addDeadRangeLocked(deleted)
		cache.mutex.Unlock()
	}
	for _, changed := range u.rows {
		if !cache.getStripe(changed.key).hasDeadRanges.Load() {
			continue
		}
		cache.mutex.Lock()
		if changed.row.Version == 0 {
			cache.deadRanges.addDeletedKey(changed.key, getNextEpoch(changed.key))
		} else {
			cache.deadRanges.RemoveKey(changed.key)
		}
		cache.mutex.Unlock()
	}
}

// Finish follows a successful commit. It updates only rows that are cached, so that writes which
// nobody reads here, as on a follower, displace nothing.
func (u *Update) Finish(buffers *Buffers) {
	for _, changed := range u.rows {
		stripe := u.cache.getStripe(changed.key)
		u.cache.partitions.updateRow(stripe.generation.Load(), changed.key, changed.row)
		u.cache.set(buffers.encodeKey(stripe, changed.key), changed.row, false)
	}
	for _, stripe := range u.stripes {
		stripe.epoch.Add(1)
	}
	clear(u.rows)
	clear(u.stripes)
	*u = Update{rows: u.rows[:0], stripes: u.stripes[:0]}
}
