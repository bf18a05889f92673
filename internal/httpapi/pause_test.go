package httpapi

import (
	"context"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	testHint    = 100 * time.Millisecond
	testGetLine = "GET /v1/kv/n/p/s"
	heavyHeader = "Kvgate-Tenant: heavy"
	lightHeader = "Kvgate-Tenant: light"
	// serviceTime is that of every response of startRefusing.
	serviceTime = 500 * time.Microsecond
)

// startRefusing starts a server that refuses the tenant "heavy", and counts those refusals.
func startRefusing(t *testing.T) (*fixture, *atomic.Int64) {
	refusalCount := &atomic.Int64{}
	return startFixture(t, Options{MaxConnectionRequests: 200}, func(request *wire.Request) *wire.Response {
		time.Sleep(serviceTime)
		if request.Tenant != "heavy" {
			return respondWith(&wire.Result{Value: []byte("7"), Version: 1})(request)
		}
		refusalCount.Add(1)
		return &wire.Response{Failure: wire.NewRefusal(wire.CodeOverloaded, testHint, "shed")}
	}), refusalCount
}

// startFlood calls send in a loop on clientCount goroutines, until the test ends.
func startFlood(t *testing.T, clientCount int, newClient func() (send func())) {
	var clients sync.WaitGroup
	for range clientCount {
		clients.Go(func() {
			for send := newClient(); t.Context().Err() == nil; {
				send()
			}
		})
	}
	t.Cleanup(clients.Wait)
}

func (f *fixture) startKeepAliveFlood(clientCount int) {
	startFlood(f.t, clientCount, func() func() {
		transport := f.newTransport(0)
		return func() { sendHeavyGet(transport) }
	})
}

func (f *fixture) newTransport(maxConnections int) *http.Transport {
	transport := &http.Transport{MaxConnsPerHost: maxConnections, MaxIdleConnsPerHost: 100, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return f.host.Dial(ctx, serverAddress)
	}}
	f.t.Cleanup(transport.CloseIdleConnections)
	return transport
}

func newTenantGet(tenant string) *http.Request {
	request, _ := http.NewRequest(http.MethodGet, "http://gateway/v1/kv/n/p/s", nil)
	request.Header.Set(headerTenant, tenant)
	return request
}

func sendHeavyGet(transport *http.Transport) {
	if response, err := transport.RoundTrip(newTenantGet("heavy")); err == nil {
		_, _ = io.Copy(io.Discard, response.Body)
		_ = response.Body.Close()
	}
}

func requireDuration(t *testing.T, description string, minDuration, maxDuration time.Duration, run func()) {
	t.Helper()
	start := time.Now()
	if run(); time.Since(start) < minDuration || time.Since(start) > maxDuration {
		t.Errorf("%s took %s, expected %s to %s", description, time.Since(start), minDuration, maxDuration)
	}
}

func TestConnectionThatIgnoresItsHintIsPaused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, refusalCount := startRefusing(t)
		probe := f.dialServer()
		send := func(line string, headers ...string) func() { return func() { probe.sendRequest(line, "", headers...) } }
		send(testGetLine, heavyHeader)()
		requireDuration(t, "an early return within the tenant's share", 0, serviceTime, send(testGetLine, heavyHeader))

		f.startKeepAliveFlood(100)
		time.Sleep(time.Second)
		if count := refusalCount.Load(); count > 1500 {
			t.Errorf("%d refusals in a second, expected a few hundred", count)
		}
		probe = f.dialServer()
		var hint time.Duration
		requireDuration(t, "the first refusal", 0, serviceTime, func() {
			hint = time.Duration(requireProblem(t, probe.sendRequest(testGetLine, "", heavyHeader), 429, "overloaded", "shed").RetryAfterMs) * time.Millisecond
		})
		requireDuration(t, "an early return", hint, hint+serviceTime, send(testGetLine+"?timeout=2s", heavyHeader))
		isShortened := false
		for _, request := range f.takeRequests() {
			isShortened = isShortened || request.Timeout() == 2*time.Second-hint
		}
		if !isShortened {
			t.Error("the pause did not count toward the timeout")
		}
		requireDuration(t, "an early return with a short timeout", 5*time.Millisecond, 5*time.Millisecond, func() {
			requireProblem(t, probe.sendRequest(testGetLine+"?timeout=10ms", "", heavyHeader), 429, "overloaded", "Retry-After")
		})
		time.Sleep(time.Second)
		requireDuration(t, "a return after the hint", 0, serviceTime, send(testGetLine, heavyHeader))
		requireDuration(t, "an action in progress", 0, serviceTime, send(testGetLine, heavyHeader, "Kvgate-Action-In-Progress: true"))
		requireDuration(t, "another tenant on the connection", 0, serviceTime, send(testGetLine, lightHeader))
	})
}

