package runtimetuning

import (
	"math/bits"
	"runtime"
	"time"
)

// findAlignedTime returns the next multiple of the largest power of two, in nanoseconds, that fits in maxInterval.
func findAlignedTime(now time.Time, maxInterval time.Duration) time.Time {
	period := int64(1) << (bits.Len64(uint64(maxInterval)) - 1)
	return time.Unix(0, (now.UnixNano()/period+1)*period)
}

func (t *gcTuner) scheduleAlignedCollection(now time.Time, interval time.Duration, isOn bool) {
	if t.timer != nil {
		t.timer.Stop()
	}
	if isOn && interval > time.Second/4 {
		t.timer = time.AfterFunc(time.Until(findAlignedTime(now, min(interval, 10*time.Second)*7/8)), runtime.GC)
	}
}
