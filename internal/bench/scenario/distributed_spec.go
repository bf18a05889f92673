package scenario

import (
	"errors"
	"fmt"
	"time"

	"github.com/kiwave/kvgate/internal/bench/distributed"
	"github.com/kiwave/kvgate/internal/bench/load"
	"github.com/kiwave/kvgate/internal/yamlfile"
)

const (
	// baselinePhase is the reference of the recovery times.
	baselinePhase = "baseline"
	// warmUpPhase does not count towards the capacity.
	warmUpPhase = "warm-up"
	maxPhases   = 1000
)

// DistributedSpec is the distributed key of a scenario. builtin/distributed.yaml explains each parameter.
type DistributedSpec struct {
	Phases   []PhaseSpec             `yaml:"phases"`
	Events   []EventSpec             `yaml:"events"`
	History  distributed.HistorySpec `yaml:"history"`
	Recovery RecoverySpec            `yaml:"recovery"`
	Local    LocalSpec               `yaml:"local"`
}

// PhaseSpec is a period whose arrival rate is Load times the scenario's rate.
type PhaseSpec struct {
	Name     string        `yaml:"name"`
	Load     float64       `yaml:"load" range:"0,1000"`
	Duration time.Duration `yaml:"duration" range:"100ms,24h"`
}

// EventSpec is a disturbance that begins At after the start of the first phase.
type EventSpec struct {
	Name     string        `yaml:"name"`
	At       time.Duration `yaml:"at" range:"0s,168h"`
	Duration time.Duration `yaml:"duration" range:"0s,24h"`
}

// LocalSpec holds the parameters of a run on one machine.
type LocalSpec struct {
	Generators   int           `yaml:"generators" range:"1,1000"`
	IdleDelay    time.Duration `yaml:"idle_delay" range:"0s,1h"`
	IdleDuration time.Duration `yaml:"idle_duration" range:"100ms,1h"`
	PreloadTime  time.Duration `yaml:"preload_time" range:"1s,24h"`
}

func (s *Spec) validateDistributed() error {
	spec := s.Distributed
	if spec == nil {
		if s.Kind == "distributed" {
			return errors.New("kind=distributed needs the key distributed; use `extends: distributed`")
		}
		return nil
	}
	if len(spec.Phases) == 0 || len(spec.Phases) > maxPhases {
		return fmt.Errorf("distributed.phases has %d entries, expected 1 to %d", len(spec.Phases), maxPhases)
	}
	errs := []error{yamlfile.CheckRanges(struct {
		Distributed DistributedSpec `yaml:"distributed"`
	}{*spec})}
	for index, phase := range spec.Phases {
		if err := yamlfile.CheckRanges(phase); err != nil {
			errs = append(errs, fmt.Errorf("distributed.phases[%d]: %w", index, err))
		} else if phase.Duration%s.Interval != 0 {
			errs = append(errs, fmt.Errorf("distributed.phases[%d]: duration=%s must be a multiple of interval=%s", index, phase.Duration, s.Interval))
		}
	}
	total := s.buildPlan().Schedule.TotalDuration()
	if step := min(s.Interval, spec.Recovery.MinConcurrencyWindow); step > 0 && total/step > maxIntervalCount {
		errs = append(errs, fmt.Errorf("interval=%s or min_concurrency_window=%s divides the phases' %s into more than %d parts",
			s.Interval, spec.Recovery.MinConcurrencyWindow, total, maxIntervalCount))
	}
	for _, event := range spec.Events {
		if err := yamlfile.CheckRanges(event); err != nil {
			errs = append(errs, fmt.Errorf("event %q: %w", event.Name, err))
		} else if event.At+event.Duration >= total {
			errs = append(errs, fmt.Errorf("event %q: at=%s plus duration=%s must be less than the phases' total of %s", event.Name, event.At, event.Duration, total))
		}
	}
	return errors.Join(errs...)
}

func (s *Spec) buildPlan() *distributed.Plan {
	plan := &distributed.Plan{
		Workload: s.Workload.Spec, ClientCount: s.Clients, TenantCount: s.Tenants, Submission: s.Submission,
		Interval: s.Interval, ActionTimeout: s.ActionTimeout, MaxOutstanding: s.MaxOutstandingActions, ReadBack: s.ReadBack,
		WindowOffset: s.Distributed.Recovery.ConcurrencyDelay, WindowDuration: s.Distributed.Recovery.MinConcurrencyWindow,
		History: s.Distributed.History,
	}
	for _, phase := range s.Distributed.Phases {
		plan.Schedule = append(plan.Schedule, load.Phase{Rate: phase.Load * s.Rate, Duration: phase.Duration})
	}
	return plan
}
