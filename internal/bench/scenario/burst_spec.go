package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kiwave/kvgate/internal/bench/httptarget"
	"github.com/kiwave/kvgate/internal/bench/lifotarget"
	"github.com/kiwave/kvgate/internal/bench/load"
	"github.com/kiwave/kvgate/internal/yamlfile"
)

// BurstSpec is the burst key of a scenario. builtin/burst.yaml explains each parameter.
type BurstSpec struct {
	// Random makes Spec.DrawRandom replace the traffic and the fault.
	Random bool `yaml:"random,omitempty"`

	ConfirmDuration  time.Duration `yaml:"confirm_duration" range:"0s,1h"`
	Capacity         float64       `yaml:"capacity" range:"0,1000000"`
	BaselineLoad     float64       `yaml:"baseline_load" range:"0.01,1"`
	BaselineDuration time.Duration `yaml:"baseline_duration" range:"100ms,1h"`
	Load             float64       `yaml:"load" range:"0.01,100"`
	Duration         time.Duration `yaml:"duration" range:"100ms,1h"`
	MaxSettleTime    time.Duration `yaml:"max_settle_time" range:"0s,1h"`
	Count            int           `yaml:"count" range:"1,1000"`
	Gap              time.Duration `yaml:"gap" range:"0s,1h"`

	Source          BurstSourceSpec `yaml:"source"`
	Slowdown        SlowdownSpec    `yaml:"slowdown"`
	Disturbance     DisturbanceSpec `yaml:"disturbance"`
	KillStorageNode bool            `yaml:"kill_storage_node"`
	FaultDelay      time.Duration   `yaml:"fault_delay" range:"0s,1h"`

	ClientKind        string          `yaml:"client_kind"`
	LIFO              lifotarget.Spec `yaml:"lifo"`
	HTTP              httptarget.Spec `yaml:"http"`
	RedisConnections  int             `yaml:"redis_connections" range:"1,9000"`
	RedisReusesLatest bool            `yaml:"redis_reuses_latest"`
	RedisNamesActions bool            `yaml:"redis_names_actions"`
	OwnCapacity       bool            `yaml:"own_capacity"`

	Recovery RecoverySpec `yaml:"recovery"`

	// Targets maps the name of a figure to its bounds.
	Targets     map[string]TargetSpec `yaml:"targets,omitempty"`
	TargetDelay time.Duration         `yaml:"target_delay" range:"0s,1h"`
}

// DisturbanceSpec describes what happens to storage nodes and gateways during each burst.
type DisturbanceSpec struct {
	StorageNodes   int           `yaml:"storage_nodes" range:"0,1000"`
	Pause          time.Duration `yaml:"pause" range:"0s,1h"`
	Period         time.Duration `yaml:"period" range:"1ms,1h"`
	Delay          time.Duration `yaml:"delay" range:"0s,1m"`
	LossRatio      float64       `yaml:"loss_ratio" range:"0,0.9"`
	BlockGateways  bool          `yaml:"block_gateways"`
	SeparateShards bool          `yaml:"separate_shards"`
	SlowReaders    int           `yaml:"slow_readers" range:"0,10000"`
}

func (s *DisturbanceSpec) impairsNetwork() bool {
	return s.Delay > 0 || s.LossRatio > 0 || s.BlockGateways
}

// TargetSpec bounds a figure. A figure without bounds is only reported.
type TargetSpec struct {
	Min *float64 `yaml:"min,omitempty"`
	Max *float64 `yaml:"max,omitempty"`
}

// SlowdownSpec pauses gateways periodically during each burst.
type SlowdownSpec struct {
	GatewayFraction float64       `yaml:"gateway_fraction" range:"0,1"`
	Period          time.Duration `yaml:"period" range:"1ms,1h"`
	Pause           time.Duration `yaml:"pause" range:"0s,1h"`
	Linger          time.Duration `yaml:"linger" range:"0s,1h"`
	Synchronized    bool          `yaml:"synchronized"`
}

