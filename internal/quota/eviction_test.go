package quota

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestRefusalsRunEvictorsOncePerInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var runCount atomic.Int64
		pool := NewPool(1 << 20)
		pool.AddEvictor(func() { runCount.Add(1) })
		for range 30 {
			pool.RecordRefusal()
			time.Sleep(EvictionInterval / 10)
		}
		if runCount.Load() != 3 {
			t.Errorf("run_count=%d in 3 intervals, expected 3", runCount.Load())
		}
	})
}
