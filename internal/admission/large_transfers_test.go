package admission

import (
	"testing"
	"time"
)

func TestLargeResponseIsChargedToItsFlow(t *testing.T) {
	controller, now := New(Config{}), time.Now()
	for tenant, sizeBytes := range map[uint64]int{1: 1 << 10, 2: 4 << 20} {
		info := &RequestInfo{Flow: Flow{Tenant: tenant}, ActionID: 1}
		controller.RecordWork(now, info, Work{Calls: 1})
		controller.RecordResponse(now, info, Work{Calls: 1, Bytes: sizeBytes})
	}
	if small, large := controller.flows.tenants[1].flows[maxPriority].demand, controller.flows.tenants[2].flows[maxPriority].demand; small != 1 || large != 2048 {
		t.Errorf("the reads of 1 KiB and 4 MiB cost %v and %v calls, expected 1 and 2048", small, large)
	}
}
