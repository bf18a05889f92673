package telemetry

import (
	"fmt"
	"math"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kiwave/kvgate/internal/wire"
)

// gatherTenantCounts returns the counter or the histogram's count of each tenant label.
func gatherTenantCounts(t *testing.T, meters *TenantMeters, name string) map[string]float64 {
	t.Helper()
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(meters)
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	counts := map[string]float64{}
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() == "kvgate_gateway_tenant_"+name {
				counts[metric.Label[0].GetValue()] = metric.GetCounter().GetValue() + float64(metric.GetHistogram().GetSampleCount())
			}
		}
	}
	return counts
}

func TestUnlistedTenantsAreBoundedAndListedOnesAlwaysCount(t *testing.T) {
	const nameCount = 3 * MaxUnlistedTenantCount
	recorder := &Recorder{}
	recorder.Tenants.SetListedTenants(&wire.ClusterConfig{
		Tenants: []*wire.Tenant{{Name: "configured"}}, Access: &wire.AccessPolicy{Tokens: []*wire.Token{{Tenant: "token"}}},
	})
	var clients sync.WaitGroup
	for range 4 {
		clients.Go(func() {
			for index := range nameCount {
				recorder.RecordArrival(startTime, &wire.Request{Tenant: fmt.Sprint("name-", index)}, 1, 0)
			}
		})
	}
	clients.Wait()
	for _, tenant := range []string{"configured", "token", ""} {
		recorder.RecordArrival(startTime, &wire.Request{Tenant: tenant}, 7, 0)
	}
	counts := gatherTenantCounts(t, &recorder.Tenants, "calls_total")
	if len(counts) != MaxUnlistedTenantCount+4 || counts["configured"] != 7 || counts["token"] != 7 || counts[""] != 7 ||
		counts["name-0"] != 4 || counts[RemainderLabel] != 4*(nameCount-MaxUnlistedTenantCount) {
		t.Errorf("%d labels, with configured=%v, token=%v and remainder=%v", len(counts), counts["configured"], counts["token"], counts[RemainderLabel])
	}
}

func TestEveryTenantNameHasItsOwnValidLabel(t *testing.T) {
	recorder := &Recorder{}
	names := []string{"", "\xff", `"\xff"`, RemainderLabel, `"(other)"`, "<b>語</b>\n", strings.Repeat("x", wire.MaxNameBytes+1)}
	for _, name := range names {
		recorder.RecordCompletion(recorder.Tenants.getMeter(name), &wire.Request{}, nil, 1, time.Millisecond)
	}
	if counts := gatherTenantCounts(t, &recorder.Tenants, "request_duration_seconds"); len(counts) != len(names) {
		t.Errorf("counts=%v, expected one label for each of names=%q", counts, names)
	}
}

func TestTenantBytesCountOnlySuccessfulCalls(t *testing.T) {
	recorder := startRecorder()
	put := &wire.Operation{Type: wire.OpPut, PartitionKey: []byte("p"), SortKey: []byte("s"), Value: make([]byte, 98), RequestId: []byte("id")}
	request := &wire.Request{Tenant: "chat", Operations: []*wire.Operation{put, put, {Type: wire.OpGet}, {Type: wire.OpGet}}}
	results := []*wire.Result{{}, wire.NewFailure(wire.CodeConditionFailed, "text"), {Value: make([]byte, 30)}, {Code: wire.CodeNotFound}}
	for second := range 2 {
		recorder.RecordArrival(startTime, request, 4, 0)
		recorder.RecordCompletion(recorder.Tenants.getMeter(request.Tenant), request, results, 4, 5*time.Millisecond)
		recorder.RecordRefusal("chat", "overload", 3)
		window := recorder.Report(startTime.Add(time.Duration(second+1)*time.Second), 0, 0).Tenants[0]
		var latencies Histogram
		latencies.Merge(window.LatencyCounts)
		if window.CallCount != 4 || window.RefusedCallCount != 3 || window.ReadBytes != 30 || window.WrittenBytes != 100 ||
			latencies.FindQuantile(0.99).Round(5*time.Millisecond) != 5*time.Millisecond {
			t.Errorf("window %d has usage=%v, expected that of one request", second, window)
		}
	}
	if total := recorder.Tenants.ListUsage()[0]; total.CallCount != 8 || total.WrittenBytes != 200 {
		t.Errorf("usage=%v, expected that of both requests", total)
	}
}

func TestByteSamplesFindOneLargeReadAmongManySmallOnes(t *testing.T) {
	const windowCount = 40
	recorder, largeCount := startRecorder(), 0
	small, large := newRequest("small", 2), newRequest("large", 1)
	small.Operations[0].Type = wire.OpGet
	small.Operations[1].Type = wire.OpGet
	large.Operations[0].Type = wire.OpGet
	large.Tenant = "export"
	smallResults, largeResults := []*wire.Result{{Value: make([]byte, 500)}, {}}, []*wire.Result{{Value: make([]byte, 500_000)}}
	for window := range windowCount {
		for index := range 1000 {
			if recorder.RecordCompletion(recorder.Tenants.getMeter(small.Tenant), small, smallResults, 2, 0); index == 25*window {
				recorder.RecordCompletion(recorder.Tenants.getMeter(large.Tenant), large, largeResults, 1, 0)
			}
		}
		for _, sample := range recorder.Report(startTime.Add(time.Duration(window+1)*time.Second), 0, MaxSampleCount).ByteSamples {
			if string(sample.KeyPrefix) == "large" && string(sample.Tenant) == "export" {
				largeCount++
			}
		}
	}
	// The tolerance is seven standard deviations.
	if share := float64(largeCount) / (windowCount * MaxSampleCount); math.Abs(share-0.5) > 0.05 {
		t.Errorf("the large read has share=%.2f of the samples, expected its half of the bytes", share)
	}
}

func TestSampleHasTheRoutingHashOfItsShardKey(t *testing.T) {
	recorder, namespace := startRecorder(), &wire.Namespace{ShardKey: &wire.ShardKey{Separator: ":", Field: 2}}
	recorder.FindNamespace = func(string) *wire.Namespace { return namespace }
	recorder.RecordArrival(startTime, newRequest("settings:42", 1), 1, 0)
	sample := recorder.Report(startTime.Add(time.Second), 0, 1).PartitionSamples[0]
	if expected := namespace.ShardKey.HashPartition([]byte("settings:42")); sample.RoutingHash != expected || sample.Hash == expected {
		t.Errorf("sample=%v, expected routing_hash=%d", sample, expected)
	}
}
