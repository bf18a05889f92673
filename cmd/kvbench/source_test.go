package main

import (
	"io"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/kiwave/kvgate/internal/bench/scenario"
)

const shortSourceScenario = `
extends: burst
warmup: 0s
duration: 250ms
clients: 2
tenants: 1
action_timeout: 30s
cluster: {gateways: 1, shards: 3, cpus: {storage: 0, gateways: 0}}
workload: {users: 2, shared: {keys: 0}, get_mix: {shared: 0}}
burst:
  capacity: 10
  max_settle_time: 0s
  baseline_duration: 250ms
  duration: 500ms
  slowdown: {gateway_fraction: 0}
  source: {clients: 2, own_tenant: true, own_process: true, client_kind: http, workload: small-batch, rate: 200}
`

func TestSourceProcessReportsItsActions(t *testing.T) {
	skipWithoutProcesses(t)
	t.Parallel()
	fields := runForReport(t, shortSourceScenario)
	added := fields["tenants"].([]any)[1].(map[string]any)
	if offeredCount, _ := added["burst_offered_actions"].(float64); offeredCount < 50 || fields["offered_actions"].(float64) < offeredCount || added["burst_success_ratio"] == 0.0 {
		t.Errorf("added traffic=%v and offered_actions=%v, expected about 100 actions in both, and successful ones", added, fields["offered_actions"])
	}
}

// Seed 1 draws SDK clients beside a Redis source, and a paused storage node. The test shortens the shown scenario and
// relaxes its limits, so that it asserts nothing about speed.
func TestShownRandomScenarioRuns(t *testing.T) {
	skipWithoutProcesses(t)
	t.Parallel()
	shown, err := executeCommand(t.Context(), io.Discard, "show", "overload-random", "--seed", "1")
	if err != nil {
		t.Fatal(err)
	}
	spec, err := scenario.LoadSpec(writeScenario(t, shown))
	if err != nil {
		t.Fatal(err)
	}
	spec.Warmup = 0
	spec.Duration = 250 * time.Millisecond
	spec.ActionTimeout = 30 * time.Second
	spec.MaxGeneratorLag = time.Minute
	spec.Scale = scenario.ScaleSpec{}
	spec.Cluster = scenario.ClusterSpec{Storage: 3, Gateways: 1, Sidecars: 1, Shards: 3}
	// The search ends at the rate that exceeds max_outstanding_actions.
	spec.Search = scenario.SearchSpec{
		MaxActionP99: time.Minute, MinSuccessRatio: 0.5, StepDuration: 500 * time.Millisecond,
		GrowthFactor: 10, Precision: 1, StepDown: 0.5, MinRate: 1,
	}
	burst := spec.Burst
	burst.Capacity = 20
	burst.MaxSettleTime = 0
	burst.BaselineDuration = 250 * time.Millisecond
	burst.Duration = time.Second
	burst.FaultDelay = 750 * time.Millisecond
	burst.Source.SearchRate = 40
	burst.Source.ActionTimeout = 30 * time.Second
	burst.Source.MaxOutstandingActions = 16
	burst.Source.Clients = 16
	content, err := yaml.Marshal(spec)
	if err != nil {
		t.Fatal(err)
	}
	fields := runForReport(t, string(content))
	added := fields["tenants"].([]any)[spec.Tenants].(map[string]any)
	if _, hasVerdict := fields["passed"]; !hasVerdict || burst.Source.ClientKind != "redis" || added["burst_success_ratio"] == 0.0 ||
		fields["source_capacity_actions_per_second"] == fields["capacity_actions_per_second"] {
		t.Errorf("passed=%v, added traffic=%v, source capacity=%v; expected a verdict, successful Redis actions and a capacity of their own",
			fields["passed"], added, fields["source_capacity_actions_per_second"])
	}
}
