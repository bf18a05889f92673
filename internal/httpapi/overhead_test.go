package httpapi

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/testing/simnet"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	testHint    = 100 * time.Millisecond
	testGetLine = "GET /v1/kv/n/p/s"
	heavyHeader = "Kvgate-Tenant: heavy"
	lightHeader = "Kvgate-Tenant: light"
)

// floodCosts make a request cost the modelled CPU 200 µs, which is far above requestCost and keeps the tests short.
var floodCosts = simnet.Costs{Call: 100 * time.Microsecond, Kilobyte: time.Microsecond}

// startRefusing starts a server with a modelled CPU that refuses the tenant "heavy", and counts those refusals.
func startRefusing(t *testing.T, options Options) (*fixture, *atomic.Int64) {
	// Reads that wait for the modelled CPU outlast the server.
	t.Cleanup(func() { time.Sleep(time.Second) })
	refusalCount := &atomic.Int64{}
	return startFixtureWithCosts(t, options, floodCosts, func(request *wire.Request) *wire.Response {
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

func sendGet(transport *http.Transport, request *http.Request) {
	if response, err := transport.RoundTrip(request); err == nil {
		_, _ = io.Copy(io.Discard, response.Body)
		_ = response.Body.Close()
	}
}

func requireMaxDuration(t *testing.T, description string, maxDuration time.Duration, run func()) {
	t.Helper()
	start := time.Now()
	run()
	if time.Since(start) > maxDuration {
		t.Errorf("%s took %s, expected at most %s", description, time.Since(start), maxDuration)
	}
}

// requireLightTenantIsFast has the tenant "light" call for a second, on a new connection for every tenth call.
func (f *fixture) requireLightTenantIsFast(maxMeanDuration time.Duration) {
	f.t.Helper()
	const callCount = 100
	transport, total := f.newTransport(0), time.Duration(0)
	for index := range callCount {
		if index%10 == 0 {
			transport.CloseIdleConnections()
		}
		startedAt := time.Now()
		sendGet(transport, newTenantGet("light"))
		total += time.Since(startedAt)
		time.Sleep(time.Second / callCount)
	}
	if total/callCount > maxMeanDuration {
		f.t.Errorf("the other tenant's calls took %s on average, expected at most %s", total/callCount, maxMeanDuration)
	}
}

// Without the queue, each call of the other tenant would wait for the 60 ms of the flood's 300 requests.
func TestFloodThatIgnoresHintsDelaysOnlyItself(t *testing.T) {
	for name, configure := range map[string]func(*http.Transport, *http.Request){
		"keep-alive":              func(*http.Transport, *http.Request) {},
		"one connection per call": func(transport *http.Transport, _ *http.Request) { transport.DisableKeepAlives = true },
		"short timeout":           func(_ *http.Transport, request *http.Request) { request.URL.RawQuery = "timeout=1ms" },
		"invalid request":         func(_ *http.Transport, request *http.Request) { request.URL.RawQuery = "unknown=1" },
		"claims to be in progress": func(_ *http.Transport, request *http.Request) {
			request.Header.Set(headerInProgress, "true")
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, _ := startRefusing(t, Options{})
				startFlood(t, 300, func() func() {
					transport, request := f.newTransport(0), newTenantGet("heavy")
					configure(transport, request)
					return func() { sendGet(transport, request) }
				})
				time.Sleep(time.Second)
				f.requireLightTenantIsFast(2 * time.Millisecond)
			})
		})
	}
}

// The pool's calls arrive at a fixed rate, and each reuses a connection that has just been refused.
func TestRefusalsAreImmediateWhileTheCPUHasRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, refusalCount := startRefusing(t, Options{})
		transport := f.newTransport(0)
		var calls sync.WaitGroup
		for range 1000 {
			calls.Go(func() {
				requireMaxDuration(t, "a refusal", 5*time.Millisecond, func() { sendGet(transport, newTenantGet("heavy")) })
			})
			time.Sleep(time.Millisecond)
		}
		if calls.Wait(); refusalCount.Load() != 1000 {
			t.Errorf("refusal_count=%d, expected 1000", refusalCount.Load())
		}
	})
}

