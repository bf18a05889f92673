package scenario

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/kiwave/kvgate/internal/bench/load"
	"github.com/kiwave/kvgate/internal/bench/report"
	"github.com/kiwave/kvgate/internal/localcluster"
)

const lateStart, lateEnd = 30 * time.Second, 60 * time.Second

// timeline is what a burst run measured. Windows slide by one interval.
type timeline struct {
	spec     *BurstSpec
	interval time.Duration
	series   []*load.Summary
	// samples has one more element than series: interval i lies between samples i and i+1.
	samples []fleetSample
}

func (t *timeline) countIntervals(duration time.Duration) int {
	return int((duration + t.interval - 1) / t.interval)
}

// listWindowP99s returns the action p99 of the window at each start in [first, end) that ends by end,
// and the end of each window.
func (t *timeline) listWindowP99s(first, end int) (p99s []float64, windowEnds []int) {
	maxCount := cmp.Or(t.countIntervals(t.spec.Recovery.MaxWindow), math.MaxInt)
	for start := first; start < end; start++ {
		windowEnd, actionCount := start, int64(0)
		for windowEnd-start < t.countIntervals(t.spec.Recovery.MinWindow) ||
			(actionCount < int64(t.spec.Recovery.MinWindowActions) && windowEnd-start < maxCount) {
			if windowEnd == end {
				return p99s, windowEnds
			}
			actionCount += t.series[windowEnd].OfferedCount
			windowEnd++
		}
		p99s = append(p99s, load.MergeSummaries(t.series[start:windowEnd]).ActionPercentileMs(99))
		windowEnds = append(windowEnds, windowEnd)
	}
	return p99s, windowEnds
}

// computeRecoverySeconds returns +Inf if no healthy period of Recovery.Hold fits into the run, and
// NaN if the baseline itself was unhealthy.
func (t *timeline) computeRecoverySeconds(baselineP99 float64) float64 {
	if math.IsInf(baselineP99, 0) || math.IsNaN(baselineP99) {
		return math.NaN()
	}
	first, holdCount := t.countIntervals(t.spec.getEnd()), t.countIntervals(t.spec.Recovery.Hold)
	p99s, windowEnds := t.listWindowP99s(first, len(t.series))
	for start := 0; start < len(p99s) && first+start+holdCount <= len(t.series); start++ {
		// At a low rate one window is longer than the hold, and then decides alone.
		end := start + 1
		for end < len(p99s) && windowEnds[end] <= first+start+holdCount {
			end++
		}
		if slices.Max(p99s[start:end]) <= t.spec.Recovery.MaxP99Ratio*baselineP99 {
			return (time.Duration(start) * t.interval).Seconds()
		}
	}
	return math.Inf(1)
}

// listConcurrency returns each gateway's mean outstanding calls between two samples.
func (t *timeline) listConcurrency(start, end int) []float64 {
	before, after := &t.samples[start], &t.samples[end]
	concurrency := make([]float64, len(after.loads))
	for index := range concurrency {
		callSeconds := after.loads[index].OutstandingCallSeconds - before.loads[index].OutstandingCallSeconds
		concurrency[index] = callSeconds / after.takenAt.Sub(before.takenAt).Seconds()
	}
	return concurrency
}

func (s *fleetSample) sumLoads() (frameCount, writeCount uint64) {
	for _, gateway := range s.loads {
		frameCount, writeCount = frameCount+gateway.FrameCount, writeCount+gateway.WriteCount
	}
	return frameCount, writeCount
}

// listConcurrencyRatios returns maximum over mean for each window within the intervals [first, end).
// A period shorter than a window is one window. Windows with no outstanding call are omitted.
func (t *timeline) listConcurrencyRatios(first, end int) (ratios []float64) {
	if first >= end {
		return nil
	}
	recovery := &t.spec.Recovery
	framesBefore, _ := t.samples[first].sumLoads()
	framesAfter, _ := t.samples[end].sumLoads()
	framesPerInterval := float64(framesAfter-framesBefore) / float64((end-first)*len(t.samples[end].loads))
	neededCount := min(math.Ceil(float64(recovery.MinGatewayFrames)/framesPerInterval), float64(t.countIntervals(recovery.MaxConcurrencyWindow)))
	windowCount := min(max(int(neededCount), t.countIntervals(recovery.MinConcurrencyWindow)), end-first)
	for start := first; start+windowCount <= end; start++ {
		concurrency, sum := t.listConcurrency(start, start+windowCount), 0.0
		for _, value := range concurrency {
			sum += value
		}
		if sum > 0 {
			ratios = append(ratios, slices.Max(concurrency)*float64(len(concurrency))/sum)
		}
	}
	return ratios
}

// listRatiosAfterBursts starts Recovery.ConcurrencyDelay after the bursts, or at the last interval
// if the run ends sooner.
func (t *timeline) listRatiosAfterBursts() []float64 {
	first := t.countIntervals(t.spec.getEnd() + t.spec.Recovery.ConcurrencyDelay)
	return t.listConcurrencyRatios(min(first, len(t.series)-1), len(t.series))
}