// RecoverySpec defines the recovery time and the concurrency ratio.
type RecoverySpec struct {
	MaxP99Ratio          float64       `yaml:"max_p99_ratio" range:"1,100"`
	Hold                 time.Duration `yaml:"hold" range:"100ms,1h"`
	MinWindow            time.Duration `yaml:"min_window" range:"10ms,1h"`
	MinWindowActions     int           `yaml:"min_window_actions" range:"1,1000000"`
	MaxWindow            time.Duration `yaml:"max_window" range:"0s,1h"`
	ConcurrencyDelay     time.Duration `yaml:"concurrency_delay" range:"0s,1h"`
	MinConcurrencyWindow time.Duration `yaml:"min_concurrency_window" range:"10ms,1h"`
	MaxConcurrencyWindow time.Duration `yaml:"max_concurrency_window" range:"10ms,1h"`
	MinGatewayFrames     int           `yaml:"min_gateway_frames" range:"1,1000000"`
}

// span is a period of the timeline, as offsets from its start.
type span struct{ start, end time.Duration }

func (s *BurstSpec) listBursts() []span {
	bursts := make([]span, s.Count)
	for index := range bursts {
		start := s.BaselineDuration + time.Duration(index)*(s.Duration+s.Gap)
		bursts[index] = span{start, start + s.Duration}
	}
	return bursts
}

// listFaultSpans returns the part of each burst in which the slowdown and the disturbance apply.
func (s *BurstSpec) listFaultSpans() []span {
	spans := s.listBursts()
	for index := range spans {
		spans[index].start += s.FaultDelay
	}
	return spans
}

// listTargetSpans returns the part of each burst that the figures describe.
func (s *BurstSpec) listTargetSpans() []span {
	spans := s.listBursts()
	for index, burst := range spans {
		spans[index].start += s.TargetDelay
		if s.FaultDelay > 0 {
			spans[index].end = burst.start + omitOverlap(s.FaultDelay)
		}
	}
	return spans
}

// omitOverlap shortens a period by the arrivals whose actions may still run at its end.
func omitOverlap(period time.Duration) time.Duration { return period - min(period/4, time.Second) }

func (s *BurstSpec) getAddedClientKind() string { return cmp.Or(s.Source.ClientKind, s.ClientKind) }

func (s *BurstSpec) getAddedRate(capacity float64) float64 {
	return cmp.Or(s.Source.Rate, (s.Load-s.BaselineLoad)*capacity)
}

// getBaselineEnd returns the end of the arrivals that give the baseline's latency. Later actions may still run when
// the first burst begins, and its delays and refusals would raise the figure that they are compared with.
func (s *BurstSpec) getBaselineEnd() time.Duration {
	return omitOverlap(s.BaselineDuration)
}

// getEnd returns when the last burst and its slowdown have ended.
func (s *BurstSpec) getEnd() time.Duration { return s.listBursts()[s.Count-1].end + s.Slowdown.Linger }

// buildAddedSchedule returns the arrivals that the bursts add to the baseline.
func (s *BurstSpec) buildAddedSchedule(rate float64) (schedule load.Schedule) {
	duration := cmp.Or(s.Source.Duration, s.Duration)
	for _, burst := range s.listBursts() {
		schedule = append(schedule,
			load.Phase{Duration: burst.start - schedule.TotalDuration()},
			load.Phase{Rate: rate, Duration: duration})
	}
	if duration < s.Duration {
		schedule = append(schedule, load.Phase{Duration: s.Duration - duration})
	}
	return schedule
}