// The proxy has 4 connections, so another tenant's call waits for the refusals ahead of it, but for no hint.
func TestSharedProxyServesItsOtherTenants(t *testing.T) {
	for hasServedOthers, maxDuration := range map[bool]time.Duration{true: 5 * time.Millisecond, false: testHint / 4} {
		synctest.Test(t, func(t *testing.T) {
			// A new connection has served no other tenant, so only the higher bound holds while connections are retired.
			options := Options{}
			if !hasServedOthers {
				options.MaxConnectionRequests = 200
			}
			f, _ := startRefusing(t, options)
			proxy := &httputil.ReverseProxy{Transport: f.newTransport(4), Rewrite: func(*httputil.ProxyRequest) {}}
			send := func(tenant string) { proxy.ServeHTTP(httptest.NewRecorder(), newTenantGet(tenant)) }
			if hasServedOthers {
				var calls sync.WaitGroup
				for range 16 {
					calls.Go(func() { send("light") })
				}
				calls.Wait()
			}
			startFlood(t, 16, func() func() { return func() { send("heavy") } })
			for range 3 {
				time.Sleep(300 * time.Millisecond)
				requireMaxDuration(t, "another tenant's call", maxDuration, func() { send("light") })
			}
		})
	}
}

func TestFloodBeyondTheConnectionLimitLeavesOtherTenantsTheirConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxConnections = 64
		f, _ := startRefusing(t, Options{MaxConnections: maxConnections})
		light := f.dialServer()
		requireBody(t, light.sendRequest(testGetLine, "", lightHeader), "7")
		startFlood(t, 4*maxConnections, func() func() {
			transport := f.newTransport(0)
			return func() { sendGet(transport, newTenantGet("heavy")) }
		})
		for range 20 {
			time.Sleep(50 * time.Millisecond)
			requireMaxDuration(t, "another tenant's call", 10*time.Millisecond, func() {
				requireBody(t, light.sendRequest(testGetLine, "", lightHeader), "7")
			})
		}
	})
}

func TestIdleServerAcceptsAtOnceAfterAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, newBusyOptions(t, time.Now().Add(time.Second)), nil)
		for range 100 {
			_ = f.dialServer().Close()
		}
		time.Sleep(time.Second)
		requireMaxDuration(t, "a call behind 1,000 silent connections", 20*time.Millisecond, func() {
			for range 1000 {
				_ = f.dialServer().Close()
			}
			requireBody(t, f.sendRequest(testGetLine, "", lightHeader), "7")
		})
	})
}

// stampedListener gives its connections the receive time of a request that was sent at sentAt.
type stampedListener struct {
	net.Listener
	sentAt time.Time
}

type stampedConn struct {
	net.Conn
	sentAt time.Time
}

func (l stampedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return stampedConn{conn, l.sentAt}, err
}

func (c stampedConn) ReceivedAt() time.Time { return c.sentAt }

type executorFunc func(context.Context, *wire.Request) *wire.Response

func (execute executorFunc) Execute(ctx context.Context, request *wire.Request) *wire.Response {
	return execute(ctx, request)
}

func TestWaitToBeAcceptedShortensTheTimeoutAndIsNoQueueDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, sentAt := simnet.New(1), time.Now()
		listener, err := network.Host("gateway").Listen(serverAddress)
		if err != nil {
			t.Fatal(err)
		}
		server := NewServer(executorFunc(func(ctx context.Context, request *wire.Request) *wire.Response {
			if wait, delay := time.Since(sentAt), time.Since(wire.GetReceivedAt(ctx)); wait == 0 || delay != 0 {
				t.Errorf("queue delay=%s after a wait of %s, expected none after some wait", delay, wait)
			} else if request.Timeout()+wait != wire.DefaultTimeout {
				t.Errorf("timeout=%s after a wait of %s, expected a sum of %s", request.Timeout(), wait, wire.DefaultTimeout)
			}
			return respondWith(&wire.Result{Value: []byte("7"), Version: 1})(request)
		}), Options{})
		defer server.Close()
		server.accepts.TryStart(time.Now(), unknownTenant{}, 100*quota.OverheadBurst)
		go func() { _ = server.Serve(stampedListener{listener, sentAt}) }()
		f := &fixture{t: t, host: network.Host("client")}
		requireBody(t, f.sendRequest(testGetLine, ""), "7")
		requireProblem(t, f.sendRequest(testGetLine+"?timeout=1ms", ""), 429, "overloaded", "before the connection was accepted")
	})
}

