package dashboard

import (
	"math"
	"time"

	"github.com/kiwave/kvgate/internal/admin"
	"github.com/kiwave/kvgate/internal/telemetry"
	"github.com/kiwave/kvgate/internal/wire"
)

// noAnswer stands for the values of a gateway that did not report.
const noAnswer = -1

// snapshot is one event of the stream. assets/snapshot.js describes it for the page.
type snapshot struct {
	TimeMs            int64          `json:"time_ms"`
	Gateways          gatewayColumns `json:"gateways"`
	CallsPerSecond    float64        `json:"calls_per_second"`
	RefusedPerSecond  float64        `json:"refused_per_second"`
	TimedOutPerSecond float64        `json:"timed_out_per_second"`
	// The latencies are 0 if no request ended.
	P50Ms       float64          `json:"p50_ms"`
	P99Ms       float64          `json:"p99_ms"`
	P999Ms      float64          `json:"p999_ms"`
	Refusals    []tenantRefusals `json:"refusals"`
	Partitions  []hotPartition   `json:"partitions"`
	Cluster     *clusterSummary  `json:"cluster"`
	StatusError string           `json:"status_error"`
	// StatusTimeMs is when Cluster was fetched, or 0.
	StatusTimeMs  int64             `json:"status_time_ms"`
	Actions       []tenantActions   `json:"actions"`
	CachePrefixes []suggestedPrefix `json:"cache_prefixes"`
	// PartitionsByBytes is ranked by bytes, and Partitions by calls.
	PartitionsByBytes []hotPartition `json:"partitions_by_bytes"`
	Tenants           []tenantRow    `json:"tenants"`
	// Stored is nil until the storage nodes have answered.
	Stored *storedSummary `json:"stored"`
}

// gatewayColumns has parallel slices, which take a third of the bytes of one object per gateway.
type gatewayColumns struct {
	Addresses    []string  `json:"addresses"`
	Concurrency  []float64 `json:"concurrency"`
	QueueDelayMs []float64 `json:"queue_delay_ms"`
}

func newSnapshot(now time.Time, cluster *clusterState, reports []*wire.Telemetry, recent *recentTraffic) *snapshot {
	s := &snapshot{
		TimeMs: now.UnixMilli(), Cluster: cluster.summary, StatusError: cluster.failure, StatusTimeMs: cluster.fetchedAtMs,
		Actions: recent.listActions(), Refusals: recent.listRefusals(), Partitions: recent.listHotPartitions(cluster.status, false),
		CachePrefixes: recent.suggestPrefixes(), PartitionsByBytes: recent.listHotPartitions(cluster.status, true), Tenants: recent.listTenants(),
		Gateways: gatewayColumns{
			Addresses:   append([]string{}, cluster.status.GetGatewayAddresses()...),
			Concurrency: make([]float64, len(reports)), QueueDelayMs: make([]float64, len(reports)),
		},
	}
	var latencies telemetry.Histogram
	for index, report := range reports {
		if report == nil {
			s.Gateways.Concurrency[index], s.Gateways.QueueDelayMs[index] = noAnswer, noAnswer
			continue
		}
		// By Little's law the rate of call time is the mean of outstanding calls.
		s.Gateways.Concurrency[index] = roundToHundredths(computeRate(report, report.CallTimeUs) / 1e6)
		s.Gateways.QueueDelayMs[index] = roundToHundredths(float64(report.QueueDelayUs) / 1000)
		s.CallsPerSecond += computeRate(report, report.CallCount)
		s.TimedOutPerSecond += computeRate(report, report.TimedOutCallCount)
		for _, refusal := range report.Refusals {
			s.RefusedPerSecond += computeRate(report, refusal.CallCount)
		}
		latencies.Merge(report.LatencyCounts)
	}
	s.P50Ms = findQuantileMs(&latencies, 0.5)
	s.P99Ms = findQuantileMs(&latencies, 0.99)
	s.P999Ms = findQuantileMs(&latencies, 0.999)
	return s
}

func findQuantileMs(latencies *telemetry.Histogram, quantile float64) float64 {
	return roundToHundredths(latencies.FindQuantile(quantile).Seconds() * 1000)
}

// computeRate returns count per second of the report's window.
func computeRate(report *wire.Telemetry, count uint64) float64 {
	if report.DurationUs == 0 {
		return 0
	}
	return float64(count) * 1e6 / float64(report.DurationUs)
}

func roundToHundredths(value float64) float64 {
	return math.Round(value*100) / 100
}

// escapeText leaves printable text as it is, so that it can be copied, and quotes any other. Control and
// direction characters would otherwise let one name look like another.
func escapeText(text string) string {
	if text == "" {
		return ""
	}
	return admin.QuoteIfNeeded(text)
}
