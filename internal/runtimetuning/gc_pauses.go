package runtimetuning

import (
	"runtime/metrics"
	"sync"
)

// gcPauseSamples keeps the buckets of the histogram between calls.
var gcPauseSamples = sync.Pool{New: func() any { return &[1]metrics.Sample{{Name: "/sched/pauses/total/gc:seconds"}} }}

// CountGCPauses returns how often the garbage collector has stopped the process. It does so when marking starts
// and when sweeping starts, and no other public API reports those moments.
func CountGCPauses() (pauseCount uint64) {
	samples, _ := gcPauseSamples.Get().(*[1]metrics.Sample)
	defer gcPauseSamples.Put(samples)
	metrics.Read(samples[:])
	for _, count := range samples[0].Value.Float64Histogram().Counts {
		pauseCount += count
	}
	return pauseCount
}
