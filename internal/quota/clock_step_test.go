package quota

import (
	"testing"
	"time"
	"unsafe"
)

// stepWallClock returns now with its monotonic reading, as if the wall clock had been set back by an hour. No function can do that.
func stepWallClock(t *testing.T, now time.Time) time.Time {
	const secondsShift = 30
	stepped := now
	*(*uint64)(unsafe.Pointer(&stepped)) -= 3600 << secondsShift
	if stepped.Unix() != now.Unix()-3600 || stepped.Sub(now) != 0 {
		t.Fatalf("time=%v after the step from %v; the layout of time.Time has changed", stepped, now)
	}
	return stepped
}

func TestWallClockStepExtendsNoBackoffOrMark(t *testing.T) {
	var tenant Tenant
	now := time.Now()
	for range 1000 {
		tenant.Refusals.RecordRefusal(now, time.Second)
	}
	tenant.Refusals.RecordReconnect(now)
	tenant.MarkContended(now)
	later := stepWallClock(t, now.Add(time.Minute))
	if backoff, _ := tenant.Refusals.GetBackoff(later); backoff != 0 || tenant.Refusals.HasRecentReconnects(later) || tenant.IsContended(later) {
		t.Errorf("backoff=%s, has_escapes=%t, is_contended=%t a minute later, expected none", backoff, tenant.Refusals.HasRecentReconnects(later), tenant.IsContended(later))
	}
}
