package client

import (
	"container/heap"
	"slices"
	"sync"
	"time"
)

// executionRegistry has the running executions, so that Close can end them, and their one timer. The timer is
// moved only to an earlier time, so a frame that is answered promptly never touches it: setting a runtime timer
// often wakes another thread. The mutex is taken after an execution's.
type executionRegistry struct {
	mutex   sync.Mutex
	entries registryHeap
	timer   *time.Timer
	// timerAt is zero unless the timer is pending.
	timerAt time.Time
}

type registryEntry struct {
	execution *execution
	dueAt     time.Time
}

// add must be followed by schedule or remove.
func (r *executionRegistry) add(started *execution) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	heap.Push(&r.entries, started)
}

// schedule makes the timer call handleTimer of running once, at dueAt.
func (r *executionRegistry) schedule(now time.Time, running *execution, dueAt time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.entries.setDueTime(running.registryIndex, dueAt)
	r.setTimerLocked(now)
}

func (r *executionRegistry) remove(completed *execution) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	heap.Remove(&r.entries, completed.registryIndex)
}

func (r *executionRegistry) setTimerLocked(now time.Time) {
	if len(r.entries) == 0 || !isDueEarlier(r.entries[0].dueAt, r.timerAt) {
		return
	}
	if r.timerAt = r.entries[0].dueAt; r.timer == nil {
		r.timer = time.AfterFunc(r.timerAt.Sub(now), r.handleTimer)
	} else {
		r.timer.Reset(r.timerAt.Sub(now))
	}
}

func (r *executionRegistry) handleTimer() {
	r.mutex.Lock()
	var due []*execution
	now := time.Now()
	for len(r.entries) > 0 && !isDueEarlier(now, r.entries[0].dueAt) {
		due = append(due, r.entries[0].execution)
		r.entries.setDueTime(0, time.Time{})
	}
	r.timerAt = time.Time{}
	r.setTimerLocked(now)
	r.mutex.Unlock()
	for _, run := range due {
		run.handleTimer()
	}
}

// abortAll must follow the closing of the fleet, which ends any execution that starts later.
func (r *executionRegistry) abortAll() {
	r.mutex.Lock()
	running := slices.Clone(r.entries)
	r.mutex.Unlock()
	for _, entry := range running {
		entry.execution.abort(ErrClosed)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// A pending timer would keep the closed client in memory.
	if len(r.entries) == 0 && r.timer != nil {
		r.timer.Stop()
		r.timerAt = time.Time{}
	}
}

// isDueEarlier is first.Before(second), where the zero time means never.
func isDueEarlier(first, second time.Time) bool {
	return !first.IsZero() && (second.IsZero() || first.Before(second))
}

// registryHeap is a heap.Interface of executions, with the earliest dueAt first.
type registryHeap []registryEntry

func (h *registryHeap) setDueTime(index int, dueAt time.Time) {
	(*h)[index].dueAt = dueAt
	heap.Fix(h, index)
}

func (h *registryHeap) Len() int { return len(*h) }

func (h *registryHeap) Less(i, j int) bool { return isDueEarlier((*h)[i].dueAt, (*h)[j].dueAt) }

func (h *registryHeap) Swap(i, j int) {
	entries := *h
	entries[i], entries[j] = entries[j], entries[i]
	entries[i].execution.registryIndex, entries[j].execution.registryIndex = i, j
}

func (h *registryHeap) Push(value any) {
	added := value.(*execution)
	added.registryIndex, *h = len(*h), append(*h, registryEntry{execution: added})
}

func (h *registryHeap) Pop() any {
	lastIndex := len(*h) - 1
	removed := (*h)[lastIndex].execution
	*h = slices.Delete(*h, lastIndex, lastIndex+1)
	return removed
}
