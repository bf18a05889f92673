package sim_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// readLatencies records reads. A failed read is infinitely slow.
type readLatencies struct {
	mutex   sync.Mutex
	samples []time.Duration
}

func (r *readLatencies) recordRead(ctx context.Context, kv *client.Client, partition string, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(client.WithAction(ctx), timeout)
	defer cancel()
	start := time.Now()
	_, err := kv.Get(ctx, client.Key{Partition: partition})
	latency := time.Since(start)
	if !errors.Is(err, client.ErrNotFound) {
		latency = math.MaxInt64
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.samples = append(r.samples, latency)
}

// takePercentile clears the samples. Without any, it returns the latency of a failed read.
func (r *readLatencies) takePercentile(percentile int) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sorted := slices.Sorted(slices.Values(r.samples))
	if r.samples = nil; len(sorted) == 0 {
		return math.MaxInt64
	}
	return sorted[(len(sorted)-1)*percentile/100]
}

// slowHandshakeNetwork adds 50 ms to each dial of one client.
type slowHandshakeNetwork struct {
	client.Network
	mutex  sync.Mutex
	counts dialCounts
}

type dialCounts struct{ started, cancelled, active, maxActive int }

func (n *slowHandshakeNetwork) updateCounts(update func(*dialCounts)) dialCounts {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	update(&n.counts)
	n.counts.maxActive = max(n.counts.maxActive, n.counts.active)
	return n.counts
}

func (n *slowHandshakeNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	n.updateCounts(func(counts *dialCounts) { counts.started++; counts.active++ })
	defer n.updateCounts(func(counts *dialCounts) { counts.active-- })
	select {
	case <-time.After(50 * time.Millisecond):
		return n.Network.Dial(ctx, address)
	case <-ctx.Done():
		n.updateCounts(func(counts *dialCounts) { counts.cancelled++ })
		return nil, ctx.Err()
	}
}

// Requests time out after 20 ms, which is less than a handshake takes.
func TestTimeoutsAndResetsCauseNoReconnectStorm(t *testing.T) {
	// The client has one connection per gateway, and one for discovery.
	const gatewayCount, connectionCount = 4, 5
	// A dial to a paused gateway may reach its own timeout once.
	for name, limits := range map[string]struct{ minDials, maxDials int }{"pause": {0, 0}, "pause and reset": {gatewayCount, 2 * connectionCount}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{GatewayCount: gatewayCount}, func(t *testing.T, s *scenario) {
				network := &slowHandshakeNetwork{Network: s.Network.Host("c1")}
				kv := s.NewClient("c1", func(config *client.Config) { config.Network = network })
				time.Sleep(time.Second)
				var latencies readLatencies
				for range 8 {
					s.startLoop(20*time.Millisecond, func() { latencies.recordRead(t.Context(), kv, "partition", 20*time.Millisecond) })
				}
				time.Sleep(2 * time.Second)
				baselineP99 := latencies.takePercentile(99)
				network.updateCounts(func(counts *dialCounts) { *counts = dialCounts{active: counts.active} })
				for _, gatewayName := range s.GatewayNames() {
					s.Network.Pause(gatewayName)
					if limits.minDials > 0 {
						s.Network.ResetConnections("c1", gatewayName)
					}
				}
				time.Sleep(2 * time.Second)
				s.Network.Heal()
				if median := latencies.takePercentile(50); baselineP99 == math.MaxInt64 || median != math.MaxInt64 {
					t.Fatalf("baseline p99=%v and median=%v in the pause, expected reads to fail only in the pause", baselineP99, median)
				}
				time.Sleep(2 * time.Second)
				latencies.takePercentile(99)
				requireRecovered(t, kv, &latencies, baselineP99)
				counts := network.updateCounts(func(*dialCounts) {})
				if counts.started < limits.minDials || counts.started > limits.maxDials || counts.cancelled > 0 || counts.maxActive > connectionCount {
					t.Errorf("dials=%+v, expected %+v, none cancelled and at most %d at once", counts, limits, connectionCount)
				}
			})
		})
	}
}

// requireRecovered checks the bounds on p99 and concurrency over the next 5 s.
func requireRecovered(t *testing.T, kv *client.Client, latencies *readLatencies, baselineP99 time.Duration) {
	t.Helper()
	before := kv.Stats().Gateways
	time.Sleep(5 * time.Second)
	total, maximum := 0.0, 0.0
	for address, after := range kv.Stats().Gateways {
		callSeconds := after.OutstandingCallSeconds - before[address].OutstandingCallSeconds
		total, maximum = total+callSeconds, max(maximum, callSeconds)
	}
	if p99, ratio := latencies.takePercentile(99), maximum*float64(len(before))/total; p99 > baselineP99*3/2 || ratio > 2 {
		t.Errorf("p99=%v concurrency_ratio=%.2f, expected at most 1.5 times %v, and 2", p99, ratio, baselineP99)
	}
}

