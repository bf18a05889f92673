package scenario

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/yamlfile"
)

// soakFaultKinds need no instrumented node and no copy of a disk, and restart one node at most.
var soakFaultKinds = []string{"kill", "terminate", "pause", "empty-disk", "gateway-kill", "gateway-pause"}

// SoakSpec is the soak key of a scenario. builtin/soak.yaml explains each parameter.
type SoakSpec struct {
	BurstLoad     float64       `yaml:"burst_load" range:"1,1000"`
	BurstDuration time.Duration `yaml:"burst_duration" range:"100ms,10m"`
	Slowdown      SlowdownSpec  `yaml:"slowdown"`
	Settle        time.Duration `yaml:"settle" range:"0s,1h"`
	Quiet         time.Duration `yaml:"quiet" range:"100ms,1h"`
	Limits        SoakLimits    `yaml:"limits"`
}

// SoakLimits has a limit for each metric of the verdict.
type SoakLimits struct {
	RSSMiB      GrowthLimit `yaml:"rss_mib"`
	Goroutines  GrowthLimit `yaml:"goroutines"`
	Connections GrowthLimit `yaml:"connections"`
	RaftLogMiB  GrowthLimit `yaml:"raft_log_mib"`
	ActionP99Ms GrowthLimit `yaml:"action_p99_ms"`
}

// GrowthLimit bounds a metric's late value by its early one.
type GrowthLimit struct {
	Floor float64 `yaml:"floor" range:"0,1000000000"`
	Ratio float64 `yaml:"ratio" range:"1,1000"`
	Slack float64 `yaml:"slack" range:"0,1000000000"`
}

func (l GrowthLimit) computeMaximum(early float64) float64 {
	return max(early, l.Floor)*l.Ratio + l.Slack
}

// buildBurst returns one burst that starts at once. Its loads are multiples of the scenario's rate.
func (s *SoakSpec) buildBurst() *BurstSpec {
	return &BurstSpec{Count: 1, BaselineLoad: 1, Load: s.BurstLoad, Duration: s.BurstDuration, Slowdown: s.Slowdown, ClientKind: sdkClientKind}
}

func (s *Spec) validateSoak() error {
	if s.Soak == nil {
		if s.Kind == "soak" {
			return errors.New("kind=soak needs the key soak; use `extends: soak`")
		}
		return nil
	}
	errs := []error{yamlfile.CheckRanges(struct {
		Soak SoakSpec `yaml:"soak"`
	}{*s.Soak})}
	if slowdown := s.Soak.Slowdown; slowdown.Pause >= slowdown.Period {
		errs = append(errs, fmt.Errorf("soak.slowdown.pause=%s must be less than soak.slowdown.period=%s", slowdown.Pause, slowdown.Period))
	}
	if len(s.Faults.Kinds) == 0 || slices.ContainsFunc(s.Faults.Kinds, func(name string) bool { return !slices.Contains(soakFaultKinds, name) }) {
		errs = append(errs, fmt.Errorf("faults.kinds=%v must list one or more of %v", s.Faults.Kinds, soakFaultKinds))
	}
	return errors.Join(errs...)
}
