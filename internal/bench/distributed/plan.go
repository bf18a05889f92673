package distributed

import (
	"time"

	"github.com/kiwave/kvgate/internal/bench/load"
	"github.com/kiwave/kvgate/internal/bench/sdktarget"
	"github.com/kiwave/kvgate/internal/bench/workload"
)

// MaxGeneratorCount bounds Run.GeneratorCount.
const MaxGeneratorCount = 10_000

// Plan is the load of all generators together.
type Plan struct {
	Workload                 workload.Spec
	Schedule                 load.Schedule
	ClientCount, TenantCount int
	Submission               sdktarget.Submission
	Interval, ActionTimeout  time.Duration
	// MaxOutstanding applies to each generator.
	MaxOutstanding int
	ReadBack       bool
	// Concurrency is measured in consecutive windows of WindowDuration, from WindowOffset on.
	WindowOffset, WindowDuration time.Duration
	History                      HistorySpec
}

// HistorySpec describes the checked history. builtin/distributed.yaml in package scenario explains
// each parameter.
type HistorySpec struct {
	ThinkTime time.Duration `yaml:"think_time" range:"1ms,1m"`
	GroupSize int           `yaml:"group_size" range:"2,16"`
	Keys      int           `yaml:"keys" range:"6,6000"`
}

// listPhaseBoundaries returns the start of each phase and the end of the last.
func (p *Plan) listPhaseBoundaries() []time.Duration {
	offsets := []time.Duration{0}
	for index, phase := range p.Schedule {
		offsets = append(offsets, offsets[index]+phase.Duration)
	}
	return offsets
}

// listWindowBoundaries returns the start of each concurrency window and the end of the last.
func (p *Plan) listWindowBoundaries() []time.Duration {
	offsets := []time.Duration{min(p.WindowOffset, p.Schedule.TotalDuration())}
	for offset := p.WindowOffset + p.WindowDuration; offset <= p.Schedule.TotalDuration(); offset += p.WindowDuration {
		offsets = append(offsets, offset)
	}
	return offsets
}

// listClientTenants returns the tenants of one generator's clients, of which it has at least one.
func (p *Plan) listClientTenants(generatorIndex, generatorCount int) (tenants []int) {
	all := p.Workload.ListClientTenants(max(p.ClientCount, generatorCount), p.TenantCount)
	for index := generatorIndex; index < len(all); index += generatorCount {
		tenants = append(tenants, all[index])
	}
	return tenants
}

// divideSchedule returns one generator's arrivals. A sum of independent Poisson processes is one.
func (p *Plan) divideSchedule(generatorCount int) (share load.Schedule) {
	for _, phase := range p.Schedule {
		share = append(share, load.Phase{Rate: phase.Rate / float64(generatorCount), Duration: phase.Duration})
	}
	return share
}
