package kv

// maxVerifiedKeys bounds the keys of an unverified range that one commit examines.
const maxVerifiedKeys = 4096

// committedDeadRanges is one view's access to shardCache.deadRanges.
//
// Invariant: a commit removes each key that it puts from those ranges before Pebble shows the row. So a
// range that a view finds after it has opened its iterator has no row that is more recent than the range.
// The range's epoch excludes the opposite case, an iterator that precedes the deletions.
type committedDeadRanges struct {
	cache  *shardCache
	stripe *cacheStripe
	// isApplying is set for the view of a Batch, with which no commit of the shard is concurrent.
	isApplying bool
	// unshared has the ranges that a concurrent commit may have outdated. They hold for the view's iterator.
	unshared deadRangeSet
}

func (r *committedDeadRanges) findRange(query deadRange, reverse bool) (deadRange, bool) {
	own, hasOwn := r.unshared.findRange(query, reverse)
	if hasOwn && reverse {
		query.lower = own.upper
	} else if hasOwn {
		query.upper = own.lower
	}
	if r.stripe.hasDeadRanges.Load() && !query.isEmpty() {
		r.cache.mutex.Lock()
		defer r.cache.mutex.Unlock()
		if shared, found := r.cache.deadRanges.findRange(query, reverse); found {
			return shared, true
		}
	}
	return own, hasOwn
}

func (r *committedDeadRanges) addRange(added deadRange) {
	r.cache.mutex.Lock()
	defer r.cache.mutex.Unlock()
	if r.isApplying || added.epoch%2 == 0 && r.stripe.epoch.Load() == added.epoch {
		r.cache.addDeadRangeLocked(added)
		return
	}
	// If commits are frequent, no long read ends without one, so the commits verify the range themselves.
	r.unshared.addRange(added)
	r.cache.unverifiedRange.CompareAndSwap(nil, &added)
}

func (c *shardCache) addDeadRangeLocked(added deadRange) {
	stripe := c.getStripe(added.lower)
	if added.timeMs != 0 {
		// For a read's fingerprint, skipping an expired row is the same as removing it.
		stripe.removalCount.Add(1)
	}
	stripe.hasDeadRanges.Store(true)
	c.deadRanges.addRange(added)
}

// verifyDeadRange continues a scan of the shard's unverified range, which records what is still dead.
func (b *Batch) verifyDeadRange() error {
	cache := b.shard.cache
	unverified := cache.unverifiedRange.Load()
	if unverified == nil {
		return nil
	}
	// The row before the range is included, because its old versions can be what made the range costly.
	lower := unverified.lower
	if previous := lower[:len(lower)-1]; lower[len(previous)] == 0 {
		lower = previous
	}
	next, err := b.visitCommittedRows(lower, unverified.upper, maxVerifiedKeys, func([]byte) {})
	if next == nil {
		cache.unverifiedRange.Store(nil)
	} else {
		cache.unverifiedRange.Store(&deadRange{lower: next, upper: unverified.upper})
	}
	return err
}

// visitCommittedRows is view.visitRows within one partition, except that it may omit expired rows.
func (b *Batch) visitCommittedRows(lower, upper []byte, maxKeyCount int, visit func(key []byte)) (next []byte, err error) {
	scanner, err := b.view.startScan(b.shard.cache, readStep{state: b.state, batch: b},
		scanRange{lower: lower, upper: upper, maxKeyCount: maxKeyCount, ignoresPendingRows: true})
	if err != nil {
		return nil, err
	}
	defer scanner.stop()
	return visitPositions(scanner.advance, func(key []byte, _ row) { visit(key) })
}

// updateDeadRanges must follow the commit's last change and precede the commit.
func (u *cacheUpdate) updateDeadRanges() {
	cache := u.cache
	getNextEpoch := func(key []byte) uint64 { return cache.getStripe(key).epoch.Load() + 1 }
	for _, deleted := range u.deletedRanges {
		deleted.epoch = getNextEpoch(deleted.lower)
		cache.mutex.Lock()
		cache.addDeadRangeLocked(deleted)
		cache.mutex.Unlock()
	}
	for _, changed := range u.rows {
		if !cache.getStripe(changed.key).hasDeadRanges.Load() {
			continue
		}
		cache.mutex.Lock()
		if changed.row.version == 0 {
			cache.deadRanges.addDeletedKey(changed.key, getNextEpoch(changed.key))
		} else {
			cache.deadRanges.removeKey(changed.key)
		}
		cache.mutex.Unlock()
	}
}
