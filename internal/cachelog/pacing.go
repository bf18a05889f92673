package cachelog

import (
	"maps"
	"time"
)

// While a key is marked, the reads of every gateway go to its leader. Frequent writes to a popular key would keep it marked, and
// overload that node. So a mark that has turned away more than freeReadCount reads takes no further write, and the key then stays
// unmarked for pausePerRead times the excess, which leaves it 2,000 to 3,000 uncached reads a second.
const (
	freeReadCount = 48
	pausePerRead  = time.Millisecond
	// maxPauseRatio bounds the pause by the time for which the mark has turned reads away. The marks of an overloaded leader last
	// longer, so a fixed bound would keep its key marked, and the leader overloaded. maxPause applies after a held mark or a fault.
	maxPauseRatio = 8
	maxPause      = time.Second
)

// pacer is the state of that rule. Its keys are rows and partitions.
type pacer struct {
	// uncachedReads has the reads that the present marks have turned away.
	uncachedReads map[Key]uncachedReads
	pausedUntil   map[Key]time.Time
	// pauses has the keys for which writes wait.
	pauses map[Key]*Pause
}

type uncachedReads struct {
	count           int
	firstAt, lastAt time.Time
}

func (p *pacer) recordRead(now time.Time, key Key) {
	reads, found := p.uncachedReads[key]
	if !found {
		reads.firstAt = now
	}
	p.uncachedReads[key] = uncachedReads{reads.count + 1, reads.firstAt, now}
}

func (p *pacer) computePause(key Key) time.Duration {
	reads := p.uncachedReads[key]
	return min(time.Duration(reads.count-freeReadCount)*pausePerRead, maxPauseRatio*reads.lastAt.Sub(reads.firstAt), maxPause)
}

// startPause follows the removal of the last mark on key.
func (p *pacer) startPause(now time.Time, key Key) {
	if pause := p.computePause(key); pause > 0 {
		maps.DeleteFunc(p.pausedUntil, func(_ Key, until time.Time) bool { return !now.Before(until) })
		p.pausedUntil[key] = now.Add(pause)
	}
	delete(p.uncachedReads, key)
}

func (p *pacer) getRemaining(now time.Time, key Key) time.Duration {
	remaining := p.computePause(key)
	if until, isPaused := p.pausedUntil[key]; isPaused {
		remaining = max(remaining, until.Sub(now))
	}
	return remaining
}

// Pause is the wait of the writes to one key. It ends for all of them at once, so that they share a mark: writes that each
// started at their own time limit would keep the key marked. It is safe for concurrent use.
type Pause struct {
	marks *Marks
	key   Key
	done  chan struct{}
}

// JoinPause returns the longest pause of keys, or nil if their write should call Acquire now. No result depends on the wait.
func (m *Marks) JoinPause(now time.Time, keys []Key) *Pause {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.expireHoldsLocked(now)
	if len(m.pacer.pausedUntil)+len(m.pacer.uncachedReads) == 0 {
		return nil
	}
	var longest time.Duration
	var longestKey Key
	for _, key := range keys {
		for _, covering := range [...]Key{key.GetPartition(), key} {
			if remaining := m.pacer.getRemaining(now, covering); remaining > longest && !m.isHeldLocked(key) {
				longest, longestKey = remaining, covering
			}
		}
	}
	if longest == 0 {
		return nil
	}
	if m.pacer.pauses[longestKey] == nil {
		m.pacer.pauses[longestKey] = &Pause{marks: m, key: longestKey, done: make(chan struct{})}
	}
	return m.pacer.pauses[longestKey]
}

// Poll returns how long a write that must start by latest waits for Done before it polls again, or 0 once the pause has ended.
func (p *Pause) Poll(now, latest time.Time) time.Duration {
	m := p.marks
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.pacer.pauses[p.key] != p {
		return 0
	}
	m.expireHoldsLocked(now)
	if remaining := min(m.pacer.getRemaining(now, p.key), latest.Sub(now)); remaining > 0 && !m.isHeldLocked(p.key) {
		return remaining
	}
	delete(m.pacer.pauses, p.key)
	close(p.done)
	return 0
}

// Done is closed when the pause ends.
func (p *Pause) Done() <-chan struct{} { return p.done }

// isHeldLocked reports whether a burst keeps key marked, so that a pause would gain nothing.
func (m *Marks) isHeldLocked(key Key) bool {
	_, isShardHeld := m.heldUntil[ShardKey]
	_, isPartitionHeld := m.heldUntil[key.GetPartition()]
	return isShardHeld || isPartitionHeld
}
