package httpapi

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/testing/simnet"
	"github.com/kiwave/kvgate/internal/wire"
)

// admittedCosts make a read and a write take the modelled CPU about twice requestCost.
var admittedCosts = simnet.Costs{Call: 30 * time.Microsecond}

// serveWithReservation makes a reservation for each request, as a gateway does.
func serveWithReservation(limiter *quota.Limiter, servedCount *atomic.Int64) func(*wire.Request) *wire.Response {
	return func(request *wire.Request) *wire.Response {
		var reservation quota.Reservation
		limiter.Reserve(time.Now(), quota.Request{Tenant: limiter.GetTenant(request.Tenant), Calls: 1}, &reservation)
		defer reservation.Release()
		servedCount.Add(1)
		return respondWith(&wire.Result{Value: []byte("7"), Version: 1})(request)
	}
}

// Without the turns, each call of the other tenant would wait for the 18 ms of the flood's 300 requests.
func TestFloodOfAdmittedRequestsDelaysOnlyItselfAndUsesTheCPU(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Second) })
		limiter, servedCount := quota.New(quota.GatewayLimits), &atomic.Int64{}
		f := startFixtureWithCosts(t, Options{Limiter: limiter}, admittedCosts, serveWithReservation(limiter, servedCount))
		requireBody(t, f.sendRequest(testGetLine, "", lightHeader), "7")
		startFlood(t, 300, func() func() {
			transport := f.newTransport(0)
			return func() { sendGet(transport, newTenantGet("heavy")) }
		})
		time.Sleep(time.Second)
		servedCount.Store(0)
		startedAt := time.Now()
		f.requireLightTenantIsFast(2 * time.Millisecond)
		if usedShare := float64(servedCount.Load()) * 2 * float64(admittedCosts.Call) / float64(time.Since(startedAt)); usedShare < 0.8 {
			t.Errorf("the requests used share=%.2f of the CPU, expected at least 0.8", usedShare)
		}
	})
}

func TestOnlyTenantWaitsForNoRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, roundCount := quota.New(quota.GatewayLimits), &atomic.Int64{}
		options := Options{Limiter: limiter, MaxConnectionAge: -1, WaitForIdle: func() { roundCount.Add(1) }}
		connection := startFixture(t, options, serveWithReservation(limiter, &atomic.Int64{})).dialServer()
		countRounds := func() int64 {
			roundCount.Store(0)
			for range 100 {
				requireBody(t, connection.sendRequest(testGetLine, "", heavyHeader), "7")
			}
			return roundCount.Load()
		}
		aloneCount := countRounds()
		requireBody(t, connection.sendRequest(testGetLine, "", lightHeader), "7")
		sharedCount := countRounds()
		time.Sleep(time.Minute / 4)
		if laterCount := countRounds(); aloneCount != 0 || sharedCount == 0 || laterCount != 0 {
			t.Errorf("%d, %d and %d rounds before, beside and after another tenant, expected some only beside it", aloneCount, sharedCount, laterCount)
		}
	})
}

// The rate of refusals on this gateway would make 1,000 callers wait for 5 s, although the CPU is often idle.
func TestCallersThatRetryAreRefusedBeforeTheirTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const attemptCount, timeout = 6, 2 * time.Second
		t.Cleanup(func() { time.Sleep(time.Second) })
		options := Options{Fleet: &busyFleet{busyUntil: time.Now().Add(time.Hour)}, WaitForIdle: func() { time.Sleep(500 * time.Microsecond) }}
		f := startFixture(t, options, func(*wire.Request) *wire.Response {
			return &wire.Response{Failure: wire.NewRefusal(wire.CodeOverloaded, testHint, "shed")}
		})
		var lateCount, actionCount atomic.Int64
		startFlood(t, 1000, func() func() {
			transport := f.newTransport(0)
			return func() {
				deadline := time.Now().Add(timeout)
				for range attemptCount {
					request := newTenantGet("heavy")
					request.URL.RawQuery = "timeout=" + max(time.Until(deadline).Truncate(time.Millisecond), time.Millisecond).String()
					sendGet(transport, request)
				}
				if actionCount.Add(1); time.Now().After(deadline) {
					lateCount.Add(1)
				}
			}
		})
		time.Sleep(3 * timeout)
		if lateCount.Load() > 0 || actionCount.Load() < 2000 || actionCount.Load() > 4000 {
			t.Errorf("%d of %d actions were late, expected 0 of 2000 to 4000", lateCount.Load(), actionCount.Load())
		}
	})
}