// selectSpans returns the intervals of series that start within spans.
func (t *timeline) selectSpans(series []*load.Summary, spans []span) (selected []*load.Summary) {
	for _, period := range spans {
		selected = append(selected, series[t.countIntervals(period.start):t.countIntervals(period.end)]...)
	}
	return selected
}

// computeLateP99Ms pools the actions from lateStart to lateEnd after the bursts. It is NaN if the run ends sooner.
func (t *timeline) computeLateP99Ms() float64 {
	late := span{t.spec.getEnd() + lateStart, t.spec.getEnd() + lateEnd}
	if t.countIntervals(late.end) > len(t.series) {
		return math.NaN()
	}
	return load.MergeSummaries(t.selectSpans(t.series, []span{late})).ActionPercentileMs(99)
}

// computeWorstWindowRatio divides the run into windows of Recovery.MinWindow, and returns their highest action p99
// over the median.
func (t *timeline) computeWorstWindowRatio() float64 {
	var p99s []report.Figure
	for window := range slices.Chunk(t.series, t.countIntervals(t.spec.Recovery.MinWindow)) {
		p99s = append(p99s, report.Figure(load.MergeSummaries(window).ActionPercentileMs(99)))
	}
	return float64(slices.Max(p99s) / findMedian(p99s))
}

func (t *timeline) computeWriteRate(start, end int) float64 {
	_, before := t.samples[start].sumLoads()
	_, after := t.samples[end].sumLoads()
	return float64(after-before) / t.samples[end].takenAt.Sub(t.samples[start].takenAt).Seconds()
}

// computePeakWriteAmplification is NaN if the clients do not count writes.
func (t *timeline) computePeakWriteAmplification() float64 {
	baselineEnd, windowCount, peak := t.countIntervals(t.spec.BaselineDuration), t.countIntervals(t.spec.Recovery.MinWindow), 0.0
	for start := baselineEnd; start+windowCount <= len(t.series); start++ {
		peak = max(peak, t.computeWriteRate(start, start+windowCount))
	}
	return peak / t.computeWriteRate(0, baselineEnd)
}

// computeStolenCPUs returns the mean number of CPUs that the hypervisor withheld between two samples.
func (t *timeline) computeStolenCPUs(start, end int) float64 {
	before, after := &t.samples[start], &t.samples[end]
	return (after.stealSeconds - before.stealSeconds) / after.takenAt.Sub(before.takenAt).Seconds()
}

// findPeakStolenCPUs returns the highest value of a window of Recovery.MinWindow.
func (t *timeline) findPeakStolenCPUs() report.Figure {
	var values []float64
	for start, end := 0, t.countIntervals(t.spec.Recovery.MinWindow); end <= len(t.series); start, end = start+1, end+1 {
		values = append(values, t.computeStolenCPUs(start, end))
	}
	return findMaximum(values)
}

func findMedian(values []report.Figure) report.Figure {
	return slices.Sorted(slices.Values(values))[len(values)/2]
}

func findMaximum(values []float64) report.Figure {
	if len(values) == 0 {
		return report.Figure(math.NaN())
	}
	return report.Figure(slices.Max(values))
}

