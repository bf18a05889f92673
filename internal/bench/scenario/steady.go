package scenario

import (
	"context"
	"fmt"

	"github.com/kiwave/kvgate/internal/bench/load"
	"github.com/kiwave/kvgate/internal/bench/report"
)

// runSteady measures one fixed rate after a warm-up.
func runSteady(ctx context.Context, bed *testbed) (report.Report, error) {
	spec := bed.spec
	bed.printProgress("offering %s actions/s for %s", report.Figure(spec.Rate), spec.Duration)
	if err := bed.warmUp(ctx, spec.Rate); err != nil {
		return nil, err
	}
	frames := bed.startFrameMeter(ctx)
	measured, err := bed.measureLoad(ctx, offering{label: "steady", schedule: load.Schedule{{Rate: spec.Rate, Duration: spec.Duration}}})
	if err != nil {
		return nil, err
	}
	result := steadyReport{Common: measured.buildReport()}
	frames.finishReport(ctx, &result)
	if result.Succeeded == 0 {
		return &result, fmt.Errorf("none of %d offered actions succeeded", result.Offered)
	}
	return &result, nil
}
