package quota

import "time"

const (
	// bytesPerDelay of large results pass in the time that one small request waits for the CPU.
	bytesPerDelay = 32 << 10
	// minBytesPerSecond keeps large reads going on a server that is busy for other reasons.
	minBytesPerSecond = 32 << 20
)

// NewLargeReadScheduler returns the scheduler of the results above MaxSmallBytes, whose cost is their size. The pools bound their
// memory but not their CPU time, of which one read takes as much as thousands of small calls. getDelay returns how long
// small requests have recently waited for the CPU, so reads that delay none run at full speed.
func (l *Limiter) NewLargeReadScheduler(getDelay func(now time.Time) time.Duration) *Scheduler {
	if l.isDisabled {
		return nil
	}
	return NewScheduler(Resource{Burst: MaxSmallBytes, GetRate: func(now time.Time) float64 {
		return max(bytesPerDelay/max(getDelay(now), time.Nanosecond).Seconds(), minBytesPerSecond)
	}})
}
