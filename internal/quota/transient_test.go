package quota

import "testing"

func TestOnlyLargeChargeGrowsBesideTransientCharges(t *testing.T) {
	for _, test := range []struct {
		name                string
		otherBytes          int
		isTransient, isKept bool
	}{
		{"response being received", 5 << 20, true, true},
		{"limit exceeded", 20 << 20, true, false},
		{"other transfer", 5 << 20, false, false},
	} {
		pool := NewPool(GatewayLimits.ResponseBytes)
		other, results := Charge{Pool: pool, IsTransient: test.isTransient}, Charge{Pool: pool, Tenant: &Account{}}
		other.Add(test.otherBytes)
		if isKept := results.TryAdd(32 << 20); isKept != test.isKept {
			t.Errorf("%s: TryAdd=%t, expected %t", test.name, isKept, test.isKept)
		}
		if other.Release(); pool.transient.Used() != 0 {
			t.Errorf("%s: transient_bytes=%d after Release, expected 0", test.name, pool.transient.Used())
		}
	}
}
