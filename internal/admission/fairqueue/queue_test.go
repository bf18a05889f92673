package fairqueue

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

var startTime = time.Unix(1_800_000_000, 0)

func newQueue(burst float64) *Queue {
	q := &Queue{Burst: burst}
	q.Advance(startTime, 1)
	return q
}

// Tenants with random entry sizes and demands share a rate for 10 s. Each must get its demand or the max-min fair share.
func TestTenantsGetMaxMinFairShares(t *testing.T) {
	const rate, burst, seconds, maxEntryCost = 100_000.0, 1000, 10, 5000
	for seed := range uint64(20) {
		random, q := rand.New(rand.NewPCG(seed, 0)), newQueue(burst)
		tenantCount := 2 + random.IntN(8)
		demands, costs := make([]float64, tenantCount), make([]float64, tenantCount)
		offered, served := make([]float64, tenantCount), make([]float64, tenantCount)
		for tenant := range demands {
			demands[tenant] = rate * math.Pow(10, -2*random.Float64())
			costs[tenant] = 10 + maxEntryCost*math.Pow(random.Float64(), 4)
		}
		demands[0] = 3 * rate
		for elapsed := time.Millisecond; elapsed <= seconds*time.Second; elapsed += time.Millisecond {
			q.Advance(startTime.Add(elapsed), rate)
			for tenant, cost := range costs {
				for ; offered[tenant]+cost <= demands[tenant]*elapsed.Seconds(); offered[tenant] += cost {
					q.Push(&Entry{Tenant: tenant, Cost: cost})
				}
			}
			for entry := q.Pop(); entry != nil; entry = q.Pop() {
				served[entry.Tenant.(int)] += entry.Cost
			}
		}
		const tolerance = 2 * (burst + maxEntryCost)
		var total float64
		for tenant := range served {
			total += served[tenant]
			if expected := min(offered[tenant], served[0]); math.Abs(served[tenant]-expected) > tolerance {
				t.Errorf("seed=%d: tenant=%d was served cost=%.0f, expected %.0f", seed, tenant, served[tenant], expected)
			}
		}
		if math.Abs(total-rate*seconds) > float64(tenantCount)*tolerance {
			t.Errorf("seed=%d: total cost=%.0f, expected %.0f", seed, total, rate*seconds)
		}
	}
}

func TestSparseTenantsNeverWaitBesideAFloodAndLeaveNoState(t *testing.T) {
	const rate, cost, tenantCount = 100_000, 40, 400
	q := newQueue(2000)
	for range 100_000 {
		q.Push(&Entry{Tenant: "flood", Cost: cost})
	}
	for step := range 5 * tenantCount {
		q.Advance(startTime.Add(time.Duration(step)*time.Second/(2*tenantCount)), rate)
		for entry := q.Pop(); entry != nil; {
			entry = q.Pop()
		}
		if !q.TryStart(step%tenantCount, cost) || len(q.flowByTenant) > 2 {
			t.Fatalf("step=%d: a sparse tenant had to wait, or the queue has %d tenants instead of 2", step, len(q.flowByTenant))
		}
	}
}

func TestActionsInProgressStartFirstAndRemovedEntriesNever(t *testing.T) {
	q := newQueue(math.Inf(1))
	first, removed, second, inProgress := &Entry{Tenant: 1}, &Entry{Tenant: 1}, &Entry{Tenant: 1}, &Entry{Tenant: 1, IsInProgress: true}
	other := &Entry{Tenant: 2}
	for _, entry := range []*Entry{first, removed, second, inProgress, other} {
		q.Push(entry)
	}
	if !q.Remove(removed) || q.Remove(removed) || q.TryStart(1, 0) {
		t.Error("expected one successful removal, and no start ahead of the waiting entries")
	}
	for index, expected := range []*Entry{inProgress, other, first, second, nil} {
		if entry := q.Pop(); entry != expected {
			t.Errorf("entry %d is %p, expected %p", index, entry, expected)
		}
	}
}

func TestRefundIsSavedUpToTheBurst(t *testing.T) {
	q := newQueue(10)
	q.Charge("tenant", 100)
	if q.TryStart("tenant", 1) {
		t.Error("a tenant with debt=100 started at burst=10")
	}
	q.Refund("tenant", 1000)
	startCount := 0
	for q.TryStart("tenant", 1) {
		startCount++
	}
	if startCount != 20 {
		t.Errorf("start_count=%d after a refund above the debt, expected 10 from the credit and 10 from the burst", startCount)
	}
}

func TestPredictionCountsOtherTenantsAndFollowingStages(t *testing.T) {
	q := newQueue(math.Inf(1))
	for tenant, entryCount := range map[string]int{"long": 100, "own": 10, "short": 3} {
		for range entryCount {
			q.Push(&Entry{Tenant: tenant, Cost: 1})
		}
	}
	if own, inProgress, idle := q.PredictCost("own", false), q.PredictCost("own", true), q.PredictCost("idle", false); own != 23 || inProgress+idle != 0 {
		t.Errorf("costs=%g, %g and %g, expected 23, 0 and 0", own, inProgress, idle)
	}

	const stageCount, waitingCount = 4, 10
	q = newQueue(math.Inf(1))
	for range waitingCount {
		q.Push(&Entry{Cost: 1})
	}
	for turn := range 100 * stageCount {
		q.Pop()
		q.Push(&Entry{Cost: 1, IsInProgress: (turn+1)%stageCount != 0})
	}
	if cost := q.PredictCost(nil, false); math.Abs(cost/(stageCount*waitingCount)-1) > 0.2 {
		t.Errorf("cost=%g behind %d actions of %d stages, expected their product", cost, waitingCount, stageCount)
	}
}
