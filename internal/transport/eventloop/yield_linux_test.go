package eventloop

import (
	"testing"
	"time"
)

func TestYieldsAreSuspendedOnlyBesideCPUBoundThreads(t *testing.T) {
	const timeSlice = 3 * time.Millisecond
	for name, test := range map[string]struct {
		durations []time.Duration
		expected  bool
	}{
		"idle CPU":                         {[]time.Duration{time.Microsecond}, false},
		"other servers":                    {[]time.Duration{100 * time.Microsecond, time.Millisecond, timeSlice}, false},
		"other servers and stalls":         {[]time.Duration{100 * time.Microsecond, time.Millisecond, time.Second}, false},
		"CPU-bound thread":                 {[]time.Duration{timeSlice}, true},
		"CPU-bound thread, not always due": {[]time.Duration{time.Microsecond, time.Microsecond, timeSlice}, true},
	} {
		var y yielder
		now := time.Now()
		for index := range 1000 {
			y.recordYield(now, test.durations[index%len(test.durations)])
		}
		if y.isSuspended(now) != test.expected || y.isSuspended(now.Add(yieldSuspension)) {
			t.Errorf("%s: suspended until %v, expected suspended=%t for at most %s", name, y.resumeAt.Load(), test.expected, yieldSuspension)
		}
	}
}
