package sim_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/httpapi"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/testing/simnet"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	quietTenant, noisyTenant = "quiet", "noisy"
	isolationHTTPAddress     = "g0:8080"
	quietActionInterval      = 5 * time.Millisecond
)

// isolationFixture is one gateway and three storage nodes, each with a modelled CPU.
type isolationFixture struct {
	t       *testing.T
	cluster *sim.Cluster
	quiet   *client.Client
}

func startIsolationFixture(t *testing.T) *isolationFixture {
	// A refusal that waits for its turn ends through a timer, and virtual time stops when the test returns.
	t.Cleanup(func() { time.Sleep(time.Second) })
	costs := simnet.Costs{Call: 20 * time.Microsecond, Kilobyte: time.Microsecond}
	cluster := sim.Start(t, sim.Options{
		Seed: 1, GatewayCount: 1, ShardCount: 3, NetworkLatency: 250 * time.Microsecond, LogOutput: io.Discard,
		ConfigureStorage: func(_ string, config *node.StorageConfig) {
			config.Network = simnet.NewProcessor(config.Network, costs, 1)
			config.CacheBytes, config.LogSegmentBytes, config.LogRetainBytes, config.MaxEntryBytes = 64<<20, 1<<20, 8<<20, 0
		},
		ConfigureGateway: func(_ string, config *node.GatewayConfig) {
			config.Network, config.HTTPAddress = simnet.NewProcessor(config.Network, costs, 2), isolationHTTPAddress
		},
	})
	return &isolationFixture{t, cluster, cluster.NewClient(quietTenant, func(config *client.Config) { config.Tenant, config.MaxAttempts = quietTenant, 1 })}
}

// runQuietActions starts actions of a put and four gets at a fixed rate, and returns their p99. Each must succeed.
func (f *isolationFixture) runQuietActions(duration time.Duration) time.Duration {
	latencies := make([]time.Duration, duration/quietActionInterval)
	var actions sync.WaitGroup
	var failureCount atomic.Int64
	for index := range latencies {
		actions.Go(func() {
			ctx, cancel := context.WithTimeout(client.WithAction(f.t.Context()), 2*time.Second)
			defer cancel()
			key, startedAt := client.Key{Partition: fmt.Sprint("user", index), Sort: "small"}, time.Now()
			_, err := f.quiet.Put(ctx, key, make([]byte, 100))
			for stage := 0; stage < 4 && err == nil; stage++ {
				_, err = f.quiet.Get(ctx, key)
			}
			if latencies[index] = time.Since(startedAt); err != nil && failureCount.Add(1) == 1 {
				f.t.Errorf("quiet action %d failed: %v", index, err)
			}
		})
		time.Sleep(quietActionInterval)
	}
	actions.Wait()
	slices.Sort(latencies)
	f.t.Logf("quiet actions: %d of %d failed, p50=%s, p99=%s", failureCount.Load(), len(latencies), latencies[len(latencies)/2], latencies[len(latencies)*99/100])
	return latencies[len(latencies)*99/100]
}

func (f *isolationFixture) newTransport(address string) *http.Transport {
	return &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
		return f.cluster.Network.Host("flood").Dial(f.t.Context(), address)
	}}
}

func (f *isolationFixture) newGet(tenant string) *http.Request {
	request, _ := http.NewRequestWithContext(f.t.Context(), http.MethodGet, "http://gateway/v1/kv/default/p/s", nil)
	request.Header.Set("Kvgate-Tenant", tenant)
	return request
}

// startFlood has connectionCount HTTP clients get one key in a loop, whatever the hints. It returns the count of
// the requests that were served.
func (f *isolationFixture) startFlood(tenant string, connectionCount int) *atomic.Int64 {
	var clients sync.WaitGroup
	var servedCount, refusedCount atomic.Int64
	for range connectionCount {
		clients.Go(func() {
			transport, request := f.newTransport(isolationHTTPAddress), f.newGet(tenant)
			defer transport.CloseIdleConnections()
			for f.t.Context().Err() == nil {
				if response, err := transport.RoundTrip(request); err == nil {
					_, _ = io.Copy(io.Discard, response.Body)
					if _ = response.Body.Close(); response.StatusCode == http.StatusOK {
						servedCount.Add(1)
					} else {
						refusedCount.Add(1)
					}
				}
			}
		})
	}
	f.t.Cleanup(func() {
		clients.Wait()
		f.t.Logf("flood: %d served, %d refused", servedCount.Load(), refusedCount.Load())
	})
	return &servedCount
}

