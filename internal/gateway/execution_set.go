package gateway

import (
	"container/heap"
	"math"
	"slices"
	"time"
)

const neverDue = time.Duration(math.MaxInt64)

// executionSet has the unfinished executions, and one timer that advances each when it is due. Setting a runtime timer
// wakes a thread, so under steady traffic the timer stays set when the execution that needed it has finished.
// Times are the gateway's age. Gateway.mutex guards the set.
type executionSet struct {
	heap  executionHeap
	timer *time.Timer
	// timerAt is when the timer fires, or 0 if it is not set.
	timerAt time.Duration
	// arrivalGap is the time between the last two additions, of which the later was at lastAddedAt.
	lastAddedAt, arrivalGap time.Duration
}

// executionHeap is a heap.Interface ordered by dueAt.
type executionHeap []*execution

func (h *executionHeap) Len() int { return len(*h) }

func (h *executionHeap) Less(first, second int) bool { return (*h)[first].dueAt < (*h)[second].dueAt }

func (h *executionHeap) Swap(first, second int) {
	executions := *h
	executions[first], executions[second] = executions[second], executions[first]
	executions[first].heapIndex, executions[second].heapIndex = first, second
}

func (h *executionHeap) Push(added any) {
	e := added.(*execution)
	e.heapIndex, *h = len(*h), append(*h, e)
}

func (h *executionHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return last
}

// addExecution returns false after Close.
func (g *Gateway) addExecution(now time.Time, e *execution) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	set, age := &g.executions, g.getAge(now)
	set.lastAddedAt, set.arrivalGap, e.dueAt = age, age-set.lastAddedAt, neverDue
	heap.Push(&set.heap, e)
	return g.ctx.Err() == nil
}

func (g *Gateway) removeExecution(e *execution) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	set := &g.executions
	// Under sparse traffic the timer would wake the process once more for each request.
	if heap.Remove(&set.heap, e.heapIndex); len(set.heap) == 0 && set.arrivalGap > minHedgeDelay {
		set.stopTimer()
	}
}

func (s *executionSet) stopTimer() {
	if s.timerAt != 0 {
		s.timer.Stop()
		s.timerAt = 0
	}
}

func (g *Gateway) listExecutions() []*execution {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Clone(g.executions.heap)
}

// scheduleExecution makes the timer advance e once at dueAt, in place of an earlier call's time.
func (g *Gateway) scheduleExecution(e *execution, dueAt time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	e.dueAt = g.getAge(dueAt)
	heap.Fix(&g.executions.heap, e.heapIndex)
	g.setTimerByLocked(e.dueAt)
}

// setTimerByLocked makes the timer fire no later than dueAt.
func (g *Gateway) setTimerByLocked(dueAt time.Duration) {
	set := &g.executions
	if dueAt == neverDue || set.timerAt != 0 && set.timerAt <= dueAt {
		return
	}
	set.timerAt = dueAt
	if delay := dueAt - time.Since(g.startedAt); set.timer == nil {
		set.timer = time.AfterFunc(delay, g.advanceDueExecutions)
	} else {
		set.timer.Reset(delay)
	}
}

func (g *Gateway) advanceDueExecutions() {
	g.mutex.Lock()
	set, age := &g.executions, g.getAge(time.Now())
	var due []*execution
	for len(set.heap) > 0 && set.heap[0].dueAt <= age {
		due, set.heap[0].dueAt = append(due, set.heap[0]), neverDue
		heap.Fix(&set.heap, 0)
	}
	if set.timerAt = 0; len(set.heap) > 0 {
		g.setTimerByLocked(set.heap[0].dueAt)
	}
	g.mutex.Unlock()
	for _, e := range due {
		e.advance()
	}
}
