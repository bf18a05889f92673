package dashboard

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/testing/simnet"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// The fixture is a fleet of the target size during an incident. The times are seconds since its start.
const (
	fixtureNodeCount   = 120
	fixtureShardCount  = 4096
	fixtureTenantCount = 400
	burstStart         = 60
	burstEnd           = 95
	nodeFailure        = 110
	pauseStart         = 150
	// hotGateway is at 8 times the mean during the burst, and pausedGateway stops answering.
	hotGateway    = 2
	pausedGateway = 1

	markupTenant = `<img src=x onerror="document.title='run'">`
	markupKey    = "</td><script>document.title='run'</script>\u202e\xff"
)

// fleetFixture serves synthetic reports over a simulated network. It must run in a synctest bubble.
type fleetFixture struct {
	dashboard                *Dashboard
	startedAt                time.Time
	addresses                []string
	reportCount, statusCount atomic.Int64
	isStatusFailing          atomic.Bool
}

func startFleetFixture(t *testing.T, gatewayCount int) *fleetFixture {
	f, network := &fleetFixture{startedAt: time.Now()}, simnet.New(1)
	for index := range gatewayCount {
		host := fmt.Sprintf("gateway-%03d", index)
		listener, err := network.Host(host).Listen(host + ":7406")
		if err != nil {
			t.Fatal(err)
		}
		server := transport.NewServer(func(call *transport.Call) { f.handleCall(index, call) }, transport.ServerOptions{})
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Close)
		f.addresses = append(f.addresses, host+":7406")
	}
	f.dashboard = New(Config{FetchStatus: f.fetchStatus, Network: network.Host("dashboard")})
	t.Cleanup(f.dashboard.Close)
	return f
}

func (f *fleetFixture) getSecond() int {
	return int(time.Since(f.startedAt).Seconds())
}

func (f *fleetFixture) handleCall(index int, call *transport.Call) {
	f.reportCount.Add(1)
	request := &wire.TelemetryRequest{}
	if err := request.UnmarshalVT(call.Payload); err != nil {
		call.Fail(err)
	} else if index != pausedGateway || f.getSecond() < pauseStart {
		call.Reply(buildReport(index, f.getSecond(), int(request.MaxSampleCount)))
	}
}

// buildReport gives 3,000 calls/s, a seventh of them to markupKey, and 60 refusals/s to markupTenant.
func buildReport(index, second, sampleCount int) *wire.Telemetry {
	random := rand.New(rand.NewPCG(uint64(index), uint64(second)))
	load, delay, latencyBucket := 0.8+0.4*random.Float64(), 200+random.IntN(500), 24
	if second >= burstStart && second < burstEnd {
		latencyBucket = 30
		if index == hotGateway {
			load, delay = 8, 300_000
		} else if index%10 == 0 {
			load, delay = load*(1+1.5*float64(burstEnd-second)/(burstEnd-burstStart)), random.IntN(1000*(burstEnd-second))
		}
	}
	report := &wire.Telemetry{
		DurationUs: 1e6, CallCount: 3000, SampledCallCount: 3000, TimedOutCallCount: 90, CallTimeUs: uint64(load * 20e6), QueueDelayUs: uint32(delay),
		LatencyCounts: append(make([]uint32, latencyBucket), 600, 200, 100, 50, 30, 15, 0, 0, 3, 2),
		Actions: []*wire.ActionCount{
			{Tenant: []byte(markupTenant), StartedCount: 100, RefusedCount: 55},
			{Tenant: fmt.Appendf(nil, "service-%d", index%fixtureTenantCount), StartedCount: 10},
		},
		Refusals: []*wire.RefusalCount{
			{Tenant: []byte(markupTenant), Cause: "overload", CallCount: 40},
			{Tenant: []byte(markupTenant), Cause: "tenant_limit", CallCount: 20},
			{Tenant: fmt.Appendf(nil, "service-%d", index%fixtureTenantCount), Cause: "storage", CallCount: 5},
		},
	}
	report.SampledBytes = 1 << 20
	report.Tenants = []*wire.TenantUsage{
		{Tenant: []byte(markupTenant), CallCount: 2000, RefusedCallCount: 60, ReadBytes: 1 << 20, LatencyCounts: report.LatencyCounts},
		{Tenant: fmt.Appendf(nil, "service-%d", index%fixtureTenantCount), CallCount: 1000, WrittenBytes: 9000},
	}
	for sampleIndex := range sampleCount {
		key := fmt.Appendf(nil, "user:%d", int(math.Exp(random.Float64()*17)))
		if sampleIndex%7 == 0 {
			key = []byte(markupKey)
		}
		sample := &wire.PartitionSample{Namespace: "chat", KeyPrefix: key, Hash: wire.HashKey(key), Tenant: []byte(markupTenant)}
		report.PartitionSamples = append(report.PartitionSamples, sample)
	}
	report.ByteSamples = report.PartitionSamples
	return report
}

