package storage

import (
	"time"

	"github.com/kiwave/kvgate/internal/admission"
)

const (
	// maxInlineOperations bounds the time that one request takes from an event loop, at about 300 µs.
	maxInlineOperations = 256
	// maxSparesPerWorker bounds the spare workers, and with them the reads that a slow disk accumulates.
	maxSparesPerWorker = 3
)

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
	if !e.node.addToQueue(e) {
		e.refuse(overloadRetryAfter, "the request queue is full")
	}
}

// addToQueue passes the ownership of e to a worker, unless the queue is full.
func (n *Node) addToQueue(e *execution) (isAdded bool) {
	select {
	case n.requests <- e:
		n.addSpareWorker()
		return true
	default:
		return false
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
	if !e.node.addToQueue(e) {
		// The queue was empty at the start, and the request cannot be refused now that its writes are queued.
		e.node.scope.Spawn(work)
	}
}

func (n *Node) runQueued(e *execution) {
	if e.diskWork != nil {
		e.diskWork()
	} else {
		e.start()
	}
	n.config.Loops.RunDeferredTasks()
}

func (n *Node) runRequestWorker() {
	for {
		select {
		case e := <-n.requests:
			n.runQueued(e)
		case <-n.scope.Done():
			return
		}
	}
}

// addSpareWorker takes the place of a worker that waits for the disk, if requests are queued. Those would otherwise wait for the
// disk too, beside idle CPUs. A larger fixed pool would hide a lack of CPU from admission control (journal/cold-reads.md).
func (n *Node) addSpareWorker() {
	if len(n.requests) == 0 {
		return
	}
	maxCount := min(n.health.reads.countReads(), int64(maxSparesPerWorker*n.config.WorkerCount))
	for count := n.spareWorkerCount.Load(); count < maxCount; count = n.spareWorkerCount.Load() {
		if n.spareWorkerCount.CompareAndSwap(count, count+1) {
			n.scope.Spawn(n.runSpareWorker)
			return
		}
	}
}

// runSpareWorker runs at most one request.
func (n *Node) runSpareWorker() {
	select {
	case e := <-n.requests:
		n.runQueued(e)
	default:
	}
	n.spareWorkerCount.Add(-1)
	n.addSpareWorker()
}
