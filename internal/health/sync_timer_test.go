package health

import (
	"testing"
	"time"
)

func TestVoteTimeoutCoversOnlyPresentSyncs(t *testing.T) {
	const stallTime = 14 * time.Second
	f := newMonitorFixture(t)
	block := func(age *time.Duration, duration time.Duration) {
		for *age = 0; *age < duration; f.advanceBy(testTickInterval) {
			*age += testTickInterval
		}
	}
	requireTimeout := func(state string, lowerBound, upperBound time.Duration) {
		t.Helper()
		if timeout := ComputeVoteTimeout(f.status); timeout < lowerBound || timeout > upperBound {
			t.Errorf("%s: timeout=%v, expected %v to %v", state, timeout, lowerBound, upperBound)
		}
	}
	block(&f.sample.ReadAge, stallTime)
	requireTimeout("hanging read", 0, 0)
	f.sample.ReadAge = 0

	for _, laterAge := range []time.Duration{0, 15 * time.Millisecond} {
		block(&f.sample.BlockedAge, stallTime)
		requireTimeout("running fsync", 2*stallTime, outlierFactor*stallTime)
		block(&f.sample.BlockedAge, time.Second)
		requireTimeout("second slow fsync", 2*stallTime, outlierFactor*stallTime)
		block(&f.sample.BlockedAge, stallTime)
		f.sample.BlockedAge = laterAge
		f.advanceBy(syncHoldTime + 2*testTickInterval)
		requireTimeout("after the stall", 0, outlierFactor*laterAge)
	}
}
