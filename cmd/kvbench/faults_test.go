package main

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/kiwave/kvgate/internal/bench/fault"
	"github.com/kiwave/kvgate/internal/bench/scenario"
	"github.com/kiwave/kvgate/internal/localcluster"
)

// The timeouts only keep a broken run from hanging; they assert nothing about speed.
const shortFaultsScenario = `
extends: faults
rate: 2
warmup: 0s
scale: {rate_cpus: 0}
cluster: {storage: 4, gateways: 2, shards: 4}
workload: {users: 5, shared: {keys: 100}}
faults:
  min_fault_count: 1
  min_checked_operations: 500
  history_clients: 4
  max_hold: 0s
  service_timeout: 2m
  replication_timeout: 2m
`

// TestMain lets scenarios run their nodes and generators from the test executable.
func TestMain(m *testing.M) {
	if fault.IsNodeCommand(os.Args[1:]) || scenario.IsSourceCommand(os.Args[1:]) || (len(os.Args) > 1 && os.Args[1] == "generate") {
		main()
		return
	}
	os.Exit(m.Run())
}

func skipWithoutProcesses(t *testing.T) {
	t.Helper()
	if testing.Short() || runtime.GOOS != "linux" {
		t.Skip("starts processes and reads /proc")
	}
}

func runForReport(t *testing.T, scenario string, flags ...string) (fields map[string]any) {
	t.Helper()
	var progress strings.Builder
	reportPath := filepath.Join(t.TempDir(), "report.json")
	arguments := append([]string{"run", writeScenario(t, scenario), "--seed", "1", "--output", reportPath}, flags...)
	if output, err := executeCommand(t.Context(), &progress, arguments...); err != nil {
		t.Fatalf("%v\n%s%s", err, progress.String(), output)
	}
	content, err := os.ReadFile(reportPath)
	if err := errors.Join(err, json.Unmarshal(content, &fields)); err != nil {
		t.Fatal(err)
	}
	return fields
}

func TestFaultsOnOwnCluster(t *testing.T) {
	skipWithoutProcesses(t)
	fields := runForReport(t, shortFaultsScenario+"  kinds: [partition, old-disk, full-disk]")
	checkedCount, _ := fields["checked_operations"].(float64)
	if faultCount, _ := fields["fault_count"].(float64); faultCount < 6 || checkedCount < 500 || fields["violations"] != 0.0 {
		t.Errorf("fault_count=%v, checked_operations=%v, violations=%v; expected at least 6, at least 500 and 0",
			faultCount, checkedCount, fields["violations"])
	}
}

func TestFullDisksThenDeletesOnOwnCluster(t *testing.T) {
	skipWithoutProcesses(t)
	fields := runForReport(t, shortFaultsScenario+"  kinds: [full-disk-deletes]\n  during_moves: false")
	if faultCount, _ := fields["fault_count"].(float64); faultCount < 1 || fields["violations"] != 0.0 {
		t.Errorf("fault_count=%v and violations=%v, expected at least 1 and 0", faultCount, fields["violations"])
	}
}

func TestFaultsAndFailoverOnGivenCluster(t *testing.T) {
	skipWithoutProcesses(t)
	binary, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{Binary: binary, DataDir: t.TempDir(), GatewayCount: 2, ShardCount: 12})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		// The nodes that kvbench restarted are not children of the cluster.
		if manifest, err := localcluster.ReadManifest(cluster.ManifestPath()); err == nil {
			for index, node := range manifest.Nodes {
				if node.PID != cluster.Manifest().Nodes[index].PID {
					_ = syscall.Kill(node.PID, syscall.SIGKILL)
				}
			}
		}
		if err := cluster.Stop(); err != nil {
			t.Error(err)
		}
	})

	fields := runForReport(t, smallScenario+"kind: failover\nfailover: {rounds: 1, probe_interval: 20ms}", "--rate", "5", "--cluster", cluster.ManifestPath())
	for _, name := range []string{"kill_gap_ms", "pause_gap_ms", "server_cpu_us_per_call"} {
		if value, _ := fields[name].(float64); value <= 0 {
			t.Errorf("%s=%v, expected a positive number", name, fields[name])
		}
	}
	fields = runForReport(t, shortFaultsScenario+"  kinds: [empty-disk, clock-step]", "--cluster", cluster.ManifestPath())
	if skipped, _ := fields["skipped_faults"].([]any); len(skipped) == 0 || skipped[0] != "clock-step" || fields["violations"] != 0.0 {
		t.Errorf("skipped_faults=%v, violations=%v; expected clock-step first, and 0", skipped, fields["violations"])
	}
}

func TestLargeDataReportsBothSizes(t *testing.T) {
	skipWithoutProcesses(t)
	const parameters = "kind: large-data\nlarge_data: {max_settle_time: 0s, puts: 100, expiring_rows: 100, ttl: 1s}"
	fields := runForReport(t, smallScenario+parameters, "--rate", "5", "--duration", "500ms")
	for name, expectedUsers := range map[string]float64{"small": 1, "large": 5} {
		figures, _ := fields[name].(map[string]any)
		if seconds, _ := figures["expiry_seconds"].(float64); seconds <= 0 || figures["users"] != expectedUsers {
			t.Errorf("%s=%v, expected a positive expiry_seconds and users=%v", name, figures, expectedUsers)
		}
	}
}

func TestRebuildReportsBothRates(t *testing.T) {
	skipWithoutProcesses(t)
	fields := runForReport(t, smallScenario+"kind: rebuild", "--rate", "5")
	for _, name := range []string{"idle", "loaded"} {
		figures, _ := fields[name].(map[string]any)
		if rate, _ := figures["megabytes_per_second"].(float64); rate <= 0 {
			t.Errorf("%s=%v, expected a positive megabytes_per_second", name, figures)
		}
	}
}
