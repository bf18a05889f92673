package client

import (
	"sync"
	"sync/atomic"
	"time"
)

// maxSequentialWakeTime is about what it takes to spread goroutines over the threads of an idle process.
const maxSequentialWakeTime = 200 * time.Microsecond

// wave wakes the single calls that one event has finished. Each caller wakes the next as it resumes, so they run
// back to back on one processor, and their next calls share a frame. If that takes longer than
// maxSequentialWakeTime, the callers have work for several processors, and the rest are woken at once.
type wave struct {
	startedAt time.Time
	// resumed is done once every caller has resumed.
	resumed sync.WaitGroup
	// absentCount is the number of callers, less the calls that their action has made since.
	absentCount atomic.Int32
	// runnableCount is the counter of resumed.
	runnableCount atomic.Int32
	size          int32
	half, all     chan struct{}
}

// startWave wakes the list of callCount calls that begins at first. owner may be nil.
func publishWave(now time.Time, owner *action, first *singleCall, callCount int) bool {
	if owner == nil || xNoWave {
		// Calls outside an action are unrelated.
		return false
	}
	started := &wave{startedAt: now, size: int32(callCount), half: make(chan struct{}), all: make(chan struct{})}
	started.resumed.Add(callCount)
	started.absentCount.Store(int32(callCount))
	started.runnableCount.Store(int32(callCount))
	for call := first; call != nil; call = call.next {
		call.wave = started
	}
	owner.latestWave.Store(started)
	return true
}

func wakeAll(call *singleCall) {
	for call != nil {
		woken := call
		call, woken.next = woken.next, nil
		woken.wake()
	}
}

// recordResumption is the first thing that a woken caller does. next is the rest of the wave, or nil.
func (w *wave) recordResumption(next *singleCall) {
	if next != nil && time.Since(w.startedAt) < xSeq {
		next.wake()
	} else {
		wakeAll(next)
	}
	w.runnableCount.Add(-1)
	w.resumed.Done()
}

type callList struct {
	first, last *singleCall
	count       int
}

func (l *callList) add(call *singleCall) {
	if l.last == nil {
		l.first = call
	} else {
		l.last.next = call
	}
	l.last = call
	l.count++
}
