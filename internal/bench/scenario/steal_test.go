package scenario

import (
	"testing"
	"time"
)

func TestPeakStealTimeIsTheMeanOfOneWindow(t *testing.T) {
	measured := newTestTimeline(t, func(int) (time.Duration, float64) { return time.Millisecond, 1 })
	// The hypervisor withholds 6 CPUs in the last second, which is half of a window.
	measured.samples[len(measured.series)].stealSeconds = 6
	if peak, last := measured.findPeakStolenCPUs(), measured.computeStolenCPUs(99, 100); peak != 3 || last != 6 {
		t.Errorf("peak_stolen_cpus=%v and stolen_cpus=%v, expected 3 and 6", peak, last)
	}
}
