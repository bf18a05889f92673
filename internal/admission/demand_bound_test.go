package admission

import (
	"testing"
	"time"
)

func TestTenantStateIsBoundedAndExpires(t *testing.T) {
	controller, now := New(Config{}), time.Now()
	for tenant := range uint64(4 * maxTenants) {
		controller.RecordWork(now, &RequestInfo{Flow: Flow{Tenant: tenant}, ActionID: tenant + 1}, Work{Calls: 1})
	}
	if tenantCount := len(controller.flows.tenants); tenantCount != maxTenants {
		t.Fatalf("tenant_count=%d, expected %d", tenantCount, maxTenants)
	}
	controller.ObserveDelay(now.Add(time.Minute), Queue, 0)
	if tenantCount := len(controller.flows.tenants); tenantCount != 0 {
		t.Fatalf("tenant_count=%d after an idle minute, expected 0", tenantCount)
	}
}
