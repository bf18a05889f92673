package httpapi

import (
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/testing/simnet"
	"github.com/kiwave/kvgate/internal/wire"
)

type fakeFleet struct {
	caps    atomic.Pointer[wire.ConnectionCaps]
	ratio   float64
	refusal *wire.Result
}

func (f *fakeFleet) ConnectionCaps() *wire.ConnectionCaps  { return f.caps.Load() }
func (f *fakeFleet) GetQueueDelay(time.Time) time.Duration { return 0 }

func (f *fakeFleet) ConcurrencyRatio(time.Time) float64                             { return f.ratio }
func (f *fakeFleet) CheckEarlyAdmission(time.Time, *wire.Request, int) *wire.Result { return f.refusal }

func TestGatewayAboveTheMeanRetiresConnections(t *testing.T) {
	for name, test := range map[string]struct {
		ratio      float64
		isDisabled bool
		isRetired  bool
	}{"unknown": {0, false, false}, "at the mean": {1.05, false, false}, "above": {2, false, true}, "disabled": {2, true, false}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startFixture(t, Options{Fleet: &fakeFleet{ratio: test.ratio}, DisableRebalancing: test.isDisabled}, nil)
				connection, isRetired := f.dialServer(), false
				// At a ratio of 2, each of these requests ends the connection with probability 0.9.
				for requestCount := 0; requestCount < 18 && !isRetired; requestCount++ {
					time.Sleep(2 * rebalancePeriod)
					isRetired = connection.sendRequest(putLine, "").isLastReply
				}
				if isRetired != test.isRetired {
					t.Errorf("isRetired=%t", isRetired)
				}
			})
		})
	}
}

func TestConfiguredCapsApplyToOpenConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, caps := range []*wire.ConnectionCaps{{HttpMaxAgeMs: 1000}, {HttpMaxRequests: 2}} {
			fleet := &fakeFleet{}
			connection := startFixture(t, Options{Fleet: fleet}, nil).dialServer()
			time.Sleep(time.Second)
			isRetiredBefore := connection.sendRequest(putLine, "").isLastReply
			fleet.caps.Store(caps)
			if isRetiredAfter := connection.sendRequest(putLine, "").isLastReply; isRetiredBefore || !isRetiredAfter {
				t.Errorf("caps=%v: retired before=%t, after=%t", caps, isRetiredBefore, isRetiredAfter)
			}
		}
	})
}

func TestRefusalPrecedesTheBody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Options{Fleet: &fakeFleet{refusal: wire.NewRefusal(wire.CodeOverloaded, time.Second, "shedding")}}, nil)
		// The body is not JSON, so decoding it would give 400.
		refused := f.sendRequest("POST /v1/batch", strings.Repeat("x", 100<<10))
		if f.requireRejection(refused, 429, "overloaded", "shedding"); refused.isLastReply {
			t.Error("a refusal closed the connection, which adds a reconnection to the overload")
		}
		unsent := f.dialServer()
		unsent.writeText(formatHead(putLine, wire.MaxValueBytes))
		f.requireRejection(unsent.readReply("PUT"), 429, "overloaded", "shedding")
		time.Sleep(time.Minute)
	})
}

func TestConnectionLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, Options{MaxConnections: 4}, func(request *wire.Request) *wire.Response {
			if request.Namespace == "slow" {
				time.Sleep(time.Second)
			}
			return respondWith(&wire.Result{Version: 1})(request)
		})
		for index := range 6 {
			if isRetired := f.dialServer().sendRequest(putLine, "").isLastReply; isRetired != (index >= 3) {
				t.Errorf("connection %d: isRetired=%t", index, isRetired)
			}
			synctest.Wait()
		}
		f.takeRequests()
		// Connections without a request give way to a new one, but one whose request is executing does not.
		for range 10 {
			f.dialServer()
		}
		requireBody(t, f.sendRequest(putLine, ""), "")
		synctest.Wait()
		f.takeRequests()
		executing := f.dialServer()
		executing.writeText(formatHead("PUT /v1/kv/slow/p/s", 0))
		synctest.Wait()
		f.takeRequests()
		refused := f.sendRequest(putLine, "value")
		if f.requireRejection(refused, 429, "overloaded", "4 HTTP connections"); refused.header.Get("Retry-After-Ms") == "" {
			t.Error("the refusal has no Retry-After-Ms")
		}
		requireBody(t, executing.readReply("PUT"), "")
		synctest.Wait()
		requireBody(t, f.sendRequest(putLine, ""), "")
	})
}

// securedListener wraps its connections as TLS does.
type securedListener struct{ net.Listener }

type wrappedConn struct{ net.Conn }

func (c wrappedConn) NetConn() net.Conn { return c.Conn }

func (l securedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return wrappedConn{conn}, err
}

func TestWaitingHandshakesRetireNoConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New(1)
		listener, err := network.Host("gateway").Listen(serverAddress)
		if err != nil {
			t.Fatal(err)
		}
		f := &fixture{t: t, host: network.Host("client"), respond: respondWith(&wire.Result{Version: 1})}
		f.server = NewServer(f, Options{MaxConnections: 8})
		defer f.server.Close()
		go func() { _ = f.server.Serve(securedListener{listener}) }()
		for range 7 {
			f.dialServer()
		}
		if synctest.Wait(); f.sendRequest(putLine, "").isLastReply {
			t.Error("the only connection in use was retired")
		}
	})
}

func TestSlowReaderIsEvictedOnceOthersAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const getLine = "GET /v1/kv/n/p/s"
		limits := newSmallLimiter()
		f := startFixture(t, Options{Limiter: limits}, respondWith(&wire.Result{Value: make([]byte, 16<<20), Version: 1}))
		f.dialServer().writeText(formatHead(getLine, 0))
		time.Sleep(10 * time.Second)
		if limits.Responses.Used() == 0 {
			t.Fatal("a slow reader that harms no other was evicted")
		}
		requireProblem(t, f.sendRequest(getLine, ""), 429, "overloaded", "response bodies")
		synctest.Wait()
		if actual := f.sendRequest(getLine, ""); actual.status != 200 {
			t.Errorf("status=%d after the eviction", actual.status)
		}
	})
}

func TestEvictionTakesTheOldestSlowReaderOfAHeavyTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := quota.New(quota.GatewayLimits)
		f := startFixture(t, Options{Limiter: limits}, respondWith(&wire.Result{Value: make([]byte, wire.MaxValueBytes), Version: 1}))
		f.dialServer().writeText(formatHead(testGetLine, 0, lightHeader))
		for range 8 {
			time.Sleep(time.Second)
			f.dialServer().writeText(formatHead(testGetLine, 0, heavyHeader))
		}
		time.Sleep(2 * time.Second)
		requireProblem(t, f.sendRequest(testGetLine, "", heavyHeader), 429, "overloaded", "response bodies")
		synctest.Wait()
		const transferBytes = wire.MaxValueBytes - unchargedBytes
		if light, heavy := limits.GetTenant("light").Responses.Used(), limits.GetTenant("heavy").Responses.Used(); light != transferBytes || heavy != 7*transferBytes {
			t.Errorf("the tenants hold %d and %d bytes, expected 1 and 7 transfers", light, heavy)
		}
	})
}
