package runtimetuning

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const allocatedBytesMetric = "/gc/heap/allocs:bytes"

// gcTuner applies a policy after each collection, so it costs an idle process nothing.
type gcTuner struct {
	policy gcPolicy
	// isPercentFixed means that GOGC is set.
	isPercentFixed bool
	percent        int
	sampledAt      time.Time
	allocatedBytes uint64
	// heap is nil if the policy has no huge pages.
	heap *heapRegion
}

func newGCTuner(policy gcPolicy) *gcTuner {
	t := &gcTuner{policy: policy, isPercentFixed: os.Getenv("GOGC") != "", percent: 100}
	if policy.hugePageBytes > 0 {
		t.heap = mapHeapRegion(policy.hugePageBytes)
		t.updateHugePages()
	}
	samples := []metrics.Sample{{Name: allocatedBytesMetric}}
	metrics.Read(samples)
	t.allocatedBytes = samples[0].Value.Uint64()
	// The first sample spans a whole interval, so that start-up does not count as load.
	t.sampledAt = time.Now().Add(-policy.interval)
	return t
}

func (t *gcTuner) scheduleAdjustment() {
	// The sentinel holds a pointer, which keeps it out of the tiny allocator's shared blocks.
	runtime.AddCleanup(new(*byte), (*gcTuner).handleCollection, t)
}

func (t *gcTuner) handleCollection() {
	if !t.isPercentFixed {
		t.adjustPercent()
	}
	if t.heap != nil {
		t.updateHugePages()
	}
	t.scheduleAdjustment()
}

func (t *gcTuner) updateHugePages() {
	// Under a memory limit, a prefault would undo the runtime's release of pages, and raise the peak by about 10 MiB.
	if t.heap.setHugePages(t.policy.usesHugePages(readHeapSizes())) && t.policy.memoryLimitBytes == 0 {
		t.heap.startPrefault()
	}
}

func (t *gcTuner) adjustPercent() {
	samples := []metrics.Sample{
		{Name: allocatedBytesMetric}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"},
	}
	metrics.Read(samples)
	now, allocatedBytes := time.Now(), samples[0].Value.Uint64()
	scannedBytes := samples[1].Value.Uint64() + samples[2].Value.Uint64() + samples[3].Value.Uint64()
	rate := float64(allocatedBytes-t.allocatedBytes) / max(now.Sub(t.sampledAt), time.Millisecond).Seconds()
	t.sampledAt, t.allocatedBytes = now, allocatedBytes
	// SetGCPercent stops the world, so changes under 10% are skipped.
	if percent := t.policy.computePercent(float64(scannedBytes), rate); 10*max(percent-t.percent, t.percent-percent) > t.percent {
		t.percent = percent
		debug.SetGCPercent(percent)
	}
}

// readHeapSizes returns the heap's size after the last collection, and that at which the next one should end.
func readHeapSizes() (liveBytes, goalBytes int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64()), int64(min(samples[1].Value.Uint64(), math.MaxInt64))
}
