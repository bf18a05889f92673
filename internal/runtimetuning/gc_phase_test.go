package runtimetuning

import (
	"context"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
	"time"
)

func TestIsGCMarkingFollowsTheCollector(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var collector sync.WaitGroup
	collector.Go(func() {
		// The pointers lengthen the mark phase.
		pointers := make([]*byte, 4<<20)
		for ctx.Err() == nil {
			runtime.GC()
		}
		runtime.KeepAlive(pointers)
	})
	for ctx.Err() == nil && !IsGCMarking() {
		runtime.Gosched()
	}
	if ctx.Err() != nil {
		t.Error("IsGCMarking()=false during every collection")
	}
	cancel()
	collector.Wait()
	if IsGCMarking() {
		t.Error("IsGCMarking()=true after the last collection")
	}
}
