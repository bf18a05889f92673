package quota

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

const mebibyte = 1 << 20

var startTime = time.Unix(1, 0)

// fillPool adds charges of size until one is refused, and returns their sum.
func fillPool(pool *Pool, tenant *Account, size int, isInProgress bool) (totalSize int) {
	for (&Charge{Pool: pool, Tenant: tenant, IsInProgress: isInProgress}).TryAdd(size) {
		totalSize += size
	}
	return totalSize
}

func TestTenantLeavesARemainder(t *testing.T) {
	pool := NewPool(100 * mebibyte)
	var heavy, other Account
	if size := fillPool(pool, &heavy, mebibyte, false); size != 74*mebibyte {
		t.Errorf("new actions got %d MiB, expected 74", size/mebibyte)
	}
	if size := fillPool(pool, &heavy, mebibyte, true); size != 5*mebibyte {
		t.Errorf("actions in progress got %d MiB more, expected 5", size/mebibyte)
	}
	if !pool.IsHeavy(&heavy, nil) || pool.IsHeavy(&other, nil) {
		t.Error("expected only the first tenant to be heavy")
	}
	if size := fillPool(pool, &other, mebibyte, false); size != 15*mebibyte {
		t.Errorf("the other tenant got %d MiB, expected 15", size/mebibyte)
	}
	if size := fillPool(pool, &heavy, 64<<10, false); size < 18*mebibyte || size > 19*mebibyte {
		t.Errorf("the first tenant's small charges got %d MiB, expected three quarters of the reserve", size/mebibyte)
	}
}

func TestLoneLargeChargePassesAndSparesSmallOnes(t *testing.T) {
	pool := NewPool(mebibyte)
	var tenant Account
	first, second := Charge{Pool: pool, Tenant: &tenant}, Charge{Pool: pool, Tenant: &tenant}
	if !first.TryAdd(10*mebibyte) || second.TryAdd(MaxSmallBytes+1) || !second.TryAdd(1000) {
		t.Fatal("expected one large charge and a small one to pass")
	}
	var next Account
	first.SetTenant(&next)
	if tenant.Used() != 1000 || next.Used() != 10*mebibyte {
		t.Errorf("the tenants hold %d and %d bytes after SetTenant", tenant.Used(), next.Used())
	}
	first.Release()
	second.Release()
	if used := pool.Used() + tenant.Used() + next.Used(); used != 0 {
		t.Errorf("used=%d after the releases", used)
	}
}

func TestRandomChargesStayWithinTheLimit(t *testing.T) {
	const limit = 32 * mebibyte
	pool, random := NewPool(limit), rand.New(rand.NewPCG(1, 1))
	tenants, peers, charges := make([]Account, 50), make([]Account, 200), make([]Charge, 2000)
	for index := range charges {
		charges[index] = Charge{Pool: pool, Tenant: &tenants[index%len(tenants)], Peer: &peers[random.IntN(len(peers))], IsInProgress: index%3 == 0}
	}
	for range 100_000 {
		charge := &charges[random.IntN(len(charges))]
		if random.IntN(4) == 0 || charge.Size() > 4*mebibyte {
			charge.Release()
		} else if charge.TryAdd(1 << random.IntN(23)); pool.Used() > limit+limit/reserveDivisor+8*mebibyte {
			t.Fatalf("used=%d, the limit is %d", pool.Used(), limit)
		}
	}
	for index := range charges {
		charges[index].Release()
	}
	if pool.total.small.Load() != 0 || pool.total.large.Load() != 0 {
		t.Errorf("small=%d and large=%d after the releases", pool.total.small.Load(), pool.total.large.Load())
	}
}

