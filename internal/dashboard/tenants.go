package dashboard

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kiwave/kvgate/internal/telemetry"
	"github.com/kiwave/kvgate/internal/wire"
)

// maxOutlierCount tenants are listed for their bytes, and as many for their p99, besides those with the most calls.
const maxOutlierCount = 5

type tenantRates struct {
	CallsPerSecond        float64 `json:"calls_per_second"`
	RefusedPerSecond      float64 `json:"refused_per_second"`
	ReadBytesPerSecond    float64 `json:"read_bytes_per_second"`
	WrittenBytesPerSecond float64 `json:"written_bytes_per_second"`
}

type tenantTraffic struct {
	tenantRates
	latencies telemetry.Histogram
}

type tenantRow struct {
	Tenant string `json:"tenant"`
	// IsRemainder marks the sum of the tenants that are not listed.
	IsRemainder bool `json:"is_remainder"`
	tenantRates
	// The latencies are 0 if no request ended.
	P50Ms float64 `json:"p50_ms"`
	P99Ms float64 `json:"p99_ms"`
}

func (r *tenantRates) addRates(other tenantRates, weight float64) {
	r.CallsPerSecond += weight * other.CallsPerSecond
	r.RefusedPerSecond += weight * other.RefusedPerSecond
	r.ReadBytesPerSecond += weight * other.ReadBytesPerSecond
	r.WrittenBytesPerSecond += weight * other.WrittenBytesPerSecond
}

func (t *tenantTraffic) addTraffic(other *tenantTraffic, weight float64) {
	t.addRates(other.tenantRates, weight)
	t.latencies.Add(&other.latencies)
}

func (t *tenantTraffic) buildRow(key tenantKey) tenantRow {
	return tenantRow{
		Tenant: escapeText(key.name), IsRemainder: key.isRemainder, tenantRates: t.tenantRates,
		P50Ms: findQuantileMs(&t.latencies, 0.5), P99Ms: findQuantileMs(&t.latencies, 0.99),
	}
}

func getTenantTraffic(sums map[tenantKey]*tenantTraffic, key tenantKey) *tenantTraffic {
	if sums[key] == nil {
		sums[key] = &tenantTraffic{}
	}
	return sums[key]
}

func sumTenantTraffic(reports []*wire.Telemetry) map[tenantKey]*tenantTraffic {
	sums := map[tenantKey]*tenantTraffic{}
	for _, report := range reports {
		for _, usage := range report.GetTenants() {
			sum := getTenantTraffic(sums, tenantKey{string(usage.Tenant), usage.IsRemainder})
			counts := tenantRates{float64(usage.CallCount), float64(usage.RefusedCallCount), float64(usage.ReadBytes), float64(usage.WrittenBytes)}
			sum.addRates(counts, computeRate(report, 1))
			sum.latencies.Merge(usage.LatencyCounts)
		}
	}
	return sums
}

// listTenants returns the tenants that lead in calls, bytes or p99, by calls, and then the sum of any others.
func (t *recentTraffic) listTenants() []tenantRow {
	means := map[tenantKey]*tenantTraffic{}
	for _, round := range t.rounds {
		for key, traffic := range round.tenants {
			getTenantTraffic(means, key).addTraffic(traffic, 1/float64(len(t.rounds)))
		}
	}
	rows := map[tenantKey]tenantRow{}
	for key, traffic := range means {
		if !key.isRemainder {
			rows[key] = traffic.buildRow(key)
		}
	}
	isListed := map[tenantKey]bool{}
	selectLargest := func(count int, getValue func(tenantRow) float64) []tenantKey {
		sorted := slices.SortedFunc(maps.Keys(rows), func(a, b tenantKey) int {
			return cmp.Or(cmp.Compare(getValue(rows[b]), getValue(rows[a])), cmp.Compare(a.name, b.name))
		})
		for _, key := range sorted[:min(len(sorted), count)] {
			isListed[key] = true
		}
		return sorted
	}
	selectLargest(maxOutlierCount, func(row tenantRow) float64 { return row.ReadBytesPerSecond + row.WrittenBytesPerSecond })
	selectLargest(maxOutlierCount, func(row tenantRow) float64 { return row.P99Ms })
	listed := []tenantRow{}
	for _, key := range selectLargest(maxListedTenants, func(row tenantRow) float64 { return row.CallsPerSecond }) {
		if isListed[key] {
			listed = append(listed, rows[key])
			delete(means, key)
		}
	}
	if len(means) == 0 {
		return listed
	}
	var remainder tenantTraffic
	for _, traffic := range means {
		remainder.addTraffic(traffic, 1)
	}
	return append(listed, remainder.buildRow(tenantKey{isRemainder: true}))
}
