package admin

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestEndpoints(t *testing.T) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.NewCounter(prometheus.CounterOpts{Name: "example_total"}))
	degraded := &wire.ClusterStatus{
		UnderReplicatedShardCount: 1,
		Shards:                    []*wire.ShardSummary{{ShardId: 6}, {ShardId: 7, SharedZone: "zone-0"}},
		Nodes:                     []*wire.NodeStatus{{Node: &wire.Node{Id: 255, State: wire.NodeState_NODE_STATE_DRAINING}}},
	}
	for _, test := range []struct {
		path            string
		isPublic        bool
		isAuthenticated bool
		status          *wire.ClusterStatus
		err             error
		expectedStatus  int
		expectedText    string
	}{
		{path: "/healthz", err: errors.New("recovering"), expectedStatus: 200, expectedText: "ok"},
		{path: "/readyz", expectedStatus: 200, expectedText: "ok"},
		{path: "/readyz", err: errors.New("recovering"), expectedStatus: 503, expectedText: "recovering"},
		{path: "/metrics", expectedStatus: 200, expectedText: "example_total 0"},
		{path: "/v1/status", status: &wire.ClusterStatus{ShardCount: 48}, expectedStatus: 200, expectedText: `{"shard_count":48,` +
			`"unavailable_shard_count":0,"under_replicated_shard_count":0,"shared_zone_shard_count":0,"config_revision":0,` +
			`"nodes":[],"problems":[],"shared_zone_shards":[],"gateways":[],"lost_gateways":[],"refusals":[]}`},
		{path: "/v1/status", status: degraded, expectedStatus: 200, expectedText: `"shared_zone_shards":[{"shard_id":7,"zone":"zone-0"}]`},
		{path: "/v1/status", status: degraded, expectedStatus: 200, expectedText: `"id":"00000000000000ff","name":"","zone":"","address":"","state":"draining"`},
		{path: "/v1/status", err: errors.New("no answer"), expectedStatus: 503, expectedText: "no answer"},
		{path: "/v1/status", status: &wire.ClusterStatus{Error: "no state"}, expectedStatus: 503, expectedText: "no state"},
		{path: "/debug/pprof/", expectedStatus: 200, expectedText: "goroutine"},
		{path: "/debug/pprof/", isPublic: true, expectedStatus: 404},
		{path: "/debug/pprof/", isPublic: true, isAuthenticated: true, expectedStatus: 200, expectedText: "goroutine"},
		{path: "/metrics", expectedStatus: 200, expectedText: "kvgate_ready 1"},
		{path: "/metrics", err: errors.New("recovering"), expectedStatus: 200, expectedText: "kvgate_ready 0"},
	} {
		address := &net.TCPAddr{IP: net.IPv6loopback}
		if test.isPublic {
			address.IP = net.IPv4zero
		}
		server := NewServer(Config{
			CheckReady:      func() error { return test.err },
			FetchStatus:     func(context.Context) (*wire.ClusterStatus, error) { return test.status, test.err },
			Gatherer:        registry,
			IsAuthenticated: test.isAuthenticated,
			Logger:          slog.New(slog.DiscardHandler),
		}, address)
		recorder := httptest.NewRecorder()
		server.Handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, test.path, nil))
		if recorder.Code != test.expectedStatus || !strings.Contains(recorder.Body.String(), test.expectedText) {
			t.Errorf("GET %s: got %d %.300s, expected %d with %s", test.path, recorder.Code, recorder.Body, test.expectedStatus, test.expectedText)
		}
	}
}
