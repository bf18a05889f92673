// Package telemetry counts a gateway's traffic by tenant, and summarizes it for the dashboard in windows of about a second.
//
// Invariants:
//   - A Recorder records windows only for recordingLease after a Report. At other times it takes no lock
//     and does not allocate, except at a tenant's first call.
//   - Its memory and its reports are bounded, whatever the number of tenants and partitions.
//   - Reading a window does not consume it, so several dashboards can watch one gateway.
//   - It does no I/O and has no goroutine or timer.
package telemetry

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// ReportInterval is the period at which a dashboard asks for reports.
	ReportInterval = time.Second
	// minWindow tolerates the jitter of ReportInterval.
	minWindow      = ReportInterval * 3 / 4
	recordingLease = 5 * ReportInterval

	maxRecordedRefusals = 1024
	maxReportedRefusals = 32
)

// Recorder is safe for concurrent use. Its zero value is ready and does not record.
type Recorder struct {
	// FindNamespace, if set, returns the namespace with name, or nil. It must not change once the Recorder is in use.
	FindNamespace func(name string) *wire.Namespace
	// Tenants counts whether or not the Recorder records.
	Tenants TenantMeters

	isRecording atomic.Bool

	mutex     sync.Mutex
	expiresAt time.Time
	// current and previous are nil unless isRecording is set.
	current  *window
	previous *wire.Telemetry
}

type window struct {
	startedAt time.Time
	// initialCallCount is the number of calls that were outstanding at startedAt.
	initialCallCount        int
	requestCount, callCount int
	timedOutCallCount       int
	queueDelay, callTime    time.Duration
	latencies               Histogram
	refusals                map[refusalKey]*wire.RefusalCount
	partitions, bytes       reservoir
	// tenants is from startedAt.
	tenants tenantReadings
	actions actionCounts
}

type refusalKey struct {
	tenant, cause string
	isRemainder   bool
}

