package client

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A wake group is woken in sequence for threadWakeTime, plus promptCallerTime for each caller that has resumed.
	threadWakeTime   = 50 * time.Microsecond
	promptCallerTime = 6 * time.Microsecond
	// maxSequentialWakeTime is about what it takes to spread goroutines over the threads of an idle process.
	maxSequentialWakeTime = 200 * time.Microsecond
)

// wakeGroup is the merged calls that one event of an execution has finished. Their goroutines are likely to make
// their action's next calls, so the wake group tells the opener of the next group what to wait for.
//
// Within an action, each caller wakes the next as it resumes, so they run back to back on one processor. If
// they are slow to call again, they have work for several processors, and the rest are woken at once.
type wakeGroup struct {
	// first and last are the ends of the list of calls, until wakeCallers.
	first, last *singleCall
	callCount   int32
	// hasReusableCalls means that the execution no longer refers to any call.
	hasReusableCalls bool
	// startedAt is zero outside an action.
	startedAt time.Time

	// resumed is done once every caller has resumed, and runnableCount mirrors its counter.
	resumed       sync.WaitGroup
	runnableCount atomic.Int32
	// laterCallCount counts the action's calls since the wake group. halfReplaced is closed at half of callCount.
	laterCallCount atomic.Int32
	halfReplaced   chan struct{}
}

func (w *wakeGroup) addCall(call *singleCall) {
	if w.last == nil {
		w.first = call
	} else {
		w.last.next = call
	}
	w.last, call.wakeGroup = call, w
	w.callCount++
}

// publishTo must precede wakeCallers if the calls belong to an action.
func (w *wakeGroup) publishTo(now time.Time, owner *action) {
	w.startedAt, w.halfReplaced = now, make(chan struct{})
	w.resumed.Add(int(w.callCount))
	w.runnableCount.Store(w.callCount)
	owner.latestWakeGroup.Store(w)
}

func (w *wakeGroup) wakeCallers() {
	first := w.first
	w.first, w.last = nil, nil
	if w.startedAt.IsZero() {
		wakeAllCalls(first)
	} else {
		first.wakeCaller()
	}
}

func wakeAllCalls(call *singleCall) {
	for call != nil {
		woken := call
		call, woken.next = woken.next, nil
		woken.wakeCaller()
	}
}

// recordResumption is the first thing that a woken caller does. next is the rest of the list, or nil.
func (w *wakeGroup) recordResumption(next *singleCall) {
	if w.startedAt.IsZero() {
		return
	}
	resumedCount := time.Duration(w.callCount - w.runnableCount.Load())
	if next != nil && time.Since(w.startedAt) < min(threadWakeTime+resumedCount*promptCallerTime, maxSequentialWakeTime) {
		next.wakeCaller()
	} else {
		wakeAllCalls(next)
	}
	// A wake-up can start a thread that preempts this one, so the caller counts as runnable until here.
	w.runnableCount.Add(-1)
	w.resumed.Done()
}

// recordLaterCall counts a call of the action, and reports whether some of the wake group's callers have yet to resume.
func (w *wakeGroup) recordLaterCall() (isResuming bool) {
	if w.laterCallCount.Add(1) == (w.callCount+1)/2 {
		close(w.halfReplaced)
	}
	return w.runnableCount.Load() > 0
}

func (w *wakeGroup) isHalfReplaced() bool { return 2*w.laterCallCount.Load() >= w.callCount }

func (w *wakeGroup) isReplaced() bool { return w.laterCallCount.Load() >= w.callCount }
