package cachelog

import (
	"maps"
	"sync"
	"time"
)

const (
	// Writes are counted in windows of burstWindow. A burst keeps its partition or shard marked for holdDuration.
	burstWindow  = time.Second
	holdDuration = 2 * burstWindow
	// The shards share clusterKeysPerWindow, but each may invalidate minShardKeysPerWindow.
	clusterKeysPerWindow  = 8000
	minShardKeysPerWindow = 250
)

// Receipt is the outcome of one append, which all of its marks share.
type Receipt struct {
	done                 chan struct{}
	generation, position uint64
}

// NewReceipt returns a receipt without an outcome.
func NewReceipt() *Receipt { return &Receipt{done: make(chan struct{})} }

// Settle must be called once, with the effective position of the append, or with 0 if that is not known to be effective.
func (r *Receipt) Settle(generation, position uint64) {
	r.generation = generation
	r.position = position
	close(r.done)
}

// Done is closed by Settle.
func (r *Receipt) Done() <-chan struct{} { return r.done }

// GetOutcome returns the arguments of Settle, if that has been called.
func (r *Receipt) GetOutcome() (generation, position uint64, isSettled bool) {
	select {
	case <-r.done:
		return r.generation, r.position, true
	default:
		return 0, 0, false
	}
}

// Marks has the keys that the leader of one shard, in one term, lets no gateway cache. It is safe for concurrent use.
type Marks struct {
	mutex sync.Mutex
	marks map[Key]*mark
	// rowCounts has the number of row marks of each partition.
	rowCounts map[Key]int
	// heldUntil has the marks that outlast their writes. Each counts as one holder.
	heldUntil map[Key]time.Time
	// keyCounts has the keys that were written in the window, by partition, and under ShardKey those of no held partition.
	keyCounts       map[Key]int
	windowStartedAt time.Time
	pacer           pacer
}

type mark struct {
	holderCount int
	receipt     *Receipt
}

func (m *mark) hasFailed() bool {
	_, position, isSettled := m.receipt.GetOutcome()
	return isSettled && position == 0
}

// NewMarks returns an empty table.
func NewMarks() *Marks {
	return &Marks{
		marks: map[Key]*mark{}, rowCounts: map[Key]int{}, heldUntil: map[Key]time.Time{}, keyCounts: map[Key]int{},
		pacer: pacer{uncachedReads: map[Key]uncachedReads{}, pausedUntil: map[Key]time.Time{}, pauses: map[Key]*Pause{}},
	}
}

// Claim has the marks of one write, with the receipts that must be effective before the write is proposed.
type Claim map[Key]*Receipt

// FindReceipt returns that of a mark that covers key, or nil.
func (c Claim) FindReceipt(key Key) *Receipt {
	for _, covering := range listCoveringKeys(key) {
		if receipt := c[covering]; receipt != nil {
			return receipt
		}
	}
	return nil
}

// listCoveringKeys starts with the widest.
func listCoveringKeys(key Key) [3]Key {
	return [...]Key{ShardKey, key.GetPartition(), key}
}

// Acquire marks keys, in a cluster of shardCount shards. A key under an existing mark shares that one's invalidation. For each other
// mark it calls invalidate, which must not block, and must append the key afterwards. Release must follow.
func (m *Marks) Acquire(now time.Time, keys []Key, shardCount int, invalidate func(Key) *Receipt) Claim {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.expireHoldsLocked(now)
	claim := Claim{}
	for _, key := range m.findBurstsLocked(now, keys, max(clusterKeysPerWindow/max(shardCount, 1), minShardKeysPerWindow)) {
		if _, isHeld := m.heldUntil[key]; !isHeld {
			m.addHolderLocked(key, invalidate)
		}
		m.heldUntil[key] = now.Add(holdDuration)
	}
	for _, key := range keys {
		for _, covering := range listCoveringKeys(key) {
			if covering == key || m.marks[covering] != nil {
				if claim[covering] == nil {
					claim[covering] = m.addHolderLocked(covering, invalidate)
				}
				break
			}
		}
	}
	return claim
}

// findBurstsLocked counts keys, and returns the shard or the partitions that have so many writes that caching them costs more
// than it saves.
func (m *Marks) findBurstsLocked(now time.Time, keys []Key, shardLimit int) (bursts []Key) {
	if now.Sub(m.windowStartedAt) >= burstWindow {
		m.windowStartedAt = now
		m.keyCounts = map[Key]int{}
	}
	isBurst := map[Key]bool{}
	for _, key := range keys {
		partition := key.GetPartition()
		if m.keyCounts[ShardKey] > shardLimit {
			break
		}
		if m.marks[key] != nil && key.Row != 0 {
			// The write shares an invalidation.
			continue
		}
		m.keyCounts[partition]++
		if m.keyCounts[partition] <= shardLimit/2 {
			m.keyCounts[ShardKey]++
		} else if !isBurst[partition] {
			isBurst[partition] = true
			bursts = append(bursts, partition)
		}
	}
	if m.keyCounts[ShardKey] > shardLimit {
		return []Key{ShardKey}
	}
	return bursts
}

func (m *Marks) addHolderLocked(key Key, invalidate func(Key) *Receipt) *Receipt {
	current := m.marks[key]
	if current == nil {
		current = &mark{}
		m.marks[key] = current
		if key.Row != 0 {
			m.rowCounts[key.GetPartition()]++
		}
	}
	if current.receipt == nil || current.hasFailed() {
		current.receipt = invalidate(key)
	}
	current.holderCount++
	return current.receipt
}

// Release must wait until the write of claim has applied, or can no longer apply in this term.
func (m *Marks) Release(now time.Time, claim Claim) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for key := range claim {
		m.removeHolderLocked(now, key)
	}
}

func (m *Marks) removeHolderLocked(now time.Time, key Key) {
	m.marks[key].holderCount--
	if m.marks[key].holderCount > 0 {
		return
	}
	delete(m.marks, key)
	partition := key.GetPartition()
	if key.Row != 0 {
		m.pacer.startPause(now, key)
		m.rowCounts[partition]--
		if m.rowCounts[partition] == 0 {
			delete(m.rowCounts, partition)
		}
	}
	if m.marks[partition] == nil && m.rowCounts[partition] == 0 {
		m.pacer.startPause(now, partition)
	}
}

func (m *Marks) expireHoldsLocked(now time.Time) {
	maps.DeleteFunc(m.heldUntil, func(key Key, heldUntil time.Time) bool {
		isExpired := !now.Before(heldUntil)
		if isExpired {
			m.removeHolderLocked(now, key)
		}
		return isExpired
	})
}

// IsMarked reports whether a mark covers the row with key, or any row of the partition with key. It counts the call as a read.
func (m *Marks) IsMarked(now time.Time, key Key) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.marks) == 0 {
		return false
	}
	m.expireHoldsLocked(now)
	switch {
	case m.marks[key] != nil || m.rowCounts[key] > 0:
		m.pacer.recordRead(now, key)
	case m.marks[key.GetPartition()] != nil:
		m.pacer.recordRead(now, key.GetPartition())
	default:
		return m.marks[ShardKey] != nil
	}
	return true
}
