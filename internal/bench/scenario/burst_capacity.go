package scenario

import (
	"context"
	"fmt"
	"runtime"
	"slices"

	"github.com/kiwave/kvgate/internal/bench/load"
	"github.com/kiwave/kvgate/internal/bench/report"
)

const (
	// maxSourceUtilization is the share of its CPUs that a source may plan to use. Above it, the source's own run
	// queue would count in the latency of its refusals.
	maxSourceUtilization = 0.7
	// minOverload is the lowest load that still counts as a burst, if the source's CPUs cannot offer burst.load.
	minOverload = 1.2
)

// sourceLoad sizes the added traffic, in actions per second.
type sourceLoad struct {
	// Capacity is the cluster's capacity for that traffic alone.
	Capacity float64
	Rate     float64
}

// findCapacity runs the search of the capacity scenario, and confirms its result for burst.confirm_duration.
func (r *burstRun) findCapacity(ctx context.Context) (float64, error) {
	if r.burst.Capacity > 0 {
		return r.burst.Capacity, nil
	}
	found, err := r.searchCapacity(ctx)
	if err != nil || r.burst.ConfirmDuration == 0 {
		return float64(found.Rate), err
	}
	confirming := r.copyWithSpec(func(spec *Spec) { spec.Search.StepDuration = r.burst.ConfirmDuration })
	search := &r.spec.Search
	for rate := float64(found.Rate); rate >= search.MinRate; rate *= 1 - search.StepDown {
		if hasPassed, err := new(capacityReport).runTrial(ctx, confirming, rate, false); hasPassed || err != nil {
			return rate, err
		}
	}
	return 0, fmt.Errorf("no rate from search.min_rate=%v upward holds for burst.confirm_duration=%s", search.MinRate, r.burst.ConfirmDuration)
}

func (b testbed) copyWithSpec(edit func(*Spec)) *testbed {
	b.environment = new(*b.environment)
	b.spec = new(*b.spec)
	edit(b.spec)
	return &b
}

// searchCapacity returns the trial of the highest rate that met the limits.
func (b *testbed) searchCapacity(ctx context.Context) (trial, error) {
	if err := b.warmUp(ctx, b.spec.Rate); err != nil {
		return trial{}, err
	}
	result := &capacityReport{}
	_, err := b.spec.Search.findHighestRate(b.spec.Rate, func(rate float64) (bool, error) {
		// One stall must not halve the load of the whole run, so a rate fails only if it fails twice.
		hasPassed, err := result.runTrial(ctx, b, rate, false)
		if hasPassed || err != nil {
			return hasPassed, err
		}
		return result.runTrial(ctx, b, rate, false)
	})
	if err != nil {
		return trial{}, err
	}
	for _, candidate := range slices.Backward(result.Trials) {
		if candidate.Failure == "" {
			return candidate, nil
		}
	}
	return trial{}, fmt.Errorf("no rate from search.min_rate=%v upward meets the limits; give the capacity with --rate", b.spec.Search.MinRate)
}

// findSourceLoad applies burst.source.search_rate. It runs in the source's process.
func (r *burstRun) findSourceLoad(ctx context.Context) error {
	source := &r.burst.Source
	if source.SearchRate == 0 {
		return nil
	}
	r.printProgress("searching for the capacity of the added traffic")
	searching := r.added.copyWithSpec(func(spec *Spec) { spec.Rate = source.SearchRate })
	searching.listServerPIDs = r.cluster.listServerPIDs
	found, err := searching.searchCapacity(ctx)
	if err != nil {
		return fmt.Errorf("burst.source.search_rate=%v: %w", source.SearchRate, err)
	}
	r.waitForIdleStorage(ctx)
	r.sourceLoad.Capacity = float64(found.Rate)
	r.sourceLoad.Rate = r.burst.getAddedRate(r.sourceLoad.Capacity)
	usedCPUs := float64(found.ClientCPUPerCall*found.CallsPerSecond) / 1e6
	// usedCPUs is NaN without /proc, which fails the comparison.
	if limit := r.sourceLoad.Capacity * maxSourceUtilization * float64(runtime.GOMAXPROCS(0)) / usedCPUs; limit < r.sourceLoad.Rate {
		r.printProgress("the source's CPUs limit it to %.0f of %.0f actions/s", limit, r.sourceLoad.Rate)
		r.sourceLoad.Rate = limit
	}
	return nil
}

// checkBaseline returns an error if a confirmed capacity no longer held in the baseline. Any latency after the burst
// would then count as a recovery.
func (r *burstRun) checkBaseline(p99Ms report.Figure) error {
	if limit := r.spec.Search.MaxActionP99; r.burst.ConfirmDuration > 0 && float64(p99Ms) > limit.Seconds()*1000 {
		return fmt.Errorf("the baseline exceeded the capacity: its p99 is %s ms, above search.max_action_p99=%s", p99Ms, limit)
	}
	return nil
}

// checkSource returns an error if a source with burst.source.search_rate measured its own limits instead of the cluster's.
func (r *burstRun) checkSource(series []*load.Summary) error {
	if r.burst.Source.SearchRate == 0 {
		return nil
	}
	planned := r.burst.BaselineLoad + r.sourceLoad.Rate/r.sourceLoad.Capacity
	if r.sourceLoad.Rate < r.burst.getAddedRate(r.sourceLoad.Capacity) && planned < minOverload {
		return fmt.Errorf("the source's CPUs can offer only %.2f times the capacity, of burst.load=%v", planned, r.burst.Load)
	}
	if err := load.MergeSummaries(series).CheckGenerator(r.spec.MaxGeneratorLag); err != nil {
		return fmt.Errorf("burst.source: %w", err)
	}
	return nil
}
