package report

import (
	"fmt"
	"math"
	"time"

	"github.com/kiwave/kvgate/internal/bench/distributed"
)

// The counters of the text summary.
const (
	electionCounter   = "kvgate_storage_elections_won_total"
	watchReplyCounter = "kvgate_storage_watch_replies_total"
	watchBytesCounter = "kvgate_storage_watch_reply_bytes_total"
	frameCounter      = "kvgate_frames_total"
	cacheReadCounter  = "kvgate_gateway_cache_reads_total"
)

// Distributed is the merged report of many generators. Its common fields describe the phase named
// baseline, or else the one that gave Capacity. Times are seconds from Start.
type Distributed struct {
	Common
	Start          time.Time `json:"start"`
	GeneratorCount int       `json:"generator_count"`
	GatewayCount   int       `json:"gateway_count"`
	// PreloadSeconds is the longest time that a generator took to connect and preload.
	PreloadSeconds Figure `json:"preload_seconds"`
	// Capacity is the highest rate of a phase that met the limits, or 0.
	Capacity      Figure `json:"capacity_actions_per_second"`
	BaselineP99Ms Figure `json:"baseline_p99_ms"`
	// UnsuccessfulActions counts the refused, failed and dropped actions of all phases.
	UnsuccessfulActions int64 `json:"unsuccessful_actions"`
	// Idle is nil unless the cluster ran on the generators' machine.
	Idle *Idle `json:"idle,omitempty"`

	Violations        int      `json:"violations"`
	ViolationSamples  []string `json:"violation_samples,omitempty"`
	CheckedOperations int64    `json:"checked_operations"`
	// SharedPartitions counts the history's partitions that several generators wrote.
	SharedPartitions int `json:"shared_partitions"`
	// SharedReads counts the gets of shared keys and flags, and CheckedSharedReads those compared with the other generators' calls.
	SharedReads        int64 `json:"shared_reads"`
	CheckedSharedReads int64 `json:"checked_shared_reads"`
	// MaxClockErrorMs is the largest measured uncertainty of a time in the history, and MaxClockSkewMs the
	// largest difference between two generators' clocks at the start.
	MaxClockErrorMs Figure `json:"max_clock_error_ms"`
	MaxClockSkewMs  Figure `json:"max_clock_skew_ms"`

	Phases []Phase `json:"phases"`
	Events []Event `json:"events"`
	// Bursts has the periods of Events, for the plots.
	Bursts []Span `json:"bursts"`
	// Timeline is parallel to Series.
	Timeline []DistributedInterval `json:"timeline"`
}

// Idle is the cost of a cluster without clients.
type Idle struct {
	GatewayCores     Figure `json:"gateway_cores"`
	StorageCores     Figure `json:"storage_cores"`
	MaxGatewayRSSMiB Figure `json:"max_gateway_rss_mib"`
	MaxStorageRSSMiB Figure `json:"max_storage_rss_mib"`
}

func (i *Idle) String() string {
	return fmt.Sprintf("gateways %s cores, at most %s MiB each; storage %s cores, at most %s MiB each",
		i.GatewayCores, i.MaxGatewayRSSMiB, i.StorageCores, i.MaxStorageRSSMiB)
}

// Phase is a period with one arrival rate.
type Phase struct {
	Name string `json:"name"`
	Rate Figure `json:"rate"`
	// Failure is the limit of the capacity that the phase exceeded, or empty.
	Failure string `json:"failure,omitempty"`
	Measurement
	MaxConcurrencyRatio Figure `json:"max_concurrency_ratio"`
	// The frames of all servers by class, and their cache. They omit the servers that were not observed.
	DataFramesPerAction      Figure       `json:"data_frames_per_action"`
	ProbeFramesPerAction     Figure       `json:"probe_frames_per_action"`
	HeartbeatFramesPerAction Figure       `json:"heartbeat_frames_per_action"`
	CacheHitRatio            Figure       `json:"cache_hit_ratio"`
	SharedWrites             SharedWrites `json:"shared_writes"`
	// Servers has the observed servers by role.
	Servers map[string]*distributed.ServerUsage `json:"servers"`
}

// SharedWrites describes the puts of shared keys and flags. The percentiles are those of the acknowledged ones.
type SharedWrites struct {
	PerSecond    Figure `json:"per_second"`
	Unsuccessful int64  `json:"unsuccessful"`
	P50Ms        Figure `json:"p50_ms"`
	P99Ms        Figure `json:"p99_ms"`
}

// SetServerFigures derives the frames and the hit ratio from Servers.
func (p *Phase) SetServerFigures() {
	sumRates := func(counter string) float64 {
		gateways, storage := p.Servers[distributed.RoleGateway], p.Servers[distributed.RoleStorage]
		if gateways == nil || storage == nil {
			return math.NaN()
		}
		return gateways.CounterRates[counter] + storage.CounterRates[counter]
	}
	p.DataFramesPerAction = Figure(sumRates(frameCounter+"{data}")) / p.ActionsPerSecond
	p.ProbeFramesPerAction = Figure(sumRates(frameCounter+"{probe}")) / p.ActionsPerSecond
	p.HeartbeatFramesPerAction = Figure(sumRates(frameCounter+"{heartbeat}")) / p.ActionsPerSecond
	p.CacheHitRatio = Figure(sumRates(cacheReadCounter+"{hit}") / sumRates(cacheReadCounter))
}