func TestClientsWithOneConnectionPerCallArePaused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, refusalCount := startRefusing(t)
		transport := f.newTransport(0)
		transport.DisableKeepAlives = true
		startFlood(t, 100, func() func() { return func() { sendHeavyGet(transport) } })
		time.Sleep(time.Second)
		if count := refusalCount.Load(); count > 2500 {
			t.Errorf("%d refusals in a second, expected a few hundred", count)
		}
		requireDuration(t, "another tenant's call", 0, serviceTime, func() { requireBody(t, f.sendRequest(testGetLine, "", lightHeader), "7") })
	})
}

func TestNewConnectionsAreNotPausedAfterTheOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		overloadEnd := time.Now().Add(3 * time.Second)
		f := startFixture(t, Options{}, func(request *wire.Request) *wire.Response {
			if time.Sleep(10 * serviceTime); time.Now().After(overloadEnd) {
				return respondWith(&wire.Result{Version: 1})(request)
			}
			return &wire.Response{Failure: wire.NewRefusal(wire.CodeOverloaded, testHint, "shed")}
		})
		transport := f.newTransport(0)
		transport.DisableKeepAlives = true
		startFlood(t, 200, func() func() { return func() { sendHeavyGet(transport) } })
		time.Sleep(time.Until(overloadEnd) + 2*testHint)
		requireDuration(t, "a call after the overload", 0, 10*serviceTime, func() { sendHeavyGet(transport) })
	})
}

func TestShortHintIsRaisedAboveTheTenantsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Options{}, func(*wire.Request) *wire.Response {
			time.Sleep(serviceTime)
			return &wire.Response{Failure: wire.NewRefusal(wire.CodeOverloaded, 2*time.Millisecond, "quota")}
		})
		f.startKeepAliveFlood(100)
		time.Sleep(time.Second)
		if count := len(f.takeRequests()); count > 1500 {
			t.Errorf("%d refusals in a second, expected a few hundred", count)
		}
		if hint := requireProblem(t, f.sendRequest(testGetLine, "", lightHeader), 429, "overloaded", "quota").RetryAfterMs; hint != 2 {
			t.Errorf("another tenant got retry_after_ms=%d, expected 2", hint)
		}
	})
}

func TestPauseGrowsWithTheNumberOfConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, refusalCount := startRefusing(t)
		f.startKeepAliveFlood(500)
		time.Sleep(time.Second)
		refusalCount.Store(0)
		time.Sleep(2 * time.Second)
		if rate := refusalCount.Load() / 2; rate > 1000 {
			t.Errorf("%d refusals per second, expected a few hundred", rate)
		}
	})
}

// The proxy has 4 connections, which the server replaces several times. A pause would block them all.
func TestSharedProxyIsNeverPaused(t *testing.T) {
	for _, hasHeader := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			f, _ := startRefusing(t)
			proxy := &httputil.ReverseProxy{Transport: f.newTransport(4), Rewrite: func(request *httputil.ProxyRequest) {
				if hasHeader {
					request.Out.Header.Set("X-Forwarded-For", "192.0.2.1")
				}
			}}
			send := func(tenant string) { proxy.ServeHTTP(httptest.NewRecorder(), newTenantGet(tenant)) }
			if !hasHeader {
				send("heavy")
				send("light")
			}
			startFlood(t, 16, func() func() { return func() { send("heavy") } })
			for range 3 {
				time.Sleep(300 * time.Millisecond)
				requireDuration(t, "another tenant's call", 0, 10*serviceTime, func() { send("light") })
			}
		})
	}
}

func TestPauseIsNoQueueDelay(t *testing.T) {
	now := time.Now()
	e := &exchange{connection: &connection{Conn: timestampedConn{receivedAt: now}}, resumedAt: now.Add(testHint)}
	if receivedAt := e.getReceivedAt(); !receivedAt.Equal(e.resumedAt) {
		t.Errorf("the queue delay starts %s before the end of the pause", e.resumedAt.Sub(receivedAt))
	}
}

