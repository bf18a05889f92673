package storage

import "sync/atomic"

// maxSpareWorkers bounds the requests that wait for the disk at once. Further ones wait in the queue,
// where admission control measures their delay.
const maxSpareWorkers = 32

// spareWorkers counts the request workers that run in addition to Config.WorkerCount, at most one per disk
// read in progress, so that requests for cached data do not queue behind those reads. A permanently larger
// pool would move the wait for a CPU from the queue, where it is measured, into the Go scheduler.
type spareWorkers struct {
	diskReadCount, workerCount atomic.Int64
}

// tryAdd reports whether the caller must start a worker.
func (s *spareWorkers) tryAdd() bool {
	count := s.workerCount.Load()
	return count < min(s.diskReadCount.Load(), maxSpareWorkers) && s.workerCount.CompareAndSwap(count, count+1)
}

// tryRemove reports whether the calling worker must exit. Workers are interchangeable.
func (s *spareWorkers) tryRemove() bool {
	count := s.workerCount.Load()
	return count > s.diskReadCount.Load() && s.workerCount.CompareAndSwap(count, count-1)
}

// observeDiskRead takes 1 at the start of a read and -1 at its end.
func (n *Node) observeDiskRead(delta int64) {
	if n.spareWorkers.diskReadCount.Add(delta); delta > 0 {
		n.addSpareWorker()
	}
}

func (n *Node) addSpareWorker() {
	if len(n.requests) > 0 && n.spareWorkers.tryAdd() {
		n.spawn(n.runRequestWorker)
	}
}