func (s *Spec) validateBurstClients() error {
	var errs []error
	burst, source, names := s.Burst, &s.Burst.Source, slices.Sorted(maps.Keys(clientKinds))
	if !slices.Contains(names, burst.ClientKind) {
		errs = append(errs, fmt.Errorf("burst.client_kind=%q must be one of %s", burst.ClientKind, strings.Join(names, ", ")))
	}
	if source.ClientKind != "" && !slices.Contains(names, source.ClientKind) {
		errs = append(errs, fmt.Errorf("burst.source.client_kind=%q must be empty or one of %s", source.ClientKind, strings.Join(names, ", ")))
	}
	if (source.OwnTenant || source.ClientKind != "") && source.Clients == 0 {
		errs = append(errs, fmt.Errorf("burst.source.own_tenant=%t and burst.source.client_kind=%q need burst.source.clients above 0", source.OwnTenant, source.ClientKind))
	}
	if source.OwnProcess && (source.Clients == 0 || !source.Workload.isSet()) {
		errs = append(errs, errors.New("burst.source.own_process=true needs burst.source.clients above 0 and a burst.source.workload"))
	}
	if burst.ClientKind == redisClientKind || source.ClientKind == redisClientKind {
		if s.Cluster.Sidecars == 0 || s.Cluster.Secure {
			errs = append(errs, errors.New("client_kind=redis needs cluster.sidecars above 0 and cluster.secure=false"))
		}
		if (source.Clients > 0 || source.Workload.isSet()) && !source.OwnProcess {
			errs = append(errs, errors.New("with client_kind=redis, burst.source.clients and burst.source.workload need burst.source.own_process"))
		}
		if burst.ClientKind == burst.getAddedClientKind() && source.OwnTenant && s.Cluster.Sidecars < 2 {
			errs = append(errs, fmt.Errorf("cluster.sidecars=%d must be at least 2 for two tenants with client_kind=redis", s.Cluster.Sidecars))
		}
	}
	return errors.Join(append(errs, source.validateSettings())...)
}

func (s *DisturbanceSpec) validateDisturbance(storageCount int) error {
	needsNodes := s.Pause > 0 || s.impairsNetwork() || s.SeparateShards
	switch {
	case s.StorageNodes > storageCount || (needsNodes && s.StorageNodes == 0):
		return fmt.Errorf("burst.disturbance.storage_nodes=%d must be from 1 to cluster.storage=%d", s.StorageNodes, storageCount)
	case s.Pause > s.Period:
		return fmt.Errorf("burst.disturbance.pause=%s must not exceed burst.disturbance.period=%s", s.Pause, s.Period)
	}
	return nil
}

func (s *Spec) validateBurst() error {
	burst := s.Burst
	if burst == nil {
		if s.Kind == "burst" {
			return errors.New("kind=burst needs the key burst; use `extends: burst`")
		}
		return nil
	}
	if err := yamlfile.CheckRanges(struct {
		Burst BurstSpec `yaml:"burst"`
	}{*burst}); err != nil {
		return err
	}
	errs := []error{s.validateBurstClients(), burst.Disturbance.validateDisturbance(s.Cluster.Storage), s.validateTargets()}
	if burst.Source.Duration > burst.Duration {
		errs = append(errs, fmt.Errorf("burst.source.duration=%s must not exceed burst.duration=%s", burst.Source.Duration, burst.Duration))
	}
	if burst.Load < burst.BaselineLoad {
		errs = append(errs, fmt.Errorf("burst.load=%v must be at least burst.baseline_load=%v", burst.Load, burst.BaselineLoad))
	}
	if burst.Slowdown.Pause >= burst.Slowdown.Period {
		errs = append(errs, fmt.Errorf("burst.slowdown.pause=%s must be less than burst.slowdown.period=%s", burst.Slowdown.Pause, burst.Slowdown.Period))
	}
	for _, duration := range []time.Duration{burst.BaselineDuration, burst.Duration, burst.Gap, burst.Slowdown.Linger, burst.TargetDelay, burst.FaultDelay, s.Duration} {
		if duration%s.Interval != 0 {
			errs = append(errs, fmt.Errorf("the period of %s must be a multiple of interval=%s", duration, s.Interval))
		}
	}
	if total := burst.getEnd() + s.Duration; total/s.Interval > maxIntervalCount {
		errs = append(errs, fmt.Errorf("interval=%s divides the timeline of %s into more than %d intervals", s.Interval, total, maxIntervalCount))
	}
	return errors.Join(errs...)
}
