package main

import (
	"io"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kiwave/kvgate/internal/localcluster"
)

// The workload has no shared keys, so only the history connects the generators.
const shortDistributedScenario = `
extends: distributed
rate: 10
clients: 2
action_timeout: 30s
cluster: {gateways: 1, shards: 3}
workload: {users: 2, shared: {keys: 0}, get_mix: {shared: 0}}
distributed:
  phases: [{name: baseline, load: 1, duration: 2s}]
  events: []
  history: {think_time: 5ms, keys: 6}
  local: {generators: 2, idle_delay: 0s, idle_duration: 100ms, preload_time: 5s}
`

func TestDistributedRunMergesItsGenerators(t *testing.T) {
	skipWithoutProcesses(t)
	t.Parallel()
	fields := runForReport(t, shortDistributedScenario, "--html", filepath.Join(t.TempDir(), "report.html"))
	for _, name := range []string{"succeeded_actions", "checked_operations", "shared_partitions", "server_cpu_us_per_call"} {
		if value, _ := fields[name].(float64); value <= 0 {
			t.Errorf("%s=%v, expected a positive number", name, fields[name])
		}
	}
}

// Two clusters stand for one with a split brain: each generator's own history is linearizable.
func TestMergeDetectsASplitBrain(t *testing.T) {
	skipWithoutProcesses(t)
	t.Parallel()
	binary, err := localcluster.FindBinary(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	var seeds []string
	for range 2 {
		cluster, err := localcluster.Start(t.Context(), localcluster.Options{Binary: binary, DataDir: t.TempDir(), GatewayCount: 1, ShardCount: 3})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = cluster.Stop() })
		seeds = append(seeds, cluster.Manifest().Addresses(localcluster.RoleGateway)...)
	}
	scenarioPath, start := writeScenario(t, shortDistributedScenario), time.Now().Add(5*time.Second).Format(time.RFC3339Nano)
	arguments := []string{"merge"}
	var generators errgroup.Group
	for index, seed := range seeds {
		path := filepath.Join(t.TempDir(), "result")
		arguments = append(arguments, path)
		generators.Go(func() error {
			_, err := executeCommand(t.Context(), io.Discard, "generate", scenarioPath,
				"--index", strconv.Itoa(index), "--count", "2", "--start", start, "--seeds", seed, "--clock-references", seeds[0], "--output", path)
			return err
		})
	}
	if err := generators.Wait(); err != nil {
		t.Fatal(err)
	}
	if _, err := executeCommand(t.Context(), io.Discard, arguments...); err == nil || !strings.Contains(err.Error(), "no order explains") {
		t.Errorf("err=%v, expected a history without a linearization", err)
	}
}

func TestInvalidDistributedArgumentsAreNamed(t *testing.T) {
	output, future := filepath.Join(t.TempDir(), "result"), strconv.FormatInt(time.Now().Unix()+3600, 10)
	generate := func(scenario, index, start string) []string {
		return []string{"generate", scenario, "--index", index, "--count", "2", "--start", start, "--seeds", "127.0.0.1:0", "--output", output}
	}
	for expected, arguments := range map[string][]string{
		"index=2 must be from 0":            generate("distributed", "2", future),
		"--start=1000 is":                   generate("distributed", "0", "1000"),
		`"noon" is neither`:                 generate("distributed", "0", "noon"),
		"kind=steady, expected distributed": generate("steady", "0", future),
		"is not an intact result":           {"merge", writeScenario(t, "rate: 1")},
		`--event="lost": expected NAME=`:    {"merge", output, "--event", "lost"},
		"would overwrite the result file":   {"merge", output, "--output", output},
	} {
		if _, err := executeCommand(t.Context(), io.Discard, arguments...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%v: err=%v, expected %q", arguments, err, expected)
		}
	}
}
