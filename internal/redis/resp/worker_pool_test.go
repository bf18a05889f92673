package resp

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// synctest.Test also fails if a worker remains after stop.
func TestWorkerPoolRunsTasksConcurrentlyAndBoundsIdleWorkers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const taskCount = 2 * maxIdleWorkers
		pool := newWorkerPool()
		defer pool.stop()
		for range 2 {
			var startedCount atomic.Int32
			release := make(chan struct{})
			for range taskCount {
				pool.startTask(func() {
					startedCount.Add(1)
					<-release
				})
			}
			if synctest.Wait(); startedCount.Load() != taskCount || pool.idleCount.Load() != 0 {
				t.Errorf("startedCount=%d and idleCount=%d, expected %d and 0", startedCount.Load(), pool.idleCount.Load(), taskCount)
			}
			close(release)
			if synctest.Wait(); pool.idleCount.Load() != maxIdleWorkers {
				t.Errorf("idleCount=%d, expected %d", pool.idleCount.Load(), maxIdleWorkers)
			}
		}
	})
}