// The second request has been in the socket throughout the wait of the first one's refusal.
func TestWaitToRefuseIsNoQueueDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, sentAt := simnet.New(1), time.Now()
		listener, err := network.Host("gateway").Listen(serverAddress)
		if err != nil {
			t.Fatal(err)
		}
		server := NewServer(executorFunc(func(ctx context.Context, request *wire.Request) *wire.Response {
			if request.Tenant == "heavy" {
				return &wire.Response{Failure: wire.NewRefusal(wire.CodeOverloaded, testHint, "shed")}
			}
			if wait, delay := time.Since(sentAt), time.Since(wire.GetReceivedAt(ctx)); wait < testHint || delay != 0 {
				t.Errorf("queue delay=%s after a wait of %s, expected none after at least %s", delay, wait, testHint)
			}
			return respondWith(&wire.Result{Value: []byte("7"), Version: 1})(request)
		}), Options{})
		defer server.Close()
		server.refusalRate.TryStart(time.Now(), server.options.Limiter.GetTenant("heavy"), 1e12)
		go func() { _ = server.Serve(stampedListener{listener, sentAt}) }()
		connection := (&fixture{t: t, host: network.Host("client")}).dialServer()
		connection.writeText(formatHead(testGetLine, 0, heavyHeader) + formatHead(testGetLine, 0, lightHeader))
		requireProblem(t, connection.readReply(http.MethodGet), 429, "overloaded", "shed")
		requireBody(t, connection.readReply(http.MethodGet), "7")
		if delay := server.cpuDelay.getMean(time.Now()); delay != 0 {
			t.Errorf("cpu_delay=%s, expected 0", delay)
		}
	})
}

// busyFleet is a gateway whose requests wait long for the CPU until busyUntil.
type busyFleet struct {
	fakeFleet
	busyUntil time.Time
}

func (f *busyFleet) GetQueueDelay(now time.Time) time.Duration {
	return min(max(f.busyUntil.Sub(now), 0), quota.MaxOverheadDelay)
}

// newBusyOptions adds rounds that take as long as that wait.
func newBusyOptions(t *testing.T, busyUntil time.Time) Options {
	// The last round outlasts the server.
	t.Cleanup(func() { time.Sleep(time.Second) })
	fleet := &busyFleet{busyUntil: busyUntil}
	return Options{Fleet: fleet, WaitForIdle: func() { time.Sleep(fleet.GetQueueDelay(time.Now())) }}
}

func TestBurstOnABusyGatewayIsRefusedAtOnce(t *testing.T) {
	for name, burst := range map[string]struct {
		load        int64
		isReconnect bool
	}{"tenfold": {10, false}, "threefold with a connection per call": {3, true}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var requestCount atomic.Int64
				f := startFixture(t, newBusyOptions(t, time.Now().Add(time.Hour)), func(request *wire.Request) *wire.Response {
					if requestCount.Add(1)%burst.load == 1 {
						return respondWith(&wire.Result{Version: 1})(request)
					}
					return &wire.Response{Failure: wire.NewRefusal(wire.CodeOverloaded, testHint, "shed")}
				})
				transport := f.newTransport(0)
				transport.DisableKeepAlives = burst.isReconnect
				for index := 0; index < 4000 && !t.Failed(); index++ {
					requireMaxDuration(t, "a call", 0, func() { sendGet(transport, newTenantGet("heavy")) })
					time.Sleep(500 * time.Microsecond)
				}
			})
		})
	}
}

func TestConnectionsAreNotRetiredWhileNewOnesWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Options{MaxConnectionRequests: 4}, nil)
		connection := f.dialServer()
		requireBody(t, connection.sendRequest(testGetLine, ""), "7")
		for range 1000 {
			_ = f.dialServer().Close()
		}
		synctest.Wait()
		for range 10 {
			if connection.sendRequest(testGetLine, "").isLastReply {
				t.Fatal("the connection was retired")
			}
		}
		if time.Sleep(2 * quota.MaxAcceptedWait); !connection.sendRequest(testGetLine, "").isLastReply {
			t.Error("the connection outlasts its cap although new ones no longer wait")
		}
	})
}

func TestNewConnectionsDoNotWaitAfterTheOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Second) })
		overloadEnd := time.Now().Add(3 * time.Second)
		f := startFixture(t, newBusyOptions(t, overloadEnd), func(request *wire.Request) *wire.Response {
			if time.Sleep(5 * time.Millisecond); time.Now().After(overloadEnd) {
				return respondWith(&wire.Result{Version: 1})(request)
			}
			return &wire.Response{Failure: wire.NewRefusal(wire.CodeOverloaded, testHint, "shed")}
		})
		transport := f.newTransport(0)
		transport.DisableKeepAlives = true
		startFlood(t, 200, func() func() { return func() { sendGet(transport, newTenantGet("heavy")) } })
		time.Sleep(time.Until(overloadEnd) + 2*testHint)
		requireMaxDuration(t, "a call after the overload", 5*time.Millisecond, func() { sendGet(transport, newTenantGet("heavy")) })
	})
}