// Event describes the period from the start of a disturbance until that of the next.
type Event struct {
	Name             string `json:"name"`
	StartSeconds     Figure `json:"start_seconds"`
	EndSeconds       Figure `json:"end_seconds"`
	OfferedActions   int64  `json:"offered_actions"`
	RefusedActions   int64  `json:"refused_actions"`
	FailedActions    int64  `json:"failed_actions"`
	WorstWindowP99Ms Figure `json:"worst_window_p99_ms"`
	// RecoverySeconds runs from EndSeconds. It is +Inf if the fleet does not recover before the next event.
	RecoverySeconds     Figure `json:"recovery_seconds"`
	MaxConcurrencyRatio Figure `json:"max_concurrency_ratio"`
}

// DistributedInterval has the fields of BurstInterval that clients measure.
type DistributedInterval struct {
	StartSeconds     Figure   `json:"start_seconds"`
	OfferedPerSecond Figure   `json:"offered_actions_per_second"`
	GoodputPerSecond Figure   `json:"goodput_actions_per_second"`
	ActionP99Ms      Figure   `json:"action_p99_ms"`
	AdmittedP99Ms    Figure   `json:"admitted_p99_ms"`
	Concurrency      []Figure `json:"gateway_concurrency"`
}

// ListRows implements Report.
func (d *Distributed) ListRows() []Row {
	rows := []Row{{"generators", fmt.Sprintf("%d, preloaded in %s s, using %d gateways", d.GeneratorCount, d.PreloadSeconds, d.GatewayCount)}}
	if d.Idle != nil {
		rows = append(rows, Row{"idle", d.Idle.String()})
	}
	for index := range d.Phases {
		rows = append(rows, d.Phases[index].listRows()...)
	}
	for _, event := range d.Events {
		rows = append(rows, Row{"event " + event.Name, fmt.Sprintf("at %s s: recovery %s s, worst p99 %s ms, concurrency ratio %s, %d refused and %d failed of %d",
			event.StartSeconds, event.RecoverySeconds, event.WorstWindowP99Ms, event.MaxConcurrencyRatio, event.RefusedActions, event.FailedActions, event.OfferedActions)})
	}
	rows = append(rows, Row{"highest passing rate", d.Capacity.String() + " actions/s"},
		Row{"history", fmt.Sprintf("%d violations in %d operations, %d shared partitions, clock error %s ms, skew %s ms",
			d.Violations, d.CheckedOperations, d.SharedPartitions, d.MaxClockErrorMs, d.MaxClockSkewMs)},
		Row{"shared keys", fmt.Sprintf("%d of %d reads compared across generators", d.CheckedSharedReads, d.SharedReads)})
	return append(rows, d.Common.ListRows()...)
}

func (p *Phase) listRows() []Row {
	rows := []Row{{"phase " + p.Name, fmt.Sprintf("%s of %s actions/s, p50 %s ms, p99 %s ms, %d unsuccessful, concurrency ratio %s, %s µs per call",
		p.ActionsPerSecond, p.Rate, p.ActionP50Ms, p.ActionP99Ms, p.Offered-p.Succeeded, p.MaxConcurrencyRatio, p.ServerCPUPerCall)}}
	if !p.Valid {
		rows = append(rows, Row{"", "INVALID: " + p.InvalidReason})
	}
	if gateways, storage := p.Servers[distributed.RoleGateway], p.Servers[distributed.RoleStorage]; gateways != nil && storage != nil {
		rows = append(rows, Row{"", fmt.Sprintf("%d gateways %.2f cores (max %.2f), %d storage nodes %.2f cores (max %.2f); per second %.1f elections, %.0f watch replies of %.0f KiB",
			gateways.Count, gateways.Cores, gateways.MaxCores, storage.Count, storage.Cores, storage.MaxCores,
			storage.CounterRates[electionCounter], storage.CounterRates[watchReplyCounter], storage.CounterRates[watchBytesCounter]/1024)})
		rows = append(rows, Row{"", fmt.Sprintf("frames per action: %s data, of which %s client requests, %s probe, %s heartbeat; cache hit ratio %s",
			p.DataFramesPerAction, p.FramesPerAction, p.ProbeFramesPerAction, p.HeartbeatFramesPerAction, p.CacheHitRatio)})
	}
	if writes := p.SharedWrites; writes.PerSecond > 0 || writes.Unsuccessful > 0 {
		rows = append(rows, Row{"", fmt.Sprintf("%s shared writes/s, p50 %s ms, p99 %s ms, %d unsuccessful",
			writes.PerSecond, writes.P50Ms, writes.P99Ms, writes.Unsuccessful)})
	}
	if unobserved := p.Servers[distributed.RoleUnobserved]; unobserved != nil {
		rows = append(rows, Row{"", fmt.Sprintf("%d servers restarted or did not answer", unobserved.Count)})
	}
	return rows
}