// refreshLog records the polls that gateways send to storage.
type refreshLog struct {
	frameFilter
	// countsByInterval counts each kind of poll per 100 ms.
	countsByInterval map[refreshInterval]int
	// knownVersions has the known_version of each gateway's cluster state polls.
	knownVersions map[string][]uint64
}

type refreshInterval struct {
	method wire.Method
	start  time.Time
}

func (l *refreshLog) startRecording() {
	l.setFilter(nil)
	l.countsByInterval, l.knownVersions = map[refreshInterval]int{}, map[string][]uint64{}
	l.setFilter(func(sent frame) frameAction {
		request := &wire.WatchClusterStateRequest{}
		if sent.decodeRequest(wire.Method_METHOD_WATCH_CLUSTER_STATE, request) {
			l.knownVersions[sent.from] = append(l.knownVersions[sent.from], request.KnownVersion)
		}
		switch method := sent.getMethod(); method {
		case wire.Method_METHOD_WATCH_CLUSTER_STATE, wire.Method_METHOD_WATCH_LEADERSHIP, wire.Method_METHOD_WATCH_GATEWAYS:
			l.countsByInterval[refreshInterval{method, time.Now().Truncate(100 * time.Millisecond)}]++
		default:
		}
		return deliverFrame
	})
}

func TestNodeReplacementUnderOneHundredGatewaysSparesOtherShards(t *testing.T) {
	const gatewayCount, shardCount, replacedName = 100, 6, "s5"
	// The periods of the cluster state poll and of the leadership poll, before jitter.
	const statePeriod, longestPeriod = 3 * time.Second, 10 * time.Second
	refreshes := &refreshLog{}
	options := sim.Options{StorageCount: 6, GatewayCount: gatewayCount, ShardCount: shardCount, ConfigureGateway: func(_ string, config *node.GatewayConfig) {
		config.Network = filteredNetwork{config.Network, &refreshes.frameFilter}
	}}
	runScenario(t, options, func(t *testing.T, s *scenario) {
		var affected, unaffected readLatencies
		for shardID, partition := range findPartitionPerShard(s, shardCount) {
			latencies := &unaffected
			if s.GetReplicas(shardID)[replacedName] != nil {
				latencies = &affected
			}
			s.startLoop(40*time.Millisecond, func() { latencies.recordRead(t.Context(), s.kv, partition, 10*time.Second) })
		}
		time.Sleep(time.Second)
		refreshes.startRecording()
		time.Sleep(3 * longestPeriod)
		refreshes.setFilter(nil)
		// Without jitter, one interval would have a poll from every gateway.
		if peak := slices.Max(slices.Collect(maps.Values(refreshes.countsByInterval))); peak > gatewayCount/2 || len(refreshes.knownVersions) != gatewayCount {
			t.Errorf("%d gateways polled, up to %d times in 100 ms; expected %d, and at most %d times", len(refreshes.knownVersions), peak, gatewayCount, gatewayCount/2)
		}
		baselineP99 := unaffected.takePercentile(99)

		refreshes.startRecording()
		s.RestartWithEmptyDisk(replacedName)
		time.Sleep(longestPeriod)
		refreshes.setFilter(nil)
		if err := s.CheckHealthy(); err != nil {
			t.Fatalf("the replacement is incomplete: %v", err)
		}
		if p99 := unaffected.takePercentile(99); baselineP99 > time.Second || p99 > baselineP99*5/4 {
			t.Errorf("p99 of the unaffected shards went from %v to %v", baselineP99, p99)
		}
		if slowest := affected.takePercentile(100); slowest > statePeriod/3 {
			t.Errorf("a read of an affected shard took %v, expected no wait for a refresh period of %v", slowest, statePeriod)
		}
		// A gateway polls once per version that it learns and once per period, never once per request.
		for name, versions := range refreshes.knownVersions {
			versionCount := len(slices.Compact(slices.Clone(versions)))
			if limit := versionCount + int(2*longestPeriod/statePeriod); versionCount < 2 || len(versions) > limit {
				t.Errorf("gateway=%s polled with known versions=%v, expected a change and at most %d polls", name, versions, limit)
			}
		}
	})
}

func findPartitionPerShard(s *scenario, shardCount int) map[uint64]string {
	partitions := map[uint64]string{}
	for index := 0; len(partitions) < shardCount; index++ {
		partition := fmt.Sprint("partition-", index)
		partitions[s.FindShard(partition)] = partition
	}
	return partitions
}
