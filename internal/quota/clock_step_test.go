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

func TestWallClockStepExtendsNoDebtOrMark(t *testing.T) {
	l, now := New(GatewayLimits), time.Now()
	tenant := l.GetTenant("tenant")
	for range LookupBurst {
		_ = l.SpendLookup(now, tenant)
	}
	tenant.MarkContended(now)
	later := stepWallClock(t, now.Add(time.Minute))
	if refusal := l.SpendLookup(later, tenant); refusal != nil || tenant.IsContended(later) {
		t.Errorf("refusal=%v, is_contended=%t a minute later, expected neither", refusal, tenant.IsContended(later))
	}
}
