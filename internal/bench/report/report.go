// Package report defines the JSON report and the text summary of a scenario.
//
// A scenario's report embeds Common, so that its own fields are top-level fields too. Field names
// are a public interface. A figure that is infinite or was not measured is null.
package report

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"strconv"
	"text/tabwriter"

	"github.com/kiwave/kvgate/internal/bench/check"
)

// Figure is a measured value. +Inf is the latency of a failed action; NaN means not measured.
type Figure float64

// MarshalJSON encodes +Inf and NaN, which JSON lacks, as null.
func (f Figure) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(f), 0) || math.IsNaN(float64(f)) {
		return []byte("null"), nil
	}
	return json.Marshal(math.Round(float64(f)*1e6) / 1e6)
}

func (f Figure) String() string {
	switch value := float64(f); {
	case math.IsNaN(value):
		return "n/a"
	case math.IsInf(value, 0):
		return "inf"
	case value >= 100:
		return strconv.FormatFloat(value, 'f', 0, 64)
	default:
		return strconv.FormatFloat(value, 'f', 2, 64)
	}
}

// Report is the result of a scenario.
type Report interface {
	// GetCommon returns the embedded Common.
	GetCommon() *Common
	// ListRows returns the rows of the text summary.
	ListRows() []Row
}

// FramesPerActionLabel is the label of the row of Measurement.FramesPerAction.
const FramesPerActionLabel = "frames per action"

// Row is one line of the text summary.
type Row struct {
	Label string `json:"label"`
	Value string `json:"value"`
}

// Common holds the fields of every report.
type Common struct {
	Scenario string `json:"scenario"`
	Workload string `json:"workload"`
	Seed     uint64 `json:"seed"`
	CPUCount int    `json:"cpu_count"`

	WrongAnswers       int64             `json:"wrong_answers"`
	WrongAnswerSamples []check.Violation `json:"wrong_answer_samples,omitempty"`

	Measurement
	Series []Interval `json:"series,omitempty"`
	// Summary holds the rows of the text summary, so that a saved report can show them again.
	Summary []Row `json:"summary,omitempty"`
	// Parameters holds every parameter of the run, in the layout of a scenario file.
	Parameters map[string]any `json:"parameters,omitempty"`
}

// GetCommon implements Report.
func (c *Common) GetCommon() *Common { return c }

// ListRows implements Report.
func (c *Common) ListRows() []Row {
	rows := []Row{
		{"actions", fmt.Sprintf("%d offered, %d succeeded, %d refused, %d failed, %d dropped",
			c.Offered, c.Succeeded, c.Refused, c.Failed, c.Dropped)},
		{"action p50", c.ActionP50Ms.String() + " ms"},
		{"action p99", c.ActionP99Ms.String() + " ms"},
		{"actions/s", c.ActionsPerSecond.String()},
		{"calls/s", c.CallsPerSecond.String()},
		{"server CPU per call", c.ServerCPUPerCall.String() + " µs"},
		{"client CPU per call", c.ClientCPUPerCall.String() + " µs"},
		{FramesPerActionLabel, c.FramesPerAction.String()},
		{"wrong answers", strconv.FormatInt(c.WrongAnswers, 10)},
	}
	for _, violation := range c.WrongAnswerSamples {
		rows = append(rows, Row{"", violation.String()})
	}
	if c.FirstError != "" {
		rows = append(rows, Row{"first error", c.FirstError})
	}
	if !c.Valid {
		rows = append(rows, Row{"INVALID RUN", c.InvalidReason})
	}
	return rows
}

// WriteSummary prints result as a table.
func WriteSummary(output io.Writer, result Report) error {
	common := result.GetCommon()
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s on %s, seed %d, %d CPUs\n", common.Scenario, common.Workload, common.Seed, common.CPUCount)
	for _, row := range result.ListRows() {
		fmt.Fprintf(table, "  %s\t%s\n", row.Label, row.Value)
	}
	return table.Flush()
}

// WriteJSON writes result to the file at path.
func WriteJSON(path string, result Report) error {
	content, err := json.MarshalIndent(result, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(content, '\n'), 0o644)
}
