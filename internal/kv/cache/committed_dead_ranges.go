package cache

// CommittedDeadRanges is one reader's access to Shard.deadRanges.
//
// Invariant: a commit removes each key that it puts from those ranges before a read can see the row. So a
// range that a reader finds after it has opened its iterator has no row that is more recent than the range.
// The range's epoch excludes the opposite case, an iterator that precedes the deletions.
type CommittedDeadRanges struct {
	cache  *Shard
	stripe *cacheStripe
	// isApplying is set on the apply goroutine, with which no commit of the shard is concurrent.
	isApplying bool
	// unshared has the ranges that a concurrent commit may have outdated. They hold for the reader's iterator.
	unshared DeadRangeSet
}

// SelectPartition directs the following calls to the partition of rowKey in shard.
func (r *CommittedDeadRanges) SelectPartition(shard *Shard, rowKey []byte, isApplying bool) {
	r.cache, r.stripe, r.isApplying = shard, shard.getStripe(rowKey), isApplying
}

// FindRange is DeadRangeSet.FindRange.
func (r *CommittedDeadRanges) FindRange(query DeadRange, reverse bool) (DeadRange, bool) {
	own, hasOwn := r.unshared.FindRange(query, reverse)
	if hasOwn && reverse {
		query.Lower = own.Upper
	} else if hasOwn {
		query.Upper = own.Lower
	}
	if r.stripe.hasDeadRanges.Load() && !query.IsEmpty() {
		r.cache.deadRangeMutex.Lock()
		defer r.cache.deadRangeMutex.Unlock()
		if shared, found := r.cache.deadRanges.FindRange(query, reverse); found {
			return shared, true
		}
	}
	return own, hasOwn
}

// AddRange shares added with later reads, unless a commit may have outdated it.
func (r *CommittedDeadRanges) AddRange(added DeadRange) {
	r.stripe.mutex.Lock()
	defer r.stripe.mutex.Unlock()
	if r.isApplying || r.stripe.isCurrent(added.Epoch) {
		r.cache.addDeadRange(added)
		return
	}
	// If commits are frequent, no long read ends without one, so the commits verify the range themselves.
	r.unshared.AddRange(added)
	r.cache.unverifiedRange.CompareAndSwap(nil, &added)
}

func (c *Shard) addDeadRange(added DeadRange) {
	c.deadRangeMutex.Lock()
	defer c.deadRangeMutex.Unlock()
	stripe := c.getStripe(added.Lower)
	if added.TimeMs != 0 {
		// For a read's fingerprint, skipping an expired row is the same as removing it.
		stripe.removalCount.Add(1)
	}
	stripe.hasDeadRanges.Store(true)
	c.deadRanges.AddRange(added)
}

// GetUnverifiedRange returns nil, or a range that the apply goroutine should scan, to record what is still dead.
func (c *Shard) GetUnverifiedRange() *DeadRange {
	return c.unverifiedRange.Load()
}

// SetUnverifiedRange stores the part of that range that is left to scan, or nil.
func (c *Shard) SetUnverifiedRange(remaining *DeadRange) {
	c.unverifiedRange.Store(remaining)
}
