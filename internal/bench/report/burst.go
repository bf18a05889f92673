package report

import (
	"fmt"
	"slices"
	"strings"
)

// maxTenantRows limits the baseline tenants in the text summary. The JSON report has all.
const maxTenantRows = 8

// Burst is the report of a burst scenario. Its common fields describe the whole timeline: baseline,
// bursts and the period after them, except that the action latencies are the baseline's.
// Times are seconds from the start of the baseline.
type Burst struct {
	Common
	ClientKind string `json:"client_kind"`
	// Capacity is the arrival rate to which the load is relative.
	Capacity Figure `json:"capacity_actions_per_second"`
	Bursts   []Span `json:"bursts"`
	// SourceCapacity is the capacity for the added traffic alone. It equals Capacity unless it was searched for.
	SourceCapacity Figure `json:"source_capacity_actions_per_second"`
	// OfferedLoad is the load during the bursts, retries included, as a multiple of the capacity.
	OfferedLoad Figure `json:"burst_offered_load"`

	// RecoverySeconds runs from the end of the last burst. It is +Inf if the fleet never recovers.
	RecoverySeconds Figure `json:"recovery_seconds"`
	// LateP99Ms is the p99 of all actions from 30 to 60 s after the last burst, and LateP99Ratio is it over BaselineP99Ms.
	LateP99Ms           Figure `json:"late_p99_ms"`
	LateP99Ratio        Figure `json:"late_p99_ratio"`
	MaxConcurrencyRatio Figure `json:"max_concurrency_ratio"`
	// FinalConcurrencyRatio is the ratio in the last window of the run.
	FinalConcurrencyRatio Figure `json:"final_concurrency_ratio"`
	BurstGoodputRatio     Figure `json:"burst_goodput_ratio"`
	// BrokenActionRatio and MidwayFailureRatio describe the actions that arrived during the bursts.
	BrokenActionRatio  Figure `json:"broken_action_ratio"`
	MidwayFailureRatio Figure `json:"midway_failure_ratio"`
	// AdmittedP99Ms is the p99 of the actions that succeeded during the bursts.
	AdmittedP99Ms Figure `json:"burst_admitted_p99_ms"`
	BaselineP99Ms Figure `json:"baseline_p99_ms"`
	// BaselineP99Ratio and BaselineConcurrencyRatio are the noise: the worst windows before any burst.
	BaselineP99Ratio         Figure `json:"baseline_p99_ratio"`
	BaselineConcurrencyRatio Figure `json:"baseline_concurrency_ratio"`
	// PeakStolenCPUs is the highest mean of BurstInterval.StolenCPUs in a window.
	PeakStolenCPUs Figure `json:"peak_stolen_cpus"`
	// StealSeconds is the CPU time that the hypervisor withheld from the machine during the timeline.
	StealSeconds Figure `json:"steal_seconds"`

	// AfterQueueDelayMs is the median, over the intervals after the bursts, of MaxQueueDelayMs, and
	// AfterGatewayCPU that of GatewayCPU.
	AfterQueueDelayMs Figure `json:"after_burst_queue_delay_ms"`
	AfterGatewayCPU   Figure `json:"after_burst_gateway_cpu_utilization"`
	// PeakWriteAmplification is the highest rate of write attempts in a window, over the baseline's.
	PeakWriteAmplification Figure `json:"peak_write_amplification"`

	// Elections counts the leaderships that started during the timeline.
	Elections            Figure `json:"elections"`
	RefusedWritesApplied int64  `json:"refused_writes_applied"`
	PeakGatewayRSSMiB    Figure `json:"peak_gateway_rss_mib"`

	// Targets has the figures of burst.targets. Passed is true if the run is valid and met all of them. Both
	// are absent for a scenario without targets.
	Targets []Target `json:"targets,omitempty"`
	Passed  *bool    `json:"passed,omitempty"`

	// Tenants has one entry per tenant of the baseline traffic, then one for the added traffic.
	Tenants []Tenant `json:"tenants"`
	// Gateways names the columns of BurstInterval.Concurrency.
	Gateways []Gateway `json:"gateways"`
	// Timeline is parallel to Series.
	Timeline []BurstInterval `json:"timeline"`
}

// Span is a period of the timeline.
type Span struct {
	StartSeconds Figure `json:"start_seconds"`
	EndSeconds   Figure `json:"end_seconds"`
}

// Tenant compares a tenant's actions during the bursts with those before.
type Tenant struct {
	Name              string `json:"name"`
	BaselineP99Ms     Figure `json:"baseline_p99_ms"`
	BurstOffered      int64  `json:"burst_offered_actions"`
	BurstSuccessRatio Figure `json:"burst_success_ratio"`
	BurstP99Ms        Figure `json:"burst_p99_ms"`
}

// Gateway is one gateway of the fleet.
type Gateway struct {
	Name string `json:"name"`
	// IsSlowed is true if the gateway is slowed during the bursts.
	IsSlowed bool `json:"slowed"`
}

