package engine

import "testing"

func TestDepthFallsNoFasterThanLevel0Shrinks(t *testing.T) {
	monitor := newPressureMonitor(minMemTableBytes)
	for _, step := range []struct {
		name                       string
		sublevelCount, level0Bytes int64
		expectedDepth              float64
	}{
		{"flushes", 15, 1500, 15},
		{"compaction inside level 0", 5, 1500, 15},
		{"flush", 6, 1600, 16},
		{"compaction of half of the bytes", 5, 800, 8},
		{"compaction of shallow key ranges", 5, 100, 5},
		{"no compaction due", 2, 100, 2},
	} {
		monitor.publishStatus(&pressureStatus{sublevelCount: step.sublevelCount, level0Bytes: step.level0Bytes})
		if depth := monitor.status.Load().depth; depth != step.expectedDepth {
			t.Errorf("%s: depth=%v, expected %v", step.name, depth, step.expectedDepth)
		}
	}
}
