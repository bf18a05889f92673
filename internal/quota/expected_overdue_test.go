package quota

import (
	"testing"
	"testing/synctest"
	"time"
)

// The target is 8 MiB and one more read. It conflicts with quick refusals; see journal/bugs/relaxed-tests.md.
func TestExpectedFailureOverdueReadsExceedEightMiB(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sizeBytes, readCount, targetCount = 1 << 20, 100, 8 + 1
		s := New(GatewayLimits).NewLargeReadScheduler(func(time.Time) time.Duration { return time.Second })
		s.TryStart(time.Now(), "tenant", sizeBytes)
		resumed := make(chan bool, readCount)
		for range readCount {
			s.Enqueue(Work{Tenant: "tenant", Cost: sizeBytes, MaxWait: time.Millisecond}, func(mayStart bool) { resumed <- mayStart })
		}
		startCount := 0
		for range readCount {
			if <-resumed {
				startCount++
			}
		}
		if startCount <= targetCount {
			t.Errorf("%d overdue reads started, which is within target_count=%d, so the known issue is gone", startCount, targetCount)
		}
	})
}
