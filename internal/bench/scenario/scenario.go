// Package scenario runs a benchmark from its Spec to its report.
//
// Each kind of scenario is one file and one entry of the kinds table. A kind obtains a testbed,
// offers load through it and returns a report that embeds report.Common. Whatever a run starts or
// creates is stopped and removed before Run returns, also on cancellation.
package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"

	"go.yaml.in/yaml/v3"

	"github.com/kiwave/kvgate/internal/bench/report"
)

// kinds maps the kind key of a scenario file to its implementation.
var kinds = map[string]func(context.Context, *environment) (report.Report, error){
	"steady":      onKvgate(runSteady),
	"capacity":    onKvgate(runCapacity),
	"burst":       onKvgateThrough(runBurst, dialBurstStore),
	"config-push": onKvgate(runConfigPush),
	"feed":        onKvgate(runFeed),
	"distributed": runDistributed,
	"redis":       runRedis,
	"peers":       runPeers,
	"faults":      runFaults,
	"width":       runWidth,
	"history":     onKvgate(recordHistory),
	"failover":    onKvgate(runFailover),
	"rebuild":     onKvgate(runRebuild),
	"large-data":  runLargeData,
	"soak":        onKvgate(runSoak),
}

// Options are the settings of a run that are not part of the scenario.
type Options struct {
	// Name is the scenario's name or path, for the report.
	Name string
	Seed uint64
	// ManifestPath is the cluster.json of a running cluster. If empty, the run starts its own.
	ManifestPath string
	// DataDir is the parent of the run's temporary directory. If empty, it is os.TempDir().
	DataDir string
	// Binary is the kvgate executable. If empty, it is built or found.
	Binary string
	// CPUProfilePath receives the generator's CPU profile of the last measured period.
	CPUProfilePath string
	Progress       io.Writer
}

// environment is what every kind of scenario receives.
type environment struct {
	Options
	spec     *Spec
	cpuCount int
}

func (e *environment) printProgress(format string, arguments ...any) {
	fmt.Fprintf(e.Progress, format+"\n", arguments...)
}

// Run executes spec. It returns an error on any wrong answer. The report is nil if nothing was
// measured, and may accompany an error.
func Run(ctx context.Context, spec *Spec, options Options) (report.Report, error) {
	if err := errors.Join(spec.DrawRandom(options.Seed), spec.Validate()); err != nil {
		return nil, err
	}
	// GOMAXPROCS follows the CPU affinity and the container's CPU limit.
	cpuCount := runtime.GOMAXPROCS(0)
	spec = spec.scaleToMachine(cpuCount)
	if err := checkDataSize(spec); err != nil {
		return nil, err
	}
	parameters, err := convertToMap(spec)
	if err != nil {
		return nil, err
	}
	if options.ManifestPath != "" {
		if err := checkManifest(ctx, options.ManifestPath); err != nil {
			return nil, err
		}
	}

	env := &environment{Options: options, spec: spec, cpuCount: cpuCount}
	result, err := kinds[spec.Kind](ctx, env)
	if result != nil {
		env.describeRun(result.GetCommon())
		result.GetCommon().Parameters = parameters
	}
	return result, err
}

func (e *environment) describeRun(common *report.Common) {
	common.Scenario, common.Workload = e.Name, cmp.Or(e.spec.Workload.Source, "an inline workload")
	common.Seed, common.CPUCount = e.Seed, e.cpuCount
}

func convertToMap(spec *Spec) (parameters map[string]any, err error) {
	content, err := yaml.Marshal(spec)
	if err == nil {
		err = yaml.Unmarshal(content, &parameters)
	}
	return parameters, err
}
