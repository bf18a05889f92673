package telemetry

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

var startTime = time.Unix(1_800_000_000, 0)

func newRequest(key string, callCount int) *wire.Request {
	request := &wire.Request{Namespace: "default"}
	for range callCount {
		request.Operations = append(request.Operations, &wire.Operation{PartitionKey: []byte(key)})
	}
	return request
}

func startRecorder() *Recorder {
	recorder := &Recorder{}
	recorder.Report(startTime, 0, 0)
	return recorder
}

func TestRecorderRecordsOnlyWhileItIsRead(t *testing.T) {
	recorder, request := &Recorder{}, newRequest("key", 10)
	recordRequest := func(now time.Time) {
		recorder.RecordArrival(now, request, 10, 2*time.Millisecond)
		recorder.RecordRefusal("chat", "overload", 1)
		recorder.RecordCompletion(recorder.Tenants.getMeter(request.Tenant), request, nil, 10, 5*time.Millisecond)
	}
	if count := testing.AllocsPerRun(10, func() { recordRequest(startTime) }); count != 0 {
		t.Errorf("an unread recorder takes %v allocations, expected 0", count)
	}
	if report := recorder.Report(startTime, 0, 1); report.SizeVT() != 0 {
		t.Errorf("the first report is %v, expected an empty one", report)
	}
	recordRequest(startTime)
	// A second dashboard gets the same window.
	for _, elapsed := range []time.Duration{time.Second, 1500 * time.Millisecond} {
		report := recorder.Report(startTime.Add(elapsed), 0, 3)
		if report.DurationUs != 1e6 || report.CallCount != 10 || report.CallTimeUs != 50_000 || report.QueueDelayUs != 2000 || len(report.PartitionSamples) != 3 {
			t.Errorf("after %s: report=%v", elapsed, report)
		}
	}
	recordRequest(startTime.Add(time.Minute))
	if recorder.isRecording.Load() || recorder.current != nil {
		t.Error("the recorder still records a minute after the last report")
	}
}

func TestCallsInProgressCountOnlyIfTheyOutlastAWindow(t *testing.T) {
	recorder := startRecorder()
	for index, expected := range []uint64{0, 44e6} {
		if report := recorder.Report(startTime.Add(time.Duration(index+1)*time.Second), 44, 0); report.CallTimeUs != expected {
			t.Errorf("window %d has call_time_us=%d, expected %d", index, report.CallTimeUs, expected)
		}
	}
}

func TestRefusalsOfManyTenantsAreBoundedAndKeepTheirSum(t *testing.T) {
	recorder := startRecorder()
	recorder.RecordRefusal("batch", "overload", 500)
	for index := range 5000 {
		recorder.RecordRefusal(fmt.Sprint(index, strings.Repeat("x", 1000)), "overload", 1)
	}
	if count := len(recorder.current.refusals); count != maxRecordedRefusals+1 {
		t.Errorf("the window has %d entries, expected %d", count, maxRecordedRefusals+1)
	}
	refusals, sum := recorder.Report(startTime.Add(time.Second), 0, 0).Refusals, uint64(0)
	for _, refusal := range refusals {
		if sum += refusal.CallCount; len(refusal.Tenant) > wire.MaxNameBytes {
			t.Errorf("a tenant name has %d bytes", len(refusal.Tenant))
		}
	}
	if len(refusals) != maxReportedRefusals+1 || sum != 5500 || string(refusals[0].Tenant) != "batch" {
		t.Errorf("got %d entries with sum=%d, the first being %v", len(refusals), sum, refusals[0])
	}
}

// Each quarter of a window has its own key. The tolerance is over 7 standard deviations.
func TestPartitionSamplesAreUniformOverTheWindow(t *testing.T) {
	const windowCount, sampleCount = 200, 32
	keys, counts := []string{"a", "b", "c", "d"}, map[string]int{}
	for range windowCount {
		recorder := startRecorder()
		for _, key := range keys {
			request := newRequest(key, 50)
			for range 20 {
				recorder.RecordArrival(startTime, request, 50, 0)
			}
		}
		for _, sample := range recorder.Report(startTime.Add(time.Second), 0, sampleCount).PartitionSamples {
			counts[string(sample.KeyPrefix)]++
		}
	}
	for _, key := range keys {
		if share := float64(counts[key]) / (windowCount * sampleCount); share < 0.21 || share > 0.29 {
			t.Errorf("key=%s has share=%.3f, expected 0.25", key, share)
		}
	}
}

func TestMergedHistogramBoundsQuantiles(t *testing.T) {
	var even, odd, merged Histogram
	for index := range 500 {
		odd.observe(time.Duration(2*index+1) * time.Millisecond)
		even.observe(time.Duration(2*index+2) * time.Millisecond)
	}
	merged.Merge(even.listCounts())
	merged.Merge(odd.listCounts())
	for quantile, expected := range map[float64]time.Duration{0.5: 500 * time.Millisecond, 0.99: 990 * time.Millisecond, 1: time.Second} {
		if bound := merged.FindQuantile(quantile); bound < expected || bound > expected*119/100 {
			t.Errorf("FindQuantile(%v)=%s, expected %s to 19%% more", quantile, bound, expected)
		}
	}
}

// BenchmarkRecordRequest records 100,000 calls per window, in requests of 100.
func BenchmarkRecordRequest(b *testing.B) {
	for _, isRead := range []bool{false, true} {
		b.Run(fmt.Sprintf("read=%t", isRead), func(b *testing.B) {
			recorder, request, now := &Recorder{}, newRequest("user:42", 100), startTime
			results := slices.Repeat([]*wire.Result{{Value: make([]byte, 200)}}, 100)
			for index := 0; b.Loop(); index++ {
				if isRead && index%1000 == 0 {
					now = now.Add(time.Second)
					recorder.Report(now, 0, MaxSampleCount)
				}
				recorder.RecordArrival(now, request, 100, time.Millisecond)
				recorder.RecordCompletion(recorder.Tenants.getMeter(request.Tenant), request, results, 100, time.Millisecond)
			}
		})
	}
}
