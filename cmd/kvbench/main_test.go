package main

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/localcluster"
)

// smallScenario asserts nothing about speed: its limits hold on any machine that makes progress.
const smallScenario = `
rate: 20
warmup: 0s
duration: 1s
action_timeout: 30s
scale: {rate_cpus: 0, users_cpus: 0}
cluster: {gateways: 1, shards: 3}
workload: {users: 5, shared: {keys: 100}}
`

func executeCommand(ctx context.Context, progress io.Writer, arguments ...string) (output string, err error) {
	var stdout strings.Builder
	root := newRootCommand(&stdout)
	root.SetArgs(arguments)
	root.SetErr(progress)
	err = root.ExecuteContext(ctx)
	return stdout.String(), err
}

func writeScenario(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "scenario.yaml")
	if err := os.WriteFile(path, []byte(content), 0o644); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestInvalidArgumentsFailBeforeStart(t *testing.T) {
	missing := filepath.Join(t.TempDir(), "missing", "file.json")
	for expected, arguments := range map[string][]string{
		"expected one scenario":             {"run"},
		`"stedy" is neither a built-in`:     {"run", "stedy"},
		`"flatt" is neither a built-in`:     {"run", "steady", "--workload", "flatt"},
		"rate=0 must be between":            {"run", "steady", "--rate", "0"},
		"cluster.storage=1":                 {"run", "steady", "--storage", "1"},
		"--output: open":                    {"run", "steady", "--output", missing},
		missing:                             {"run", "steady", "--cluster", missing},
		"cannot be combined with --cluster": {"run", "steady", "--cluster", missing, "--gateways", "2"},
	} {
		if _, err := executeCommand(t.Context(), io.Discard, arguments...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%v: err=%v, expected %q", arguments, err, expected)
		}
	}
}

func TestShowAppliesFlags(t *testing.T) {
	output, err := executeCommand(t.Context(), io.Discard, "show", "capacity", "--workload", "flat", "--rate", "123")
	for _, expected := range []string{"kind: capacity", "rate: 123", "rate_cpus: 0", "keys: 200000"} {
		if err != nil || !strings.Contains(output, expected) {
			t.Fatalf("err=%v, expected %q in:\n%s", err, expected, output)
		}
	}
}

func TestRealCluster(t *testing.T) {
	if testing.Short() {
		t.Skip("builds kvgate and starts processes")
	}
	binary, err := localcluster.FindBinary(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Run("runs with one seed share a cluster", func(t *testing.T) { testClusterReuse(t, binary, false) })
	t.Run("runs share a secure cluster", func(t *testing.T) { testClusterReuse(t, binary, true) })
	t.Run("width checks every operation", func(t *testing.T) { testWidth(t, binary) })
	t.Run("feed has a consumer and viewers", func(t *testing.T) { testFeed(t, binary) })
	t.Run("cancellation removes the data", func(t *testing.T) { testCancellation(t, binary) })
}

func testClusterReuse(t *testing.T, binary string, isSecure bool) {
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{Binary: binary, DataDir: t.TempDir(), GatewayCount: 2, ShardCount: 3, Secure: isSecure})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := cluster.Stop(); err != nil {
			t.Error(err)
		}
	})
	for _, submission := range []string{"batch", "unordered", "calls"} {
		reportPath := filepath.Join(t.TempDir(), "report.json")
		scenarioPath := writeScenario(t, smallScenario+"submission: "+submission)
		if output, err := executeCommand(t.Context(), io.Discard,
			"run", scenarioPath, "--seed", "1", "--cluster", cluster.ManifestPath(), "--output", reportPath); err != nil {
			t.Fatalf("submission=%s: %v\n%s", submission, err, output)
		}
		var fields map[string]any
		content, err := os.ReadFile(reportPath)
		if err := errors.Join(err, json.Unmarshal(content, &fields)); err != nil {
			t.Fatal(err)
		}
		for _, name := range []string{"calls_per_second", "frames_per_action"} {
			if value, _ := fields[name].(float64); value <= 0 {
				t.Errorf("submission=%s: %s=%v, expected a positive number", submission, name, fields[name])
			}
		}
	}
}

func testWidth(t *testing.T, binary string) {
	scenarioPath := writeScenario(t, `
extends: width
duration: 100ms
cluster: {gateways: 1, shards: 3}
width: {cases: "sdk|http|dead-keys", dead_keys: 100, sizes: [{calls: 1, value_bytes: 16}, {calls: 3, value_bytes: 16}]}`)
	output, err := executeCommand(t.Context(), io.Discard, "run", scenarioPath, "--binary", binary, "--data-dir", t.TempDir())
	if err != nil || !strings.Contains(output, "http/3x16") {
		t.Fatalf("error=%v, expected a table with the case http/3x16:\n%s", err, output)
	}
}

func testFeed(t *testing.T, binary string) {
	scenarioPath := writeScenario(t, `
kind: feed
rate: 20
warmup: 0s
duration: 1s
action_timeout: 30s
workload: {extends: flat, shared: {keys: 50}}
cluster: {gateways: 1, shards: 3, gateway_args: [--unsafe-disable-overload-protection]}
feed: {consumers: 2, viewers: 20, viewer_writes_per_second: 50}`)
	output, err := executeCommand(t.Context(), io.Discard, "run", scenarioPath, "--binary", binary, "--data-dir", t.TempDir())
	if err != nil || !strings.Contains(output, "viewer delay") || strings.Contains(output, "over 0 changes") {
		t.Fatalf("error=%v, expected changes for the consumers and the viewers:\n%s", err, output)
	}
}

// cancellingWriter cancels a context when the progress contains trigger.
type cancellingWriter struct {
	trigger string
	cancel  context.CancelFunc
}

func (w cancellingWriter) Write(line []byte) (int, error) {
	if strings.Contains(string(line), w.trigger) {
		w.cancel()
	}
	return len(line), nil
}

func testCancellation(t *testing.T, binary string) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	dataDirectory := t.TempDir()
	_, err := executeCommand(ctx, cancellingWriter{"calls/s", cancel},
		"run", writeScenario(t, smallScenario), "--duration", "1h", "--binary", binary, "--data-dir", dataDirectory)
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("err=%v, expected cancellation", err)
	}
	if entries, err := os.ReadDir(dataDirectory); err != nil || len(entries) > 0 {
		t.Fatalf("data directory holds %v, err=%v", entries, err)
	}
}
