package report

import (
	"fmt"
	"math"
	"strings"
)

// Target is a figure beside its bounds.
type Target struct {
	Name  string   `json:"figure"`
	Value Figure   `json:"value"`
	Min   *float64 `json:"min,omitempty"`
	Max   *float64 `json:"max,omitempty"`
	// Passed is true for a figure without bounds. A bounded figure that was not measured is a miss.
	Passed bool `json:"passed"`
}

// NewTarget compares value with the inclusive bounds that are not nil.
func NewTarget(name string, value float64, minimum, maximum *float64) Target {
	return Target{name, Figure(value), minimum, maximum, (minimum == nil || value >= *minimum) && (maximum == nil || value <= *maximum)}
}

func (t *Target) formatRow() Row {
	text := t.Value.String()
	if math.Abs(float64(t.Value)) < 10 {
		text = fmt.Sprintf("%.4g", float64(t.Value))
	}
	var bounds []string
	if t.Min != nil {
		bounds = append(bounds, fmt.Sprint("at least ", *t.Min))
	}
	if t.Max != nil {
		bounds = append(bounds, fmt.Sprint("at most ", *t.Max))
	}
	if len(bounds) > 0 {
		text = fmt.Sprintf("%-8s %s  (%s)", text, formatVerdict(t.Passed), strings.Join(bounds, " and "))
	}
	return Row{t.Name, text}
}

func formatVerdict(hasPassed bool) string {
	if hasPassed {
		return "pass"
	}
	return "MISS"
}
