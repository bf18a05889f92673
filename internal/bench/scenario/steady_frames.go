package scenario

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/bench/report"
	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/transport"
)

const (
	// frameSettleDelay lets the commit notices of the last action pass.
	frameSettleDelay = 300 * time.Millisecond
	// idleFrameDuration is the period of an idle shard's heartbeats, which come in bursts.
	idleFrameDuration = 2 * time.Second
)

// steadyReport has the frames of the whole data path as its FramesPerAction.
type steadyReport struct {
	report.Common
	ClientRequestsPerAction  report.Figure `json:"client_requests_per_action"`
	ProbeFramesPerAction     report.Figure `json:"probe_frames_per_action"`
	HeartbeatFramesPerSecond report.Figure `json:"heartbeat_frames_per_second"`
	// CacheHitRatio is NaN without a read of a cached prefix.
	CacheHitRatio report.Figure `json:"cache_hit_ratio"`
}

// ListRows implements report.Report.
func (r *steadyReport) ListRows() []report.Row {
	rows := r.Common.ListRows()
	index := slices.IndexFunc(rows, func(row report.Row) bool { return row.Label == report.FramesPerActionLabel })
	rows[index].Value += ", with " + r.ClientRequestsPerAction.String() + " client requests; besides " + r.ProbeFramesPerAction.String() +
		" of probes, and " + r.HeartbeatFramesPerSecond.String() + " of heartbeats per second"
	if !math.IsNaN(float64(r.CacheHitRatio)) {
		rows = slices.Insert(rows, index+1, report.Row{Label: "cache hit ratio", Value: r.CacheHitRatio.String()})
	}
	return rows
}

var cacheOutcomes = [...]string{"hit", "miss", "invalidated", "unvalidated"}

// A frameSample has the sums of the servers' counters. They are NaN if a server has not reported one.
type frameSample struct {
	takenAt time.Time
	counts  [transport.FrameClassCount]float64
	// cacheReadCounts is parallel to cacheOutcomes.
	cacheReadCounts [len(cacheOutcomes)]float64
}

// A frameMeter counts the frames of all gateways and storage nodes.
type frameMeter struct {
	// monitor is nil if the store is not kvgate, or its manifest is unreadable.
	monitor *fleetMonitor
	start   frameSample
}

func (b *testbed) startFrameMeter(ctx context.Context) *frameMeter {
	meter := &frameMeter{}
	if b.cluster == nil {
		return meter
	}
	manifest, err := localcluster.ReadManifest(b.cluster.manifestPath)
	if err == nil {
		meter.monitor, err = newFleetMonitor(manifest, nil)
	}
	if err != nil {
		b.printProgress("frames are not counted: %v", err)
		return meter
	}
	meter.start = meter.takeSample(ctx, frameSettleDelay)
	return meter
}

func (m *frameMeter) takeSample(ctx context.Context, delay time.Duration) frameSample {
	sleepUntilTime(ctx, time.Now().Add(delay))
	sample := frameSample{takenAt: time.Now()}
	var mutex sync.Mutex
	var scrapes sync.WaitGroup
	for _, node := range slices.Concat(m.monitor.gateways, m.monitor.storage) {
		scrapes.Go(func() {
			body, _ := m.monitor.fetchAdminPath(ctx, node.AdminAddress, "/metrics") // An empty body has no counter.
			mutex.Lock()
			defer mutex.Unlock()
			for class := range transport.FrameClassCount {
				count, found := findCounter(body, `kvgate_frames_total{class="`+class.String()+`"}`)
				if !found {
					count = math.NaN()
				}
				sample.counts[class] += count
			}
			for index, outcome := range cacheOutcomes {
				count, _ := findCounter(body, `kvgate_gateway_cache_reads_total{outcome="`+outcome+`"}`)
				sample.cacheReadCounts[index] += count
			}
		})
	}
	scrapes.Wait()
	return sample
}

// finishReport measures the idle rate, and sets the frames of result.
func (m *frameMeter) finishReport(ctx context.Context, result *steadyReport) {
	unmeasured := report.Figure(math.NaN())
	result.ClientRequestsPerAction = result.FramesPerAction
	result.FramesPerAction, result.ProbeFramesPerAction, result.HeartbeatFramesPerSecond = unmeasured, unmeasured, unmeasured
	result.CacheHitRatio = unmeasured
	if m.monitor == nil {
		return
	}
	defer m.monitor.close()
	end := m.takeSample(ctx, frameSettleDelay)
	idle := m.takeSample(ctx, idleFrameDuration-time.Since(end.takenAt))
	computeIdleRate := func(class transport.FrameClass) float64 {
		return (idle.counts[class] - end.counts[class]) / idle.takenAt.Sub(end.takenAt).Seconds()
	}
	computePerAction := func(class transport.FrameClass) report.Figure {
		idleCount := computeIdleRate(class) * end.takenAt.Sub(m.start.takenAt).Seconds()
		return report.Figure((end.counts[class] - m.start.counts[class] - idleCount) / float64(result.Succeeded))
	}
	var cacheReadCount float64
	for index := range cacheOutcomes {
		cacheReadCount += end.cacheReadCounts[index] - m.start.cacheReadCounts[index]
	}
	result.CacheHitRatio = report.Figure((end.cacheReadCounts[0] - m.start.cacheReadCounts[0]) / cacheReadCount)
	result.FramesPerAction = computePerAction(transport.FramesData)
	result.ProbeFramesPerAction = computePerAction(transport.FramesProbe)
	result.HeartbeatFramesPerSecond = report.Figure(computeIdleRate(transport.FramesHeartbeat))
}
