package resp

import (
	"sync"
	"sync/atomic"
)

// maxIdleWorkers bounds the stacks that a workerPool keeps, at about 16 KiB each.
const maxIdleWorkers = 256

// A workerPool runs tasks on goroutines that it reuses, because a new goroutine copies its stack several
// times on its way down to the socket (journal/redis-actions.md).
type workerPool struct {
	tasks     chan func()
	idleCount atomic.Int32
	stopped   chan struct{}
	stopOnce  sync.Once
}

func newWorkerPool() *workerPool {
	return &workerPool{tasks: make(chan func()), stopped: make(chan struct{})}
}

// startTask never waits for another task, and also works after stop.
func (p *workerPool) startTask(task func()) {
	select {
	case p.tasks <- task:
	default:
		go p.runWorker(task)
	}
}

func (p *workerPool) runWorker(task func()) {
	for ; task != nil; task = p.waitForTask() {
		task()
	}
}

// waitForTask returns nil if the worker must exit.
func (p *workerPool) waitForTask() func() {
	defer p.idleCount.Add(-1)
	if p.idleCount.Add(1) > maxIdleWorkers {
		return nil
	}
	select {
	case task := <-p.tasks:
		return task
	case <-p.stopped:
		return nil
	}
}

// stop makes each worker exit once it is idle.
func (p *workerPool) stop() {
	p.stopOnce.Do(func() { close(p.stopped) })
}
