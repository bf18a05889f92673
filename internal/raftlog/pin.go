package raftlog

import "slices"

// A Pin keeps the entries of one log above an index, however much the other logs grow: truncation relocates them. It is
// ignored while the store exceeds the pinLimitBytes of LimitRetainBytes, and once one of its entries is compacted. Unlike the Log,
// it is safe for concurrent use.
type Pin struct {
	log *Log
	// afterIndex is guarded by Log.mutex.
	afterIndex uint64
}

// Pin keeps the entries above afterIndex until the result is released.
func (l *Log) Pin(afterIndex uint64) *Pin {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	pin := &Pin{l, afterIndex}
	l.pins = append(l.pins, pin)
	return pin
}

// Advance gives up the entries through index.
func (p *Pin) Advance(index uint64) {
	p.log.mutex.Lock()
	defer p.log.mutex.Unlock()
	p.afterIndex = max(p.afterIndex, index)
}

// Release gives up all entries. It is idempotent.
func (p *Pin) Release() {
	p.log.mutex.Lock()
	defer p.log.mutex.Unlock()
	p.log.pins = slices.DeleteFunc(p.log.pins, func(pin *Pin) bool { return pin == p })
}

// retention says which requests for entries a truncation honors.
type retention struct{ honorsHint, honorsPins bool }

// findRetainedIndexLocked returns the first entry that an honored request needs, or 0.
func (l *Log) findRetainedIndexLocked(honored retention) (firstIndex uint64) {
	include := func(index uint64) {
		if l.index.contains(index) && (firstIndex == 0 || index < firstIndex) {
			firstIndex = index
		}
	}
	if honored.honorsHint {
		include(l.retainIndex.Load())
	}
	if honored.honorsPins {
		for _, pin := range l.pins {
			include(pin.afterIndex + 1)
		}
	}
	return firstIndex
}
