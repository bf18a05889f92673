package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/kiwave/kvgate/internal/bench/httptarget"
	"github.com/kiwave/kvgate/internal/bench/load"
	"github.com/kiwave/kvgate/internal/bench/sdktarget"
	"github.com/kiwave/kvgate/internal/bench/workload"
	"github.com/kiwave/kvgate/internal/yamlfile"
)

// BurstSourceSpec describes the traffic that a burst adds to the baseline.
type BurstSourceSpec struct {
	Clients               int              `yaml:"clients" range:"0,10000"`
	OwnTenant             bool             `yaml:"own_tenant"`
	OwnProcess            bool             `yaml:"own_process"`
	Workload              SourceWorkload   `yaml:"workload"`
	ClientKind            string           `yaml:"client_kind"`
	Rate                  float64          `yaml:"rate" range:"0,1000000"`
	SearchRate            float64          `yaml:"search_rate" range:"0,1000000"`
	Duration              time.Duration    `yaml:"duration" range:"0s,1h"`
	MaxOutstandingActions int              `yaml:"max_outstanding_actions" range:"0,1000000"`
	Retry                 load.RetryPolicy `yaml:"retry"`
	ActionTimeout         time.Duration    `yaml:"action_timeout" range:"0s,60s"`
	// Settings, unless nil, replaces the baseline's settings in the source's own clients.
	Settings *ClientSettings `yaml:"settings,omitempty"`
}

// ClientSettings has the keys of a scenario that configure its clients.
type ClientSettings struct {
	Submission        sdktarget.Submission `yaml:"submission"`
	MaxAttempts       int                  `yaml:"max_attempts" range:"0,100"`
	HTTP              httptarget.Spec      `yaml:"http"`
	RedisReusesLatest bool                 `yaml:"redis_reuses_latest"`
	RedisNamesActions bool                 `yaml:"redis_names_actions"`
}

// applyClientSettings changes s.Burst in place.
func (s *Spec) applyClientSettings(settings *ClientSettings) {
	s.Submission = settings.Submission
	s.MaxAttempts = settings.MaxAttempts
	s.Burst.HTTP = settings.HTTP
	s.Burst.RedisReusesLatest = settings.RedisReusesLatest
	s.Burst.RedisNamesActions = settings.RedisNamesActions
}

// applySourceSettings returns a copy of s for the added traffic of burst. A soak has such traffic without s.Burst.
func (s Spec) applySourceSettings(burst BurstSpec) *Spec {
	s.Burst = &burst
	source := &s.Burst.Source
	s.MaxOutstandingActions = cmp.Or(source.MaxOutstandingActions, s.MaxOutstandingActions)
	s.ActionTimeout = cmp.Or(source.ActionTimeout, s.ActionTimeout)
	if source.Settings != nil {
		s.applyClientSettings(source.Settings)
	}
	return &s
}

func (s *BurstSourceSpec) validateSettings() error {
	var errs []error
	if s.SearchRate > 0 && !s.OwnProcess {
		errs = append(errs, fmt.Errorf("burst.source.search_rate=%v needs burst.source.own_process", s.SearchRate))
	}
	if s.Workload.Inline != nil {
		if err := s.Workload.Inline.Validate(); err != nil {
			errs = append(errs, fmt.Errorf("burst.source.workload: %w", err))
		}
	}
	if s.Settings != nil {
		if s.Clients == 0 {
			errs = append(errs, errors.New("burst.source.settings needs burst.source.clients above 0"))
		}
		if err := errors.Join(yamlfile.CheckRanges(s.Settings), validateSubmission(s.Settings.Submission)); err != nil {
			errs = append(errs, fmt.Errorf("burst.source.settings: %w", err))
		}
	}
	return errors.Join(errs...)
}

// SourceWorkload is a name, a path or an inline workload. The zero value selects the baseline's workload and keys.
type SourceWorkload struct {
	Source string
	Inline *workload.Spec
}

// UnmarshalYAML accepts what the workload key of a scenario accepts, and "".
func (w *SourceWorkload) UnmarshalYAML(decode func(any) error) error {
	*w = SourceWorkload{}
	if decode(&w.Source) == nil {
		return nil
	}
	var inline WorkloadSpec
	w.Inline = &inline.Spec
	return inline.UnmarshalYAML(decode)
}

// MarshalYAML is the inverse of UnmarshalYAML.
func (w SourceWorkload) MarshalYAML() (any, error) {
	if w.Inline != nil {
		return w.Inline, nil
	}
	return w.Source, nil
}

func (w SourceWorkload) isSet() bool { return w != SourceWorkload{} }

func (w SourceWorkload) loadSpec() (workload.Spec, error) {
	if w.Inline != nil {
		return *w.Inline, nil
	}
	return workload.LoadSpec(w.Source)
}
