// Package eventloop reads a server's TCP connections on a few goroutines, its loops, which share one epoll
// instance. A loop takes the connections that are readable, which is one batch, reads each once, and then runs
// the tasks that the handlers deferred, such as one write per connection. One loop waits for events while
// the others work, so no connection waits for a busy loop while the group has an idle one
// (journal/event-loops.md).
//
// Invariants:
//   - The read handler of a connection never runs concurrently with itself, nor after Conn.Serve has returned.
//   - A read handler calls Conn.LeaveLoop before it waits for anything, and a task never waits.
//   - Loops exist only while their group has a connection, so a Group needs no closing.
//
// Loops exist only on Linux. Elsewhere, and for other connections than TCP, Group.Wrap returns its
// argument, Group.Defer defers nothing, and the caller reads on a goroutine of its own.
package eventloop

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// Group is the loops of one server. A nil Group has none.
type Group struct {
	// batchCount is the number of loops that are in a batch. It decreases only under taskMutex.
	batchCount atomic.Int32
	taskMutex  sync.Mutex
	tasks      []*Task

	maxLoopCount int
	// poller is nil while the group has no connection.
	pollerMutex sync.Mutex
	poller      *poller
}

// A Task is work that many frames can share. It belongs to one Group.
type Task struct {
	Run func()
	// isQueued is guarded by Group.taskMutex.
	isQueued bool
}

// NewGroup returns a group that starts loops as it needs them, up to one per processor. It allows two on a
// single processor, so that a handler which overruns its time slice does not stop every connection.
func NewGroup() *Group {
	return &Group{maxLoopCount: max(runtime.GOMAXPROCS(0), 2)}
}

// Defer reports whether task will run at the end of a batch, once for all calls until then. It returns
// false if no loop is in a batch, and the caller must then do the work itself. Any goroutine may call it.
func (g *Group) Defer(task *Task) bool {
	if g == nil || g.batchCount.Load() == 0 {
		return false
	}
	g.taskMutex.Lock()
	defer g.taskMutex.Unlock()
	if g.batchCount.Load() == 0 {
		return false
	}
	if !task.isQueued {
		task.isQueued, g.tasks = true, append(g.tasks, task)
	}
	return true
}

// RunDeferredTasks is for a goroutine that is not a loop, and has finished work for which a request waits. What it has deferred
// would otherwise wait for the batch of a loop, whose thread it may have preempted. It must hold no lock that a task takes.
func (g *Group) RunDeferredTasks() {
	if g != nil && g.batchCount.Load() > 0 {
		buffer := taskBufferPool.Get().(*[]*Task)
		g.beginBatch()
		*buffer = g.endBatch(*buffer)
		taskBufferPool.Put(buffer)
	}
}

var taskBufferPool = sync.Pool{New: func() any { return new([]*Task) }}

func (g *Group) beginBatch() { g.batchCount.Add(1) }

// endBatch runs the deferred tasks, and those that they defer. It takes and returns an empty buffer.
func (g *Group) endBatch(spare []*Task) []*Task {
	for round := 0; ; round++ {
		g.taskMutex.Lock()
		spare, g.tasks = g.tasks, spare
		for _, task := range spare {
			task.isQueued = false
		}
		// Other loops can add tasks without end, so the second round is the last.
		isLast := len(spare) == 0 || round == 1
		if isLast {
			g.batchCount.Add(-1)
		}
		g.taskMutex.Unlock()
		for _, task := range spare {
			task.Run()
		}
		clear(spare)
		if spare = spare[:0]; isLast {
			return spare
		}
	}
}