// fetchStatus loses storage-6 at nodeFailure, and then repairs one of its 103 shards per second.
func (f *fleetFixture) fetchStatus(context.Context) (*wire.ClusterStatus, error) {
	f.statusCount.Add(1)
	if f.isStatusFailing.Load() {
		return nil, errors.New("no storage node answered")
	}
	failedSeconds := f.getSecond() - nodeFailure
	status := &wire.ClusterStatus{ShardCount: fixtureShardCount, GatewayAddresses: f.addresses, Shards: []*wire.ShardSummary{{LeaderNodeId: 1}}}
	status.LostGateways = []*wire.KnownGateway{{Address: "gateway-600:7406", LostUnixMs: f.startedAt.UnixMilli()}}
	for index := range uint64(fixtureNodeCount) {
		status.Nodes = append(status.Nodes, &wire.NodeStatus{
			Node: &wire.Node{Id: index + 1, Name: fmt.Sprint("storage-", index), Zone: fmt.Sprint("zone-", index%3), Address: fmt.Sprintf("storage-%d:7400", index)},
			Live: index != 6 || failedSeconds < 0, ReplicaCount: 103, LeaderCount: 34, DiskFreeBytes: (700 + index) << 30,
		})
	}
	status.Nodes[9].Condition = wire.NodeCondition_NODE_CONDITION_SLOW_DISK
	for index := range uint64(fixtureShardCount) {
		shard := &wire.ShardSummary{ShardId: index + 1, LastHash: (index+1)<<52 - 1, LeaderNodeId: index%fixtureNodeCount + 1}
		status.Shards = append(status.Shards, shard)
		if index == 1000 {
			shard.SharedZone = "zone-1"
		}
		if repairSecond := int(index / 40); index%40 == 6 && failedSeconds >= 0 && repairSecond >= failedSeconds {
			if repairSecond < failedSeconds+8 {
				shard.LearnerNodeIds = []uint64{10}
			}
			problem := &wire.ShardProblem{ShardId: shard.ShardId, Unavailable: repairSecond == 102, Cause: "voter on storage-6 is unreachable"}
			status.Problems, status.UnavailableShardCount = append(status.Problems, problem), 1
			status.UnderReplicatedShardCount++
		}
	}
	return status, nil
}

// viewer is a connected client of the event stream.
type viewer struct {
	http.ResponseWriter
	disconnect func()
	// unblocked is open for as long as the viewer does not read.
	unblocked chan struct{}
	mutex     sync.Mutex
	events    [][]byte
}

func (f *fleetFixture) connectViewer(t *testing.T, isReading bool) *viewer {
	ctx, cancel := context.WithCancel(t.Context())
	v, done := &viewer{ResponseWriter: httptest.NewRecorder(), unblocked: make(chan struct{})}, make(chan struct{})
	if isReading {
		close(v.unblocked)
	}
	v.disconnect = func() { cancel(); <-done }
	go func() {
		defer close(done)
		f.dashboard.ServeHTTP(v, httptest.NewRequestWithContext(ctx, http.MethodGet, "/events", nil))
	}()
	return v
}

func (v *viewer) Write(event []byte) (int, error) {
	<-v.unblocked
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.events = append(v.events, event)
	return len(event), nil
}

func (v *viewer) Flush() {}

// listEvents omits the first write, which is not a snapshot.
func (v *viewer) listEvents() [][]byte {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.events[1:]
}
