package scenario

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/kiwave/kvgate/internal/bench/fault"
	"github.com/kiwave/kvgate/internal/bench/report"
	"github.com/kiwave/kvgate/internal/localcluster"
)

const (
	// minSoakCycleCount gives each quarter of a run two cycles.
	minSoakCycleCount = 8
	raftLogMetric     = "raft_log_mib"
)

// soakReport's common figures describe the quiet periods, and its series the baseline of the whole run.
type soakReport struct {
	report.Common
	Trends []trend     `json:"trends"`
	Cycles []soakCycle `json:"cycles"`
}

type soakCycle struct {
	// Burst is the added traffic. Disturbed is the baseline from the burst until Quiet.
	Burst     report.Interval `json:"burst"`
	Fault     fault.Outcome   `json:"fault"`
	Disturbed report.Interval `json:"disturbed"`
	Quiet     report.Interval `json:"quiet"`
	Processes []processSample `json:"processes"`
}

func (c soakCycle) String() string {
	var total processSample
	for _, sample := range c.Processes {
		total.RSSMiB, total.DiskMiB = total.RSSMiB+sample.RSSMiB, total.DiskMiB+sample.DiskMiB
		total.Goroutines, total.Connections = total.Goroutines+sample.Goroutines, total.Connections+sample.Connections
	}
	return fmt.Sprintf("burst %5d of %5d  quiet p99 %6s ms  RSS %4.0f MiB  goroutines %4.0f  connections %4.0f  disk %5.0f MiB  %s",
		c.Burst.Succeeded, c.Burst.Offered, c.Quiet.ActionP99Ms, total.RSSMiB, total.Goroutines, total.Connections, total.DiskMiB, c.Fault)
}

// trend compares a metric's medians over the second and the last quarter of the cycles. The first quarter
// fills the caches.
type trend struct {
	Process   string        `json:"process"`
	Metric    string        `json:"metric"`
	Early     report.Figure `json:"early"`
	Late      report.Figure `json:"late"`
	Limit     report.Figure `json:"limit"`
	HasPassed bool          `json:"passed"`
}

func (t trend) String() string {
	return fmt.Sprintf("%s, then %s (limit %s)", t.Early, t.Late, t.Limit)
}

// setLimit fails a value that is infinite or was not measured.
func (t *trend) setLimit(limit GrowthLimit, reference report.Figure) {
	t.Limit = report.Figure(limit.computeMaximum(float64(reference)))
	t.HasPassed = t.Late <= t.Limit && !math.IsInf(float64(t.Limit), 0)
}

func (r *soakReport) newTrend(process, metric string, getValue func(soakCycle) float64) trend {
	computeMedian := func(cycles []soakCycle) report.Figure {
		values := make([]float64, len(cycles))
		for index, cycle := range cycles {
			values[index] = getValue(cycle)
		}
		slices.Sort(values)
		return report.Figure(values[(len(values)-1)/2]+values[len(values)/2]) / 2
	}
	quarter := len(r.Cycles) / 4
	return trend{Process: process, Metric: metric, Early: computeMedian(r.Cycles[quarter : 2*quarter]), Late: computeMedian(r.Cycles[len(r.Cycles)-quarter:])}
}

// addResourceTrends compares a process that was restarted with the highest early value of its role, because
// its own may be that of a process that had just started.
func (r *soakReport) addResourceTrends(metric string, limit GrowthLimit, getValue func(processSample) float64) {
	first, last := r.Cycles[0].Processes, r.Cycles[len(r.Cycles)-1].Processes
	trends, highestByRole := make([]trend, len(first)), map[string]report.Figure{}
	for index, process := range first {
		trends[index] = r.newTrend(process.Name, metric, func(cycle soakCycle) float64 { return getValue(cycle.Processes[index]) })
		highestByRole[process.Role] = max(highestByRole[process.Role], trends[index].Early)
	}
	for index, current := range trends {
		reference := current.Early
		if first[index].PID != last[index].PID {
			reference = highestByRole[first[index].Role]
		}
		if current.setLimit(limit, reference); metric != raftLogMetric || first[index].Role == localcluster.RoleStorage {
			r.Trends = append(r.Trends, current)
		}
	}
}

// judgeTrends sets r.Trends, and returns an error for each that is past its limit.
func (r *soakReport) judgeTrends(limits *SoakLimits) (err error) {
	if len(r.Cycles) < minSoakCycleCount {
		return fmt.Errorf("cycle_count=%d is below the %d that the trends need", len(r.Cycles), minSoakCycleCount)
	}
	latency := r.newTrend("quiet periods", "action_p99_ms", func(cycle soakCycle) float64 { return float64(cycle.Quiet.ActionP99Ms) })
	latency.setLimit(limits.ActionP99Ms, latency.Early)
	r.Trends = []trend{latency}
	r.addResourceTrends("rss_mib", limits.RSSMiB, func(sample processSample) float64 { return sample.RSSMiB })
	r.addResourceTrends("goroutines", limits.Goroutines, func(sample processSample) float64 { return sample.Goroutines })
	r.addResourceTrends("connections", limits.Connections, func(sample processSample) float64 { return sample.Connections })
	r.addResourceTrends(raftLogMetric, limits.RaftLogMiB, func(sample processSample) float64 { return sample.RaftLogMiB })
	for _, current := range r.Trends {
		if !current.HasPassed {
			err = errors.Join(err, fmt.Errorf("%s of %s was %s", current.Metric, current.Process, current))
		}
	}
	return err
}

func (r *soakReport) ListRows() []report.Row {
	rows := []report.Row{{Label: "cycles", Value: strconv.Itoa(len(r.Cycles))}}
	for _, current := range r.Trends {
		row := report.Row{Label: current.Metric + " of " + current.Process, Value: current.String()}
		if !current.HasPassed {
			row.Value += " FAILED"
		}
		rows = append(rows, row)
	}
	return append(rows, r.Common.ListRows()...)
}