func (r *burstRun) buildReport(m *burstMeasurement) *report.Burst {
	t := m.timeline
	first, last := &t.samples[0], &t.samples[len(t.series)]
	framesBefore, _ := first.sumLoads()
	framesAfter, _ := last.sumLoads()
	measured := period{series: t.series, Measurement: report.NewMeasurement(load.MergeSummaries(t.series), report.Usage{
		ServerCPUSeconds: last.gatewayCPUSeconds + last.storageCPUSeconds - first.gatewayCPUSeconds - first.storageCPUSeconds,
		ClientCPUSeconds: last.clientCPUSeconds - first.clientCPUSeconds,
		FrameCount:       framesAfter - framesBefore,
	}, r.spec.MaxGeneratorLag)}

	baselineEnd, during := t.countIntervals(r.burst.getBaselineEnd()), load.MergeSummaries(t.selectSpans(t.series, r.burst.listBursts()))
	baseline := load.MergeSummaries(t.series[:baselineEnd])
	baselineP99 := baseline.ActionPercentileMs(99)
	// The percentiles of the whole run are infinite, because a burst has refused actions.
	measured.ActionP50Ms, measured.ActionP99Ms = report.Figure(baseline.ActionPercentileMs(50)), report.Figure(baselineP99)
	if math.IsNaN(float64(measured.RefusalP99Ms)) {
		measured.RefusalP99Ms = 0
	}
	baselineWindowP99s, _ := t.listWindowP99s(0, baselineEnd)
	ratios := t.listRatiosAfterBursts()
	lateP99 := t.computeLateP99Ms()
	result := &report.Burst{
		Common: measured.buildReport(), ClientKind: r.burst.ClientKind, Capacity: report.Figure(r.capacity),
		RecoverySeconds:          report.Figure(t.computeRecoverySeconds(baselineP99)),
		MaxConcurrencyRatio:      findMaximum(ratios),
		FinalConcurrencyRatio:    findMaximum(ratios[max(len(ratios)-1, 0):]),
		SourceCapacity:           report.Figure(r.sourceLoad.Capacity),
		LateP99Ms:                report.Figure(lateP99),
		LateP99Ratio:             report.Figure(lateP99 / baselineP99),
		StealSeconds:             report.Figure(last.stealSeconds - first.stealSeconds),
		BrokenActionRatio:        report.Figure(during.BrokenRatio()),
		MidwayFailureRatio:       report.Figure(during.MidwayFailureRatio()),
		AdmittedP99Ms:            report.Figure(during.Latency.PercentileMs(99)),
		BaselineP99Ms:            report.Figure(baselineP99),
		BaselineP99Ratio:         findMaximum(baselineWindowP99s) / report.Figure(baselineP99),
		BaselineConcurrencyRatio: findMaximum(t.listConcurrencyRatios(0, baselineEnd)),
		PeakWriteAmplification:   report.Figure(t.computePeakWriteAmplification()),
		PeakStolenCPUs:           t.findPeakStolenCPUs(),
		Tenants:                  r.listTenants(),
	}
	m.report = result
	result.BurstGoodputRatio = report.Figure(m.computeLoad(r.burst.listBursts(), computeGoodput))
	result.OfferedLoad = report.Figure(m.computeLoad(r.burst.listBursts(), computeOfferedRate))
	for _, burst := range r.burst.listBursts() {
		result.Bursts = append(result.Bursts, report.Span{StartSeconds: report.Figure(burst.start.Seconds()), EndSeconds: report.Figure(burst.end.Seconds())})
	}
	gateways := listNodes(r.manifest, localcluster.RoleGateway)
	for index, gateway := range gateways {
		result.Gateways = append(result.Gateways, report.Gateway{Name: gateway.Name, IsSlowed: index < r.burst.Slowdown.countSlowed(len(gateways))})
	}
	for index := range t.series {
		result.Timeline = append(result.Timeline, t.describeInterval(index, &r.cluster.cpus))
	}
	var queueDelays, utilizations []report.Figure
	for _, interval := range result.Timeline[t.countIntervals(r.burst.getEnd()):] {
		queueDelays, utilizations = append(queueDelays, interval.MaxQueueDelayMs), append(utilizations, interval.GatewayCPU)
	}
	result.AfterQueueDelayMs, result.AfterGatewayCPU = findMedian(queueDelays), findMedian(utilizations)
	return result
}

func (r *burstRun) listTenants() (tenants []report.Tenant) {
	for index := range r.tenants {
		name, during := baselineTenantPrefix+strconv.Itoa(index), &r.tenants[index].during.Summary
		if index == r.spec.Tenants {
			name = "added traffic"
		}
		tenants = append(tenants, report.Tenant{
			Name: name, BaselineP99Ms: report.Figure(r.tenants[index].before.Summary.ActionPercentileMs(99)),
			BurstOffered: during.OfferedCount, BurstSuccessRatio: report.Figure(during.SuccessRatio()),
			BurstP99Ms: report.Figure(during.ActionPercentileMs(99)),
		})
	}
	return tenants
}

func (t *timeline) describeInterval(index int, cpus *cpuPlan) report.BurstInterval {
	summary, before, after := t.series[index], &t.samples[index], &t.samples[index+1]
	seconds := after.takenAt.Sub(before.takenAt).Seconds()
	computeUtilization := func(cpuSeconds float64, pinned []int) report.Figure {
		return report.Figure(cpuSeconds / seconds / cmp.Or(float64(len(pinned)), math.NaN()))
	}
	described := report.BurstInterval{
		StartSeconds:     report.Figure(summary.Start.Seconds()),
		OfferedPerSecond: report.Figure(summary.PerSecond(summary.OfferedCount)),
		GoodputPerSecond: report.Figure(summary.PerSecond(summary.SucceededCount)),
		ActionP99Ms:      report.Figure(summary.ActionPercentileMs(99)),
		AdmittedP99Ms:    report.Figure(summary.Latency.PercentileMs(99)),
		RefusalP99Ms:     report.Figure(summary.RefusalLatency.PercentileMs(99)),
		WritesPerSecond:  report.Figure(t.computeWriteRate(index, index+1)),
		GatewayCPU:       computeUtilization(after.gatewayCPUSeconds-before.gatewayCPUSeconds, cpus.gateways),
		StorageCPU:       computeUtilization(after.storageCPUSeconds-before.storageCPUSeconds, cpus.storage),
		StolenCPUs:       report.Figure(t.computeStolenCPUs(index, index+1)),
		MaxQueueDelayMs:  report.Figure(after.maxProbeDelay.Seconds() * 1000),
	}
	for _, concurrency := range t.listConcurrency(index, index+1) {
		described.Concurrency = append(described.Concurrency, report.Figure(math.Round(concurrency*100)/100))
	}
	return described
}
