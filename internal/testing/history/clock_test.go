package history

import (
	"math/rand/v2"
	"testing"
	"time"
)

// sampleClock returns a round trip per second to a reference that shows readReference(local time).
func sampleClock(count int, readReference func(time.Duration) time.Duration, drawDelay func() time.Duration) (samples []ClockSample) {
	for index := range count {
		sentAt := time.Duration(index) * time.Second
		readAt := sentAt + drawDelay()
		samples = append(samples, ClockSample{sentAt, readAt + drawDelay(), readReference(readAt).Truncate(time.Microsecond)})
	}
	return samples
}

func TestClockBoundsContainTheTrueTime(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		offset, rate := time.Duration(random.Int64N(int64(time.Hour)))-time.Hour/2, 1+(random.Float64()-0.5)*1.9/driftDivisor
		readReference := func(local time.Duration) time.Duration { return offset + time.Duration(rate*float64(local)) }
		samples := sampleClock(100, readReference, func() time.Duration { return time.Duration(random.ExpFloat64() * float64(5*time.Millisecond)) })
		// A partition hides the reference for 30 s.
		clock, err := NewClock(append(samples[:30], samples[60:]...))
		if err != nil {
			t.Fatal(err)
		}
		for instant := -5 * time.Second; instant < 105*time.Second; instant += 137 * time.Millisecond {
			if earliest, latest := clock.Convert(instant); earliest > readReference(instant) || latest < readReference(instant) || latest-earliest > 80*time.Millisecond {
				t.Fatalf("instant=%s converts to %s..%s, expected at most 80ms around %s", instant, earliest, latest, readReference(instant))
			}
		}
	}
}

func TestClockThatStopsIsDetected(t *testing.T) {
	samples := sampleClock(10, func(local time.Duration) time.Duration {
		return min(local, max(local-20*time.Millisecond, 5500*time.Millisecond))
	}, func() time.Duration { return time.Millisecond })
	if _, err := NewClock(samples); err == nil {
		t.Error("NewClock accepted a reference that stopped for 20ms")
	}
}

// Round trips of 2 ms and the drift give each of the two histories an error of about 1 ms.
func TestStaleReadIsFoundBeyondTheMeasuredError(t *testing.T) {
	for _, skew := range []time.Duration{-7 * time.Second, 0, 7 * time.Second} {
		for gap, expectedCount := range map[time.Duration]int{-time.Millisecond / 2: 0, 3 * time.Millisecond: 1} {
			parts := buildStaleReadHistories(gap)
			read := parts[1].Operations[0]
			read.Start, read.End = read.Start+skew, read.End+skew
			for index, localOffset := range []time.Duration{0, skew} {
				samples := sampleClock(3, func(local time.Duration) time.Duration { return local }, func() time.Duration { return time.Millisecond })
				for index := range samples {
					samples[index].SentAt += localOffset
					samples[index].ReceivedAt += localOffset
				}
				clock, err := NewClock(samples)
				if err != nil {
					t.Fatal(err)
				}
				parts[index] = clock.ConvertHistory(parts[index], 0)
			}
			if report := Check(Merge(parts)); len(report.Violations) != expectedCount {
				t.Errorf("skew=%s gap=%s: violations=%v, expected %d", skew, gap, report.Violations, expectedCount)
			}
		}
	}
}
