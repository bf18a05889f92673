package dashboard

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/telemetry"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// statusInterval is longer than the gateways' because a status asks every replica.
	statusInterval = 2 * time.Second
	statusTimeout  = 3 * time.Second
	// reportTimeout ends a round before the next is due, however many gateways are paused.
	reportTimeout = telemetry.ReportInterval * 4 / 5
	// fleetSampleCount is the number of partition samples per round, shared among the gateways.
	fleetSampleCount = 4096
)

// collection polls the cluster while there are viewers. The status has its own goroutine, so that
// slow storage nodes leave no gap in the gateways' history.
type collection struct {
	config  Config
	pool    *transport.Pool
	cluster atomic.Pointer[clusterState]
	stored  atomic.Pointer[storedSummary]
	// addresses are the gateways of the previous round, sorted.
	addresses []string
}

// clusterState is immutable.
type clusterState struct {
	// status is the most recent answer, or nil. It is outdated if failure is set.
	status      *wire.ClusterStatus
	summary     *clusterSummary
	failure     string
	fetchedAtMs int64
}

func runCollection(ctx context.Context, config Config, publish func([]byte)) {
	c := &collection{config: config, pool: transport.NewPool(transport.ChannelOptions{Network: config.Network})}
	defer c.pool.Close()
	c.cluster.Store(&clusterState{})
	c.updateStatus(ctx)
	var statusLoop sync.WaitGroup
	defer statusLoop.Wait()
	statusLoop.Go(func() { runPeriodically(ctx, statusInterval, func(time.Time) { c.updateStatus(ctx) }) })
	statusLoop.Go(func() {
		c.updateStoredBytes(ctx)
		runPeriodically(ctx, storedBytesInterval, func(time.Time) { c.updateStoredBytes(ctx) })
	})

	// The first request only makes the gateways record.
	c.fetchReports(ctx, c.cluster.Load().status.GetGatewayAddresses())
	var recent recentTraffic
	runPeriodically(ctx, telemetry.ReportInterval, func(now time.Time) {
		cluster := c.cluster.Load()
		reports := c.fetchReports(ctx, cluster.status.GetGatewayAddresses())
		recent.addRound(reports)
		next := newSnapshot(now, cluster, reports, &recent)
		next.Stored = c.stored.Load()
		// A snapshot has no value that JSON cannot encode.
		if encoded, err := json.Marshal(next); err == nil && ctx.Err() == nil {
			publish(encoded)
		}
	})
}

func runPeriodically(ctx context.Context, interval time.Duration, task func(now time.Time)) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case now := <-ticker.C:
			task(now)
		case <-ctx.Done():
			return
		}
	}
}

func (c *collection) updateStatus(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := c.config.FetchStatus(ctx)
	if err == nil {
		c.cluster.Store(&clusterState{status: status, summary: summarizeCluster(status), fetchedAtMs: time.Now().UnixMilli()})
		return
	}
	outdated := *c.cluster.Load()
	outdated.failure = err.Error()
	c.cluster.Store(&outdated)
}

// fetchReports returns one report per address, which is nil if the gateway did not answer in time.
// addresses must be sorted.
func (c *collection) fetchReports(ctx context.Context, addresses []string) []*wire.Telemetry {
	for _, address := range c.addresses {
		if _, isListed := slices.BinarySearch(addresses, address); !isListed {
			c.pool.Remove(address)
		}
	}
	c.addresses = addresses
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	request := &wire.TelemetryRequest{MaxSampleCount: uint32(fleetSampleCount/max(len(addresses), 1) + 1)}
	reports := make([]*wire.Telemetry, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() {
			if report := (&wire.Telemetry{}); c.pool.Get(address).Call(ctx, wire.Method_METHOD_TELEMETRY, request, report) == nil {
				reports[index] = report
			}
		})
	}
	calls.Wait()
	return reports
}