// BurstInterval is one interval of the timeline. Actions count in the interval of their arrival.
type BurstInterval struct {
	StartSeconds     Figure `json:"start_seconds"`
	OfferedPerSecond Figure `json:"offered_actions_per_second"`
	GoodputPerSecond Figure `json:"goodput_actions_per_second"`
	// ActionP99Ms is infinite if over 1% of the actions were unsuccessful; AdmittedP99Ms omits them.
	ActionP99Ms   Figure `json:"action_p99_ms"`
	AdmittedP99Ms Figure `json:"admitted_p99_ms"`
	RefusalP99Ms  Figure `json:"refusal_p99_ms"`
	// BaselineTrafficP99Ms is ActionP99Ms without the traffic that a burst adds.
	BaselineTrafficP99Ms Figure `json:"baseline_traffic_p99_ms"`
	// Concurrency is each gateway's mean outstanding calls, measured at the clients.
	Concurrency []Figure `json:"gateway_concurrency"`
	// WritesPerSecond counts every attempt. It is 0 for a client kind that does not count them.
	WritesPerSecond Figure `json:"write_attempts_per_second"`
	// GatewayCPU and StorageCPU are the used fractions of each role's CPUs.
	GatewayCPU Figure `json:"gateway_cpu_utilization"`
	StorageCPU Figure `json:"storage_cpu_utilization"`
	// StolenCPUs is the mean number of the machine's CPUs that its hypervisor withheld (steal time).
	StolenCPUs Figure `json:"stolen_cpus"`
	// MaxQueueDelayMs is the longest wait of a probe, which needs no storage, at any gateway.
	MaxQueueDelayMs Figure `json:"max_gateway_queue_delay_ms"`
}

// SetTargets sets Targets and Passed. The common fields must be set.
func (b *Burst) SetTargets(targets []Target) {
	if b.Targets = targets; len(targets) > 0 {
		b.Passed = new(b.Valid && !slices.ContainsFunc(targets, func(target Target) bool { return !target.Passed }))
	}
}

// ListRows implements Report.
func (b *Burst) ListRows() []Row {
	rows := []Row{
		{"capacity", b.Capacity.String() + " actions/s"},
		{"offered load", fmt.Sprintf("%s times capacity; that of the added traffic is %s actions/s", b.OfferedLoad, b.SourceCapacity)},
		{"recovery", b.RecoverySeconds.String() + " s"},
		{"p99 from 30 to 60 s after", fmt.Sprintf("%s ms, %s times the baseline's", b.LateP99Ms, b.LateP99Ratio)},
		{"max concurrency ratio", fmt.Sprintf("%s (last window %s)", b.MaxConcurrencyRatio, b.FinalConcurrencyRatio)},
		{"burst goodput ratio", b.BurstGoodputRatio.String()},
		{"broken actions", fmt.Sprintf("%s%% of those served; %s%% of the failures were midway", 100*b.BrokenActionRatio, 100*b.MidwayFailureRatio)},
		{"refusal p99", b.RefusalP99Ms.String() + " ms"},
		{"admitted p99", fmt.Sprintf("%s ms in the burst, %s ms before", b.AdmittedP99Ms, b.BaselineP99Ms)},
		{"noise before the burst", fmt.Sprintf("p99 ratio %s, concurrency ratio %s", b.BaselineP99Ratio, b.BaselineConcurrencyRatio)},
		{"steal time", fmt.Sprintf("%s s, at most %s CPUs", b.StealSeconds, b.PeakStolenCPUs)},
		{"after the burst", fmt.Sprintf("worst gateway queue delay %s ms at a mean CPU utilization of %s", b.AfterQueueDelayMs, b.AfterGatewayCPU)},
		{"peak write amplification", b.PeakWriteAmplification.String()},
		{"elections", fmt.Sprintf("%.0f", float64(b.Elections))},
		{"refused writes applied", fmt.Sprint(b.RefusedWritesApplied)},
		{"peak gateway RSS", b.PeakGatewayRSSMiB.String() + " MiB"},
	}
	for index, tenant := range b.Tenants {
		if index >= maxTenantRows && index < len(b.Tenants)-1 {
			continue
		}
		rows = append(rows, Row{"tenant " + tenant.Name, fmt.Sprintf("%.2f%% of %d succeeded, p99 %s ms (%s ms before)",
			100*float64(tenant.BurstSuccessRatio), tenant.BurstOffered, tenant.BurstP99Ms, tenant.BaselineP99Ms)})
	}
	for _, row := range b.Common.ListRows() {
		if strings.HasPrefix(row.Label, "action p") {
			row.Label += " before the burst"
		}
		rows = append(rows, row)
	}
	for _, target := range b.Targets {
		rows = append(rows, target.formatRow())
	}
	if b.Passed != nil {
		rows = append(rows, Row{"verdict", formatVerdict(*b.Passed)})
	}
	return rows
}