type timestampedConn struct {
	net.Conn
	receivedAt time.Time
}

func (c timestampedConn) ReceivedAt() time.Time { return c.receivedAt }

// runPooledCalls starts a call of the tenant "heavy" every interval, on one pool, and returns their durations.
func (f *fixture) runPooledCalls(interval time.Duration, count int) []time.Duration {
	transport, durations := f.newTransport(0), make([]time.Duration, count)
	var calls sync.WaitGroup
	for index := range durations {
		calls.Go(func() {
			startedAt := time.Now()
			sendHeavyGet(transport)
			durations[index] = time.Since(startedAt)
		})
		time.Sleep(interval)
	}
	calls.Wait()
	return durations
}

// No call is a retry, but each reuses a connection that has just been refused.
func TestPooledCallsAreNotPausedWhileRefusalsDoNoHarm(t *testing.T) {
	for name, server := range map[string]struct {
		delay time.Duration
		// One request in servedPeriod is served.
		servedPeriod int64
	}{"idle gateway": {30 * time.Microsecond, math.MaxInt64}, "tenfold burst on a busy gateway": {5 * time.Millisecond, 10}} {
		synctest.Test(t, func(t *testing.T) {
			var requestCount atomic.Int64
			f := startFixture(t, Options{}, func(request *wire.Request) *wire.Response {
				if time.Sleep(server.delay); requestCount.Add(1)%server.servedPeriod == 1 {
					return respondWith(&wire.Result{Version: 1})(request)
				}
				return &wire.Response{Failure: wire.NewRefusal(wire.CodeOverloaded, testHint, "shed")}
			})
			if longest := slices.Max(f.runPooledCalls(500*time.Microsecond, 2000)); longest > server.delay {
				t.Errorf("%s: a call took %s, expected %s", name, longest, server.delay)
			}
		})
	}
}

// The refusals are slow until the controller has drained the queue of the onset, which starts the pauses.
func TestPausesEndWhenPooledCallsOpenMoreConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval, onsetDuration = time.Millisecond, 200 * time.Millisecond
		var requestCount atomic.Int64
		startedAt := time.Now()
		f := startFixture(t, Options{}, func(request *wire.Request) *wire.Response {
			if time.Sleep(serviceTime); time.Since(startedAt) < onsetDuration {
				time.Sleep(50 * time.Millisecond)
			}
			if requestCount.Add(1)%5 == 0 {
				return respondWith(&wire.Result{Version: 1})(request)
			}
			return &wire.Response{Failure: wire.NewRefusal(wire.CodeOverloaded, testHint, "shed")}
		})
		durations := f.runPooledCalls(interval, 2000)
		if first, later := slices.Max(durations[:500]), slices.Max(durations[500:]); first < testHint || later > serviceTime {
			t.Errorf("the longest call took %s in the first 500 ms and %s later, expected a pause and then %s", first, later, serviceTime)
		}
	})
}

func TestSteadyTenantIsNotPausedAtTheStartOfItsBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const refusalTime = 50 * time.Millisecond
		var requestCount atomic.Int64
		f := startFixture(t, Options{}, func(request *wire.Request) *wire.Response {
			if requestCount.Add(1) <= 400 {
				return respondWith(&wire.Result{Version: 1})(request)
			}
			time.Sleep(refusalTime)
			return &wire.Response{Failure: wire.NewRefusal(wire.CodeOverloaded, testHint, "shed")}
		})
		if longest := slices.Max(f.runPooledCalls(time.Millisecond, 2000)); longest > refusalTime {
			t.Errorf("a call took %s, expected %s", longest, refusalTime)
		}
	})
}

// The pauses keep the bucket below its overflow, which must not end them.
func TestPausesLastAsLongAsTheFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, refusalCount := startRefusing(t)
		f.startKeepAliveFlood(40)
		time.Sleep(time.Second)
		for second := range 10 {
			refusalCount.Store(0)
			if time.Sleep(time.Second); refusalCount.Load() > 200 {
				t.Errorf("%d refusals in second %d, expected about 125", refusalCount.Load(), second)
			}
		}
	})
}
