package admission

import (
	"math"
	"testing"
	"time"
)

// recordTenants gives each of tenantCount tenants one call every tenantCount milliseconds, for callCount calls in all.
func recordTenants(controller *Controller, tenantCount, callCount int) {
	start := time.Now()
	for index := range callCount {
		info := &RequestInfo{Flow: Flow{Tenant: uint64(1 + index%tenantCount)}, ActionID: uint64(index)}
		controller.RecordWork(start.Add(time.Duration(index)*time.Millisecond), info, Work{Calls: 1})
	}
}

func TestDemandsOfManyTenantsSumToTheTotal(t *testing.T) {
	for _, tenantCount := range []int{4, 400, 1000} {
		controller := New(Config{})
		recordTenants(controller, tenantCount, 10_037)
		var sum priorityMeters
		for _, tenant := range controller.flows.tenants {
			sum.add(&tenant.flows)
		}
		total, flow := controller.flows.total, sum[(&Flow{}).getPriorityIndex()]
		if math.Abs(flow.demand/total.demand-1) > 0.12 || math.Abs(flow.usualDemand/total.usualDemand-1) > 0.12 {
			t.Errorf("tenant_count=%d: the tenants sum to %+v, expected about %+v", tenantCount, flow, total)
		}
	}
}

func BenchmarkRecordWorkOf400Tenants(b *testing.B) {
	recordTenants(New(Config{}), 400, b.N)
}
