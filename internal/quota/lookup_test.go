package quota

import (
	"fmt"
	"testing"
)

func TestLookupsOfManyTenantsShareOneBurst(t *testing.T) {
	l, servedCount := New(GatewayLimits), 0
	for tenantIndex := range 1000 {
		tenant := l.GetTenant(fmt.Sprint("tenant-", tenantIndex))
		for range LookupBurst {
			if l.SpendLookup(startTime, tenant) == nil {
				servedCount++
			}
		}
	}
	if servedCount != 2*LookupBurst {
		t.Errorf("served_count=%d, expected %d", servedCount, 2*LookupBurst)
	}
}