// RecordArrival counts a request of callCount calls. request has no operations if it was refused
// before they were decoded. The result is for RecordCompletion.
func (r *Recorder) RecordArrival(now time.Time, request *wire.Request, callCount int, queueDelay time.Duration) *TenantMeter {
	meter := r.Tenants.getMeter(request.Tenant)
	if meter.callCount.Add(uint64(callCount)); !r.isRecording.Load() {
		return meter
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.expireLocked(now); r.current != nil {
		r.current.requestCount++
		r.current.callCount += callCount
		r.current.queueDelay += queueDelay
		r.current.partitions.sampleCalls(request, r.FindNamespace)
	}
	return meter
}

// RecordCompletion counts the end of an admitted request, with one result for each of its operations.
func (r *Recorder) RecordCompletion(meter *TenantMeter, request *wire.Request, results []*wire.Result, callCount int, latency time.Duration) {
	var readBytes, writtenBytes int
	for index, result := range results {
		callReadBytes, callWrittenBytes := measureCall(request.Operations[index], result)
		readBytes += callReadBytes
		writtenBytes += callWrittenBytes
	}
	meter.recordCompletion(latency, readBytes, writtenBytes)
	if !r.isRecording.Load() {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.current != nil {
		r.current.callTime += time.Duration(callCount) * latency
		r.current.latencies.observe(latency)
		r.current.bytes.sampleBytes(request, results, readBytes+writtenBytes, r.FindNamespace)
	}
}

// RecordTimeouts counts admitted calls that storage did not answer in time.
func (r *Recorder) RecordTimeouts(callCount int) {
	if !r.isRecording.Load() {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.current != nil {
		r.current.timedOutCallCount += callCount
	}
}

// RecordRefusal counts refused calls. cause must be one of a fixed set.
func (r *Recorder) RecordRefusal(tenant, cause string, callCount int) {
	r.Tenants.getMeter(tenant).refusedCallCount.Add(uint64(callCount))
	if !r.isRecording.Load() {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.current == nil {
		return
	}
	key := refusalKey{tenant: truncateName(tenant), cause: cause}
	if len(r.current.refusals) >= maxRecordedRefusals && r.current.refusals[key] == nil {
		key = refusalKey{cause: cause, isRemainder: true}
	}
	addRefusals(r.current.refusals, key, uint64(callCount))
}

// Report returns the most recent complete window, with at most maxSampleCount partition samples, and
// extends the recording. outstandingCalls is the gateway's count now. The result is read-only.
func (r *Recorder) Report(now time.Time, outstandingCalls, maxSampleCount int) *wire.Telemetry {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.expireLocked(now)
	r.expiresAt = now.Add(recordingLease)
	if r.current == nil {
		r.current, r.previous = r.newWindow(now, outstandingCalls), &wire.Telemetry{}
		r.isRecording.Store(true)
	} else if now.Sub(r.current.startedAt) >= minWindow {
		next := r.newWindow(now, outstandingCalls)
		r.current, r.previous = next, r.current.summarize(now, next.tenants)
	}
	previous := r.previous
	return &wire.Telemetry{
		DurationUs: previous.DurationUs, CallCount: previous.CallCount, CallTimeUs: previous.CallTimeUs,
		QueueDelayUs: previous.QueueDelayUs, LatencyCounts: previous.LatencyCounts, Refusals: previous.Refusals,
		PartitionSamples: previous.PartitionSamples[:min(len(previous.PartitionSamples), maxSampleCount)],
		SampledCallCount: previous.SampledCallCount, Actions: previous.Actions, TimedOutCallCount: previous.TimedOutCallCount,
		ByteSamples: previous.ByteSamples[:min(len(previous.ByteSamples), maxSampleCount)], SampledBytes: previous.SampledBytes,
		Tenants: previous.Tenants,
	}
}

func (r *Recorder) expireLocked(now time.Time) {
	if now.After(r.expiresAt) {
		r.isRecording.Store(false)
		r.current, r.previous = nil, nil
	}
}

func (r *Recorder) newWindow(now time.Time, outstandingCalls int) *window {
	return &window{
		startedAt: now, initialCallCount: outstandingCalls, refusals: map[refusalKey]*wire.RefusalCount{}, tenants: r.Tenants.readMeters(),
	}
}

func (w *window) summarize(now time.Time, tenants tenantReadings) *wire.Telemetry {
	// A gateway whose storage is stalled would otherwise look idle.
	if w.callTime == 0 {
		w.callTime = time.Duration(w.initialCallCount) * now.Sub(w.startedAt)
	}
	return &wire.Telemetry{
		DurationUs:        uint64(now.Sub(w.startedAt).Microseconds()),
		CallCount:         uint64(w.callCount),
		CallTimeUs:        uint64(w.callTime.Microseconds()),
		QueueDelayUs:      uint32(min(w.queueDelay/time.Duration(max(w.requestCount, 1)), wire.MaxTimeout).Microseconds()),
		LatencyCounts:     w.latencies.listCounts(),
		Refusals:          listLargestRefusals(w.refusals),
		PartitionSamples:  w.partitions.shuffleSamples(),
		Actions:           w.actions.listLargestCounts(),
		SampledCallCount:  uint64(w.partitions.unitCount),
		ByteSamples:       w.bytes.shuffleSamples(),
		SampledBytes:      uint64(w.bytes.unitCount),
		Tenants:           tenants.listChanges(w.tenants),
		TimedOutCallCount: uint64(w.timedOutCallCount),
	}
}

// listLargestRefusals preserves the sum of each cause.
func listLargestRefusals(refusals map[refusalKey]*wire.RefusalCount) []*wire.RefusalCount {
	var largest []*wire.RefusalCount
	remainders := map[refusalKey]*wire.RefusalCount{}
	for _, refusal := range slices.SortedFunc(maps.Values(refusals), func(a, b *wire.RefusalCount) int { return cmp.Compare(b.CallCount, a.CallCount) }) {
		if len(largest) < maxReportedRefusals && !refusal.IsRemainder {
			largest = append(largest, refusal)
		} else {
			addRefusals(remainders, refusalKey{cause: refusal.Cause, isRemainder: true}, refusal.CallCount)
		}
	}
	return slices.AppendSeq(largest, maps.Values(remainders))
}

func addRefusals(refusals map[refusalKey]*wire.RefusalCount, key refusalKey, callCount uint64) {
	refusal := refusals[key]
	if refusal == nil {
		// The name aliases a request's payload, which the map must not retain.
		key.tenant = strings.Clone(key.tenant)
		refusal = &wire.RefusalCount{Tenant: []byte(key.tenant), Cause: key.cause, IsRemainder: key.isRemainder}
		refusals[key] = refusal
	}
	refusal.CallCount += callCount
}

// truncateName bounds a name from a request that has not been validated.
func truncateName(name string) string {
	return name[:min(len(name), wire.MaxNameBytes)]
}
