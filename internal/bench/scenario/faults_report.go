package scenario

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kiwave/kvgate/internal/bench/fault"
	"github.com/kiwave/kvgate/internal/bench/report"
)

const maxViolationSampleCount = 20

// FaultsSpec holds the parameters of the faults scenario.
type FaultsSpec struct {
	Kinds                []string      `yaml:"kinds"`
	DuringMoves          bool          `yaml:"during_moves"`
	DuringSplits         bool          `yaml:"during_splits"`
	MinFaultCount        int           `yaml:"min_fault_count" range:"1,100000"`
	MinCheckedOperations int64         `yaml:"min_checked_operations" range:"1,100000000"`
	HistoryClients       int           `yaml:"history_clients" range:"1,1000"`
	ThinkTime            time.Duration `yaml:"think_time" range:"1us,10s"`
	MaxHold              time.Duration `yaml:"max_hold" range:"0s,1h"`
	ServiceTimeout       time.Duration `yaml:"service_timeout" range:"100ms,1h"`
	ReplicationTimeout   time.Duration `yaml:"replication_timeout" range:"100ms,24h"`
}

func (s *FaultsSpec) validateKinds() error {
	for _, name := range s.Kinds {
		if !slices.Contains(fault.ListKindNames(), name) {
			return fmt.Errorf("faults.kinds has %q, expected one of %s", name, strings.Join(fault.ListKindNames(), ", "))
		}
	}
	return nil
}

type faultsReport struct {
	report.Common
	Violations              int             `json:"violations"`
	ViolationSamples        []string        `json:"violation_samples,omitempty"`
	CheckedOperations       int64           `json:"checked_operations"`
	FaultCount              int             `json:"fault_count"`
	MaxServiceResumeMs      int64           `json:"max_service_resume_ms"`
	MaxReplicationRestoreMs int64           `json:"max_replication_restore_ms"`
	SkippedFaults           []string        `json:"skipped_faults,omitempty"`
	Faults                  []fault.Outcome `json:"faults"`
}

func (r *faultsReport) addFault(outcome fault.Outcome) {
	r.Faults = append(r.Faults, outcome)
	r.FaultCount++
	r.MaxServiceResumeMs = max(r.MaxServiceResumeMs, outcome.ServiceResumeMs)
	r.MaxReplicationRestoreMs = max(r.MaxReplicationRestoreMs, outcome.ReplicationRestoreMs)
}

func (r *faultsReport) ListRows() []report.Row {
	rows := []report.Row{
		{Label: "faults", Value: strconv.Itoa(r.FaultCount)},
		{Label: "checked operations", Value: strconv.FormatInt(r.CheckedOperations, 10)},
		{Label: "violations", Value: strconv.Itoa(r.Violations)},
		{Label: "slowest service resume", Value: fmt.Sprintf("%d ms", r.MaxServiceResumeMs)},
		{Label: "slowest replication restore", Value: fmt.Sprintf("%d ms", r.MaxReplicationRestoreMs)},
	}
	if len(r.SkippedFaults) > 0 {
		rows = append(rows, report.Row{Label: "skipped faults", Value: strings.Join(r.SkippedFaults, ", ")})
	}
	return append(rows, r.Common.ListRows()...)
}
