package httpapi

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// runPooledCalls starts a call of the tenant "heavy" every interval, on one pool, and returns their durations.
func (f *fixture) runPooledCalls(interval time.Duration, callCount int) []time.Duration {
	transport, durations := f.newTransport(0), make([]time.Duration, callCount)
	var calls sync.WaitGroup
	for index := range durations {
		calls.Go(func() {
			startedAt := time.Now()
			sendGet(transport, newTenantGet("heavy"))
			durations[index] = time.Since(startedAt)
		})
		time.Sleep(interval)
	}
	calls.Wait()
	return durations
}

// The calls overlap. None is a retry, but each reuses a connection that has just been refused.
func TestPooledCallsDoNotWaitWhileRefusalsDoNoHarm(t *testing.T) {
	const callCount = 2000
	for name, server := range map[string]struct {
		serviceTime, busyDuration time.Duration
		// One request in servedPeriod is served.
		servedPeriod int64
	}{
		"idle gateway":                    {30 * time.Microsecond, 0, math.MaxInt64},
		"tenfold burst on a busy gateway": {5 * time.Millisecond, time.Hour, 10},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var requestCount atomic.Int64
				options := Options{Fleet: &busyFleet{busyUntil: time.Now().Add(server.busyDuration)}}
				f := startFixture(t, options, func(request *wire.Request) *wire.Response {
					time.Sleep(server.serviceTime)
					if requestCount.Add(1)%server.servedPeriod == 1 {
						return respondWith(&wire.Result{Version: 1})(request)
					}
					return &wire.Response{Failure: wire.NewRefusal(wire.CodeOverloaded, testHint, "shed")}
				})
				if longest := slices.Max(f.runPooledCalls(500*time.Microsecond, callCount)); longest > server.serviceTime {
					t.Errorf("a call took %s, expected %s", longest, server.serviceTime)
				}
				if requestCount.Load() != callCount {
					t.Errorf("request_count=%d, expected %d", requestCount.Load(), callCount)
				}
			})
		})
	}
}