func TestSlowDestinationSparesOtherTenantsAndDestinations(t *testing.T) {
	for _, request := range []Request{{Calls: 1, Bytes: 16 << 10}, {Calls: 100, Bytes: 3000}, {Calls: 1, Bytes: mebibyte}} {
		l := New(GatewayLimits)
		var slow, healthy Destination
		trySend := func(tenant string, destination *Destination, isInProgress bool) bool {
			var reservation Reservation
			request.Tenant, request.IsInProgress = l.GetTenant(tenant), isInProgress
			if l.Reserve(startTime, request, &reservation) != nil {
				return false
			}
			if !reservation.TryWaitFor(destination) {
				reservation.Cancel()
				return false
			}
			(&Charge{Pool: l.Requests, Peer: &destination.Requests}).Add(request.Bytes)
			return true
		}
		sentCount := 0
		for trySend("heavy", &slow, true) {
			sentCount++
		}
		isSmall := request.Bytes <= MaxSmallBytes
		if !trySend("heavy", &healthy, false) || !trySend("other", &healthy, false) || isSmall && !trySend("other", &slow, false) {
			t.Errorf("%d requests of calls=%d and bytes=%d at one destination refuse others", sentCount, request.Calls, request.Bytes)
		}
	}
}

func TestCancelledRequestSpendsNoQuota(t *testing.T) {
	l := New(GatewayLimits)
	l.SetTenants(map[string]Quota{"limited": {MaxCallsPerSecond: 10}})
	request := Request{Tenant: l.GetTenant("limited"), Calls: 10}
	var reservation Reservation
	for _, end := range []func(){reservation.Cancel, reservation.Release} {
		if refusal := l.Reserve(startTime, request, &reservation); refusal != nil {
			t.Fatal(refusal)
		}
		end()
	}
	if refusal := l.Reserve(startTime, request, &reservation); refusal == nil || refusal.Cause != CauseTenantLimit || l.OutstandingCalls() != 0 {
		t.Errorf("refusal=%v and %d outstanding calls, expected the tenant's limit and none", refusal, l.OutstandingCalls())
	}
}

func TestLookupsAreSharedFairly(t *testing.T) {
	l, now := New(GatewayLimits), startTime
	countServed := func(tenant string, lookupCount int) (servedCount int) {
		for range lookupCount {
			if l.SpendLookup(now, l.GetTenant(tenant)) == nil {
				servedCount++
			}
		}
		return servedCount
	}
	if heavy, other := countServed("heavy", 1000), countServed("other", 40); heavy != LookupBurst || other != 40 {
		t.Errorf("the bursts got %d and %d lookups, expected %d and 40", heavy, other, LookupBurst)
	}
	heavy, other := 0, 0
	for range 60 * 100 {
		now = now.Add(10 * time.Millisecond)
		heavy, other = heavy+countServed("heavy", 100), other+countServed("other", 1)
	}
	if total := heavy + other; total < 59*LookupsPerSecond || total > 61*LookupsPerSecond || other < total*45/100 {
		t.Errorf("a minute served %d and %d lookups, expected equal halves of %d per second", heavy, other, LookupsPerSecond)
	}
}

func TestLimitsAreValidated(t *testing.T) {
	for expected, limits := range map[string]Limits{"Calls=-1": {Calls: -1}, "RequestBytes=4096": {RequestBytes: 4096}} {
		if err := limits.WithDefaults(GatewayLimits).Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error=%v, expected %q", err, expected)
		}
	}
}

func TestDisabledLimitsOnlyCount(t *testing.T) {
	l := New(Limits{Calls: 1, Disabled: true}.WithDefaults(GatewayLimits))
	for index := range 3 {
		if refusal := l.Reserve(startTime, Request{Tenant: l.GetTenant(fmt.Sprint(index)), Calls: 5, Bytes: 1 << 30, IsInProgress: true}, &Reservation{}); refusal != nil {
			t.Fatal(refusal)
		}
	}
	if l.OutstandingCalls() != 15 {
		t.Errorf("%d outstanding calls, expected 15", l.OutstandingCalls())
	}
}

func BenchmarkReserve(b *testing.B) {
	l := New(GatewayLimits)
	var reservation Reservation
	var destination Destination
	for b.Loop() {
		if l.Reserve(startTime, Request{Tenant: l.GetTenant("chat"), Calls: 100, Bytes: 3000}, &reservation) != nil || !reservation.TryWaitFor(&destination) {
			b.Fatal("refused")
		}
		reservation.StopWaitingFor(&destination)
		reservation.Release()
	}
}
