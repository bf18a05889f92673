package dashboard

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/kiwave/kvgate/internal/usage"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestTenantListHasASmallTenantThatIsSlowOrReadsMuch(t *testing.T) {
	fast, slow := []uint32{20: 10}, []uint32{60: 10}
	report := &wire.Telemetry{DurationUs: 1e6, Tenants: []*wire.TenantUsage{
		{Tenant: []byte("victim"), CallCount: 1, LatencyCounts: slow}, {Tenant: []byte("export"), CallCount: 1, ReadBytes: 1 << 30},
		{IsRemainder: true, CallCount: 998},
	}}
	for index := range 400 {
		tenant := fmt.Append(nil, "service-", index)
		report.Tenants = append(report.Tenants, &wire.TenantUsage{Tenant: tenant, CallCount: 100, ReadBytes: 100, LatencyCounts: fast})
	}
	var recent recentTraffic
	recent.addRound([]*wire.Telemetry{report, nil, report})
	rows, callsPerSecond := map[string]tenantRow{}, 0.0
	for _, row := range recent.listTenants() {
		rows[row.Tenant] = row
		callsPerSecond += row.CallsPerSecond
	}
	if len(rows) > maxListedTenants+2*maxOutlierCount+1 || rows["victim"].P99Ms < 1000 || rows["export"].ReadBytesPerSecond != 2<<30 ||
		!rows[""].IsRemainder || callsPerSecond != 2*41_000 {
		t.Errorf("rows=%v with %v calls/s, expected the victim, the export and a remainder that preserves the sum", rows, callsPerSecond)
	}
}

func TestHotPartitionNamesItsMainTenantAndItsOwnShard(t *testing.T) {
	newSamples := func(tenant string, count int) []*wire.PartitionSample {
		return slices.Repeat([]*wire.PartitionSample{{KeyPrefix: []byte("key"), Hash: 1, RoutingHash: 9, Tenant: []byte(tenant)}}, count)
	}
	var recent recentTraffic
	samples := slices.Concat(newSamples("chat", 2), newSamples("export", 6))
	recent.addRound([]*wire.Telemetry{{DurationUs: 1e6, SampledBytes: 8000, ByteSamples: samples}})
	status := &wire.ClusterStatus{Shards: []*wire.ShardSummary{{ShardId: 1, LastHash: 5}, {ShardId: 2, LastHash: math.MaxUint64}}}
	listed := recent.listHotPartitions(status, true)
	if len(listed) != 1 || *listed[0].Tenant != "export" || listed[0].TenantShare != 0.75 || listed[0].BytesPerSecond != 8000 ||
		listed[0].ShardID != 2 {
		t.Errorf("partitions=%+v, expected one of shard 2 with 8000 bytes/s, three quarters of them from export", listed)
	}
}

func TestStoredSummaryKeepsTheSumAndTheGap(t *testing.T) {
	namespaces := slices.Repeat([]usage.NamespaceSize{{Namespace: "chat", StoredBytes: 1}}, maxListedNamespaces+3)
	summary := summarizeStoredBytes(usage.StoredReport{Namespaces: namespaces, Gaps: []string{"no answer", "only half"}})
	if last := summary.Namespaces[len(summary.Namespaces)-1]; last != (usage.NamespaceSize{StoredBytes: 3}) || summary.Gap != "only half" {
		t.Errorf("summary=%+v, expected a remainder of 3 bytes and the gap", summary)
	}
}
