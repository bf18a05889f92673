package cachelog

import (
	"maps"
	"time"
)

// While a key is marked, the reads of every gateway go to its leader. Frequent writes to a popular key would keep it marked, and
// overload that node. So a mark that has turned away more than freeReadCount reads takes no further write, and the key then stays
// unmarked for pausePerRead times the excess. That bounds its uncached reads at 2,000 to 3,000 a second, whatever its rates.
const (
	freeReadCount = 48
	pausePerRead  = time.Millisecond
	// MaxPause bounds that time.
	MaxPause = 250 * time.Millisecond
)

// pacer is the state of that rule. Its keys are rows and partitions.
type pacer struct {
	// readCounts has the reads that the present marks have turned away.
	readCounts  map[Key]int
	pausedUntil map[Key]time.Time
}

func (p *pacer) computePause(key Key) time.Duration {
	return min(time.Duration(p.readCounts[key]-freeReadCount)*pausePerRead, MaxPause)
}

// startPause follows the removal of the last mark on key.
func (p *pacer) startPause(now time.Time, key Key) {
	if pause := p.computePause(key); pause > 0 {
		maps.DeleteFunc(p.pausedUntil, func(_ Key, until time.Time) bool { return !now.Before(until) })
		p.pausedUntil[key] = now.Add(pause)
	}
	delete(p.readCounts, key)
}

// GetPause returns how long a write to keys should wait before it calls GetPause again, or 0 if it should call Acquire now.
// No result depends on the wait.
func (m *Marks) GetPause(now time.Time, keys []Key) (pause time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.expireHoldsLocked(now)
	if _, isHeld := m.heldUntil[ShardKey]; isHeld || len(m.pacer.pausedUntil)+len(m.pacer.readCounts) == 0 {
		return 0
	}
	for _, key := range keys {
		if _, isHeld := m.heldUntil[key.GetPartition()]; isHeld {
			continue
		}
		for _, covering := range [...]Key{key.GetPartition(), key} {
			pause = max(pause, m.pacer.computePause(covering))
			if until, isPaused := m.pacer.pausedUntil[covering]; isPaused {
				pause = max(pause, until.Sub(now))
			}
		}
	}
	return pause
}
