package quota

import "testing"

func TestChargeBeyondAShareLeavesAQuarterToOtherTenants(t *testing.T) {
	pool := NewPool(40 * mebibyte)
	var heavy, other Account
	oversized := Charge{Pool: pool, Tenant: &heavy}
	if !oversized.TryAdd(50*mebibyte) || fillPool(pool, &heavy, mebibyte, true) != 0 {
		t.Fatal("expected the lone charge to pass, and no other large one of its tenant")
	}
	if size := fillPool(pool, &other, mebibyte, false); size != 7*mebibyte {
		t.Errorf("the other tenant got %d MiB, expected 7", size/mebibyte)
	}
	if oversized.Release(); pool.getFree() != 33*mebibyte {
		t.Errorf("free=%d after the release, expected 33 MiB", pool.getFree())
	}
}

func TestEvictionFreesAllThatExceedsTheLimit(t *testing.T) {
	pool := NewPool(16 * mebibyte)
	for range 40 {
		(&Charge{Pool: pool}).Add(mebibyte)
	}
	if size := pool.GetEvictionSize(); size != 25*mebibyte {
		t.Errorf("eviction size=%d, expected 25 MiB", size)
	}
}
