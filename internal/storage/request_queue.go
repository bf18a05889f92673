package storage

import (
	"time"

	"github.com/kiwave/kvgate/internal/admission"
)

// maxInlineOperations bounds the time that one request takes from an event loop, at about 300 µs.
const maxInlineOperations = 256

// dispatch starts the request on the goroutine that received it, which saves a wake-up if the caches answer
// its reads. It never overtakes the queue, so that admission sees the workers' delay in every request.
func (e *execution) dispatch() {
	if len(e.node.requests) == 0 && len(e.request.Operations) <= maxInlineOperations {
		e.start()
	} else {
		e.enqueue()
	}
}

func (e *execution) enqueue() {
	e.isOnWorker = true
	select {
	case e.node.requests <- e:
	default:
		e.refuse(overloadRetryAfter, "the request queue is full")
	}
}

func (e *execution) start() {
	now := time.Now()
	e.queueDelay = now.Sub(e.call.ReceivedAt) - e.pacedFor
	e.node.admission.ObserveDelay(now, admission.Queue, e.queueDelay)
	if now.After(e.deadline) {
		e.refuse(overloadRetryAfter, "the deadline passed in the request queue")
	} else {
		e.run()
	}
}

// runOnWorker runs the part of a started request that may wait for the disk. It is called at most once.
func (e *execution) runOnWorker(work func()) {
	if e.isOnWorker {
		work()
		return
	}
	e.diskWork = work
	select {
	case e.node.requests <- e:
	default:
		// The queue was empty at the start, and the request cannot be refused now that its writes are queued.
		e.node.scope.Spawn(work)
	}
}

func (n *Node) runRequestWorker() {
	for {
		select {
		case e := <-n.requests:
			if e.diskWork != nil {
				e.diskWork()
			} else {
				e.start()
			}
			n.config.Loops.RunDeferredTasks()
		case <-n.scope.Done():
			return
		}
	}
}
