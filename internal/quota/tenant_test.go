package quota

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestActionsInProgressTakeTurnsAboveTheOutstandingLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, requestCount = 10, 30
		l := New(GatewayLimits)
		l.SetTenants(map[string]Quota{"limited": {MaxOutstandingCalls: limit}})
		tenant := l.GetTenant("limited")
		outcomes := make(chan *Refusal, requestCount)
		var admitted []*Reservation
		startRequests := func(isInProgress bool) (startedCount int) {
			for range requestCount {
				reservation := &Reservation{}
				earlyRefusal := tenant.CheckQuota(startTime, 1, isInProgress)
				refusal := l.Reserve(startTime, Request{Tenant: tenant, Calls: 1, IsInProgress: isInProgress}, reservation)
				if (earlyRefusal == nil) != (refusal == nil) {
					t.Fatalf("CheckQuota returned %v and Reserve %v, expected one decision", earlyRefusal, refusal)
				}
				if refusal != nil {
					continue
				}
				if admitted = append(admitted, reservation); reservation.TakeTurn(time.Second, func(refusal *Refusal) { outcomes <- refusal }) {
					startedCount++
				}
			}
			return startedCount
		}
		expectOutcomes := func(expectedCount int, isRefused bool) {
			t.Helper()
			if synctest.Wait(); len(outcomes) != expectedCount {
				t.Fatalf("%d waits have ended, expected %d", len(outcomes), expectedCount)
			}
			for range expectedCount {
				if refusal := <-outcomes; (refusal != nil) != isRefused {
					t.Errorf("refusal=%v, expected is_refused=%t", refusal, isRefused)
				}
			}
		}
		if newCount, inProgressCount := startRequests(false), startRequests(true); newCount != limit || inProgressCount != limit {
			t.Errorf("new_count=%d and in_progress_count=%d, expected %d each", newCount, inProgressCount, limit)
		}
		// The last request still waits, so its end frees no turn.
		admitted[len(admitted)-1].Release()
		expectOutcomes(0, false)
		for _, reservation := range admitted[:3] {
			reservation.Release()
		}
		expectOutcomes(3, false)
		time.Sleep(time.Second)
		expectOutcomes(requestCount-limit-4, true)
		for _, reservation := range admitted {
			reservation.Release()
		}
		if newCount, inProgressCount := startRequests(false), startRequests(true); newCount != limit || inProgressCount != limit {
			t.Errorf("new_count=%d and in_progress_count=%d after every release, expected %d each", newCount, inProgressCount, limit)
		}
	})
}
