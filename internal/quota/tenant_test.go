package quota

import "testing"

func TestOutstandingLimitLeavesMarginForActionsInProgress(t *testing.T) {
	l := New(GatewayLimits)
	l.SetTenants(map[string]Quota{"limited": {MaxOutstandingCalls: 10}})
	countAdmitted := func(isInProgress bool) (admittedCount int) {
		for range 30 {
			request := Request{Tenant: l.GetTenant("limited"), Calls: 1, IsInProgress: isInProgress}
			earlyRefusal := request.Tenant.CheckQuota(startTime, 1, isInProgress)
			refusal := l.Reserve(startTime, request, &Reservation{})
			if (earlyRefusal == nil) != (refusal == nil) {
				t.Fatalf("CheckQuota returned %v and Reserve %v, expected one decision", earlyRefusal, refusal)
			}
			if refusal == nil {
				admittedCount++
			}
		}
		return admittedCount
	}
	if newCount, inProgressCount := countAdmitted(false), countAdmitted(true); newCount != 10 || inProgressCount != 10 {
		t.Errorf("new_count=%d and in_progress_count=%d, expected 10 each", newCount, inProgressCount)
	}
}

// It shows a known issue of the README, and fails once that is gone. See journal/bugs/outstanding-quota-splits-action.md.
func TestExpectedFailureOutstandingLimitRefusesActionsThatWiden(t *testing.T) {
	const actionCount, laterCallCount = 5, 10
	l := New(GatewayLimits)
	l.SetTenants(map[string]Quota{"limited": {MaxOutstandingCalls: 2 * actionCount}})
	refusedCount := 0
	for range actionCount {
		request := Request{Tenant: l.GetTenant("limited"), Calls: laterCallCount, IsInProgress: true}
		if l.Reserve(startTime, request, &Reservation{}) != nil {
			refusedCount++
		}
	}
	if refusedCount == 0 {
		t.Error("refused_count=0, expected refusals of actions whose first stages of one call fit the limit together")
	}
}