// The gateway is the bottleneck. Every quiet action must succeed, also in the first second of the flood, whose
// latency is the subject of TestExpectedFailureStartOfFloodDelaysOtherTenant.
func TestFloodSparesOtherCalls(t *testing.T) {
	if testing.Short() {
		t.Skip("the simulation takes minutes with the race detector")
	}
	for name, flood := range map[string]struct {
		tenant                      string
		valueBytes, connectionCount int
	}{
		"small values":                    {noisyTenant, 100, 500},
		"medium values":                   {noisyTenant, 100 << 10, 500},
		"few readers of a large value":    {noisyTenant, wire.MaxValueBytes, 4},
		"large values of the same tenant": {quietTenant, wire.MaxValueBytes, 500},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := startIsolationFixture(t)
				if _, err := f.quiet.Put(t.Context(), client.Key{Partition: "p", Sort: "s"}, make([]byte, flood.valueBytes)); err != nil {
					t.Fatal(err)
				}
				baseline := f.runQuietActions(3 * time.Second)
				servedCount := f.startFlood(flood.tenant, flood.connectionCount)
				f.runQuietActions(time.Second)
				servedCount.Store(0)
				if p99 := f.runQuietActions(2 * time.Second); p99 > 2*baseline || servedCount.Load() == 0 {
					t.Errorf("p99=%s and %d reads of the flood were served, expected at most twice %s and some", p99, servedCount.Load(), baseline)
				}
			})
		})
	}
}

// The flood's 500 first requests are in the gateway's queue before anything is shed.
func TestExpectedFailureStartOfFloodDelaysOtherTenant(t *testing.T) {
	if testing.Short() {
		t.Skip("the simulation takes minutes with the race detector")
	}
	synctest.Test(t, func(t *testing.T) {
		f := startIsolationFixture(t)
		if _, err := f.quiet.Put(t.Context(), client.Key{Partition: "p", Sort: "s"}, make([]byte, 100)); err != nil {
			t.Fatal(err)
		}
		baseline := f.runQuietActions(3 * time.Second)
		f.startFlood(noisyTenant, 500)
		if p99 := f.runQuietActions(time.Second); p99 <= 2*baseline {
			t.Errorf("p99=%s is within twice %s, so the known issue is gone", p99, baseline)
		}
	})
}

// A sidecar serves the HTTP API from an SDK client.
func TestGatewayAndSidecarReturnTheSameAction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startIsolationFixture(t)
		const sidecarAddress = "sidecar:8080"
		listener, err := f.cluster.Network.Host("sidecar").Listen(sidecarAddress)
		if err != nil {
			t.Fatal(err)
		}
		sidecar := httpapi.NewServer(f.quiet, httpapi.Options{})
		go func() { _ = sidecar.Serve(listener) }()
		defer sidecar.Close()
		var headers []string
		for _, address := range []string{isolationHTTPAddress, sidecarAddress} {
			transport, request := f.newTransport(address), f.newGet(noisyTenant)
			defer transport.CloseIdleConnections()
			request.Header.Set("Kvgate-Action-Id", "first")
			response, err := transport.RoundTrip(request)
			if err != nil {
				t.Fatal(err)
			}
			headers, _ = append(headers, response.Header.Get("Kvgate-Action")), response.Body.Close()
		}
		resumed, err := client.ResumeAction(t.Context(), headers[0])
		if err != nil || client.EncodeAction(resumed) != headers[1] || wire.DecodeAction(headers[0]).GetActionOrigin() != admission.HashTenant(noisyTenant) {
			t.Errorf("Kvgate-Action=%q, error %v, expected twice an action that tenant=%s has started", headers, err, noisyTenant)
		}
	})
}
